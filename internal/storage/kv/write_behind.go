package kv

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

// minFlushThresholdBytes is the size of the buffer at which a flush is due. Overwritten values count, so it also
// bounds the work of applying the log again after a crash.
const minFlushThresholdBytes = 24 << 20

// getMaxBufferedBytes returns the size of the buffer at which Commit waits until a flush starts.
func getMaxBufferedBytes(flushThresholdBytes int) int { return 2 * flushThresholdBytes }

// Lifetime tells when a store has been closed or has failed.
type Lifetime interface {
	Err() error
	// Stopped is closed when Err becomes non-nil.
	Stopped() <-chan struct{}
}

// BaseStore is the durable store under a WriteBehindStore.
type BaseStore interface {
	Reader
	Prefetcher
	NewView() View
	DurableIndex() uint64
	// Write atomically and durably performs the writes of copyWrites, the effects of the log up to appliedIndex.
	// copyWrites passes any range deletions first, and then distinct keys in ascending order.
	Write(appliedIndex uint64, copyWrites func(Writer)) error
}

// WriteBehindStore commits batches to a delta in memory, and flushes them to its base store in the
// background, merged and sorted. A key that is written often thus reaches the base store once per flush.
//
// Readers see every committed batch, and wait neither for the writer nor for a flush. A flush is one
// write of the base store, so a crash keeps a prefix of the batches.
type WriteBehindStore struct {
	base     BaseStore
	lifetime Lifetime
	batch    writeBehindBatch

	flushRequests chan struct{}
	flushMutex    sync.Mutex

	raisedThresholdBytes                  atomic.Int64
	defersPeriodicFlush, hasDeferredFlush atomic.Bool

	// mutex guards the remaining fields, which only a flush changes.
	mutex sync.RWMutex
	// flushing is nil between flushes.
	active, flushing *delta
	flushError       error
	throttle         throttle
	// flushStarted is closed and replaced by each flush.
	flushStarted chan struct{}
	// flushCount, the number of completed flushes, may be read without mutex.
	flushCount atomic.Uint64
}

// NewWriteBehindStore returns a store that is the only writer of base. The caller starts Run.
func NewWriteBehindStore(base BaseStore, lifetime Lifetime) *WriteBehindStore {
	return &WriteBehindStore{
		base: base, lifetime: lifetime, active: newDelta(0),
		flushRequests: make(chan struct{}, 1), flushStarted: make(chan struct{}),
	}
}

// RaiseFlushThreshold makes a flush due at sizeBytes, or at minFlushThresholdBytes if that is more.
func (s *WriteBehindStore) RaiseFlushThreshold(sizeBytes int) {
	s.raisedThresholdBytes.Store(int64(sizeBytes))
}

func (s *WriteBehindStore) getFlushThresholdBytes() int {
	return max(int(s.raisedThresholdBytes.Load()), minFlushThresholdBytes)
}

// Run flushes when the buffer is full and at least once per interval. It returns when the base store stops.
func (s *WriteBehindStore) Run(interval time.Duration) {
	for timer := time.NewTimer(interval); ; {
		select {
		case <-s.lifetime.Stopped():
			return
		case <-timer.C:
			if s.defersPeriodicFlush.Load() {
				s.hasDeferredFlush.Store(true)
				timer.Reset(interval)
				continue
			}
		case <-s.flushRequests:
		}
		timer.Reset(interval)
		_ = s.Flush() // The next Commit or read returns the error.
	}
}

// DeferPeriodicFlush makes Run flush only for a full buffer or a request, until a call with false.
func (s *WriteBehindStore) DeferPeriodicFlush(isDeferred bool) {
	if s.defersPeriodicFlush.Store(isDeferred); !isDeferred && s.hasDeferredFlush.CompareAndSwap(true, false) {
		s.RequestFlush()
	}
}

// RequestFlush makes Run flush without waiting for its interval.
func (s *WriteBehindStore) RequestFlush() {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	wakeup.Notify(s.flushRequests)
}

// UnflushedKeyBytes returns the size of the committed keys whose writes are not durable yet.
func (s *WriteBehindStore) UnflushedKeyBytes() uint64 {
	return s.sumUnflushed(func(d *delta) uint64 { return d.committedKeyBytes.Load() })
}

// UnflushedValueBytes returns the size of the newest values of those keys.
func (s *WriteBehindStore) UnflushedValueBytes() uint64 {
	return s.sumUnflushed(func(d *delta) uint64 { return d.committedValueBytes.Load() })
}

func (s *WriteBehindStore) sumUnflushed(getBytes func(*delta) uint64) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	// A flush is durable before the base store's Write returns, and the log can be truncated from then on.
	if s.flushing == nil || s.flushing.appliedIndex <= s.base.DurableIndex() {
		return getBytes(s.active)
	}
	return getBytes(s.active) + getBytes(s.flushing)
}

// Flush makes every batch durable whose Commit returned before the call. After an error, all further commits and
// reads fail.
func (s *WriteBehindStore) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	flushed, err := s.beginFlush()
	if flushed == nil {
		return err
	}
	defer flushed.release()
	err = s.base.Write(flushed.appliedIndex, flushed.sortWrites(s.base))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.flushing, s.flushError = nil, err
	s.throttle.lastFlushDuration = time.Since(s.throttle.flushStartedAt)
	s.flushCount.Add(1)
	return err
}

// beginFlush returns nil if there is nothing to flush.
func (s *WriteBehindStore) beginFlush() (*delta, error) {
	next := newDelta(s.active.countKeys())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.flushRequests:
	default:
	}
	close(s.flushStarted)
	s.flushStarted = make(chan struct{})
	if s.active.committedEnd.Load() != 0 && s.flushError == nil {
		s.active, s.flushing = next, s.active
		s.throttle.flushStartedAt = time.Now()
	}
	return s.flushing, s.getFailureLocked()
}

// getFailureLocked requires s.mutex.
func (s *WriteBehindStore) getFailureLocked() error { return cmp.Or(s.flushError, s.lifetime.Err()) }

// Get implements Reader. It holds no lock during visit.
func (s *WriteBehindStore) Get(key []byte, visit func(value []byte) error) (bool, error) {
	return s.getExcept(nil, key, hashKey(key), visit)
}

// Prefetch implements Prefetcher, for the keys whose newest records are not in memory.
func (s *WriteBehindStore) Prefetch(keys [][]byte) {
	s.base.Prefetch(s.selectUnbufferedKeys(keys))
}

// selectUnbufferedKeys moves the keys that no delta determines to the start of keys, and returns them. Each of its
// loops loads what the next one needs, so that the cache misses of all keys overlap.
func (s *WriteBehindStore) selectUnbufferedKeys(keys [][]byte) [][]byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	keyHashes := make([]uint32, 0, 64)
	for _, d := range [...]*delta{s.active, s.flushing} {
		if d == nil {
			break
		}
		keyHashes = keyHashes[:0]
		for index, key := range keys {
			keyHashes = append(keyHashes, hashKey(key))
			d.prefetchSlot(keyHashes[index])
		}
		for _, keyHash := range keyHashes {
			d.prefetchNewestRecord(keyHash)
		}
		unknownCount := 0
		for index, key := range keys {
			if _, isKnown := d.get(key, keyHashes[index], d.committedEnd.Load()); !isKnown {
				keys[index], keys[unknownCount] = keys[unknownCount], key
				unknownCount++
			}
		}
		keys = keys[:unknownCount]
	}
	return keys
}

// getExcept skips searched, a delta that does not determine key.
func (s *WriteBehindStore) getExcept(searched *delta, key []byte, keyHash uint32, visit func(value []byte) error) (bool, error) {
	if r, source, err := s.getBuffered(searched, key, keyHash); err != nil {
		return false, err
	} else if source != nil {
		defer source.release()
		if r.isDeferred {
			return getAndClose(s.NewView(), key, visit)
		}
		return r.visitValue(visit)
	}
	return s.base.Get(key, visit)
}

// getBuffered returns a reference to the delta, if any, that determines key.
func (s *WriteBehindStore) getBuffered(searched *delta, key []byte, keyHash uint32) (record, *delta, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	err := s.getFailureLocked()
	for _, d := range [...]*delta{s.active, s.flushing} {
		if d != nil && d != searched && err == nil {
			if r, isKnown := d.get(key, keyHash, d.committedEnd.Load()); isKnown {
				return r, d.retain(), nil
			}
		}
	}
	return record{}, nil, err
}

func getAndClose(view View, key []byte, visit func(value []byte) error) (bool, error) {
	found, err := view.Get(key, visit)
	return found, cmp.Or(err, view.Close())
}

// visitValue takes a record that is not deferred.
func (r record) visitValue(visit func(value []byte) error) (bool, error) {
	if !r.exists {
		return false, nil
	}
	return true, visit(r.value)
}

// DurableIndex implements Store.
func (s *WriteBehindStore) DurableIndex() uint64 { return s.base.DurableIndex() }
