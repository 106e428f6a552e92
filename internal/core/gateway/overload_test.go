package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestOpenReadsPassABacklogOfReads(t *testing.T) {
	h := newHarness(t, Limits{MaxBufferedBytes: 1 << 20})
	c := h.connect()
	h.addSharedHolder("/lock", 0)
	sessionID := c.call(newGetLock("/lock")).GetLock().Holders[0].SessionId
	c.send(newGet("/file"))
	for range 1000 {
		h.connect().send(newGet("/file"))
	}
	h.runRound()
	unexecuted := h.reads.takeAll()
	defer func() { h.reads.push(unexecuted...) }()

	const callCount = 100
	c.responses, h.taskCount = nil, 0
	for range callCount {
		c.send(newWatch(&wire.Watch{Path: "/file"}))
		c.send(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: "/lock", SessionId: sessionID}}})
	}
	h.runUntilIdle()
	h.mutate(newPut(0, "/file"))
	h.runUntilIdle()
	require.Equal(t, 3*callCount, c.countResponses(succeeded))
	require.Zero(t, h.taskCount)
}

func TestWatchesWithScatteredCursorsReadTheStoredHistoryOnce(t *testing.T) {
	const revisionCount, eventsPerRevision = 1600, 128 // More than the cache holds.
	h := newHarness(t, Limits{})
	var paths []string
	for index := range eventsPerRevision {
		paths = append(paths, fmt.Sprint("/", index))
	}
	for index := range revisionCount {
		if index%10 == 0 {
			h.connect().send(newWatch(&wire.Watch{Path: "/last", AfterRevision: h.confirmedRevision}))
		}
		h.mutate(newPut(0, paths...))
	}
	h.Publish(h.applyRequest(newPut(0, "/last")), true)
	h.runUntilIdle()
	for _, c := range h.clients {
		require.Len(t, c.getLastBatch().Events, 1)
	}
	require.LessOrEqual(t, h.taskCount, 30)
}

func TestBacklogOfManyClientsStaysFarBelowTheLimit(t *testing.T) {
	const limitBytes, answersPerStep = 16 << 20, 20
	h := newHarness(t, Limits{MaxBytesInFlight: limitBytes})
	h.isHolding = true
	for range 100 {
		h.connect()
	}
	_, costBytes := newPut(0, "/file").ComputeCost()
	for step := range 1000 {
		for _, c := range h.clients {
			for c.credit.Allows(wire.LaneGeneral, costBytes*(int(c.lastTag)-len(c.responses)), costBytes) && int(c.lastTag) <= step {
				c.send(newPut(0, "/file"))
			}
		}
		require.Less(t, h.GetLoad().BytesInFlight, limitBytes/4)
		for _, call := range h.routed[:answersPerStep] {
			call.Done(new(wire.Response))
		}
		h.routed = h.routed[answersPerStep:]
		h.runFor(10 * time.Millisecond)
	}
}

func TestLookupsNeedNeitherTheSocketLoopNorATask(t *testing.T) {
	h := newHarness(t, Limits{})
	c := h.connect()
	h.addSharedHolder("/lock", 0)
	sequencer := c.call(newGetLock("/lock")).GetLock().Holders[0].Sequencer
	c.responses, h.taskCount = nil, 0
	c.send(&wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: &wire.CheckSequencer{Path: "/lock", Sequencer: sequencer}}})
	h.runRound()
	require.Equal(t, 1, c.countResponses(succeeded))
	require.Zero(t, len(h.reads)+h.taskCount)
}
