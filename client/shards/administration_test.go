package shards_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// requireTable compares table with the running handlers.
func (g *group) requireTable(table *client.ShardTable) {
	g.t.Helper()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	require.Equal(g.t, g.config.ShardCount, table.ShardCount())
	for index, expected := range g.owners {
		actual, isOwned := table.GetOwner(index)
		require.Equal(g.t, expected.ctx.Err() == nil, isOwned, "shard %d", index)
		if isOwned {
			require.Equal(g.t, expected.sequencer, actual.Sequencer)
			require.Equal(g.t, strconv.Itoa(slices.Index(g.workers, expected.worker)), string(actual.Value))
		}
	}
}

// countReleaseRequests also delays each release of the current workers by a millisecond.
func (g *group) countReleaseRequests() *atomic.Int32 {
	count := new(atomic.Int32)
	for _, w := range g.workers {
		w.network.SetFilter(func(message clienttest.Message) bool {
			isRelease := isReleaseRequest(message)
			if isRelease {
				count.Add(1)
				time.AfterFunc(time.Millisecond, message.Deliver)
			}
			return !isRelease
		})
	}
	return count
}

func TestConcurrentReleasesShareRequests(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, mayReturn := newGroup(t, 2*wire.MaxShardsPerCommand+2), make(chan struct{})
		g.handler = func(ctx context.Context, _ shards.Shard) {
			<-mayReturn
			<-ctx.Done()
		}
		g.addWorkers(1)
		time.Sleep(settleTime)
		releaseCount := g.countReleaseRequests()
		require.NoError(t, g.connectOperator().ResizeGroup(t.Context(), groupPath, 1))
		time.Sleep(settleTime)
		close(mayReturn)
		time.Sleep(settleTime)
		require.Equal(t, 1, g.readGroup().Workers[0].ShardCount)
		require.EqualValues(t, 3, releaseCount.Load())
	})
}

func TestShardThatIsRemovedDuringItsMoveStartsNoHandler(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 2)
		g.addWorkers(1)
		operator := g.connectOperator()
		require.NoError(t, operator.PinShard(t.Context(), groupPath, 1, "successor"))
		releases := g.workers[0].network.Withhold(isReleaseRequest)
		g.config.Name = "successor"
		g.addWorkers(1)

		g.config.ShardCount = 1
		require.NoError(t, operator.ResizeGroup(t.Context(), groupPath, 1))
		(<-releases).Deliver()
		time.Sleep(settleTime)
		require.Equal(t, 2, g.requireBalance(1), "only the first worker has started handlers")
		require.Zero(t, g.readGroup().MovingCount)
	})
}

func TestTableFollowsMovesWithoutReadsAndReloadsAfterAResizeOrRestore(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 1100)
		router := g.connectOperator()
		_, err := router.OpenShardTable(t.Context(), groupPath)
		require.ErrorIs(t, err, client.ErrNotFound)
		g.addWorkers(3)
		table, err := router.OpenShardTable(t.Context(), groupPath)
		require.NoError(t, err)
		g.requireBalance(3)
		g.requireTable(table)

		revision, requestCount, releaseCount := table.Revision(), g.cell.CountRequests(), g.countReleaseRequests()
		g.addWorkers(1)
		g.requireTable(table)
		require.Less(t, int(releaseCount.Load()), g.requireBalance(4))
		require.InDelta(t, releaseCount.Load(), g.cell.CountRequests()-requestCount, 10,
			"moves take only their releases")
		_, err = table.WaitForChange(t.Context(), revision)
		require.NoError(t, err)

		g.cell.Replace()
		time.Sleep(5 * time.Second)
		g.requireBalance(4)
		g.requireTable(table)
		for _, g.config.ShardCount = range []int{1200, 8} {
			require.NoError(t, router.ResizeGroup(t.Context(), groupPath, g.config.ShardCount))
			time.Sleep(settleTime)
			g.requireBalance(4)
			g.requireTable(table)
		}
		table.Close()
		_, err = table.WaitForChange(t.Context(), table.Revision())
		require.ErrorIs(t, err, client.ErrClosed)
	})
}

func TestTableReadsThePagesOfALargeGroupConcurrently(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const readDelay = 100 * time.Millisecond
		g := newGroup(t, 6500)
		g.addWorkers(2)
		router, network := g.cell.Connect(client.Config{})
		for _, index := range []int{0, 1001, 2000, 2001, 3002, 6499} { // The pages then overlap.
			require.NoError(t, router.DisableShard(t.Context(), groupPath, index))
		}
		time.Sleep(settleTime)
		network.SetFilter(func(message clienttest.Message) bool {
			isPageRead := message.IsRequest() && message.Request.GetListShards() != nil
			if isPageRead {
				time.AfterFunc(readDelay, message.Deliver)
			}
			return !isPageRead
		})
		startedAt := time.Now()
		table, err := router.OpenShardTable(t.Context(), groupPath)
		require.NoError(t, err)
		defer table.Close()
		require.EqualValues(t, 2, time.Since(startedAt)/readDelay, "the first page precedes all others")
		g.requireTable(table)
	})
}

func TestAdministration(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, ctx := newGroup(t, 0), t.Context()
		operator := g.connectOperator()
		_, err := shards.Join(ctx, operator, g.config, nil)
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorIs(t, operator.CreateGroup(ctx, groupPath, -1), client.ErrInvalidArgument)
		require.NoError(t,
			operator.CreateGroup(ctx, groupPath, 4, client.WithStartDelay(0), client.WithRebalanceDelay(0),
				client.WithMaxShardsPerWorker(3), client.WithMaxConcurrentMoves(2),
				client.WithReleaseTimeout(time.Second)))
		require.NoError(t, operator.PinShard(ctx, groupPath, 2, "light"))
		require.NoError(t, operator.CordonWorker(ctx, groupPath, "absent"))
		g.config.Name, g.config.Weight = "heavy", 3
		g.addWorkers(1)
		g.config.Name, g.config.Weight = "light", 1
		g.addWorkers(1)
		var ownerNames []string
		for owner, err := range operator.ListShards(ctx, groupPath) {
			require.NoError(t, err)
			ownerNames = append(ownerNames, owner.WorkerName)
			lock, err := operator.GetLock(ctx, shards.LockPath(groupPath, owner.Index))
			require.NoError(t, err)
			require.Len(t, lock.Holders, 1)
			require.Equal(t, owner.Sequencer, lock.Holders[0].Sequencer)
			require.Equal(t, owner.Value, lock.Holders[0].Value)
		}
		listUnservedIndexes := func() (indexes []int) {
			for shard, err := range operator.ListUnservedShards(ctx, groupPath) {
				require.NoError(t, err)
				indexes = append(indexes, shard.Index)
			}
			return indexes
		}
		require.Empty(t, listUnservedIndexes())
		require.Equal(t, []string{"heavy", "heavy", "light", "heavy"}, ownerNames)
		require.Equal(t, map[int]string{2: "light"}, g.readGroup().Pins)
		require.Equal(t, []string{"absent"}, g.readGroup().CordonedNames)

		require.NoError(t, operator.UnpinShard(ctx, groupPath, 2))
		require.NoError(t, operator.UncordonWorker(ctx, groupPath, "absent"))
		for _, w := range g.workers {
			require.NoError(t, w.Drain(ctx))
		}
		actual := g.readGroup()
		require.Equal(t, client.Group{Pins: map[int]string{}, GroupInfo: client.GroupInfo{
			Path: groupPath, ShardCount: 4, MaxShardsPerWorker: 3, MaxConcurrentMoves: 2, ReleaseTimeout: time.Second,
			PrepareTimeout: 30 * time.Second, UnservedCount: 4, UnownedCount: 4, MoveCount: actual.MoveCount,
		}}, actual)
		require.NoError(t, operator.DisableShard(ctx, groupPath, 1))
		require.Equal(t, []int{0, 2, 3}, listUnservedIndexes())
		require.NoError(t, operator.CreateGroup(ctx, "/other", 1))
		require.NoError(t, operator.DeleteGroup(ctx, groupPath))
		var paths []string
		for info, err := range operator.ListGroups(ctx, "/") {
			require.NoError(t, err)
			paths = append(paths, info.Path)
		}
		require.Equal(t, []string{"/other"}, paths)
	})
}

// Follow starts from a read both here and after a gap in its events.
func TestFollowResumesWithoutRepeatingOrMissingAChange(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		operator := newGroup(t, 0).connectOperator()
		session, err := operator.NewSession(t.Context())
		require.NoError(t, err)
		options := client.JoinOptions{
			GroupOptions: []client.GroupOption{client.WithShardCount(2), client.WithStartDelay(0)},
		}
		membership, err := session.JoinGroup(t.Context(), groupPath, options)
		require.NoError(t, err)
		var grants []*client.ShardGrant
		follow := func() error {
			time.Sleep(settleTime)
			ctx, cancel := context.WithTimeout(t.Context(), settleTime)
			defer cancel()
			return membership.Follow(ctx, func(grant *client.ShardGrant) { grants = append(grants, grant) })
		}
		require.ErrorIs(t, follow(), context.DeadlineExceeded)
		require.NoError(t, operator.ResizeGroup(t.Context(), groupPath, 3))
		time.Sleep(settleTime)
		require.NoError(t, membership.Leave(t.Context()))
		require.ErrorIs(t, follow(), context.DeadlineExceeded)
		require.Len(t, grants, 3)
		for _, grant := range grants {
			select {
			case <-grant.Revoked():
				require.NoError(t, grant.Lock.Release(t.Context()))
			default:
				t.Errorf("shard %d is not revoked", grant.Index)
			}
		}
		require.NoError(t, follow())
	})
}
