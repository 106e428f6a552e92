package watch

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestHistoryRetainsOnlyTheNewestEventsThatFitItsLimit(t *testing.T) {
	const eventCount = 2 * maxRingBytes / wire.MaxPathBytes
	path := "/" + strings.Repeat("x", wire.MaxPathBytes-1)
	var events []*wire.Event
	for index := range uint64(eventCount) {
		events = append(events, &wire.Event{Type: wire.Event_FILE_MODIFIED, Path: path, Revision: index + 1})
	}
	var recent, stored History
	recent.Append(events, eventCount)
	stored.AddStored(events, 0, eventCount)
	for _, history := range []*History{&recent, &stored} {
		var retained []*wire.Event
		for cursor := uint64(0); cursor < eventCount; {
			batch, nextCursor := history.Read(Selector{Path: path}, cursor)
			retained, cursor = append(retained, batch...), max(nextCursor, cursor+1)
		}
		require.InDelta(t, maxRingBytes*3/4, len(retained)*wire.MaxPathBytes, maxRingBytes/4)
		require.Equal(t, events[eventCount-len(retained):], retained)
	}
}
