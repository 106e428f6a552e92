package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func TestColdStartRaisesCountersAndKeepsLocksAndWatchHistory(t *testing.T) {
	const initialFloor = 1000
	for floor, expected := range map[uint64]uint64{5000: 5001, 10: initialFloor + txn.ColdStartCounterGap + 2} {
		h := newHarness(t, initialFloor)
		holderID := h.openSession("holder")
		sequencer := h.requireSuccess(
			newRequest(&wire.Acquire{Path: "/held", SessionId: holderID})).GetAcquire().Sequencer

		h.applyLogEntry(&logwire.Entry{ColdStartFloor: floor})
		h.reopen()
		require.Equal(t, expected, h.openSession("next"))
		require.Equal(t, expected, h.cycleLock("/next", expected))
		h.requireSuccess(newRequest(&wire.Release{Path: "/held", SessionId: holderID, Sequencer: sequencer}))
		events, _, err := readEvents(h.Machine, initialFloor, 2)
		require.NoError(t, err)
		require.Equal(t, []uint64{initialFloor + 1, expected}, []uint64{events[0].Revision, events[1].Revision})
	}
}

func TestColdStartAfterAnUpgradeFollowsTheClock(t *testing.T) {
	const floor, upgradeTime = 1 << 60, 1000
	var previousID uint64
	for _, coldStartTime := range []uint64{2000, 3000} {
		h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
		h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor, StateFormat: wire.StateFormat4}})
		h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5, TimeUnixUs: upgradeTime})
		h.reopen()
		h.applyLogEntry(&logwire.Entry{ColdStartFloor: coldStartTime})
		sessionID := h.openSession("next")
		require.Greater(t, sessionID, max(previousID, floor))
		previousID = sessionID
	}
}

func TestRestoresBeforeAndAfterTheUpgradeOnlyRaiseTheCounters(t *testing.T) {
	const upgradeTime = 1_000_000
	for _, floor := range []uint64{2 * upgradeTime, 1_900_000_000_000_000_000} {
		var previousID uint64
		for index, isUpgraded := range []bool{false, true, false} {
			h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
			h.applyLogEntry(
				&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor, StateFormat: wire.StateFormat4}})
			if isUpgraded {
				h.applyLogEntry(&logwire.Entry{ColdStartFloor: 1})
				h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5, TimeUnixUs: upgradeTime})
			}
			require.NoError(t, PrepareRestore(h.store))
			h.reopen()
			initialize := &logwire.Initialize{Floor: upgradeTime + 1000*uint64(index+1), StateFormat: wire.StateFormat5}
			h.applyLogEntry(&logwire.Entry{Initialize: initialize})
			sessionID := h.openSession("next")
			require.Greater(t, sessionID, previousID, "floor %d, restore %d", floor, index)
			previousID = sessionID
		}
	}
}

// The upgrade cannot tell a clock that is behind from a floor that is ahead.
func TestUpgradeWithASlowClockKeepsTheCountersIncreasingAndBelow2To53(t *testing.T) {
	const floor = 1_800_000_000_000_000
	h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: floor, StateFormat: wire.StateFormat4}})
	h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5, TimeUnixUs: 1000})
	require.EqualValues(t, floor+1, h.openSession("before"))
	h.applyLogEntry(&logwire.Entry{ColdStartFloor: floor + 1000})
	sessionID := h.openSession("after")
	require.Greater(t, sessionID, uint64(floor+1<<52))
	require.Less(t, sessionID, uint64(1<<53))
}

// The old cell may be upgraded after its backup file was saved, which can raise its generation.
func TestInferredGenerationCoversEveryLaterColdStartOfTheCell(t *testing.T) {
	const now, later = 1_800_000_000_000_000, 1_800_000_001_000_000
	for _, format := range []uint32{wire.StateFormat4, wire.StateFormat5} {
		for _, floor := range []uint64{1000, now, later + 1, 1 << 53, 1 << 60} {
			h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
			initialize := &logwire.Initialize{Floor: floor, TimeUnixUs: now, StateFormat: format}
			h.applyLogEntry(&logwire.Entry{Initialize: initialize})
			restoredFloor := generation.ComputeFloor(h.Position().InferGeneration(now+1)+1, now+1)

			h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat6, TimeUnixUs: later})
			h.applyLogEntry(&logwire.Entry{ColdStartFloor: later})
			require.Less(t, h.openSession("old"), restoredFloor, "format %d, floor %d", format, floor)
		}
	}
}
