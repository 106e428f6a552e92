package server_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// The grants add little to the log, and would all end between two periodic measurements.
func TestGrantsToWaitersCauseAMeasurementOfLowSpace(t *testing.T) {
	const lockCount, totalBytes = 4000, 128 << 20
	virtualtime.RunTest(t, func(t *testing.T) {
		var freeBytes atomic.Uint64
		freeBytes.Store(totalBytes)
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true, ReplicaCount: 1, Configure: func(config *server.Config) {
			config.Storage.FS = boundedFS{config.Storage.FS, "/unused", totalBytes, &freeBytes}
		}})
		user := cell.NewClient(cell.Endpoints()...)
		ctx, cancel := context.WithCancel(t.Context())
		var acquirers sync.WaitGroup
		defer acquirers.Wait()
		defer cancel()
		var grantCount atomic.Int64
		acquireLocks := func() *client.Session {
			session, err := user.NewSession(ctx)
			require.NoError(t, err)
			for index := range lockCount {
				acquirers.Go(func() {
					if _, err := session.Acquire(ctx, fmt.Sprint("/locks/", index), client.WithValue(make([]byte, 1000))); err == nil {
						grantCount.Add(1)
					}
				})
			}
			time.Sleep(2 * time.Second)
			return session
		}
		holder := acquireLocks()
		acquireLocks()
		require.EqualValues(t, lockCount, grantCount.Swap(0))
		freeBytes.Store(totalBytes / 3)
		time.Sleep(time.Second + 100*time.Millisecond)

		freeBytes.Store(0)
		require.NoError(t, holder.Close(celltest.NewContext(t)))
		time.Sleep(2 * time.Second)
		require.Less(t, grantCount.Load(), int64(lockCount))
		freeBytes.Store(totalBytes)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, lockCount, grantCount.Load())
	})
}

// A short entry grants many shards, so the planner must not outrun the measurements of a disk whose space is low.
func TestPlannerPausesAfterEachFullCommandWhileSpaceIsLow(t *testing.T) {
	const shardCount, totalBytes = 3 * planner.MaxAssignmentsPerPlan, 1 << 30
	for _, test := range []struct {
		freeBytes          uint64
		expectedOwnedCount int
	}{{totalBytes, shardCount}, {totalBytes / 3, planner.MaxAssignmentsPerPlan}} {
		t.Run(fmt.Sprint(test.freeBytes, " free bytes"), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var freeBytes atomic.Uint64
				freeBytes.Store(test.freeBytes)
				cell := servertest.Start(t, servertest.Options{OnVirtualTime: true, ReplicaCount: 1, Configure: func(config *server.Config) {
					config.Storage.FS = boundedFS{config.Storage.FS, "/unused", totalBytes, &freeBytes}
				}})
				ctx, user := celltest.NewContext(t), cell.NewClient(cell.Endpoints()...)
				config := shards.Config{Path: "/group", ShardCount: shardCount, GroupOptions: []client.GroupOption{client.WithStartDelay(0)}}
				worker, err := shards.Join(ctx, user, config, func(ctx context.Context, _ shards.Shard) { <-ctx.Done() })
				require.NoError(t, err)
				defer func() { require.NoError(t, worker.Drain(ctx)) }()
				countOwnedShards := func() int {
					group, err := user.GetGroup(ctx, config.Path)
					require.NoError(t, err)
					return shardCount - group.UnownedCount
				}
				time.Sleep(400 * time.Millisecond) // This is less than the period of the measurements.
				require.Equal(t, test.expectedOwnedCount, countOwnedShards())
				time.Sleep(2 * time.Second)
				require.Equal(t, shardCount, countOwnedShards())
			})
		})
	}
}
