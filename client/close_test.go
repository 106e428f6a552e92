package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestCloseWaitsForTheWorkOfAnExpiredSession(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock, lastWrite := f.acquireLock("/lock"), make(chan error, 1)
		startCall(func() error {
			return lock.RunWhileValid(f.getContext(), func(ctx context.Context) error {
				<-ctx.Done()
				time.Sleep(time.Second)
				lastWrite <- getError(f.Put(f.getContext(), "/a", nil))
				return nil
			})
		})
		require.NoError(t, f.RevokeSession(f.getContext(), lock.Session().ID()))
		<-lock.Session().Done()
		require.NoError(t, f.Close(f.getContext()))
		require.NoError(t, <-lastWrite)
	})
}

func TestAbortDuringAReleaseIsNotReportedAsAnExpiry(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const sessionCount = 200
		f := newFixture(t)
		var locks []*client.Lock
		for index := range sessionCount {
			locks = append(locks, f.acquireLock(fmt.Sprint("/lock-", index)))
		}
		f.network.Withhold(func(m message) bool { return m.Request.GetRelease() != nil })
		for _, lock := range locks {
			startCall(func() error { return lock.Release(f.getContext()) })
		}
		f.Abort()
		for _, lock := range locks {
			require.ErrorIs(t, lock.Session().Err(), client.ErrClosed)
			require.Equal(t, client.SessionClosed, lock.Session().State())
		}
	})
}

func TestStateIsFinalAsSoonAsDoneIsClosed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		session, states := f.createSession(), make(chan client.SessionState, 1)
		session.CallAfterDone(func() { states <- session.State() })
		require.NoError(t, f.RevokeSession(f.getContext(), session.ID()))
		require.Equal(t, client.SessionExpired, <-states)
	})
}
