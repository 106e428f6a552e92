package limits

import (
	"errors"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// repetitionCount is how often an operation of one request runs, one after another.
const repetitionCount = 64

var operations = []struct {
	name string
	// prepare builds the state, and returns the part that is measured.
	prepare      func(*fixture) func()
	awaitsExpiry bool
}{
	{"idle", func(f *fixture) func() {
		return func() { time.Sleep(5 * time.Second / time.Duration(f.divisor)) }
	}, false},
	{"close-24-full-sessions", func(f *fixture) func() { return f.prepareClose(24, f.formatShortPath) }, false},
	{"close-full-session-with-long-paths", func(f *fixture) func() {
		return f.prepareClose(1, f.formatLongPath)
	}, false},
	{"expire-24-full-sessions-with-lock-delays", (*fixture).prepareLargeExpiry, true},
	{"expire-40000-sessions", (*fixture).prepareMassExpiry, true},
	{"grant-100000-shared-waiters", (*fixture).prepareGrants, false},
	{"read-lock-with-100000-claims", (*fixture).prepareLockReads, false},
	{"list-largest-pages", (*fixture).prepareListings, false},
	{"commit-largest-transaction", (*fixture).prepareTransaction, false},
	{"renew-16384-sessions", (*fixture).prepareRenewal, false},
	{"set-and-list-3000-rules", (*fixture).prepareAccessRules, false},
	{"close-full-session-with-1000-watches", (*fixture).prepareWatches, false},
}

func (f *fixture) prepareRepetitions(call func() error) func() {
	return func() { f.runCalls(f.scaleCount(repetitionCount), 1, func(int) error { return call() }) }
}

func (f *fixture) prepareClose(sessionCount int, formatPath func(int) string) func() {
	sessions := f.createSessions(sessionCount)
	f.fillSessions(sessions, maxRecordsPerSession, formatPath)
	return func() {
		f.runCalls(len(sessions), maxConcurrentCalls, func(index int) error {
			return sessions[index].Close(f.tb.Context())
		})
		locks, err := f.ListLocks(f.tb.Context(), f.directory, client.PageOptions{})
		require.NoError(f.tb, err)
		require.Empty(f.tb, locks.Entries)
	}
}

func (f *fixture) prepareLargeExpiry() func() {
	f.fillSessions(f.createSessions(24), maxRecordsPerSession, f.formatShortPath, client.WithLockDelay(time.Second))
	return f.expireSessions
}

func (f *fixture) prepareMassExpiry() func() {
	f.fillSessions(f.createSessions(f.scaleCount(40000)), 1, f.formatShortPath)
	return f.expireSessions
}

func (f *fixture) prepareGrants() func() {
	lock, err := f.createSessions(1)[0].Acquire(f.tb.Context(), f.formatShortPath(0))
	require.NoError(f.tb, err)
	ids := f.queueWaiters(100000, lock.Path(), wire.LockMode_SHARED, nil)
	return func() {
		require.NoError(f.tb, lock.Release(f.tb.Context()))
		f.waitUntil(func() (bool, error) {
			last, err := f.GetSession(f.tb.Context(), client.SessionID(ids[len(ids)-1]))
			return len(last.HeldLocks) > 0, err
		})
	}
}

func (f *fixture) prepareLockReads() func() {
	ctx, path := f.tb.Context(), f.formatShortPath(0)
	for _, mode := range []wire.LockMode{wire.LockMode_SHARED, wire.LockMode_EXCLUSIVE} {
		f.queueWaiters(50000, path, mode, make([]byte, wire.MaxLockValueBytes))
	}
	return f.prepareRepetitions(func() error {
		return errors.Join(getError(f.GetLock(ctx, path)), getError(f.ListLocks(ctx, path, client.PageOptions{})),
			getError(f.GetLockHistory(ctx, path, client.PageOptions{})),
			getError(f.ListSessions(ctx, client.PageOptions{})))
	})
}

func (f *fixture) prepareListings() func() {
	ctx, sessions := f.tb.Context(), f.createSessions(1)
	f.fillSessions(sessions, maxRecordsPerSession, f.formatLongPath)
	return f.prepareRepetitions(func() error {
		return errors.Join(getError(f.List(ctx, f.directory, client.ListOptions{})),
			getError(f.List(ctx, f.directory, client.ListOptions{Recursive: true})),
			getError(f.ListLocks(ctx, f.directory, client.PageOptions{})),
			getError(f.GetSession(ctx, sessions[0].ID())))
	})
}

func (f *fixture) prepareTransaction() func() {
	var transaction client.Transaction
	for index := range wire.MaxTransactionOperations {
		transaction.RequireAbsent(f.formatLongPath(2*index)).Put(f.formatLongPath(2*index+1),
			make([]byte, wire.MaxTransactionBytes/wire.MaxTransactionOperations))
	}
	return f.prepareRepetitions(func() error { return getError(f.Commit(f.tb.Context(), &transaction)) })
}

func (f *fixture) prepareRenewal() func() {
	renewal := &wire.RenewSessions{
		SessionIds: f.queueWaiters(wire.MaxRenewedSessions, f.formatShortPath(0), wire.LockMode_SHARED, nil),
	}
	return f.prepareRepetitions(func() error {
		return getError(rawclient.Execute(f.tb.Context(), f.Client,
			&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}}))
	})
}

func (f *fixture) prepareAccessRules() func() {
	listRules := f.prepareRepetitions(func() error { return getError(f.ListACLs(f.tb.Context())) })
	return func() {
		f.runCalls(f.scaleCount(3000), maxConcurrentCalls, func(index int) error {
			principal := fmt.Sprintf("%0*d", wire.MaxNameBytes, index)
			return f.SetACL(f.tb.Context(),
				client.ACLRule{Path: f.formatLongPath(index), Principal: principal, Permissions: client.PermissionRead})
		})
		listRules()
	}
}

func (f *fixture) prepareWatches() func() {
	const watchesPerClient = 100
	closeSession, watchers := f.prepareClose(1, f.formatShortPath), make([]*client.Watcher, f.scaleCount(1000))
	var subscriber *client.Client
	for index := range watchers {
		if index%watchesPerClient == 0 {
			subscriber = f.newClient()
		}
		var err error
		watchers[index], err = subscriber.Watch(f.tb.Context(), f.directory, client.WatchOptions{Recursive: true})
		require.NoError(f.tb, err)
	}
	return func() {
		closeSession()
		f.runCalls(len(watchers), len(watchers), func(index int) error {
			defer watchers[index].Close()
			for eventCount := 0; eventCount < f.scaleCount(maxRecordsPerSession); {
				events, err := watchers[index].Next(f.tb.Context())
				eventCount += len(events)
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
}
