package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestColdStartRaisesCountersAndKeepsLocksAndWatchHistory(t *testing.T) {
	const initialFloor = 1000
	for floor, expected := range map[uint64]uint64{5000: 5001, 10: initialFloor + coldStartCounterGap + 2} {
		h := newHarness(t, initialFloor)
		holderID := h.openSession("holder")
		sequencer := h.requireSuccess(newRequest(&wire.Acquire{Path: "/held", SessionId: holderID})).GetAcquire().Sequencer

		h.applyLogEntry(&wire.Entry{ColdStartFloor: floor})
		h.reopen()
		require.Equal(t, expected, h.openSession("next"))
		require.Equal(t, expected, h.cycleLock("/next", expected))
		h.requireSuccess(newRequest(&wire.Release{Path: "/held", SessionId: holderID, Sequencer: sequencer}))
		events, _, err := h.ReadEvents(initialFloor, 2)
		require.NoError(t, err)
		require.Equal(t, []uint64{initialFloor + 1, expected}, []uint64{events[0].Revision, events[1].Revision})
	}
}
