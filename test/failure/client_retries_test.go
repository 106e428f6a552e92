package failure

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/clienttest"
)

func TestCancelledAcquireLeavesNeitherHolderNorWaiter(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	a, b, c := startSessionClient(t, cell.Endpoints()), startSessionClient(t, cell.Endpoints()),
		startSessionClient(t, cell.Endpoints())
	const roundCount, roundsPerFailover = 200, 41
	for round := range roundCount {
		ctx, lock := celltest.NewContext(t), a.acquireLock(contendedLockPath)
		acquireContext, cancel := context.WithCancel(ctx)
		result := b.joinQueue(acquireContext)
		primary := cell.WaitForPrimary()
		// The delays put the cancellation before, during and after the grant.
		time.AfterFunc(time.Duration(round%40)*100*time.Microsecond, cancel)
		var steps errgroup.Group
		steps.Go(func() error { return lock.Release(ctx) })
		if round%roundsPerFailover == 0 {
			steps.Go(primary.Kill)
		}
		require.NoError(t, steps.Wait())
		if outcome := <-result; outcome.err == nil {
			require.NoError(t, outcome.lock.Release(ctx))
		} else {
			require.ErrorIs(t, outcome.err, context.Canceled)
		}
		require.NoError(t, c.acquireLock(contendedLockPath).Release(ctx))
		require.NoError(t, b.session.Err())
		if !primary.IsRunning() {
			require.NoError(t, primary.Start())
			cell.WaitUntilHealthy()
		}
	}
}

// receiveReply returns the next reply to a request that matches. It skips the copies that a client sends after a stall.
func receiveReply(messages <-chan clienttest.Message, matches func(*wire.Request) bool) clienttest.Message {
	for {
		if message := <-messages; message.Response != nil && matches(message.Request) {
			return message
		}
	}
}

func TestAcquireDelayedPastItsCancellationIsNotGranted(t *testing.T) {
	t.Parallel()
	cell, ctx := celltest.Start(t, celltest.Options{InjectsFaults: true}), celltest.NewContext(t)
	c := startSessionClient(t, []string{cell.WaitForBackups()[0].ClientAddress})
	withheld := c.network.Withhold(func(message clienttest.Message) bool {
		return message.Request.GetAcquire() != nil ||
			(message.Request.GetCancelAcquire() != nil && message.Response != nil)
	})
	acquireContext, cancel := context.WithCancel(ctx)
	var acquire errgroup.Group
	acquire.Go(func() error {
		_, err := c.session.Acquire(acquireContext, contendedLockPath)
		return err
	})
	delayedAcquire := <-withheld
	cancel()
	receiveReply(withheld, func(request *wire.Request) bool { return request.GetCancelAcquire() != nil }).Deliver()
	require.ErrorIs(t, acquire.Wait(), context.Canceled)

	delayedAcquire.Deliver()
	acquireReply := receiveReply(withheld, func(request *wire.Request) bool { return request.GetAcquire() != nil })
	require.Equal(t, wire.Code_CANCELLED, acquireReply.Response.GetError().GetCode())
	current, err := c.GetLock(ctx, contendedLockPath)
	require.NoError(t, err)
	require.Empty(t, current.Holders)
}

func TestRetriesReturnTheOriginalResultsAfterSnapshotAndRestart(t *testing.T) {
	t.Parallel()
	cell, ctx := celltest.Start(t, celltest.Options{InjectsFaults: true}), celltest.NewContext(t)
	writer, other := startSessionClient(t, cell.Endpoints()), startSessionClient(t, cell.Endpoints())
	replies := writer.network.Withhold(func(message clienttest.Message) bool {
		return message.Response.GetTransaction() != nil
	})
	transactions := map[string]*client.Transaction{}
	for _, directory := range []string{"/session-id", "/caller-id"} {
		created, updated, deleted := directory+"/created", directory+"/updated", directory+"/deleted"
		initial, err := other.Commit(ctx, new(client.Transaction).Put(updated, nil).Put(deleted, nil))
		require.NoError(t, err)
		transactions[created] = new(client.Transaction).RequireAbsent(created).Put(created, nil)
		transactions[updated] = new(client.Transaction).RequireRevision(updated, initial.Revision).Put(updated, nil)
		transactions[deleted] = new(client.Transaction).Delete(deleted)
	}
	var writes errgroup.Group
	var returnedRevisions sync.Map
	for path, transaction := range transactions {
		id := client.InSession(writer.session)
		if strings.HasPrefix(path, "/caller-id") {
			id = client.WithRequestID(path)
		}
		writes.Go(func() error {
			result, err := writer.Commit(ctx, transaction, id)
			returnedRevisions.Store(path, uint64(result.Revision))
			return err
		})
	}
	originalRevisions := map[string]uint64{}
	for len(originalRevisions) < len(transactions) {
		reply := <-replies
		originalRevisions[reply.Request.GetTransaction().GetOperations()[0].GetPath()] = reply.Response.GetRevision()
	}

	cell.RestartPrimary()
	for path := range transactions {
		_, err := other.Put(ctx, path, []byte("later"))
		require.NoError(t, err)
	}
	rebuiltEndpoint := rebuildBackupAndRestartCell(t, cell)
	writer.network.Refuse(cell.Endpoints()...)
	writer.network.SetFilter(nil)
	writer.network.Refuse(slices.DeleteFunc(cell.Endpoints(), func(endpoint string) bool {
		return endpoint == rebuiltEndpoint
	})...)

	require.NoError(t, writes.Wait())
	for path, expected := range originalRevisions {
		actual, _ := returnedRevisions.Load(path)
		require.Equal(t, expected, actual, path)
		file, err := other.Get(ctx, path)
		require.NoError(t, err)
		require.Equal(t, "later", string(file.Content), path)
	}
}

// rebuildBackupAndRestartCell erases one backup, which then recovers from a snapshot, and restarts
// every replica. It returns the client address of that backup.
func rebuildBackupAndRestartCell(t *testing.T, cell *celltest.Cell) string {
	t.Helper()
	rebuilt := cell.WaitForBackups()[0]
	require.NoError(t, rebuilt.Kill())
	require.NoError(t, os.RemoveAll(rebuilt.DataDirectory))
	require.NoError(t, rebuilt.Start())
	cell.WaitUntilHealthy()
	cell.WaitForLogMessage(rebuilt, "installing a snapshot")
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Kill())
	}
	for _, replica := range cell.Replicas {
		require.NoError(t, replica.Start())
	}
	cell.WaitUntilHealthy()
	return rebuilt.ClientAddress
}
