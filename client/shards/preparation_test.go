package shards_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const preloadTime = 3 * time.Second

// enablePreloading applies to the workers that are added next. It returns the number of results that are not yet freed.
func (g *group) enablePreloading() *atomic.Int32 {
	loadedCount := new(atomic.Int32)
	g.config.Prepare = func(ctx context.Context, preparation shards.Preparation) (any, error) {
		loadedCount.Add(1)
		context.AfterFunc(ctx, func() { loadedCount.Add(-1) })
		return preparation.Index, clock.Sleep(ctx, preloadTime)
	}
	g.handler = func(ctx context.Context, shard shards.Shard) {
		assert.Equal(g.t, shard.Index, shard.Prepared)
		<-ctx.Done()
	}
	return loadedCount
}

func TestPreloadingInterruptsNeitherADrainNorATakeover(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 12)
		loadedCount := g.enablePreloading()
		g.addWorkers(3)
		time.Sleep(preloadTime)
		g.requireBalance(3)
		require.LessOrEqual(t, g.measureUnownedTime(g.workers[0], preloadTime+settleTime), maxHandoverTime)

		g.workers[1].client.Abort()
		time.Sleep(wire.DefaultSessionLease)
		g.requireBalance(1)
		require.EqualValues(t, 12, loadedCount.Load())
	})
}

func TestCancelledPreparationEndsItsContext(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 4)
		g.config.Labels = map[string]string{"zone": "a"}
		g.addWorkers(1)
		g.config.Labels = map[string]string{"zone": "b"}
		loadedCount := g.enablePreloading()
		g.addWorkers(1)
		require.EqualValues(t, 2, loadedCount.Load())

		require.NoError(t, g.connectOperator().CordonLabel(t.Context(), groupPath, "zone", "b"))
		time.Sleep(settleTime)
		require.Zero(t, loadedCount.Load())
		require.Equal(t, 4, g.requireBalance(1))

		require.Equal(t, []string{"zone=b"}, g.readGroup().CordonedLabels)
		require.NoError(t, g.connectOperator().UncordonLabel(t.Context(), groupPath, "zone", "b"))
		require.Empty(t, g.readGroup().CordonedLabels)
		time.Sleep(preloadTime + settleTime)
		g.requireBalance(2)
	})
}

func TestWorkerThatCannotPrepareKeepsNoShard(t *testing.T) {
	for expectedFailure, prepare := range map[string]shards.PrepareFunc{
		"no database": func(context.Context, shards.Preparation) (any, error) { return nil, errors.New("no database") },
		"prepare timeout of 5s": func(ctx context.Context, _ shards.Preparation) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			g := newGroup(t, 4)
			g.config.GroupOptions = append(g.config.GroupOptions, client.WithPrepareTimeout(5*time.Second))
			g.config.Prepare = prepare
			g.addWorkers(1)
			g.config.Prepare = nil
			g.addWorkers(1)
			time.Sleep(5 * time.Second)
			require.Equal(t, 4, g.requireBalance(1), "the first worker failed after its grants")

			time.Sleep(70 * time.Second)
			require.Zero(t, g.requireBalance(1), "after its backoff, it failed before any revocation")
			faulty := g.readGroup().Workers[0]
			require.True(t, faulty.IsFailing)
			require.Contains(t, faulty.LastFailure, expectedFailure)
		})
	}
}

func TestPrepareTimeoutOfAnInheritedShardIncludesTheTimeBeforeItsGrant(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const prepareTimeout = 10 * time.Second
		g := newGroup(t, 1)
		g.config.GroupOptions = append(g.config.GroupOptions, client.WithPrepareTimeout(prepareTimeout))
		g.addWorkers(1)
		started := make(chan struct{}, 1)
		g.config.Prepare = func(ctx context.Context, _ shards.Preparation) (any, error) {
			started <- struct{}{}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		g.addWorkers(1)
		g.workers[0].client.Abort()
		<-started
		g.config.Prepare = nil
		g.addWorkers(1)
		time.Sleep(prepareTimeout)
		g.requireBalance(1)
	})
}
