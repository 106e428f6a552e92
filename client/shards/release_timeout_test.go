package shards_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestWorkerJoinsAgainAfterItsReleaseTimeout(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 4)
		g.config.ReleaseTimeout = 2 * time.Second
		var wasLate atomic.Bool
		g.addFaultyWorker(func(ctx context.Context, _ shards.Shard) {
			<-ctx.Done()
			if !wasLate.Swap(true) {
				time.Sleep(3 * time.Second)
			}
		})
		g.addWorkers(1)
		time.Sleep(10 * time.Minute) // The cell avoids the worker for a time, as after a crash.
		require.NoError(t, g.workers[0].Err())
		g.requireBalance(2)
	})
}

func TestReleaseTimeoutAppliesAfterJeopardy(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const outage = 15 * time.Second
		g := newGroup(t, 1)
		g.config.ReleaseTimeout = 2 * time.Second
		g.addFaultyWorker(func(context.Context, shards.Shard) { <-t.Context().Done() })
		g.addWorkers(1)
		g.cell.Suspend(outage)
		time.Sleep(outage + 2*wire.DefaultSessionLease)
		g.requireBalance(1)
	})
}

func TestWorkerDoesNotJoinAgainAfterAReleaseTimeoutDuringClose(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 1)
		g.config.ReleaseTimeout, g.stopDelay = 2*time.Second, 3*time.Second
		g.addWorkers(1)
		g.requireBalance(1)
		other := shards.Config{Path: "/other", ShardCount: 1, GroupOptions: g.config.GroupOptions}
		_, err := shards.Join(t.Context(), g.workers[0].client, other, func(ctx context.Context, _ shards.Shard) {
			<-ctx.Done()
			time.Sleep(25 * time.Second)
		})
		require.NoError(t, err)
		time.Sleep(settleTime)

		require.NoError(t, g.workers[0].client.Close(t.Context()))
		<-g.workers[0].Done()
		require.Zero(t, g.startCount, "a handler started during Close")
	})
}
