package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/kv"
)

// writeBuffer holds the writes of one batch. It answers reads of them, hashes them for the
// checksum, and passes only the last write of each key to the store.
type writeBuffer struct {
	store kv.Reader
	batch kv.Batch
	// cache and prefetched hold parts of the store. pending overrides them.
	cache               recordCache
	prefetched, pending kv.Table
	deletedRanges       [][2][]byte
	// err is the first storage error. A failed read reports an absent key, and Apply discards the outcome.
	err        error
	effectHash uint64

	// storedValue is the value that copyValue last received from the store.
	storedValue []byte
	copyValue   func([]byte) error
}

func (b *writeBuffer) initialize(store kv.Reader) {
	b.store, b.cache = store, newRecordCache()
	b.copyValue = func(value []byte) error {
		b.storedValue = append(b.storedValue[:0], value...)
		return nil
	}
}

func (b *writeBuffer) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// get returns the value of key, which is valid until the next call of a method.
func (b *writeBuffer) get(key []byte) (value []byte, found bool) {
	if value, found, isKnown := b.pending.Get(key); isKnown {
		return value, found
	}
	cached := b.cache.get(key)
	if cached.IsKnown {
		return cached.Value, cached.Exists
	}
	value, found, isKnown := b.prefetched.Get(key)
	if !isKnown {
		var err error
		b.storedValue = b.storedValue[:0]
		if found, err = b.store.Get(key, b.copyValue); err != nil {
			b.recordError(err)
			return nil, false
		}
		value = b.storedValue
	}
	b.cache.fill(cached, key, value, found)
	return value, found
}

func (b *writeBuffer) set(key, value []byte) { b.setWithPayload(key, value, nil) }

// setWithPayload stores summary followed by payload, and hashes only summary.
func (b *writeBuffer) setWithPayload(key, summary, payload []byte) {
	b.hashEffect(key, xxhash.Sum64(summary))
	b.pending.SetJoined(key, summary, payload)
}

func (b *writeBuffer) delete(key []byte) {
	b.hashEffect(key, 0)
	b.pending.Delete(key)
}

// setUnbuffered and deleteUnbuffered are for a key that Apply never reads and writes in no other way.
func (b *writeBuffer) setUnbuffered(key, value []byte) {
	b.hashEffect(key, xxhash.Sum64(value))
	b.batch.Set(key, value)
}

func (b *writeBuffer) deleteUnbuffered(key []byte) {
	b.hashEffect(key, 0)
	b.batch.Delete(key)
}

// deleteRange deletes [lower, upper) and keeps both slices. Apply must never again read or write a
// key in that range.
func (b *writeBuffer) deleteRange(lower, upper []byte) {
	b.hashEffect(lower, ^xxhash.Sum64(upper))
	b.deletedRanges = append(b.deletedRanges, [2][]byte{lower, upper})
}

func (b *writeBuffer) hashEffect(key []byte, valueHash uint64) {
	b.effectHash = mixHash(mixHash(b.effectHash, xxhash.Sum64(key)), valueHash)
}

// takeEffectHash returns the hash of the writes since its previous call.
func (b *writeBuffer) takeEffectHash() (hash uint64) {
	hash, b.effectHash = b.effectHash, 0
	return hash
}

// takeBatch returns the batch with all writes, and empties the buffer.
func (b *writeBuffer) takeBatch() (batch kv.Batch) {
	batch, b.batch = b.batch, nil
	b.pending.CopyTo(batch)
	b.pending.CopyTo(&b.cache)
	for _, keyRange := range b.deletedRanges {
		batch.DeleteRange(keyRange[0], keyRange[1])
	}
	b.pending.Reset()
	b.prefetched.Reset()
	b.deletedRanges = nil
	return batch
}
