package celltest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rookline/lockcell/client"
)

const (
	writerCount   = 4
	writeInterval = 20 * time.Millisecond
)

// Load is a set of clients that each hold a lock and update a file. Every write is conditional on
// the lock's sequencer and on the revision of the previous write, and is read back. A lost or repeated
// write, a stale read, a lost session or a failed request therefore fails the test.
type Load struct {
	t           testing.TB
	writeCounts [writerCount]atomic.Int64
	isStopping  atomic.Bool
	writers     sync.WaitGroup
}

// StartLoad starts a Load with contentBytes random bytes in each write, at up to 200 writes per second.
func StartLoad(t testing.TB, endpoints []string, contentBytes int) *Load {
	t.Helper()
	return StartLoadWithClients(t, func() *client.Client { return ConnectClient(t, endpoints...) }, contentBytes)
}

// StartLoadWithClients is like StartLoad, but gets each client from newClient.
func StartLoadWithClients(t testing.TB, newClient func() *client.Client, contentBytes int) *Load {
	t.Helper()
	load := &Load{t: t}
	for index := range writerCount {
		writer := newClient()
		lock := AcquireLock(t, writer, fmt.Sprint("/load/", index))
		load.writers.Go(func() {
			if err := load.runWriter(writer, lock, contentBytes, &load.writeCounts[index]); t.Context().Err() == nil {
				assert.NoError(t, err, "writer %d at %v", index, time.Now())
			}
		})
	}
	t.Cleanup(load.writers.Wait)
	load.WaitForProgress()
	return load
}

func (l *Load) runWriter(writer *client.Client, lock *client.Lock, contentBytes int, writeCount *atomic.Int64) error {
	for condition := client.IfAbsent(); !l.isStopping.Load(); time.Sleep(writeInterval) {
		revision, err := updateFile(l.t.Context(), writer, lock, GenerateContent(contentBytes), condition)
		if err != nil {
			return err
		}
		condition = client.IfRevision(revision)
		writeCount.Add(1)
	}
	return nil
}

func updateFile(
	ctx context.Context, writer *client.Client, lock *client.Lock, content []byte, condition client.WriteOption,
) (client.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	written, err := writer.Put(ctx, lock.Path(), content, condition, client.FencedBy(lock))
	if err != nil {
		return 0, fmt.Errorf("write %s: %w", lock.Path(), err)
	}
	file, err := writer.Get(ctx, lock.Path())
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", lock.Path(), err)
	}
	if file.ModifyRevision != written.ModifyRevision || !bytes.Equal(file.Content, content) {
		return 0, fmt.Errorf("read %s: revision %d differs from the write at revision %d", lock.Path(),
			file.ModifyRevision, written.ModifyRevision)
	}
	return written.ModifyRevision, nil
}

// GenerateContent returns incompressible content.
func GenerateContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	rand.Read(content)
	return content
}

// WaitForProgress waits until every client has completed a write that began after the call.
func (l *Load) WaitForProgress() {
	l.t.Helper()
	var expectedCounts [writerCount]int64
	for index := range expectedCounts {
		expectedCounts[index] = l.writeCounts[index].Load() + 2
	}
	WaitUntil(l.t, func() error {
		for index, expected := range expectedCounts {
			if actual := l.writeCounts[index].Load(); actual < expected && !l.t.Failed() {
				return fmt.Errorf("writer %d has completed %d writes, expected %d", index, actual, expected)
			}
		}
		return nil
	})
	if l.t.Failed() {
		l.t.FailNow()
	}
}

// Stop ends the writes after one more from each client. The sessions keep their locks.
func (l *Load) Stop() {
	l.t.Helper()
	l.WaitForProgress()
	l.isStopping.Store(true)
	l.writers.Wait()
}
