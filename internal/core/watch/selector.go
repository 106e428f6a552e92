package watch

import (
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Selector chooses the events of a watch.
type Selector struct {
	Path string
	// Recursive adds every path below Path.
	Recursive bool
	// Locks chooses lock events instead of file events.
	Locks bool
}

func (s Selector) matchesEvent(event *wire.Event) bool {
	rest, hasPrefix := strings.CutPrefix(event.Path, strings.TrimSuffix(s.Path, "/"))
	return hasPrefix && s.Locks == event.IsLockEvent() && (rest == "" || s.Recursive && rest[0] == '/')
}

// appendSelectors appends every selector that matches event. Their number depends only on the depth
// of its path, which makes the cost of an event independent of the number of unrelated watches.
func appendSelectors(selectors []Selector, event *wire.Event) []Selector {
	locks := event.IsLockEvent()
	selectors = append(selectors, Selector{Path: event.Path, Locks: locks})
	for end := len(event.Path); end > 0; end = strings.LastIndexByte(event.Path[:end], '/') {
		selectors = append(selectors, Selector{Path: event.Path[:end], Recursive: true, Locks: locks})
	}
	return append(selectors, Selector{Path: "/", Recursive: true, Locks: locks})
}
