// Package drivertest checks that a workload.Driver implements the contract of its interfaces, so that
// all compared systems do equivalent work.
package drivertest

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

const (
	suiteTimeout = 3 * time.Minute
	// Only the client that is crashed has a short lease, so that a busy machine expires no other.
	healthyLease = time.Minute
	crashedLease = 4 * time.Second
)

// Subject is a running system and its driver.
type Subject struct {
	Driver   workload.Driver
	Replicas []workload.Replica
	Protocol string
	// KillPrimary is called once.
	KillPrimary func()
}

type suite struct {
	Subject
	t       *testing.T
	ctx     context.Context
	writer  *history.Writer
	clients []workload.Client
}

// Run checks subject and returns the history that its driver recorded.
func Run(t *testing.T, subject Subject) (records []history.Record) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), suiteTimeout)
	defer cancel()
	historyPath := filepath.Join(t.TempDir(), "history")
	writer, err := history.Create(historyPath)
	require.NoError(t, err)
	s := &suite{Subject: subject, t: t, ctx: ctx, writer: writer}
	s.checkFiles()
	s.checkCrashedHolder()
	s.checkHandoffAcrossFailover()
	for _, client := range s.clients {
		client.Abort()
	}
	require.NoError(t, writer.Close())
	require.NoError(t, history.ReadFile(historyPath, func(record *history.Record) error {
		records = append(records, *record)
		return nil
	}))
	return records
}

func (s *suite) connectClient(lease time.Duration) (workload.Client, workload.Session) {
	client, err := s.Driver.Connect(s.ctx, workload.ClientConfig{
		WorkerID: uint64(len(s.clients) + 1), History: s.writer, Replicas: s.Replicas, Protocol: s.Protocol, SessionLease: lease,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(s.t, err)
	s.clients = append(s.clients, client)
	s.t.Cleanup(client.Abort)
	session, err := client.OpenSession(s.ctx)
	require.NoError(s.t, err)
	return client, session
}

func newWrite(path, content string, fence workload.Lock) workload.Write {
	return workload.Write{File: workload.File{Path: path, Content: []byte(content)}, Fence: fence}
}

func (s *suite) requireContent(client workload.Client, path, expected string) {
	actual, err := client.Get(s.ctx, path)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, string(actual))
}

func (s *suite) checkFiles() {
	const path = "/drill/files/0/1"
	writer, _ := s.connectClient(healthyLease)
	reader, _ := s.connectClient(healthyLease)
	require.NoError(s.t, reader.Watch(s.ctx, path))
	_, err := reader.Get(s.ctx, path)
	require.ErrorIs(s.t, err, workload.ErrNotFound)

	create := workload.Write{File: workload.File{Path: path, Content: []byte("first")}, IsCreate: true}
	require.NoError(s.t, writer.Put(s.ctx, create))
	create.Content = []byte("second")
	require.ErrorIs(s.t, writer.Put(s.ctx, create), workload.ErrExists)
	s.requireContent(reader, path, "first")

	largest := string(bytes.Repeat([]byte{0xff}, 256<<10))
	require.NoError(s.t, writer.Put(s.ctx, newWrite(path, largest, nil)))
	s.requireContent(reader, path, largest)

	require.NoError(s.t, writer.Delete(s.ctx, path))
	_, err = reader.Get(s.ctx, path)
	require.ErrorIs(s.t, err, workload.ErrNotFound)
	require.NoError(s.t, writer.Close(s.ctx))
}

func (s *suite) acquireFreeLock(session workload.Session, path string) workload.Lock {
	lock, err := session.Acquire(s.ctx, path, func() { s.t.Errorf("the acquire of the free lock %q was queued", path) })
	require.NoError(s.t, err)
	return lock
}

type acquireResult struct {
	lock workload.Lock
	err  error
}

// queueAcquire returns once session waits for the lock.
func (s *suite) queueAcquire(session workload.Session, path string) <-chan acquireResult {
	queued, results := make(chan struct{}), make(chan acquireResult, 1)
	go func() {
		lock, err := session.Acquire(s.ctx, path, func() { close(queued) })
		results <- acquireResult{lock, err}
	}()
	select {
	case <-queued:
	case result := <-results:
		s.t.Fatalf("the acquire of the held lock %q returned without waiting, with error %v", path, result.err)
	}
	return results
}

func (s *suite) checkCrashedHolder() {
	const path = "/drill/locks/crashed"
	_, standbySession := s.connectClient(healthyLease)
	holder, holderSession := s.connectClient(crashedLease)
	s.acquireFreeLock(holderSession, path)
	results := s.queueAcquire(standbySession, path)
	holder.Abort()
	result := <-results
	require.NoError(s.t, result.err)
	require.NoError(s.t, result.lock.Check(s.ctx))
}

func (s *suite) checkHandoffAcrossFailover() {
	const lockPath, filePath = "/drill/locks/handoff", "/drill/state/1"
	holder, holderSession := s.connectClient(healthyLease)
	standby, standbySession := s.connectClient(healthyLease)
	lock := s.acquireFreeLock(holderSession, lockPath)
	results := s.queueAcquire(standbySession, lockPath)
	require.NoError(s.t, holder.Put(s.ctx, newWrite(filePath, "before the failover", lock)))

	s.KillPrimary()
	require.NoError(s.t, holder.Put(s.ctx, newWrite(filePath, "after the failover", lock)))
	require.NoError(s.t, lock.Check(s.ctx))
	require.Empty(s.t, results)

	require.NoError(s.t, lock.Release(s.ctx))
	result := <-results
	require.NoError(s.t, result.err)
	require.ErrorIs(s.t, lock.Check(s.ctx), workload.ErrStaleLock)
	require.ErrorIs(s.t, holder.Put(s.ctx, newWrite(filePath, "stale", lock)), workload.ErrStaleLock)
	s.requireContent(standby, filePath, "after the failover")

	results = s.queueAcquire(holderSession, lockPath)
	require.NoError(s.t, standby.Close(s.ctx))
	require.NoError(s.t, (<-results).err)
}
