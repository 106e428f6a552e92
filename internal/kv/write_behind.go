package kv

import (
	"cmp"
	"sync"
	"time"
)

const (
	// A background drain starts after drainInterval or at drainThresholdBytes. At maxBufferedBytes,
	// Commit waits until one starts.
	drainInterval       = 100 * time.Millisecond
	drainThresholdBytes = 2 << 20
	maxBufferedBytes    = 8 << 20
)

// Lifetime tells when a store has been closed or has failed.
type Lifetime interface {
	Err() error
	// Stopped is closed when Err becomes non-nil.
	Stopped() <-chan struct{}
}

// WriteBehindStore commits batches to a hash table, and moves them to its base store in the
// background, merged and sorted. That takes the base store's insertions off the writer's goroutine,
// and a key that is written often reaches the base store once per drain.
//
// Readers see every committed batch. A drain is one batch of the base store, so a crash still keeps
// a prefix of the batches. A view or an iterator first waits for a drain.
//
// Get also keeps what it read from the base store in a cache. A drain updates the cache after the
// base store, while the drained writes still hide both, so readers never see the two differ.
type WriteBehindStore struct {
	base     Store
	cache    *Cache
	lifetime Lifetime
	// spareWrites is reused by the writer's next batch.
	spareWrites   writeSet
	drainRequests chan struct{}

	// drainMutex serializes drains and guards sortOrder.
	drainMutex sync.Mutex
	sortOrder  []uint32

	// mutex guards the remaining fields. A drain reads draining without it.
	mutex            sync.RWMutex
	active, draining writeSet
	hasNewBatch      bool
	appliedIndex     uint64
	drainError       error
}

// NewWriteBehindStore returns a store that is the only writer of base. The caller starts Run.
func NewWriteBehindStore(base Store, cache *Cache, lifetime Lifetime) *WriteBehindStore {
	return &WriteBehindStore{base: base, cache: cache, lifetime: lifetime, drainRequests: make(chan struct{})}
}

// Run drains the store periodically until the base store stops.
func (s *WriteBehindStore) Run() {
	ticker := time.NewTicker(drainInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.lifetime.Stopped():
			return
		case <-ticker.C:
		case <-s.drainRequests:
		}
		_ = s.Drain() // The next Commit or read returns the error.
	}
}

// Drain commits to the base store every batch whose Commit returned before the call. After an
// error, all further commits and reads fail.
func (s *WriteBehindStore) Drain() error {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasNewBatch || s.drainError != nil {
		return s.drainError
	}
	s.active, s.draining, s.hasNewBatch = s.draining, s.active, false
	appliedIndex := s.appliedIndex

	s.mutex.Unlock()
	batch := s.base.NewBatch()
	s.draining.copyRangesTo(batch)
	s.sortOrder = s.draining.points.copySortedTo(batch, s.sortOrder)
	err := batch.Commit(appliedIndex)
	s.draining.copyTo(s.cache)
	s.mutex.Lock()

	s.draining.reset()
	s.drainError = err
	return err
}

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
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	value, exists, isKnown := s.active.get(key)
	if !isKnown {
		value, exists, isKnown = s.draining.get(key)
	}
	return CacheLookup{Value: append(buffer[:0], value...), Exists: exists, IsKnown: isKnown}, cmp.Or(s.drainError, s.lifetime.Err())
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

// NewIterator implements Reader.
func (s *WriteBehindStore) NewIterator(lower, upper []byte) (Iterator, error) {
	if err := s.Drain(); err != nil {
		return nil, err
	}
	return s.base.NewIterator(lower, upper)
}

// NewView implements Store.
func (s *WriteBehindStore) NewView() View {
	if err := s.Drain(); err != nil {
		return failedView{err}
	}
	return s.base.NewView()
}

// DurableIndex implements Store.
func (s *WriteBehindStore) DurableIndex() uint64 { return s.base.DurableIndex() }

// NewBatch implements Store.
func (s *WriteBehindStore) NewBatch() Batch {
	batch := &writeBehindBatch{store: s, writeSet: s.spareWrites}
	s.spareWrites = writeSet{}
	return batch
}

func (s *WriteBehindStore) addWrites(writes *writeSet, appliedIndex uint64) (bufferedBytes int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.drainError, s.lifetime.Err()); err != nil {
		return 0, err
	}
	writes.copyTo(&s.active)
	s.hasNewBatch, s.appliedIndex = true, appliedIndex
	return s.active.points.SizeBytes(), nil
}

type writeBehindBatch struct {
	writeSet
	store *WriteBehindStore
}

func (b *writeBehindBatch) Commit(appliedIndex uint64) error {
	s := b.store
	bufferedBytes, err := s.addWrites(&b.writeSet, appliedIndex)
	b.reset()
	s.spareWrites = b.writeSet
	s.requestDrain(bufferedBytes)
	return err
}

func (s *WriteBehindStore) requestDrain(bufferedBytes int) {
	if bufferedBytes >= maxBufferedBytes {
		select {
		case s.drainRequests <- struct{}{}:
		case <-s.lifetime.Stopped():
		}
	} else if bufferedBytes >= drainThresholdBytes {
		select {
		case s.drainRequests <- struct{}{}:
		default:
		}
	}
}

// failedView answers every read with err.
type failedView struct{ err error }

func (v failedView) Get([]byte, func([]byte) error) (bool, error) { return false, v.err }
func (v failedView) NewIterator(_, _ []byte) (Iterator, error)    { return nil, v.err }
func (v failedView) Close() error                                 { return nil }
