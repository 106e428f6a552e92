package failure

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/clienttest"
)

// expiringLease is the lease of a session whose expiry a test waits for.
const expiringLease = 5 * time.Second

func TestFailoverChangesNoHolder(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 5, InjectsFaults: true})
	contextByLock := map[*client.Lock]context.Context{}
	for index := range 50 {
		lock := startSessionClient(t, cell.Endpoints()).acquireLock(fmt.Sprint("/locks/", index))
		contextByLock[lock] = lock.Context()
	}
	require.NoError(t, cell.WaitForPrimary().Kill())
	time.Sleep(wire.DefaultSessionLease + time.Second)

	auditor := startSessionClient(t, cell.Endpoints())
	for lock, ctx := range contextByLock {
		require.NoError(t, ctx.Err())
		require.NoError(t, auditor.CheckSequencer(celltest.NewContext(t), lock.Path(), lock.Sequencer()))
	}
}

func TestPausedHolderIsFencedOut(t *testing.T) {
	const endpointsVariable = "PAUSED_HOLDER_ENDPOINTS"
	if endpoints := os.Getenv(endpointsVariable); endpoints != "" {
		runPausedHolder(t, strings.Split(endpoints, ","))
		return
	}
	t.Parallel()
	cell, ctx := celltest.Start(t, celltest.Options{InjectsFaults: true}), celltest.NewContext(t)
	successor := startSessionClient(t, cell.Endpoints())
	watcher, err := successor.Watch(ctx, "/counter", client.WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()
	logPath := filepath.Join(t.TempDir(), "holder.log")
	holder, err := localcell.StartProcess(localcell.ProcessConfig{
		Executable: os.Args[0], Arguments: []string{"-test.run=^" + t.Name() + "$"}, LogPath: logPath,
		Environment: []string{endpointsVariable + "=" + strings.Join(cell.Endpoints(), ",")},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, holder.Kill()) })
	_, err = watcher.Next(ctx)
	require.NoError(t, err)

	_, err = successor.Put(ctx, "/counter", []byte("2"), client.FencedBy(successor.acquireLock(contendedLockPath)))
	require.NoError(t, err)
	require.NoError(t, holder.Signal(syscall.SIGCONT))
	require.NoError(t, holder.Wait(), localcell.ReadLogTail(logPath))
	counter, err := successor.Get(ctx, "/counter")
	require.NoError(t, err)
	require.Equal(t, "2", string(counter.Content))
}

// runPausedHolder runs in a child process, which stops itself while it holds the lock.
func runPausedHolder(t *testing.T, endpoints []string) {
	t.Helper()
	holder, ctx := startSessionClient(t, endpoints, client.WithLease(expiringLease)), celltest.NewContext(t)
	lock := holder.acquireLock(contendedLockPath)
	lockContext := lock.Context()
	_, err := holder.Put(ctx, "/counter", []byte("1"), client.FencedBy(lock))
	require.NoError(t, err)

	// A signal to the calling thread takes effect before the system call returns.
	runtime.LockOSThread()
	require.NoError(t, syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP))
	require.Error(t, lockContext.Err())
	runtime.UnlockOSThread()
	_, err = holder.Put(ctx, "/counter", []byte("stale"), client.FencedBy(lock))
	require.ErrorIs(t, err, client.ErrStaleSequencer)
	require.ErrorIs(t, holder.CheckSequencer(ctx, contendedLockPath, lock.Sequencer()), client.ErrStaleSequencer)
	current, err := holder.GetLock(ctx, contendedLockPath)
	require.NoError(t, err)
	require.Greater(t, current.Holders[0].Sequencer, lock.Sequencer())
}

func TestExpiredWaiterIsNotGranted(t *testing.T) {
	t.Parallel()
	endpoints, ctx := celltest.Start(t, celltest.Options{InjectsFaults: true}).Endpoints(), celltest.NewContext(t)
	a, c := startSessionClient(t, endpoints), startSessionClient(t, endpoints)
	b := startSessionClient(t, endpoints, client.WithLease(expiringLease))
	lock := a.acquireLock(contendedLockPath)
	resultOfB, resultOfC := b.joinQueue(ctx), c.joinQueue(ctx)
	watcher, err := a.Watch(ctx, contendedLockPath, client.WatchOptions{Locks: true})
	require.NoError(t, err)
	defer watcher.Close()

	b.network.SetFilter(func(clienttest.Message) bool { return false })
	events, err := watcher.Next(ctx)
	require.NoError(t, err)
	require.Equal(t, client.WaiterRemoved, events[0].Type)
	require.NoError(t, lock.Release(ctx))
	b.network.SetFilter(nil)

	require.ErrorIs(t, (<-resultOfB).err, client.ErrSessionExpired)
	require.NoError(t, (<-resultOfC).err)
	current, err := a.GetLock(ctx, contendedLockPath)
	require.NoError(t, err)
	require.Len(t, current.Holders, 1)
	require.Equal(t, c.session.ID(), current.Holders[0].SessionID)
}

func TestHolderStopsBeforeItsSuccessorIsGranted(t *testing.T) {
	t.Parallel()
	endpoints := celltest.Start(t, celltest.Options{InjectsFaults: true}).Endpoints()
	var locks []*client.Lock
	for path, shouldDeliver := range map[string]func(clienttest.Message) bool{
		"/dropped": func(clienttest.Message) bool { return false },
		"/refused": func(message clienttest.Message) bool {
			if message.Request.GetRenewSessions() != nil {
				message.ReplyWithError(wire.Code_UNAVAILABLE)
			}
			return message.Request.GetRenewSessions() == nil
		},
		// The cell applies the first renewal only, and its replies arrive late.
		"/delayed": func(message clienttest.Message) bool {
			if message.Response.GetRenew() != nil {
				time.AfterFunc(expiringLease*2/3, message.Deliver)
			}
			return message.Response.GetRenew() == nil && message.Request.GetRenewSessions().GetNumber() <= 1
		},
	} {
		holder := startSessionClient(t, endpoints, client.WithLease(expiringLease))
		holder.network.SetFilter(func(message clienttest.Message) bool {
			return message.Request.GetAcquire() != nil || shouldDeliver(message)
		})
		locks = append(locks, holder.acquireLock(path))
	}
	successor, ctx := startSessionClient(t, endpoints), celltest.NewContext(t)
	var acquires errgroup.Group
	for _, lock := range locks {
		acquires.Go(func() error {
			_, err := successor.session.Acquire(ctx, lock.Path())
			if lock.Context().Err() == nil {
				return fmt.Errorf("lock %q is still valid in its former holder", lock.Path())
			}
			return err
		})
	}
	require.NoError(t, acquires.Wait())
}

func TestSessionSurvivesWhenBothGatewaysAreCutOff(t *testing.T) {
	t.Parallel()
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 5, InjectsFaults: true})
	var ports localcell.PortReservations
	defer ports.Close()
	majority := cell.Endpoints()
	for _, replica := range cell.WaitForBackups()[:2] {
		// On another peer port the replica receives nothing from its peers, but still accepts clients.
		addresses, err := ports.ReserveAddresses()
		require.NoError(t, err)
		require.NoError(t, replica.Kill())
		replica.Arguments = append(replica.Arguments, "--listen-peer="+addresses.PeerAddress)
		require.NoError(t, replica.Start())
		require.NoError(t, replica.WaitUntilListening(celltest.NewContext(t)))
		majority = slices.DeleteFunc(majority, func(endpoint string) bool { return endpoint == replica.ClientAddress })
	}
	holder := startSessionClient(t, cell.Endpoints())
	lockContext := holder.acquireLock(contendedLockPath).Context()
	holder.network.Refuse(majority...)
	celltest.WaitUntil(t, func() error {
		active, others := holder.recorder.GetConnections()
		if len(others) != 1 || slices.Contains(majority, active) || slices.Contains(majority, others[0]) {
			return fmt.Errorf("connected to %s and %v", active, others)
		}
		return nil
	})
	holder.network.Refuse()
	time.Sleep(wire.DefaultSessionLease + time.Second)
	require.NoError(t, lockContext.Err())
}
