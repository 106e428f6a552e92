package watch

import (
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"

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

// computeHash ignores Recursive. It has no random seed, so that a simulation is repeatable.
func (s Selector) computeHash() uint64 {
	if s.Locks {
		return ^xxhash.Sum64String(s.Path)
	}
	return xxhash.Sum64String(s.Path)
}

// ListSelectors yields every selector that matches event. Their number depends only on the depth
// of its path, which makes the cost of an event independent of the number of unrelated watches.
func ListSelectors(event *wire.Event) iter.Seq[Selector] {
	return func(yield func(Selector) bool) {
		path, locks := event.Path, event.IsLockEvent()
		for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '/') {
			if !yield(Selector{path[:end], true, locks}) {
				return
			}
		}
		_ = yield(Selector{"/", true, locks}) && yield(Selector{path, false, locks})
	}
}
