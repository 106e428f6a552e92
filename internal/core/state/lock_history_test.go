package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/lockhistory"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// newHistoryHarness returns a machine in format whose lock history reaches all its stages within a few events.
func newHistoryHarness(t require.TestingT, format uint32) *harness {
	bounds := txn.DefaultBounds
	bounds.LockHistoryBucketCount, bounds.LockHistoryTurnBytes, bounds.LockHistoryRoundsPerCompaction = 3, 100, 3
	h := openHarness(t, kv.NewMemoryStore(), bounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{StateFormat: format}})
	return h
}

func runInBothHistoryFormats(t *testing.T, test func(t *testing.T, h *harness)) {
	t.Helper()
	for _, format := range []uint32{wire.StateFormat5, wire.StateFormat6} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, newHistoryHarness(t, format)) })
	}
}

func readWholeLockHistory(h *harness, path string) []*wire.Event {
	return collectPages(func(token string) ([]*wire.Event, string) {
		response := h.Read(newRequest(&wire.GetLockHistory{Path: path, PageSize: 3, PageToken: token}), nil)
		require.Nil(h.t, response.Error)
		return response.GetLockHistory().Events, response.GetLockHistory().NextPageToken
	})
}

// listGrantsAndReleases returns the events of path that its history records, newest first.
func (h *harness) listGrantsAndReleases(path string) (selected []*wire.Event) {
	for _, event := range slices.Backward(h.events) {
		if event.Path == path && event.Sequencer != 0 {
			selected = append(selected, event)
		}
	}
	return selected
}

func TestHotLockKeepsHistoryOfQuietLock(t *testing.T) {
	runInBothHistoryFormats(t, func(t *testing.T, h *harness) { //nolint:thelper // It is the test.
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
			`type:LOCK_ACQUIRED path:"/quiet" revision:1 sequencer:1 ` +
				`session_id:1 session_name:"worker-7" time_unix_us:312`,
		}, formatMessages(readWholeLockHistory(h, "/quiet")))
		require.Equal(t, formatMessages(h.listGrantsAndReleases("/hot")[:h.tx.Bounds.LockHistoryRingSize]),
			formatMessages(readWholeLockHistory(h, "/hot")))
	})
}

func TestLockHistoryOfManyPathsIsBounded(t *testing.T) {
	runInBothHistoryFormats(t, func(t *testing.T, h *harness) { //nolint:thelper // It is the test.
		h.tx.Bounds.LockHistoryGenerationBytes = 1000
		sessionID := h.openSession("")
		for index := range 1000 {
			h.cycleLock(fmt.Sprint("/jobs/", index), sessionID)
			h.cycleLock("/regular", sessionID)
		}
		require.Less(t, h.countKeys(codec.KindLockHistory)+h.countKeys(codec.KindLockJournal), 120)
		require.Empty(t, readWholeLockHistory(h, "/jobs/0"))

		// The history continues from one generation into the other without a gap.
		actual := readWholeLockHistory(h, "/regular")
		require.Greater(t, len(actual), 16)
		require.Equal(t, formatMessages(h.listGrantsAndReleases("/regular")[:len(actual)]), formatMessages(actual))
	})
}

func TestLockHistoryMatchesDigestAfterRingWraps(t *testing.T) {
	for _, ringSize := range []uint64{4, 8, 12, 15, 16, txn.DefaultBounds.LockHistoryRingSize} {
		runInBothHistoryFormats(t, func(t *testing.T, h *harness) { //nolint:thelper // It is the test.
			h.tx.Bounds.LockHistoryRingSize = ringSize
			sessionID := h.openSession("")
			for range ringSize + lockhistory.EventsPerHistoryChunk {
				h.cycleLock("/lock", sessionID)
			}
			require.NoError(t, h.VerifyRecords(ignoreRecord), "ringSize %d", ringSize)
		})
	}
}

// The release of the exclusive holder grants the lock to all shared waiters in one revision, which spans pages.
func TestLockHistoryHasTheLatestEventsOfEachLock(t *testing.T) {
	paths := []string{"/a", "/a/b", "/ab", "/b", "/c"}
	rapid.Check(t, func(t *rapid.T) {
		h := newHistoryHarness(t, wire.StateFormat6)
		h.tx.Bounds.LockHistoryRingSize = drawValue[uint64](t, "ring size", 4, 9, 128)
		h.tx.Bounds.LockHistoryTurnBytes = drawValue[uint64](t, "turn size", 10, 100, 1000)
		for range rapid.IntRange(1, 30).Draw(t, "step count") {
			path, holderID := drawValue(t, "path", paths...), h.openSession("")
			h.requireSuccess(newRequest(&wire.Acquire{Path: path, SessionId: holderID}))
			closes := []*wire.Request{newRequest(&wire.CloseSession{SessionId: holderID})}
			for range drawValue(t, "waiter count", 0, 1, 7) {
				id := h.openSession("")
				h.requireSuccess(newRequest(
					&wire.Acquire{Path: path, SessionId: id, Wait: true, Mode: wire.LockMode_SHARED}))
				closes = append(closes, newRequest(&wire.CloseSession{SessionId: id}))
			}
			h.requireSuccess(closes...)
			if rapid.Bool().Draw(t, "reopen") {
				h.reopen()
			}
			checkedPath := drawValue(t, "checked path", paths...)
			expected := h.listGrantsAndReleases(checkedPath)
			expected = expected[:min(len(expected), int(h.tx.Bounds.LockHistoryRingSize))]
			require.Equal(t, formatMessages(expected), formatMessages(readWholeLockHistory(h, checkedPath)))
		}
		require.NoError(t, h.VerifyRecords(ignoreRecord))
	})
}

func TestLockHistoryContinuesAcrossTheUpgrade(t *testing.T) {
	h := newHistoryHarness(t, wire.StateFormat5)
	sessionID := h.openSession("")
	for range 10 {
		h.cycleLock("/l", sessionID)
	}
	request := &wire.GetLockHistory{Path: "/l", PageSize: 5}
	request.PageToken = h.Read(newRequest(request), nil).GetLockHistory().NextPageToken
	expectedPage := formatMessage(h.Read(newRequest(request), nil).GetLockHistory())
	h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat6})
	for range 20 {
		h.cycleLock("/l", sessionID)
		require.Equal(t, formatMessages(h.listGrantsAndReleases("/l")), formatMessages(readWholeLockHistory(h, "/l")))
	}
	require.Equal(t, expectedPage, formatMessage(h.Read(newRequest(request), nil).GetLockHistory()))
	require.NoError(t, h.VerifyRecords(ignoreRecord))
}

// A read takes its view before it copies a tail from memory, and entries can be applied in between.
func TestLockHistoryShowsTheStateOfItsView(t *testing.T) {
	h, request := newHistoryHarness(t, wire.StateFormat6), &wire.GetLockHistory{Path: "/l"}
	h.tx.Bounds.LockHistoryGenerationBytes = 500
	sessionID := h.openSession("")
	for index := range 60 {
		expected := formatMessage(h.Read(newRequest(request), nil).GetLockHistory())
		require.NoError(t, h.readView(func(view kv.Reader, header *txn.Header) error {
			h.cycleLock("/l", sessionID)
			h.applyLogEntry(&logwire.Entry{DropsHistories: index%25 == 24})
			response, err := h.readLockHistory(view, header, request)
			require.Equal(t, expected, formatMessage(response.GetLockHistory()))
			return err
		}))
	}
}

func TestLockHistoryShowsNoDamagedEvent(t *testing.T) {
	runInBothHistoryFormats(t, func(t *testing.T, h *harness) { //nolint:thelper // It is the test.
		request, sessionID := newRequest(&wire.GetLockHistory{Path: "/l"}), h.openSession("owner")
		for range lockhistory.EventsPerHistoryChunk/2 + 1 {
			h.cycleLock("/l", sessionID)
		}
		intact := h.store.(*kv.MemoryStore).Clone()
		h.cycleLock("/l", sessionID)
		expected := formatMessages(h.Read(request, nil).GetLockHistory().Events)
		visitDamagedStores(t, intact, "h", func(store kv.Store, description string) {
			damaged, err := Open(store)
			if err != nil {
				return // The key has changed to a kind that is loaded.
			}
			damaged.tx.Bounds = h.tx.Bounds
			require.Subset(t, expected, formatMessages(damaged.Read(request, nil).GetLockHistory().GetEvents()),
				description)
			// The next event must not give a damaged head a valid checksum. If the entry fails, so does the read.
			acquire := newLogEntry(nil, newRequest(&wire.Acquire{Path: "/l", SessionId: sessionID}))
			_, _ = damaged.Apply([]Entry{{Index: h.Position().Index, Body: acquire}}, 0)
			require.Subset(t, expected, formatMessages(damaged.Read(request, nil).GetLockHistory().GetEvents()),
				description)
		})
	})
}

// The cycles move every event from the journal to a block, and compact that.
func TestDamagedLockHistoryStopsNoEntryAndIsNeverIncomplete(t *testing.T) {
	t.Parallel()
	h, request := newHistoryHarness(t, wire.StateFormat6), newRequest(&wire.GetLockHistory{Path: "/l"})
	sessionID := h.openSession("")
	for range 3 {
		h.cycleLock("/l", sessionID)
	}
	expected := formatMessage(h.Read(request, nil).GetLockHistory())
	visitDamagedStores(t, h.store, "hj", func(store kv.Store, description string) {
		require.ErrorIs(t, VerifyRecords(store, ignoreRecord), kv.ErrCorrupt, description)
		machine, err := Open(store)
		if err != nil || machine.tx.Corruption.GetLoaded() != nil {
			return // The key has changed to a kind that is loaded.
		}
		machine.tx.Bounds = h.tx.Bounds
		damaged := &harness{Machine: machine, t: t}
		for range 8 {
			if response := damaged.Read(request, nil); response.Error.GetCode() != wire.Code_UNAVAILABLE {
				require.Equal(t, expected, formatMessage(response.GetLockHistory()), description)
			}
			damaged.cycleLock("/other", sessionID)
		}
	})
}
