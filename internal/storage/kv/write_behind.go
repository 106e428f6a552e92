package kv

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// A flush is due at flushThresholdBytes. At maxBufferedBytes, Commit waits until one starts.
const (
	flushThresholdBytes = 24 << 20
	maxBufferedBytes    = 32 << 20
)

// Lifetime tells when a store has been closed or has failed.
type Lifetime interface {
	Err() error
	// Stopped is closed when Err becomes non-nil.
	Stopped() <-chan struct{}
}

// WriteBehindStore commits batches to a hash table, and drains them to its base store in the
// background, merged and sorted. That takes the base store's insertions off the writer's goroutine,
// and a key that is written often reaches the base store once per drain.
//
// Readers see every committed batch, and none waits for a drain. A drain is one batch of the base
// store, so a crash still keeps a prefix of the batches.
//
// Get also keeps what it read from the base store in a cache. A drain updates the cache after the
// base store, while the drained writes still hide both, so readers never see the two differ.
type WriteBehindStore struct {
	base     Store
	lifetime Lifetime
	cache    *Cache
	// isPartitionCached is set before Get first asks the cache for a key of that partition.
	isPartitionCached [partitionCount]atomic.Bool
	// spareBatch is reused by the writer's next batch.
	spareBatch    *writeBehindBatch
	flushRequests chan struct{}

	// drainMutex serializes drains and guards sortOrder.
	drainMutex sync.Mutex
	sortOrder  []sortedKey

	// mutex guards the remaining fields and all deltas. A drain reads the writes of draining without it.
	mutex sync.RWMutex
	// draining is nil between drains. spare, if not nil, is empty.
	active, draining, spare *delta
	drainError              error
	// drainStarted is closed and replaced by each drain.
	drainStarted chan struct{}
	// drainCount, the number of completed drains, may be read without mutex.
	drainCount atomic.Uint64
}

// NewWriteBehindStore returns a store that is the only writer of base and the only user of cache.
// The caller starts Run.
func NewWriteBehindStore(base Store, cache *Cache, lifetime Lifetime) *WriteBehindStore {
	return &WriteBehindStore{
		base: base, cache: cache, lifetime: lifetime, active: new(delta),
		flushRequests: make(chan struct{}, 1), drainStarted: make(chan struct{}),
	}
}

// Run calls flush, which must call Drain, when the buffer is full and at least once per interval. It
// returns when the base store stops.
func (s *WriteBehindStore) Run(interval time.Duration, flush func() error) {
	for timer := time.NewTimer(interval); ; {
		select {
		case <-s.lifetime.Stopped():
			return
		case <-timer.C:
		case <-s.flushRequests:
		}
		timer.Reset(interval)
		_ = flush() // The next Commit or read returns the error.
	}
}

// Drain commits to the base store every batch whose Commit returned before the call. After an
// error, all further commits and reads fail.
func (s *WriteBehindStore) Drain() error {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	drained, err := s.beginDrain()
	if drained == nil {
		return err
	}
	batch := s.base.NewBatch()
	s.sortOrder = drained.copySortedTo(batch, s.sortOrder)
	if err = batch.Commit(drained.appliedIndex); err == nil {
		s.updateCache(drained)
	}

	s.mutex.Lock()
	s.draining, s.drainError = nil, err
	s.drainCount.Add(1)
	isUnused := drained.viewCount == 0
	s.mutex.Unlock()
	if isUnused {
		s.recycleDelta(drained)
	}
	return err
}

// beginDrain returns nil if there is nothing to drain.
func (s *WriteBehindStore) beginDrain() (*delta, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	select {
	case <-s.flushRequests:
	default:
	}
	close(s.drainStarted)
	s.drainStarted = make(chan struct{})
	if s.active.hasBatch && s.drainError == nil {
		s.active, s.draining, s.spare = cmp.Or(s.spare, new(delta)), s.active, nil
	}
	return s.draining, s.drainError
}

func (s *WriteBehindStore) updateCache(drained *delta) {
	for _, deleted := range drained.deletedRanges {
		s.cache.DeleteRange(deleted.lower, deleted.upper)
	}
	for index, p := range drained.partitions {
		if p != nil && s.isPartitionCached[index].Load() {
			for number := range p.versions {
				drained.copyKey(p, number, s.cache)
			}
		}
	}
}

// recycleDelta takes a delta that has been drained and has no view.
func (s *WriteBehindStore) recycleDelta(unused *delta) {
	unused.reset()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spare = unused
}

// getFailureLocked requires s.mutex.
func (s *WriteBehindStore) getFailureLocked() error { return cmp.Or(s.drainError, s.lifetime.Err()) }

// valueBuffers holds the copies of values that Get passes to visit.
var valueBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, maxCachedRecordBytes)) }}

// Get implements Reader. It holds no lock during visit, so a slow reader does not delay the writer.
func (s *WriteBehindStore) Get(key []byte, visit func(value []byte) error) (bool, error) {
	buffer := valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(buffer)
	lookup, err := s.getBuffered(key, *buffer)
	if err != nil {
		return false, err
	}
	if !lookup.IsKnown {
		if isCached := &s.isPartitionCached[getPartitionIndex(key)]; !isCached.Load() {
			isCached.Store(true)
		}
		if lookup = s.cache.Get(key, *buffer); !lookup.IsKnown {
			return s.getStored(lookup, key, visit)
		}
	}
	if *buffer = lookup.Value; lookup.Exists {
		err = visit(lookup.Value)
	}
	return lookup.Exists, err
}

func (s *WriteBehindStore) getBuffered(key, buffer []byte) (CacheLookup, error) {
	keyHash := hashKey(key)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	value, exists, isKnown := s.active.get(key, keyHash, newestEpoch)
	if !isKnown && s.draining != nil {
		value, exists, isKnown = s.draining.get(key, keyHash, newestEpoch)
	}
	return CacheLookup{Value: append(buffer[:0], value...), Exists: exists, IsKnown: isKnown}, s.getFailureLocked()
}

func (s *WriteBehindStore) getStored(miss CacheLookup, key []byte, visit func(value []byte) error) (bool, error) {
	found, err := s.base.Get(key, func(value []byte) error {
		s.cache.Fill(miss, key, value, true)
		return visit(value)
	})
	if !found && err == nil {
		s.cache.Fill(miss, key, nil, false)
	}
	return found, err
}

// DurableIndex implements Store.
func (s *WriteBehindStore) DurableIndex() uint64 { return s.base.DurableIndex() }
