package kv

import "bytes"

type writeKind uint8

const (
	writeSet writeKind = iota
	writeDelete
	// writeDeleteRange has the lower bound as its key and the upper bound as its value.
	writeDeleteRange
)

type writeHeader struct {
	keyLength, valueLength, keyHash uint32
	kind                            writeKind
	partitionIndex                  uint8
}

// writeBehindBatch lists writes. data holds the key and the value of each, in order.
type writeBehindBatch struct {
	store  *WriteBehindStore
	writes []writeHeader
	data   []byte
	// loadedSum keeps the compiler from removing the loads of prefetchKeys.
	loadedSum uint32
}

// NewBatch implements Store.
func (s *WriteBehindStore) NewBatch() Batch {
	batch := s.spareBatch
	if s.spareBatch = nil; batch == nil {
		batch = &writeBehindBatch{store: s}
	}
	return batch
}

func (b *writeBehindBatch) Set(key, value []byte) { b.addWrite(writeSet, key, value) }

func (b *writeBehindBatch) Delete(key []byte) { b.addWrite(writeDelete, key, nil) }

func (b *writeBehindBatch) DeleteRange(lower, upper []byte) {
	b.addWrite(writeDeleteRange, lower, upper)
}

func (b *writeBehindBatch) addWrite(kind writeKind, key, value []byte) {
	b.writes = append(b.writes, writeHeader{uint32(len(key)), uint32(len(value)), hashKey(key), kind, uint8(getPartitionIndex(key))})
	b.data = append(append(b.data, key...), value...)
}

func (b *writeBehindBatch) Commit(appliedIndex uint64) error {
	drainStarted, err := b.applyWrites(appliedIndex)
	if cap(b.data) <= maxIdleBufferBytes {
		b.writes, b.data, b.store.spareBatch = b.writes[:0], b.data[:0], b
	}
	if drainStarted != nil {
		select {
		case <-drainStarted:
		case <-b.store.lifetime.Stopped():
		}
	}
	return err
}

// prefetchKeys loads the index entries of the writes into the CPU's cache. The cache misses of one
// short loop overlap, while those of successive writes follow each other.
func (b *writeBehindBatch) prefetchKeys(d *delta) {
	for _, write := range b.writes {
		if p := d.partitions[write.partitionIndex]; p != nil && len(p.versions) > 0 {
			number := p.keys.guessNumber(write.keyHash)
			b.loadedSum += p.versions[number].length + p.keys.locations[number].start
		}
	}
}

// applyWrites returns a channel if the writer must wait for the next drain.
func (b *writeBehindBatch) applyWrites(appliedIndex uint64) (drainStarted <-chan struct{}, err error) {
	s := b.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.getFailureLocked(); err != nil {
		return nil, err
	}
	s.active.beginBatch(appliedIndex)
	b.prefetchKeys(s.active)
	data := b.data
	for _, write := range b.writes {
		key, value := data[:write.keyLength], data[write.keyLength:][:write.valueLength]
		if data = data[len(key)+len(value):]; write.kind == writeDeleteRange {
			s.active.deleteRange(keyRange{bytes.Clone(key), append([]byte{}, value...)})
		} else {
			s.active.put(key, write.keyHash, value, write.kind == writeSet)
		}
	}
	if s.active.sizeBytes >= flushThresholdBytes && len(s.flushRequests) == 0 {
		s.flushRequests <- struct{}{}
	}
	if s.active.sizeBytes >= maxBufferedBytes {
		drainStarted = s.drainStarted
	}
	return drainStarted, nil
}
