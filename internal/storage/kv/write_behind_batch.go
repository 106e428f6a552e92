package kv

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
)

var errAbandonedBatch = errors.New("an earlier batch was not committed")

// writeBehindBatch appends to a delta, whose readers ignore those writes until Commit.
type writeBehindBatch struct {
	store *WriteBehindStore
	// delta is nil between batches.
	delta     *delta
	positions []uint32
	// value is scratch space.
	value []byte
	// initialBytes is the size of delta before the batch.
	initialBytes int
	// err is set for good if the delta has writes that no Commit may publish.
	err error
}

// NewBatch implements Store.
func (s *WriteBehindStore) NewBatch() Batch {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	b := &s.batch
	if b.delta != nil {
		b.err = errAbandonedBatch
	}
	b.store, b.delta, b.positions = s, s.active.retain(), b.positions[:0]
	b.initialBytes = b.delta.sizeBytes
	return b
}

func (b *writeBehindBatch) Get(key []byte, visit func(value []byte) error) (bool, error) {
	keyHash := hashKey(key)
	switch r, isKnown := b.getOwnRecord(key, keyHash); {
	case r.isDeferred:
		return getAndClose(b.newView(), key, visit)
	case isKnown:
		return r.visitValue(visit)
	default:
		return b.store.getExcept(b.delta, key, keyHash, visit)
	}
}

// getOwnRecord returns the state of key, if the batch's delta determines it.
func (b *writeBehindBatch) getOwnRecord(key []byte, keyHash uint32) (r record, isKnown bool) {
	if b.delta.unindexedHashes[keyHash%unindexedHashCount] {
		b.delta.indexRecords()
	}
	return b.delta.get(key, keyHash, b.delta.end)
}

func (b *writeBehindBatch) newView() View {
	b.delta.indexRecords()
	return &deltaView{b.store.lifetime, b.delta.retain(), b.delta.end, b.store.newViewExcept(b.delta)}
}

func (b *writeBehindBatch) NewIterator(lower, upper []byte) (Iterator, error) {
	return newViewIterator(b.newView(), lower, upper)
}

func (b *writeBehindBatch) Set(key, value []byte) {
	b.positions = append(b.positions, b.delta.appendRecord(record{key: key, value: value, exists: true}))
}

func (b *writeBehindBatch) Delete(key []byte) {
	b.positions = append(b.positions, b.delta.appendRecord(record{key: key}))
}

func (b *writeBehindBatch) DeleteRange(lower, upper []byte) {
	b.positions = append(b.positions, b.delta.deleteRange(keyRange{bytes.Clone(lower), append([]byte{}, upper...)}))
}

func (b *writeBehindBatch) Commit(appliedIndex uint64) error {
	b.delta.indexRecords()
	flushStarted, maxWait, err := b.publish(appliedIndex)
	b.delta.release()
	b.delta = nil
	if maxWait > 0 {
		select {
		case <-time.After(maxWait):
		case <-flushStarted:
		case <-b.store.lifetime.Stopped():
		}
	}
	return err
}

// publish returns for how long the writer must wait, unless flushStarted is closed earlier.
func (b *writeBehindBatch) publish(
	appliedIndex uint64,
) (flushStarted <-chan struct{}, maxWait time.Duration, err error) {
	s := b.store
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := cmp.Or(s.getFailureLocked(), b.err); err != nil {
		return nil, 0, err
	}
	if b.delta != s.active {
		b.moveTo(s.active)
	}
	b.delta.appliedIndex = appliedIndex
	b.delta.committedEnd.Store(b.delta.end)
	b.delta.committedKeyBytes.Store(b.delta.keyBytes)
	b.delta.committedValueBytes.Store(uint64(b.delta.valueBytes))
	flushThresholdBytes := s.getFlushThresholdBytes()
	if b.delta.sizeBytes < flushThresholdBytes {
		return nil, 0, nil
	}
	wakeup.Notify(s.flushRequests)
	if freeBytes := getMaxBufferedBytes(flushThresholdBytes) - b.delta.sizeBytes; freeBytes <= 0 {
		maxWait = math.MaxInt64
	} else if s.flushing != nil {
		maxWait = s.throttle.computeDelay(b.delta.sizeBytes-b.initialBytes, freeBytes)
	}
	return s.flushStarted, maxWait, nil
}

// moveTo repeats the writes of a batch during which a flush began, which does not include them.
func (b *writeBehindBatch) moveTo(active *delta) {
	flushed, positions, deletedRanges := b.delta, b.positions, *b.delta.deletedRanges.Load()
	defer flushed.release()
	b.delta, b.positions = active.retain(), nil
	b.initialBytes = active.sizeBytes
	for _, position := range positions {
		if index := slices.IndexFunc(deletedRanges, func(r deletedRange) bool { return r.position == position }); index >= 0 {
			active.deleteRange(deletedRanges[index].keyRange)
		} else {
			r, _ := flushed.readRecord(position)
			active.appendRecord(r)
		}
	}
	active.indexRecords()
}
