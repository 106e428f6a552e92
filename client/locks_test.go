package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestLockIsGrantedInQueueOrder(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.acquireLock("/lock")
		requireClass(t, getError(f.createSession().TryAcquire(f.getContext(), "/lock")), client.ErrRejected, client.ErrLockHeld)
		_, err := first.Session().Acquire(f.getContext(), "/lock")
		requireClass(t, err, client.ErrRejected, client.ErrAlreadyHeld)
		details, _ := errors.AsType[*client.Error](err)
		require.Equal(t, first.Sequencer(), details.Sequencer)

		waiter := f.createSession()
		second, third := startAcquire(f.getContext(), waiter), startAcquire(f.getContext(), f.createSession())
		require.ErrorIs(t, getError(waiter.Acquire(f.getContext(), "/lock")), client.ErrAlreadyHeld)
		firstContext := first.Context()
		require.NoError(t, first.Release(f.getContext()))
		require.NoError(t, first.Release(f.getContext()))
		require.ErrorIs(t, context.Cause(firstContext), client.ErrLockReleased)
		require.ErrorIs(t, first.WaitUntilValid(f.getContext()), client.ErrLockReleased)
		require.ErrorIs(t, f.CheckSequencer(f.getContext(), "/lock", first.Sequencer()), client.ErrStaleSequencer)

		granted := <-second
		require.NoError(t, granted.err)
		require.NoError(t, f.CheckSequencer(f.getContext(), "/lock", granted.lock.Sequencer()))
		require.Empty(t, third)
		require.NoError(t, waiter.Close(f.getContext()))
		require.Greater(t, (<-third).lock.Sequencer(), granted.lock.Sequencer())
		require.False(t, granted.lock.IsValid())
	})
}

func TestDiagnosisShowsHoldersSessionsAndHistory(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		ctx := f.getContext()
		session, err := f.NewSession(ctx, client.WithName("worker"), client.WithLease(5*time.Second))
		require.NoError(t, err)
		lock, err := session.Acquire(ctx, "/d/lock", client.Shared(), client.WithValue([]byte("address")))
		require.NoError(t, err)
		require.NoError(t, getError(f.createSession().TryAcquire(ctx, "/d/lock", client.Shared())))

		locks, err := f.ListLocks(ctx, "/d", client.PageOptions{})
		require.NoError(t, err)
		require.Equal(t, client.LockClaim{
			SessionID: session.ID(), SessionName: "worker", IsShared: true, Sequencer: lock.Sequencer(),
			Value: []byte("address"), Since: time.UnixMicro(time.Now().UnixMicro()),
		}, locks.Entries[0].Holders[0])
		info, err := f.GetSession(ctx, session.ID())
		require.NoError(t, err)
		require.Equal(t, []string{"/d/lock"}, info.HeldLocks)
		require.Equal(t, 5*time.Second, info.Lease)
		sessions, err := f.ListSessions(ctx, client.PageOptions{})
		require.NoError(t, err)
		require.Len(t, sessions.Entries, 2)

		require.NoError(t, f.RevokeSession(ctx, session.ID()))
		time.Sleep(6 * time.Second)
		require.Equal(t, client.SessionExpired, session.State())
		history, err := f.GetLockHistory(ctx, "/d/lock", client.PageOptions{})
		require.NoError(t, err)
		require.Equal(t, "lock_released session_revoked", history.Entries[0].Type.String()+" "+history.Entries[0].Cause.String())
	})
}

func TestTimedOutAcquireLeavesTheQueue(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.acquireLock("/lock")
		session, wasQueued := f.createSession(), false
		_, err := session.Acquire(f.newContext(time.Second), "/lock", client.OnQueued(func() { wasQueued = true }))
		requireClass(t, err, client.ErrNotExecuted, client.ErrCancelled, context.DeadlineExceeded)
		require.True(t, wasQueued)
		require.Zero(t, f.readLock("/lock").WaiterCount)
		require.Equal(t, client.SessionSafe, session.State())
	})
}

func TestCancelledAcquireReleasesAGrantThatItNeverSaw(t *testing.T) {
	for _, isQueued := range []bool{false, true} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			holder, session := f.acquireLock("/lock"), f.createSession()
			if !isQueued {
				require.NoError(t, holder.Release(f.getContext()))
			}
			f.network.Withhold(func(m message) bool {
				return m.Response.GetAcquire().GetSequencer() != 0 && m.Request.GetCancelAcquire() == nil
			})
			result := startAcquire(f.newContext(time.Second), session)
			require.NoError(t, holder.Release(f.getContext()))
			require.Equal(t, session.ID(), f.readLock("/lock").Holders[0].SessionID)
			// These let the cell drop every result that the session does not keep outstanding.
			f.putFile("/a", "", client.InSession(session))
			f.putFile("/a", "", client.InSession(session))

			require.ErrorIs(t, (<-result).err, context.DeadlineExceeded)
			require.Empty(t, f.readLock("/lock").Holders)
			require.Equal(t, client.SessionSafe, session.State())
		})
	}
}

func TestAcquireDelayedPastItsCancellationIsNotGranted(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		session := f.createSession()
		copies := f.network.Withhold(func(m message) bool { return m.IsRequest() && m.Request.GetAcquire() != nil })
		requireClass(t, getError(session.Acquire(f.newContext(time.Second), "/lock")), client.ErrNotExecuted, client.ErrCancelled)
		require.Len(t, copies, 2)
		for len(copies) > 0 {
			(<-copies).Deliver()
			synctest.Wait()
			require.Empty(t, f.readLock("/lock").Holders)
			// The second copy arrives after the cell has dropped the recorded cancellation.
			f.putFile("/a", "", client.InSession(session))
		}
	})
}

func TestCancellationContinuesThroughAnOutage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		holder, session := f.acquireLock("/lock"), f.createSession()
		result := startAcquire(f.newContext(time.Second), session)
		f.network.Refuse(f.cell.Endpoints...)
		requireClass(t, (<-result).err, client.ErrOutcomeUnknown, context.DeadlineExceeded)

		next := startAcquire(f.getContext(), session)
		f.network.Refuse()
		time.Sleep(2 * time.Second)
		require.Equal(t, 1, f.readLock("/lock").WaiterCount)
		require.NoError(t, holder.Release(f.getContext()))
		require.NoError(t, (<-next).err)
	})
}

func TestReleaseWithAnEndedContextStillReleases(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock := f.acquireLock("/lock")
		f.cell.Suspend(time.Second)
		requireClass(t, lock.Release(lock.Context()), client.ErrOutcomeUnknown, context.Canceled)
		time.Sleep(2 * time.Second)
		require.Empty(t, f.readLock("/lock").Holders)
	})
}

func TestRefusedReleaseEndsTheSession(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock := f.acquireLock("/lock")
		failFirstCopies(f, 1, wire.Code_PERMISSION_DENIED)
		require.ErrorIs(t, lock.Release(f.getContext()), client.ErrPermissionDenied)
		require.Greater(t, f.acquireLock("/lock").Sequencer(), lock.Sequencer())
	})
}

func TestWaiterGetsAGrantMadeWhileItWasDisconnected(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		holder := f.connectAnother().acquireLock("/lock")
		result := startAcquire(f.getContext(), f.createSession())
		f.network.Refuse(f.cell.Endpoints...)
		require.NoError(t, holder.Release(f.getContext()))
		f.network.Refuse()
		require.NoError(t, (<-result).err)
	})
}

func TestDelayedGrantIsNotReturnedAfterTheSessionExpired(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		session := f.createSession()
		withheld := f.network.Withhold(func(m message) bool {
			return m.Response.GetAcquire() != nil || m.Request.GetRenewSessions() != nil
		})
		result := startAcquire(f.getContext(), session)
		f.connectAnother().acquireLock("/lock")
		(<-withheld).Deliver()
		f.network.SetFilter(nil)
		requireClass(t, (<-result).err, client.ErrRejected, client.ErrSessionExpired)
	})
}
