package client_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/clienttest"
)

// standbyDialTime is long enough for a client to open its standby connection.
const standbyDialTime = 2 * time.Second

type message = clienttest.Message

// fixture is one client of an in-memory cell. The tests run on virtual time, so their durations are
// exact and independent of the machine, and a leaked goroutine fails them.
type fixture struct {
	*client.Client
	t        *testing.T
	cell     *clienttest.Cell
	network  *clienttest.Network
	recorder *clienttest.Recorder
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	return connect(t, clienttest.StartCell(t), client.Config{})
}

func connect(t *testing.T, cell *clienttest.Cell, config client.Config) *fixture {
	t.Helper()
	f := &fixture{t: t, cell: cell, recorder: &clienttest.Recorder{}}
	config.Observer = f.recorder
	f.Client, f.network = cell.Connect(config)
	time.Sleep(standbyDialTime)
	return f
}

func (f *fixture) connectAnother() *fixture { return connect(f.t, f.cell, client.Config{}) }

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// getContext returns a context whose timeout fails a test that would otherwise run on virtual time forever.
func (f *fixture) getContext() context.Context { return f.newContext(5 * time.Minute) }

func (f *fixture) createSession() *client.Session {
	f.t.Helper()
	session, err := f.NewSession(f.getContext())
	require.NoError(f.t, err)
	return session
}

func (f *fixture) acquireLock(path string) *client.Lock {
	f.t.Helper()
	lock, err := f.createSession().Acquire(f.getContext(), path)
	require.NoError(f.t, err)
	return lock
}

func (f *fixture) putFile(path, content string, options ...client.WriteOption) client.FileInfo {
	f.t.Helper()
	info, err := f.Put(f.getContext(), path, []byte(content), options...)
	require.NoError(f.t, err)
	return info
}

func (f *fixture) readLock(path string) client.LockInfo {
	f.t.Helper()
	info, err := f.GetLock(f.getContext(), path)
	require.NoError(f.t, err)
	return info
}

// measureRead returns the virtual duration of one successful read.
func (f *fixture) measureRead() time.Duration {
	f.t.Helper()
	startTime := time.Now()
	f.readLock("/any")
	return time.Since(startTime)
}

type acquireResult struct {
	lock *client.Lock
	err  error
}

// startAcquire returns once the acquire of "/lock" has completed or is blocked.
func startAcquire(ctx context.Context, session *client.Session) <-chan acquireResult {
	result := make(chan acquireResult, 1)
	go func() {
		lock, err := session.Acquire(ctx, "/lock")
		result <- acquireResult{lock, err}
	}()
	synctest.Wait()
	return result
}

// startCall returns once call has completed or is blocked.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

// requireClass checks that err matches expectedClass, no other class, and every one of reasons.
func requireClass(t *testing.T, err, expectedClass error, reasons ...error) {
	t.Helper()
	for _, class := range []error{client.ErrRejected, client.ErrNotExecuted, client.ErrOutcomeUnknown} {
		require.Equal(t, errors.Is(class, expectedClass), errors.Is(err, class), "class %q of error: %v", class, err)
	}
	for _, reason := range reasons {
		require.ErrorIs(t, err, reason)
	}
}

func getError[T any](_ T, err error) error { return err }
