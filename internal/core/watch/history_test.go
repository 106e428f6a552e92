package watch

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func ignoreEvent(*eventrecord.Event, uint64, []uint64) {}

// encodeEvents returns a plain record.
func encodeEvents(messages []*wire.Event) eventrecord.List {
	var builder eventrecord.Builder
	for _, message := range messages {
		event := &eventrecord.Event{Type: message.Type, Revision: message.Revision}
		event.Directory, event.Name = eventrecord.SplitPath([]byte(message.Path))
		builder.Append(event, false)
	}
	return eventrecord.List{builder.CopyRecord()}
}

// The events span several segments, and have more directories than a pathHasher remembers.
func TestReadReturnsTheEventsOfEachSelector(t *testing.T) {
	paths := []string{"/a", "/ab", "/a/b", "/a/bc", "/a/b/c", "/a/b/c/d", "/b/a", "/c/a/b", "/d/e/f"}
	random := rand.New(rand.NewPCG(1, 0))
	var history History
	var events []*wire.Event
	for revision := range uint64(40) {
		start := len(events)
		// Some segments lack some paths, so a wrong filter skips them.
		for range random.IntN(segmentEventCount / 2) {
			eventType := []wire.Event_Type{wire.Event_FILE_MODIFIED, wire.Event_LOCK_ACQUIRED}[random.IntN(2)]
			path := paths[(int(revision)/4+random.IntN(5))%len(paths)]
			events = append(events, &wire.Event{Type: eventType, Path: path, Revision: revision + 1})
		}
		history.Append(encodeEvents(events[start:]), revision+1, ignoreEvent)
	}
	for _, path := range append(paths, "/", "/c", "/d/e", "/absent") {
		for flags := range 4 {
			selector := NewSelector(path, flags&1 != 0, flags&2 != 0)
			var expected, actual []*wire.Event
			for _, event := range events {
				isBelow := selector.Recursive && strings.HasPrefix(event.Path, wire.GetChildPrefix(path))
				if event.IsLockEvent() == selector.Locks && (event.Path == path || isBelow) {
					expected = append(expected, event)
				}
			}
			for cursor := uint64(0); cursor < history.GetRevision(); {
				batch, nextCursor := history.Read(selector, cursor)
				actual, cursor = append(actual, batch...), nextCursor
			}
			require.Equal(t, expected, actual, "%+v", selector)
		}
	}
}

func TestHistoryRetainsOnlyTheNewestEventsThatFitItsLimit(t *testing.T) {
	const eventCount = 2 * maxRingBytes / wire.MaxPathBytes
	path := "/" + strings.Repeat("x", wire.MaxPathBytes-1)
	var events []*wire.Event
	for index := range uint64(eventCount) {
		events = append(events, &wire.Event{Type: wire.Event_FILE_MODIFIED, Path: path, Revision: index + 1})
	}
	var recent, stored History
	recent.Append(encodeEvents(events), eventCount, ignoreEvent)
	stored.AddStored(encodeEvents(events), 0, eventCount)
	for _, history := range []*History{&recent, &stored} {
		var retained []*wire.Event
		for cursor := uint64(0); cursor < eventCount; {
			batch, nextCursor := history.Read(NewSelector(path, false, false), cursor)
			retained, cursor = append(retained, batch...), max(nextCursor, cursor+1)
		}
		require.InDelta(t, maxRingBytes*3/4, len(retained)*wire.MaxPathBytes, maxRingBytes/4)
		require.Equal(t, events[eventCount-len(retained):], retained)
	}
}
