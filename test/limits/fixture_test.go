package limits

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	maxRecordsPerSession = 32768
	maxConcurrentCalls   = 512
	usagePollInterval    = 10 * time.Millisecond
)

// fixture is the client that goes to the limits.
type fixture struct {
	*client.Client
	tb        testing.TB
	cell      *celltest.Cell
	directory string
	divisor   int
	metrics   map[string]float64
}

func newFixture(tb testing.TB, cell *celltest.Cell, divisor int) *fixture {
	tb.Helper()
	f := &fixture{
		tb: tb, cell: cell, directory: "/" + client.NewRequestID()[:8], divisor: divisor, metrics: map[string]float64{},
	}
	f.Client = f.newClient()
	return f
}

func (f *fixture) newClient() *client.Client {
	return celltest.NewClient(f.tb, client.Config{Endpoints: f.cell.Endpoints()})
}

func (f *fixture) recordMaximum(unit string, value float64) {
	f.metrics[unit] = max(f.metrics[unit], value)
}

func (f *fixture) scaleCount(count int) int { return max(count/f.divisor, 1) }

func (f *fixture) formatShortPath(index int) string {
	return fmt.Sprintf("%s/%07d", f.directory, index)
}

// formatLongPath returns a path of the greatest length, and nearly the greatest depth.
func (f *fixture) formatLongPath(index int) string {
	path := f.formatShortPath(index) + "p"
	return path + strings.Repeat("/p", (wire.MaxPathBytes-len(path))/2)
}

func (f *fixture) runCalls(callCount, concurrency int, call func(index int) error) {
	group, ctx := errgroup.WithContext(f.tb.Context())
	group.SetLimit(concurrency)
	for index := 0; index < callCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return call(index) })
	}
	require.NoError(f.tb, group.Wait())
}

func (f *fixture) createSessions(sessionCount int, options ...client.SessionOption) []*client.Session {
	sessions := make([]*client.Session, sessionCount)
	f.runCalls(len(sessions), maxConcurrentCalls, func(index int) (err error) {
		sessions[index], err = f.NewSession(f.tb.Context(), options...)
		return err
	})
	return sessions
}

// fillSessions gives each session recordCount ephemeral files and locks.
func (f *fixture) fillSessions(
	sessions []*client.Session, recordCount int, formatPath func(int) string, options ...client.AcquireOption,
) {
	f.runCalls(len(sessions)*f.scaleCount(recordCount), maxConcurrentCalls, func(index int) error {
		session, path := sessions[index%len(sessions)], formatPath(index)
		if _, err := f.Put(f.tb.Context(), path, nil, client.Ephemeral(session)); err != nil {
			return err
		}
		return getError(session.TryAcquire(f.tb.Context(), path, options...))
	})
}

// queueWaiters queues waiterCount sessions, which no client renews or watches, and returns their IDs.
func (f *fixture) queueWaiters(waiterCount int, path string, mode wire.LockMode, value []byte) []uint64 {
	ids := make([]uint64, f.scaleCount(waiterCount))
	f.runCalls(len(ids), maxConcurrentCalls, func(index int) error {
		created, err := rawclient.Execute(f.tb.Context(), f.Client,
			&wire.Request{Operation: &wire.Request_CreateSession{CreateSession: &wire.CreateSession{
				Nonce:   []byte(client.NewRequestID()[:wire.SessionNonceBytes]),
				Name:    strings.Repeat("n", wire.MaxNameBytes),
				LeaseMs: uint32(wire.MaxSessionLease.Milliseconds()),
			}}})
		ids[index] = created.GetSession().GetId()
		if err != nil {
			return err
		}
		return getError(rawclient.Execute(f.tb.Context(), f.Client, &wire.Request{Operation: &wire.Request_Acquire{
			Acquire: &wire.Acquire{Path: path, SessionId: ids[index], Mode: mode, Wait: true, Value: value},
		}}))
	})
	return ids
}

// waitForUsage polls through reader until isReached is true.
func (f *fixture) waitForUsage(reader *client.Client, isReached func(client.Usage) bool) {
	f.waitUntil(func() (bool, error) {
		usage, err := reader.GetUsage(f.tb.Context())
		return isReached(usage), err
	})
}

func (f *fixture) waitUntil(check func() (isReached bool, err error)) {
	for ; ; time.Sleep(usagePollInterval) {
		isReached, err := check()
		require.NoError(f.tb, err)
		if isReached {
			return
		}
	}
}

// expireSessions stops the client, and waits until only the claims of the steady clients remain.
func (f *fixture) expireSessions() {
	steadyClaimCount, reader := uint64(2*len(f.cell.Replicas)), f.newClient()
	before, err := reader.GetUsage(f.tb.Context())
	require.NoError(f.tb, err)
	f.Abort()
	f.waitForUsage(reader, func(usage client.Usage) bool {
		return usage.LockClaimCount+steadyClaimCount < before.LockClaimCount
	})
	startTime := time.Now()
	f.waitForUsage(reader, func(usage client.Usage) bool { return usage.LockClaimCount <= steadyClaimCount })
	f.recordMaximum("removal-ms", float64(time.Since(startTime).Milliseconds()))
}

func getError[T any](_ T, err error) error { return err }
