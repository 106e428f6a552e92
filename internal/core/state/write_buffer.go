package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// writeBuffer holds the writes of one batch. It answers reads of them, hashes them for the
// checksum and the digest, and passes only the last write of each key to the store.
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
	digest     recordDigest

	// storedValue is the value that copyValue last received from the store.
	storedValue, replacedValue []byte
	copyValue                  func([]byte) error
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

// set, setWithPayload and delete look up the record that they replace. A caller that knows its hash
// saves that lookup with replace, replaceWithPayload and remove.
func (b *writeBuffer) set(key, value []byte) { b.setWithPayload(key, value, nil) }

// setWithPayload stores summary followed by payload. The checksum covers only summary.
func (b *writeBuffer) setWithPayload(key, summary, payload []byte) {
	b.replaceWithPayload(key, summary, payload, b.findHash(key))
}

func (b *writeBuffer) delete(key []byte) { b.remove(key, b.findHash(key)) }

// restoreRecord gives a damaged record the value that the checksum and the digest already cover. A later write
// would otherwise subtract the damaged value's hash, and the digest would never match again.
func (b *writeBuffer) restoreRecord(key, value []byte) { b.pending.SetJoined(key, value, nil) }

// findHash returns what the record of key contributes to the digest.
func (b *writeBuffer) findHash(key []byte) recordHash {
	if key[0] == kindFileContent {
		return absentRecord
	}
	// The arguments of the write may point into the result of the previous get.
	b.storedValue, b.replacedValue = b.replacedValue, b.storedValue
	value, found := b.get(key)
	b.storedValue, b.replacedValue = b.replacedValue, b.storedValue
	if !found {
		return absentRecord
	}
	return hashRecord(key, value)
}

// replace returns the hash of the new record.
func (b *writeBuffer) replace(key, value []byte, previous recordHash) recordHash {
	return b.replaceWithPayload(key, value, nil, previous)
}

func (b *writeBuffer) replaceWithPayload(key, summary, payload []byte, previous recordHash) recordHash {
	b.hashEffect(key, xxhash.Sum64(summary))
	value := b.pending.SetJoined(key, summary, payload)
	if key[0] == kindFileContent {
		return absentRecord
	}
	return b.updateDigest(key, value, previous)
}

func (b *writeBuffer) updateDigest(key, value []byte, previous recordHash) recordHash {
	hash := hashRecord(key, value)
	b.digest.replaceRecord(key[0], previous, hash)
	return hash
}

func (b *writeBuffer) remove(key []byte, previous recordHash) {
	b.hashEffect(key, 0)
	b.digest.replaceRecord(key[0], previous, absentRecord)
	b.pending.Delete(key)
}

// replaceUnbuffered and removeUnbuffered are for a key that Apply never reads and writes in no other way.
func (b *writeBuffer) replaceUnbuffered(key, value []byte, previous recordHash) recordHash {
	b.hashEffect(key, xxhash.Sum64(value))
	b.batch.Set(key, value)
	return b.updateDigest(key, value, previous)
}

func (b *writeBuffer) removeUnbuffered(key []byte, previous recordHash) {
	b.hashEffect(key, 0)
	b.digest.replaceRecord(key[0], previous, absentRecord)
	b.batch.Delete(key)
}

// deleteRange deletes [lower, upper), which holds all but the newest records of a history, and keeps both
// slices. Apply must never again read or write a key in that range.
func (b *writeBuffer) deleteRange(lower, upper []byte) {
	b.hashEffect(lower, ^xxhash.Sum64(upper))
	b.digest.rotateHistory(lower[0])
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
