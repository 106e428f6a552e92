// Package failover_test checks cells whose replica processes are killed or paused over and over.
package failover_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func TestCrashedHoldersLockMovesWhileFailoversContinue(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5})
	load := celltest.StartLoad(t, cell.Endpoints(), 100)
	lease := celltest.SelectSize(6*time.Second, wire.DefaultSessionLease)
	// The cell serves for a third of the lease between two kills, so the lease ends within four periods.
	// The reduced limit allows for one extension after an outage, which a busy machine can cause.
	killInterval, maxKillCount := lease/3, celltest.SelectSize(8, 4)

	waiter, err := celltest.ConnectClient(t, cell.Endpoints()...).NewSession(celltest.NewContext(t))
	require.NoError(t, err)
	holder := celltest.ConnectClient(t, cell.Endpoints()...)
	held := celltest.AcquireLock(t, holder, "/lock", client.WithLease(lease))
	crashedAt := time.Now()
	validUntil := crashedAt.Add(held.ValidFor())
	holder.Abort()
	grantTimes := make(chan time.Time, 1)
	go func() {
		if lock, err := waiter.Acquire(t.Context(), held.Path()); err == nil && lock.Sequencer() > held.Sequencer() {
			grantTimes <- time.Now()
		}
	}()

	for killCount := 0; len(grantTimes) == 0 || killCount < celltest.SelectSize(0, 45); killCount++ {
		require.True(t, len(grantTimes) > 0 || killCount < maxKillCount, "no grant after %d failovers", killCount)
		cell.RestartPrimary()
		time.Sleep(killInterval)
	}
	grantedAt := <-grantTimes
	t.Logf("the lock moved %v after the crash, with a lease of %v", grantedAt.Sub(crashedAt), lease)
	require.True(t, grantedAt.After(validUntil), "the lock moved %v before the holder's deadline",
		validUntil.Sub(grantedAt))
	require.NoError(t, waiter.Err())
	load.Stop()
}

func TestResumedPrimaryServesNoStaleReadAndGrantsNoLock(t *testing.T) {
	for name, arguments := range map[string][]string{"quorum reads": nil, "master lease": {"--master-lease=12ms"}} {
		t.Run(name, func(t *testing.T) {
			checkResumedPrimary(t, celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5, Arguments: arguments}))
		})
	}
}

func checkResumedPrimary(t *testing.T, cell *celltest.Cell) {
	t.Helper()
	load := celltest.StartLoad(t, cell.Endpoints(), 100)
	zombie := cell.WaitForPrimary()
	pinned, err := client.New(celltest.NewContext(t),
		client.Config{PinnedEndpoint: zombie.ClientAddress, DisableHedging: true})
	require.NoError(t, err)
	defer pinned.Abort()
	session, err := pinned.NewSession(celltest.NewContext(t), client.WithLease(time.Minute))
	require.NoError(t, err)
	other := celltest.ConnectClient(t, cell.Endpoints()...)
	celltest.PutFile(t, other, "/file", "old")
	celltest.RequireContent(t, pinned, "/file", "old")

	require.NoError(t, zombie.Pause())
	celltest.PutFile(t, other, "/file", "new")
	lock := celltest.AcquireLock(t, other, "/lock")
	ctx := celltest.NewContext(t)
	var requests sync.WaitGroup
	for range 50 {
		requests.Go(func() {
			file, err := pinned.Get(ctx, "/file")
			assert.NoError(t, err)
			assert.Equal(t, "new", string(file.Content))
		})
	}
	requests.Go(func() {
		_, err := session.TryAcquire(ctx, lock.Path())
		assert.ErrorIs(t, err, client.ErrLockHeld)
	})
	time.Sleep(celltest.SelectSize(time.Second, 10*time.Second))
	require.NoError(t, zombie.Resume())
	requests.Wait()
	require.NoError(t, pinned.CheckSequencer(ctx, lock.Path(), lock.Sequencer()))
	load.Stop()
}

func TestRepeatedKillsLeaveIdenticalStates(t *testing.T) {
	const retentionFlag = "--log-retention-bytes=1" // With a short log, some restarts need a snapshot.
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5, Arguments: []string{retentionFlag}})
	load := celltest.StartLoad(t, cell.Endpoints(), 4<<10)
	writer := celltest.ConnectClient(t, cell.Endpoints()...)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range celltest.SelectSize(15, 200) {
		target := cell.Replicas[random.IntN(len(cell.Replicas))]
		celltest.KillReplicas(t, target)
		path := fmt.Sprint("/files/", index)
		_, err := writer.Put(celltest.NewContext(t), path, []byte(path), client.IfAbsent(),
			client.WithRequestID(fmt.Sprint("request-", index)))
		require.NoError(t, err)
		celltest.StartReplicas(t, target)
		// The next kill does not wait for this recovery, and can interrupt it.
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
	}
	load.Stop()
	// The comparison replays the entries that follow the stop of the first replica, so the others must keep them.
	cell.WaitUntilHealthy()
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Terminate())
		replica.Arguments = slices.DeleteFunc(replica.Arguments, func(argument string) bool {
			return argument == retentionFlag
		})
	}
	celltest.StartReplicas(t, cell.Replicas...)
	servertest.RequireEqualStates(t, cell, 5)
}
