// Package filestore is the durable store of the state. journal/decisions/file-store.md compares it with the
// alternatives.
//
// The keys are divided into partitions: ranges of keys with one first byte, so that each kind of record is cleaned at
// its own pace. A partition is one append-only file. A flush appends the partition's large values, and then a table:
// its small records and references to the large ones, in key order, with a hash index that points directly to each
// value. A point read thus probes a few cached buckets and reads the file once.
//
// Merging tables bounds their number, and copies no large value. Cleaning rewrites one partition into a new file,
// which also splits or joins partitions. One goroutine at a time does all of this, and commits each step by replacing
// the manifest. Committed bytes never change, so a view or a snapshot is only a list of open files and their lengths.
package filestore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrClosed is returned by a Store after Close.
var ErrClosed = errors.New("store is closed")

// Options configures a Store. All fields are required.
type Options struct {
	FS vfs.FS
	// IndexCacheBytes bounds the hash indexes in memory. Beyond it, a lookup also reads a bucket from the file.
	IndexCacheBytes int64
	// FlushInterval bounds the age of committed batches that are not durable.
	FlushInterval time.Duration
}

// Store implements kv.BaseStore. It stops at its first failed write, and returns that error from then on. After a failed
// read its other records stay available, since they may be the last copies.
type Store struct {
	fs       vfs.FS
	path     string
	hashSeed uint64
	buffered *kv.WriteBehindStore
	flusher  sync.WaitGroup

	current         atomic.Pointer[version]
	durableIndex    atomic.Uint64
	spareIndexBytes atomic.Int64
	exportCount     atomic.Int32
	// unreleasedFileCount counts the data files that are removed and still open.
	unreleasedFileCount atomic.Int32

	failure, readFailure atomic.Pointer[error]
	// stopped is closed when failure is set.
	stopped   chan struct{}
	closeOnce sync.Once

	// writeMutex guards all changes of the files, and the remaining fields.
	writeMutex     sync.Mutex
	lastFileNumber uint64
	writer         tableWriter
	cursor         mergingCursor
}

func newStore(path string, options Options) *Store {
	s := &Store{fs: options.FS, path: path, stopped: make(chan struct{})}
	s.buffered = kv.NewWriteBehindStore(s, s)
	s.current.Store(newVersion(nil))
	s.spareIndexBytes.Store(options.IndexCacheBytes)
	return s
}

// Create creates and opens an empty store in a new directory at path. The caller syncs the parent directory.
func Create(path string, options Options) (*Store, error) {
	empty := &Store{fs: options.FS, path: path, hashSeed: rand.Uint64()}
	err := options.FS.MkdirAll(path, disk.DirectoryMode)
	if err == nil {
		err = empty.writeManifest(nil)
	}
	if err != nil {
		return nil, fmt.Errorf("create state: %w", err)
	}
	return Open(path, options)
}

// Open opens the store at path, which the caller has locked, and removes its unused files. It needs no free space.
// A missing store is corrupt.
func Open(path string, options Options) (*Store, error) {
	s := newStore(path, options)
	err := s.loadVersion()
	if err == nil {
		err = s.removeUnusedFiles()
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("open state: %w", err)
	}
	s.flusher.Go(func() { s.buffered.Run(options.FlushInterval) })
	return s, nil
}

// stop records err, unless it is nil or there is an earlier failure, and returns the first failure.
func (s *Store) stop(err error) error {
	if err != nil && s.failure.CompareAndSwap(nil, new(err)) {
		close(s.stopped)
	}
	return s.Err()
}

func (s *Store) recordReadFailure(err error) error {
	s.readFailure.CompareAndSwap(nil, new(err))
	return err
}

// TakeReadFailure returns the first failed read since the previous call, or nil. That includes those of merges and cleaning.
func (s *Store) TakeReadFailure() error {
	if failure := s.readFailure.Swap(nil); failure != nil {
		return *failure
	}
	return nil
}

// Err returns the first failure, ErrClosed after Close, or nil.
func (s *Store) Err() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Stopped is closed when Err becomes non-nil.
func (s *Store) Stopped() <-chan struct{} { return s.stopped }

// Close discards the unflushed batches and ends all changes of the files, so that they can be reopened or removed.
// It does not wait for readers: they get ErrClosed, and the last one closes the files.
func (s *Store) Close() {
	s.closeOnce.Do(func() {
		_ = s.stop(ErrClosed)
		s.flusher.Wait()
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		s.current.Load().release()
	})
}

// Buffered returns the store as the state machine sees it.
func (s *Store) Buffered() *kv.WriteBehindStore { return s.buffered }

// Flush makes every batch of Buffered durable whose Commit returned before the call.
func (s *Store) Flush() error { return s.buffered.Flush() }

// SetOpenedIndex sets DurableIndex to the applied index of the state that Open found, unless a flush has set it.
func (s *Store) SetOpenedIndex(appliedIndex uint64) { s.durableIndex.CompareAndSwap(0, appliedIndex) }

// DurableIndex implements kv.BaseStore.
func (s *Store) DurableIndex() uint64 { return s.durableIndex.Load() }

// Write implements kv.BaseStore. It then cleans in proportion to what it has written.
func (s *Store) Write(appliedIndex uint64, copyWrites func(kv.Writer)) error {
	writtenBytes, err := s.appendWrites(copyWrites)
	if err == nil {
		s.durableIndex.Store(appliedIndex)
		err = s.cleanAfterFlush(writtenBytes)
	}
	if err != nil {
		return fmt.Errorf("flush state at index %d: %w", appliedIndex, err)
	}
	return nil
}

func (s *Store) appendWrites(copyWrites func(kv.Writer)) (writtenBytes int64, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.Err(); err != nil {
		return 0, err
	}
	e := s.newEdit()
	initialBytes := e.totalBytes
	e.rewriteOversizedFiles()
	copyWrites(e)
	return e.totalBytes - initialBytes, e.commit()
}
