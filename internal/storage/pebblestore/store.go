// Package pebblestore implements kv.BaseStore on a Pebble database whose failures are returned as errors.
package pebblestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/base/descriptors"
	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// backlogPollInterval is how often a delayed Write checks whether compactions have caught up.
const backlogPollInterval = 5 * time.Millisecond

// unusedKey is reserved: no state has it.
const unusedKey = "\x00unused"

// Store implements kv.BaseStore on Pebble without a write-ahead log. Each write is a flush, so it is meant for the
// merged batches of Buffered.
type Store struct {
	*Database
	reader
	buffered     *kv.WriteBehindStore
	maintenance  sync.WaitGroup
	blobPolicy   *blobPolicy
	durableIndex atomic.Uint64

	files                atomic.Pointer[fileSet]
	refreshMutex         sync.Mutex
	spareDescriptorCount atomic.Int64
	// previousBatchBytes predicts the size of the next batch. It belongs to the writer.
	previousBatchBytes int
}

// Options configures a Store. All fields are required.
type Options struct {
	FS     vfs.FS
	Logger *slog.Logger
	Caches Caches
	// ValueCacheBytes bounds the cache of single values.
	ValueCacheBytes int
	// FlushInterval bounds the age of committed batches that are not durable.
	FlushInterval time.Duration
}

// Open opens the store at path, which the caller has locked. Without create, a missing store is corrupt.
func Open(path string, options Options, create bool) (*Store, error) {
	pebbleOptions := newPebbleOptions(options)
	pebbleOptions.ErrorIfNotExists = !create
	policy := installBlobPolicy(pebbleOptions, func() disk.Space { return disk.MeasureFileSystem(options.FS, path) })
	deletions := make(chan struct{}, 1)
	pebbleOptions.EventListener = &pebble.EventListener{
		TableDeleted:    func(pebble.TableDeleteInfo) { wakeup.Notify(deletions) },
		BlobFileDeleted: func(pebble.BlobFileDeleteInfo) { wakeup.Notify(deletions) },
	}
	database, err := OpenDatabase(path, pebbleOptions, options.Logger)
	if err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	s := &Store{Database: database, reader: reader{database: database, source: database.Pebble}, blobPolicy: policy}
	s.buffered = kv.NewWriteBehindStore(s, kv.NewCache(options.ValueCacheBytes), database)
	s.files.Store(new(fileSet))
	s.spareDescriptorCount.Store(int64(descriptors.GetBudget().StateFileCount - getFileCacheSize()))
	if err := s.refreshFiles(); err != nil {
		s.Close()
		return nil, fmt.Errorf("open state: %w", err)
	}
	s.maintenance.Go(func() { s.buffered.Run(options.FlushInterval) })
	s.maintenance.Go(func() { s.closeDeletedFiles(deletions) })
	return s, nil
}

// hasBacklog reports whether level 0 is deeper than maxLevel0Depth in a database that has not stopped.
func (s *Store) hasBacklog() bool {
	if s.Acquire() != nil {
		return false
	}
	defer s.Release()
	return s.Pebble.Metrics().Levels[0].Sublevels > maxLevel0Depth
}

// Flush makes every batch of Buffered durable whose Commit returned before the call.
func (s *Store) Flush() error { return s.buffered.Flush() }

// CreateCheckpoint links the files of the state into path. It flushes first, because a checkpoint
// without a write-ahead log omits the memtables.
func (s *Store) CreateCheckpoint(path string) error {
	if err := s.Acquire(); err != nil {
		return err
	}
	defer s.Release()
	// Until the first version edit after Open, Pebble gives a checkpoint an empty manifest. The
	// deletion ensures that the flush makes one.
	if err := s.Check(s.Pebble.Delete([]byte(unusedKey), pebble.NoSync)); err != nil {
		return err
	}
	if err := cmp.Or(s.Flush(), s.Check(s.Pebble.Flush())); err != nil {
		return err
	}
	return errors.Join(s.Pebble.Checkpoint(path), s.Err())
}

// Close discards the unflushed batches.
func (s *Store) Close() {
	s.database.Close()
	s.maintenance.Wait()
}

// Buffered returns the store as the state machine sees it.
func (s *Store) Buffered() *kv.WriteBehindStore { return s.buffered }

// RetainCheckpoint declares that a checkpoint holds files of the store until release is called.
func (s *Store) RetainCheckpoint() (release func()) {
	s.blobPolicy.checkpointCount.Add(1)
	return func() { s.blobPolicy.checkpointCount.Add(-1) }
}

// SetOpenedIndex sets DurableIndex to the applied index of the state that Open found, unless a flush has set it.
func (s *Store) SetOpenedIndex(appliedIndex uint64) { s.durableIndex.CompareAndSwap(0, appliedIndex) }

// DurableIndex implements kv.BaseStore.
func (s *Store) DurableIndex() uint64 { return s.durableIndex.Load() }

// NewView implements kv.BaseStore.
func (s *Store) NewView() kv.View {
	if s.Acquire() != nil {
		return &view{reader: s.reader} // Its reads return the same error.
	}
	snapshot := s.Pebble.NewSnapshot()
	return &view{reader: reader{database: s.database, source: snapshot}, snapshot: snapshot}
}

// batchWriter implements kv.Writer. Writes to a Pebble batch without an index cannot fail.
type batchWriter struct{ batch *pebble.Batch }

func (w batchWriter) Set(key, value []byte) { _ = w.batch.Set(key, value, nil) }

func (w batchWriter) Delete(key []byte) { _ = w.batch.Delete(key, nil) }

func (w batchWriter) DeleteRange(lower, upper []byte) { _ = w.batch.DeleteRange(lower, upper, nil) }

// Write implements kv.BaseStore.
func (s *Store) Write(appliedIndex uint64, copyWrites func(kv.Writer)) error {
	for s.hasBacklog() {
		time.Sleep(backlogPollInterval)
	}
	err := s.Acquire()
	if err == nil {
		batch := s.Pebble.NewBatch(pebble.WithInitialSizeBytes(s.previousBatchBytes + s.previousBatchBytes/8))
		copyWrites(batchWriter{batch})
		s.previousBatchBytes = batch.Len()
		err = s.Check(errors.Join(batch.Commit(pebble.NoSync), batch.Close(), s.Pebble.Flush(), s.refreshFiles()))
		s.Release()
	}
	if err != nil {
		return fmt.Errorf("flush state at index %d: %w", appliedIndex, err)
	}
	s.durableIndex.Store(appliedIndex)
	return nil
}
