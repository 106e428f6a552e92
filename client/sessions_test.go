package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestAllSessionsAreRenewedInOneMessage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		var sessions []*client.Session
		for range 20 {
			sessions = append(sessions, f.createSession())
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		renewals := f.recorder.Events().Sends[len(sessions):]
		require.Len(t, renewals, 15)
		for _, renewal := range renewals {
			require.Len(t, renewal.Request.GetRenewSessions().GetSessionIds(), len(sessions))
		}
		for _, session := range sessions {
			require.Equal(t, client.SessionSafe, session.State())
		}
	})
}

func TestLockContextEndsBeforeTheNextGrant(t *testing.T) {
	for name, shouldDeliver := range map[string]func(message) bool{
		"dropped": func(message) bool { return false },
		"errors": func(m message) bool {
			if m.Request.GetRenewSessions() != nil {
				m.ReplyWithError(wire.Code_UNAVAILABLE)
			}
			return m.Request.GetRenewSessions() == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				lock := f.acquireLock("/lock")
				ended := lock.Context().Done()
				f.network.SetFilter(shouldDeliver)
				result := startAcquire(f.getContext(), f.connectAnother().createSession())
				<-ended
				synctest.Wait()
				require.Empty(t, result)
				require.ErrorIs(t, context.Cause(lock.Context()), client.ErrJeopardy)
				jeopardyTime := time.Now()
				require.NoError(t, (<-result).err)

				requireClass(t, lock.WaitUntilValid(f.getContext()), client.ErrRejected, client.ErrSessionExpired)
				require.Equal(t, wire.GracePeriod, time.Since(jeopardyTime))
			})
		})
	}
}

func TestEachValidityCheckIsRightImmediatelyAfterAPause(t *testing.T) {
	for name, isValid := range map[string]func(*client.Lock, context.Context) bool{
		"IsValid":        func(lock *client.Lock, _ context.Context) bool { return lock.IsValid() },
		"State":          func(lock *client.Lock, _ context.Context) bool { return lock.Session().State() == client.SessionSafe },
		"Context":        func(lock *client.Lock, _ context.Context) bool { return lock.Context().Err() == nil },
		"Err":            func(_ *client.Lock, ctx context.Context) bool { return ctx.Err() == nil },
		"WaitUntilValid": func(lock *client.Lock, ctx context.Context) bool { return lock.WaitUntilValid(ctx) == nil },
		"Done": func(_ *client.Lock, ctx context.Context) bool {
			select {
			case <-ctx.Done():
				return false
			default:
				return true
			}
		},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			checkAcrossPause := func(ctx context.Context, lock *client.Lock) {
				require.True(t, isValid(lock, ctx), name)
				f.network.SetFilter(func(m message) bool { return m.Request.GetRenewSessions() == nil })
				f.cell.AdvanceClientClocks(wire.DefaultSessionLease)
				require.False(t, isValid(lock, ctx), name)
			}
			first := f.acquireLock("/first")
			checkAcrossPause(first.Context(), first)
			second := f.acquireLock("/second")
			require.ErrorIs(t, second.RunWhileValid(f.getContext(), func(ctx context.Context) error {
				checkAcrossPause(ctx, second)
				return nil
			}), client.ErrSessionExpired)
		})
	}
}

func TestDelayedRenewalReplyDoesNotRevalidateALostLock(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock := f.acquireLock("/lock")
		withheld := f.network.Withhold(func(m message) bool {
			return m.Response.GetRenew() != nil || m.Request.GetRenewSessions().GetNumber() > 1
		})
		reply := <-withheld
		// The pause keeps the renewal's call from timing out, so the client does process the reply.
		f.cell.AdvanceClientClocks(16 * time.Second)
		reply.Deliver()
		synctest.Wait()
		replies := f.recorder.Events().Replies
		require.NotNil(t, replies[len(replies)-1].Response.GetRenew())
		require.False(t, replies[len(replies)-1].Discarded)
		require.False(t, lock.IsValid())
		require.Equal(t, client.SessionJeopardy, lock.Session().State())
	})
}

func TestLockSurvivesAnOutageWithinTheGracePeriod(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock := f.acquireLock("/lock")
		f.cell.Suspend(44 * time.Second)
		var causes []error
		require.NoError(t, lock.RunWhileValid(f.getContext(), func(ctx context.Context) error {
			if len(causes) == 0 {
				<-ctx.Done()
			}
			causes = append(causes, context.Cause(ctx))
			return f.CheckSequencer(ctx, "/lock", lock.Sequencer())
		}))
		require.Equal(t, []error{client.ErrJeopardy, nil}, causes)
		require.NoError(t, lock.Context().Err())
	})
}

func TestCloseReleasesAtOnceAndAbortAfterTheLease(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		closed, aborted := f.connectAnother(), f.connectAnother()
		closedLock, abortedLock := closed.acquireLock("/closed"), aborted.acquireLock("/aborted")
		closed.putFile("/ephemeral", "", client.Ephemeral(closedLock.Session()))
		require.NoError(t, closed.Close(f.getContext()))
		aborted.Abort()
		require.ErrorIs(t, context.Cause(closedLock.Context()), client.ErrSessionClosed)
		require.ErrorIs(t, context.Cause(abortedLock.Context()), client.ErrClosed)
		requireClass(t, getError(aborted.Put(f.getContext(), "/a", nil)), client.ErrRejected, client.ErrClosed)

		require.Empty(t, f.readLock("/closed").Holders)
		require.ErrorIs(t, getError(f.Get(f.getContext(), "/ephemeral")), client.ErrNotFound)
		abortTime := time.Now()
		f.acquireLock("/aborted")
		require.InDelta(t, wire.DefaultSessionLease, time.Since(abortTime), float64(200*time.Millisecond))
	})
}

// A worker that closes its session when it ends must not turn an emulated crash into a release.
func TestAbortClosesConnectionsBeforeItEndsSessions(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		observer := &sessionEndObserver{}
		aborted, _ := clienttest.StartCell(t).Connect(client.Config{Observer: observer})
		require.NoError(t, getError(aborted.NewSession(t.Context())))
		aborted.Abort()
		require.Equal(t, client.ConnectionClosed, observer.connectionEvents[len(observer.connectionEvents)-1].Kind)
	})
}

// sessionEndObserver keeps the connection events that preceded the last session event.
type sessionEndObserver struct {
	clienttest.Recorder
	connectionEvents []client.ConnectionEvent
}

func (o *sessionEndObserver) ObserveSession(client.SessionEvent) {
	o.connectionEvents = o.Events().Connections
}
