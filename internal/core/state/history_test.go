package state

import (
	"fmt"
	"slices"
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
		events, cursor, err := h.ReadEvents(test.afterRevision, test.maxEvents)
		require.NoError(t, err)
		require.Equal(t, formatMessages(test.expected), formatMessages(events))
		require.Equal(t, test.expectedCursor, cursor)
	}
}

func TestWatchHistoryIsBoundedAndHasNoGap(t *testing.T) {
	const writeCount = 200
	h := newHarness(t, 0)
	h.tx.Bounds.WatchSegmentBytes = 500
	for range writeCount {
		h.requireSuccess(newPutRequest("/f", nil))
	}
	retainedCount := h.countKeys(codec.KindWatchHistory)
	require.InDelta(t, 45, retainedCount, 20)
	for revision := range writeCount {
		events, _, err := h.ReadEvents(uint64(revision), writeCount)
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
		_, _, err := h.ReadEvents(cursor, 1)
		require.ErrorIs(t, err, ErrCompacted)
		require.Zero(t, h.countKeys(codec.KindWatchHistory))
	}
}

func readWholeLockHistory(h *harness, path string) []*wire.Event {
	return collectPages(func(token string) ([]*wire.Event, string) {
		page := h.Read(newRequest(&wire.GetLockHistory{Path: path, PageSize: 3, PageToken: token}),
			nil).GetLockHistory()
		return page.Events, page.NextPageToken
	})
}

func TestHotLockKeepsHistoryOfQuietLock(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.LockHistoryGenerationBytes = 8 << 10
	acquire := newLogEntry(nil, newRequest(&wire.Acquire{Path: "/quiet", SessionId: h.openSession("worker-7")}))
	acquire.TimeUnixUs = 312
	h.applyLogEntries(acquire, &logwire.Entry{TimeUnixUs: 313, ClockAdvanceNs: int64(wire.DefaultSessionLease)})
	sessionID := h.openSession("")
	for range 2000 {
		h.cycleLock("/hot", sessionID)
	}
	require.Equal(t, []string{
		`type:LOCK_RELEASED path:"/quiet" revision:2 cause:SESSION_EXPIRED sequencer:1 ` +
			`session_id:1 session_name:"worker-7" time_unix_us:313`,
		`type:LOCK_ACQUIRED path:"/quiet" revision:1 sequencer:1 session_id:1 session_name:"worker-7" time_unix_us:312`,
	}, formatMessages(readWholeLockHistory(h, "/quiet")))
	slices.Reverse(h.events)
	require.Equal(t, formatMessages(h.events[:h.tx.Bounds.LockHistoryRingSize]),
		formatMessages(readWholeLockHistory(h, "/hot")))
}

func TestLockHistoryOfManyPathsIsBounded(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.LockHistoryGenerationBytes = 1000
	sessionID := h.openSession("")
	for index := range 1000 {
		h.cycleLock(fmt.Sprint("/jobs/", index), sessionID)
		h.cycleLock("/regular", sessionID)
	}
	require.Less(t, h.countKeys(codec.KindLockHistory), 120)
	require.Empty(t, readWholeLockHistory(h, "/jobs/0"))

	// The history continues from one generation into the other without a gap.
	actual := readWholeLockHistory(h, "/regular")
	expected := slices.DeleteFunc(h.events, func(event *wire.Event) bool { return event.Path != "/regular" })
	slices.Reverse(expected)
	require.Greater(t, len(actual), 16)
	require.Equal(t, formatMessages(expected[:len(actual)]), formatMessages(actual))
}
