package shards_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// maxHandoverTime is virtual time, in which a message takes none unless a test delays it.
const maxHandoverTime = 5 * time.Millisecond

func delayMessages(network *clienttest.Network, delay time.Duration, matches func(clienttest.Message) bool) {
	network.SetFilter(func(message clienttest.Message) bool {
		isDelayed := matches(message)
		if isDelayed {
			time.AfterFunc(delay, message.Deliver)
		}
		return !isDelayed
	})
}

func isLeaveRequest(m clienttest.Message) bool {
	return m.IsRequest() && m.Request.GetLeaveGroup() != nil
}

// measureUnownedTime drains w, and returns for how much of duration any shard had no running handler.
func (g *group) measureUnownedTime(w *worker, duration time.Duration) (unownedTime time.Duration) {
	drained := make(chan error, 1)
	go func() { drained <- w.Drain(g.t.Context()) }()
	for range duration / time.Millisecond {
		time.Sleep(time.Millisecond)
		if _, ownedCount := g.countOwnedShards(); ownedCount < g.config.ShardCount {
			unownedTime += time.Millisecond
		}
	}
	require.Len(g.t, drained, 1)
	require.NoError(g.t, <-drained)
	return unownedTime
}

func TestDrainingWorkerServesItsShardsUntilTheyAreRevoked(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, revocationDelay := newGroup(t, 10), wire.DefaultSessionLease+time.Second
		g.addWorkers(2)
		delayMessages(g.workers[0].network, revocationDelay, isLeaveRequest)
		require.LessOrEqual(t, g.measureUnownedTime(g.workers[0], revocationDelay+settleTime), maxHandoverTime)
		g.requireBalance(1)
	})
}

func TestAllShardsOfADrainMoveInOneRoundTrip(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, roundTripTime := newGroup(t, 10), 20*time.Millisecond
		g.handler = func(ctx context.Context, shard shards.Shard) {
			<-ctx.Done()
			time.Sleep(time.Duration(shard.Index) * time.Microsecond)
		}
		g.addWorkers(2)
		delayMessages(g.workers[0].network, roundTripTime, isReleaseRequest)
		require.LessOrEqual(t, g.measureUnownedTime(g.workers[0], settleTime), roundTripTime+maxHandoverTime)
	})
}

func TestWorkerGetsNoShardBeforeItsWatchIsOpen(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.addWorkers(2)
		cell, network := g.cell.Connect(client.Config{})
		delayMessages(network, settleTime, func(m clienttest.Message) bool {
			return m.IsRequest() && m.Request.GetWatch() != nil
		})
		late, joined := new(worker), make(chan *shards.Worker, 1)
		go func() {
			member, err := shards.Join(t.Context(), cell, g.config, func(ctx context.Context, shard shards.Shard) {
				g.recordOwnership(shard.Index, ownership{ctx, late, shard.Sequencer})
				<-ctx.Done()
			})
			assert.NoError(t, err)
			joined <- member
		}()
		assert.LessOrEqual(t, g.measureUnownedTime(g.workers[0], 2*settleTime), 2*maxHandoverTime)
		g.requireBalance(2)
		require.NoError(t, (<-joined).Drain(t.Context()))
	})
}

func TestEndOfTheContextOfDrainStopsTheHandlers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.addWorkers(2)
		g.workers[0].network.SetFilter(func(m clienttest.Message) bool { return !isLeaveRequest(m) })
		ctx, cancel := context.WithTimeout(t.Context(), settleTime/4)
		defer cancel()
		require.ErrorIs(t, g.workers[0].Drain(ctx), context.DeadlineExceeded)
		time.Sleep(settleTime / 4)
		g.requireBalance(1)
	})
}

func TestDrainEndsIfTheCellIsUnreachable(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 1)
		g.addWorkers(2)
		for _, w := range g.workers { // The first has no shard.
			w.network.Refuse(g.cell.Endpoints...)
			ctx, cancel := context.WithTimeout(t.Context(), wire.DefaultSessionLease+6*time.Second)
			require.NoError(t, w.Drain(ctx))
			cancel()
		}
	})
}

func TestSlowHandlerKeepsOnlyItsShardAfterADrainInJeopardy(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const outage = 15 * time.Second
		g := newGroup(t, 4)
		g.handler = func(ctx context.Context, shard shards.Shard) {
			<-ctx.Done()
			if shard.Index == 0 {
				<-t.Context().Done()
			}
		}
		g.addWorkers(1)
		g.cell.Suspend(outage)
		go func() { _ = g.workers[0].Drain(t.Context()) }()
		time.Sleep(outage + settleTime)
		g.handler = nil
		g.addWorkers(1)
		time.Sleep(time.Minute)
		workers := g.readGroup().Workers
		require.Equal(t, []int{1, 1, 3}, []int{workers[0].ShardCount, workers[0].StuckCount, workers[1].ShardCount})
	})
}

func TestDrainEndsIfTheCellRefusesTheLeave(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.addWorkers(2)
		requests := g.workers[0].network.Withhold(isLeaveRequest)
		go func() { (<-requests).ReplyWithError(wire.Code_FAILED_PRECONDITION) }()
		g.measureUnownedTime(g.workers[0], settleTime/4)
		g.requireBalance(1)
	})
}

func isReleaseRequest(m clienttest.Message) bool {
	return m.IsRequest() && m.Request.GetReleaseShards() != nil
}
