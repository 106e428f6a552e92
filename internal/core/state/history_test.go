package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestReadEventsReturnsWholeRevisions(t *testing.T) {
	h := newHarness(t, 100)
	pair := newRequest(&wire.Transaction{Operations: []*wire.FileOperation{
		{Kind: wire.FileOperation_PUT, Path: "/a"}, {Kind: wire.FileOperation_PUT, Path: "/b"},
	}})
	h.requireSuccess(pair, pair)
	h.requireSuccess(pair, pair)
	for _, test := range []struct {
		afterRevision, expectedCursor uint64
		maxEvents                     int
		expected                      []*wire.Event
	}{
		{100, 101, 1, h.events[:2]}, {101, 103, 3, h.events[2:6]}, {102, 104, 9, h.events[4:]}, {104, 104, 1, nil},
		{200, 200, 1, nil},
	} {
		events, cursor, err := readEvents(h.Machine, test.afterRevision, test.maxEvents)
		require.NoError(t, err)
		require.Equal(t, formatMessages(test.expected), formatMessages(events))
		require.Equal(t, test.expectedCursor, cursor)
	}
}

func TestWatchHistoryIsBoundedAndHasNoGap(t *testing.T) {
	const writeCount = 200
	h := newHarness(t, 0)
	h.tx.Bounds.WatchSegmentBytes = 700
	for range writeCount {
		h.requireSuccess(newPutRequest("/f", nil))
	}
	retainedCount := h.countKeys(codec.KindWatchHistory)
	require.InDelta(t, 45, retainedCount, 20)
	for revision := range writeCount {
		events, _, err := readEvents(h.Machine, uint64(revision), writeCount)
		if revision < writeCount-retainedCount {
			require.ErrorIs(t, err, ErrCompacted)
		} else {
			require.Equal(t, formatMessages(h.events[revision:]), formatMessages(events))
		}
	}
}

func TestRestoreInvalidatesWatchCursors(t *testing.T) {
	for _, floor := range []uint64{0, 1000} {
		h := newHarness(t, 0)
		cursor := h.requireSuccess(newPutRequest("/f", nil)).Revision
		require.NoError(t, PrepareRestore(h.store))
		h.reopen()
		require.Zero(t, h.Position().Index)
		h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor}})
		_, _, err := readEvents(h.Machine, cursor, 1)
		require.ErrorIs(t, err, ErrCompacted)
		require.Zero(t, h.countKeys(codec.KindWatchHistory))
	}
}
