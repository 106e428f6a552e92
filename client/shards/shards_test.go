package shards_test

import (
	"context"
	"flag"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const (
	groupPath = "/group"
	// settleTime is virtual time, long enough for a rebalance that waits for no lease.
	settleTime = time.Second
)

var scaleWorkerCount = flag.Int("workers", 150, "worker count of TestLoadIsProportionalToMoves")

// group runs workers on virtual time and checks at each handler start that ownership is exclusive.
type group struct {
	t       *testing.T
	cell    *clienttest.Cell
	config  shards.Config
	workers []*worker
	// stopDelay is how long a handler runs after its context has ended.
	stopDelay time.Duration
	// handler, unless it is nil, replaces that of the workers that are added next.
	handler shards.Handler

	mutex      sync.Mutex
	owners     map[int]ownership
	startCount int
}

type worker struct {
	*shards.Worker
	client  *client.Client
	network *clienttest.Network
}

type ownership struct {
	ctx       context.Context
	worker    *worker
	sequencer client.Sequencer
}

func newGroup(t *testing.T, shardCount int) *group {
	t.Helper()
	config := shards.Config{Path: groupPath, ShardCount: shardCount, Logger: slog.New(slog.DiscardHandler)}
	config.GroupOptions = []client.GroupOption{
		client.WithStartDelay(settleTime / 4), client.WithRebalanceDelay(settleTime / 4),
	}
	return &group{t: t, cell: clienttest.StartCell(t), config: config, owners: map[int]ownership{}}
}

func (g *group) addWorkers(workerCount int) {
	for range workerCount {
		w, config, handler := &worker{}, g.config, g.handler
		w.client, w.network = g.cell.Connect(client.Config{})
		config.Host = strconv.Itoa(len(g.workers))
		config.Value = []byte(config.Host)
		var err error
		w.Worker, err = shards.Join(g.t.Context(), w.client, config, func(ctx context.Context, shard shards.Shard) {
			g.recordOwnership(shard.Index, ownership{ctx, w, shard.Sequencer})
			if handler != nil {
				handler(ctx, shard)
				return
			}
			<-ctx.Done()
			time.Sleep(g.stopDelay)
		})
		require.NoError(g.t, err)
		g.t.Cleanup(func() {
			w.client.Abort()
			<-w.Done()
		})
		g.workers = append(g.workers, w)
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(settleTime + g.stopDelay)
}

func (g *group) recordOwnership(index int, next ownership) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if previous, found := g.owners[index]; found && previous != next { // A handler that returns early is called again.
		assert.Error(g.t, previous.ctx.Err(), "shard %d has two owners", index)
		assert.GreaterOrEqual(g.t, next.sequencer, previous.sequencer)
	}
	g.owners[index] = next
	g.startCount++
}

func (g *group) countOwnedShards() (countByWorker map[*worker]int, ownedCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	countByWorker = map[*worker]int{}
	for _, owner := range g.owners {
		if owner.ctx.Err() == nil {
			countByWorker[owner.worker]++
			ownedCount++
		}
	}
	return countByWorker, ownedCount
}

// requireBalance checks that workerCount workers share all shards evenly. It returns the number of
// handler starts since the previous call.
func (g *group) requireBalance(workerCount int) (moveCount int) {
	g.t.Helper()
	countByWorker, ownedCount := g.countOwnedShards()
	counts := slices.Sorted(maps.Values(countByWorker))
	require.Equal(g.t, g.config.ShardCount, ownedCount)
	require.Len(g.t, counts, workerCount)
	require.LessOrEqual(g.t, counts[workerCount-1]-counts[0], 1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	moveCount, g.startCount = g.startCount, 0
	return moveCount
}

func TestJoinAndDrainMoveOnlyOneShare(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 60)
		g.addWorkers(4)
		g.requireBalance(4)
		g.addWorkers(1)
		require.Equal(t, 12, g.requireBalance(5))
		for index, w := range g.workers[:4] {
			require.NoError(t, w.Drain(t.Context()))
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, 60/(5-index), g.requireBalance(4-index))
		}
	})
}

func TestShardIsHandedOverOnlyAfterItsHandlerReturned(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.stopDelay = 30 * time.Second
		g.addWorkers(2)
		ctx, cancel := context.WithTimeout(t.Context(), g.stopDelay-time.Second)
		defer cancel()
		require.ErrorIs(t, g.workers[0].Drain(ctx), context.DeadlineExceeded)
		_, ownedCount := g.countOwnedShards()
		require.Equal(t, 5, ownedCount)
		time.Sleep(2 * time.Second)
		g.requireBalance(1)
	})
}

func TestShardsMoveAfterTheLeaseEvenIfAnotherWorkerCrashesToo(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 60)
		g.addWorkers(6)
		g.requireBalance(6)
		crashed := g.workers[1]
		crashed.client.Abort()
		<-crashed.Done()
		require.ErrorIs(t, crashed.Err(), client.ErrClosed)

		time.Sleep(10 * time.Second)
		_, ownedCount := g.countOwnedShards()
		require.Equal(t, 50, ownedCount)
		g.workers[0].client.Abort()
		time.Sleep(4 * time.Second)
		_, ownedCount = g.countOwnedShards()
		require.Equal(t, 48, ownedCount, "the four live workers have a fifth each")
		time.Sleep(9 * time.Second)
		g.requireBalance(4)
	})
}

func TestGroupRecoversWhenMostWorkersCrash(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 20)
		g.addWorkers(3)
		g.addWorkers(2)
		for _, w := range g.workers[:3] {
			w.client.Abort()
		}
		time.Sleep(13 * time.Second)
		g.requireBalance(2)
	})
}

func TestWorkersRecoverFromPartitionOutageAndRestore(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 30)
		g.addWorkers(3)
		g.workers[0].network.Refuse(g.cell.Endpoints...)
		time.Sleep(14 * time.Second)
		g.requireBalance(2)
		g.workers[0].network.Refuse()
		time.Sleep(5 * time.Second)
		g.requireBalance(3)

		g.cell.Suspend(30 * time.Second)
		time.Sleep(12 * time.Second)
		_, ownedCount := g.countOwnedShards()
		require.Zero(t, ownedCount)
		time.Sleep(20 * time.Second)
		require.Equal(t, 30, g.requireBalance(3))

		g.cell.Replace()
		time.Sleep(5 * time.Second)
		require.GreaterOrEqual(t, g.requireBalance(3), 30)
	})
}

func TestJoinRejectsSettingsThatDifferFromTheGroup(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.addWorkers(1)
		for _, config := range []shards.Config{
			{Path: groupPath, ShardCount: 11},
			{Path: groupPath, ShardCount: 10, MaxShardsPerWorker: 1},
			{Path: "/other"},
			{Path: "relative", ShardCount: 1},
			{ShardCount: 1},
		} {
			_, err := shards.Join(t.Context(), g.workers[0].client, config, nil)
			require.ErrorIs(t, err, client.ErrInvalidArgument, "%+v", config)
		}
		g.requireBalance(1)
	})
}

func TestLoadIsProportionalToMoves(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		workerCount := *scaleWorkerCount
		g := newGroup(t, workerCount*10/3)
		g.addWorkers(workerCount)
		moveCount, startupRequestCount := g.requireBalance(workerCount), g.cell.CountRequests()
		require.Less(t, moveCount, 10*g.config.ShardCount)
		require.Less(t, startupRequestCount, 5*moveCount+10*workerCount)

		g.workers[1].client.Abort()
		time.Sleep(13 * time.Second)
		g.addWorkers(1)
		require.LessOrEqual(t, g.requireBalance(workerCount), 8)
		replacementRequestCount := g.cell.CountRequests() - startupRequestCount
		require.Less(t, replacementRequestCount, 60)
		t.Logf("startup: %d moves, %d requests; one replacement: %d requests", moveCount, startupRequestCount,
			replacementRequestCount)
	})
}

func TestWorkerWaitsForItsGroupAfterARestoreFromAnOlderBackupFile(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 0)
		operator := g.connectOperator()
		g.config.MaxShardsPerWorker = 8
		require.NoError(t, operator.CreateGroup(t.Context(), groupPath, 4, client.WithMaxShardsPerWorker(8)))
		g.addWorkers(1)

		g.cell.Replace()
		time.Sleep(5 * time.Second)
		operator = g.connectOperator()
		require.NoError(t, operator.CreateGroup(t.Context(), groupPath, 4, client.WithStartDelay(0)))
		time.Sleep(5 * time.Second)
		require.NoError(t, g.workers[0].Err(), "the group lacks a setting that the worker requires")
		require.NoError(t, operator.ConfigureGroup(t.Context(), groupPath, client.WithMaxShardsPerWorker(8)))
		time.Sleep(5 * time.Second)
		g.config.ShardCount = 4
		g.requireBalance(1)
	})
}
