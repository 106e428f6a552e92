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
// a prefix of the batches. A view, an iterator or a range deletion first waits for a drain.
type WriteBehindStore struct {
	base     Store
	lifetime Lifetime
	// spareWrites is reused by the writer's next batch.
	spareWrites   Table
	drainRequests chan struct{}

	// drainMutex serializes drains and guards sortOrder.
	drainMutex sync.Mutex
	sortOrder  []uint32

	// mutex guards the remaining fields. A drain reads draining without it.
	mutex            sync.RWMutex
	active, draining Table
	hasNewBatch      bool
	appliedIndex     uint64
	drainError       error
}

// NewWriteBehindStore returns a store that is the only writer of base. The caller starts Run.
func NewWriteBehindStore(base Store, lifetime Lifetime) *WriteBehindStore {
	return &WriteBehindStore{base: base, lifetime: lifetime, drainRequests: make(chan struct{})}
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
	s.sortOrder = s.draining.copySortedTo(batch, s.sortOrder)
	err := batch.Commit(appliedIndex)
	s.mutex.Lock()

	s.draining.Reset()
	s.drainError = err
	return err
}

// Get implements Reader. visit must not use the store.
func (s *WriteBehindStore) Get(key []byte, visit func(value []byte) error) (bool, error) {
	if found, isBuffered, err := s.getBuffered(key, visit); isBuffered || err != nil {
		return found, err
	}
	return s.base.Get(key, visit)
}

func (s *WriteBehindStore) getBuffered(key []byte, visit func(value []byte) error) (found, isBuffered bool, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := cmp.Or(s.drainError, s.lifetime.Err()); err != nil {
		return false, false, err
	}
	value, found, isBuffered := s.active.Get(key)
	if !isBuffered {
		value, found, isBuffered = s.draining.Get(key)
	}
	if found {
		err = visit(value)
	}
	return found, isBuffered, err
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
	batch := &writeBehindBatch{store: s, writes: s.spareWrites}
	batch.Writer, s.spareWrites = &batch.writes, Table{}
	return batch
}

func (s *WriteBehindStore) addWrites(writes *Table, appliedIndex uint64) (bufferedBytes int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := cmp.Or(s.drainError, s.lifetime.Err()); err != nil {
		return 0, err
	}
	writes.CopyTo(&s.active)
	s.hasNewBatch, s.appliedIndex = true, appliedIndex
	return s.active.SizeBytes(), nil
}

type writeBehindBatch struct {
	// Writer is writes until the first range deletion, which a Table cannot hold, and then direct.
	Writer
	store  *WriteBehindStore
	writes Table
	direct Batch
}

func (b *writeBehindBatch) DeleteRange(lower, upper []byte) {
	if b.direct == nil {
		b.direct = b.store.base.NewBatch()
		b.Writer = b.direct
		b.writes.CopyTo(b.direct)
	}
	b.direct.DeleteRange(lower, upper)
}

func (b *writeBehindBatch) Commit(appliedIndex uint64) error {
	s := b.store
	if b.direct != nil {
		if err := s.Drain(); err != nil {
			return err
		}
		return b.direct.Commit(appliedIndex)
	}
	bufferedBytes, err := s.addWrites(&b.writes, appliedIndex)
	b.writes.Reset()
	s.spareWrites = b.writes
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
