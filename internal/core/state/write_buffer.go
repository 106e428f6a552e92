package state

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// writeBuffer passes the writes of one entry to a batch, and hashes them for the checksum and the digest.
type writeBuffer struct {
	batch kv.Batch
	// err is the first storage error. A failed read reports an absent key, and Apply discards the outcome.
	err        error
	effectHash uint64
	digest     recordDigest

	// copyValue sets value. It is bound once, so that a lookup allocates nothing.
	copyValue func([]byte) error
	// value and isFound are the result of get for lastKey, which every write empties. A conditional overwrite
	// looks at its file's metadata three times.
	lastKey, value []byte
	isFound        bool
}

func (b *writeBuffer) initialize() {
	b.copyValue = func(value []byte) error {
		b.value = append(b.value[:0], value...)
		return nil
	}
}

func (b *writeBuffer) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// get returns the value of key, which is valid until the next lookup.
func (b *writeBuffer) get(key []byte) (value []byte, found bool) {
	value, found, err := b.tryGet(key)
	b.recordError(err)
	return value, found
}

// tryGet is like get, but its error does not fail the entry.
func (b *writeBuffer) tryGet(key []byte) (value []byte, found bool, err error) {
	if !bytes.Equal(key, b.lastKey) || len(key) == 0 {
		b.lastKey, b.value = append(b.lastKey[:0], key...), b.value[:0]
		if b.isFound, err = b.batch.Get(key, b.copyValue); err != nil {
			b.lastKey = b.lastKey[:0]
		}
	}
	return b.value, b.isFound, err
}

// matchesDigest reads all records of kind, and reports whether they are those of the digest.
func (b *writeBuffer) matchesDigest(kind byte) bool {
	var sum recordHash
	err := scanPrefix(b.batch, []byte{kind}, func(key, value []byte) error {
		sum += hashRecord(key, value)
		return nil
	})
	return err == nil && b.digest.sums.checkSum(kind, sum) == nil
}

// beginWrite returns the destination of the next write.
func (b *writeBuffer) beginWrite() kv.Writer {
	b.lastKey = b.lastKey[:0]
	return b.batch
}

// set and delete look up the record that they replace. A caller that knows its hash saves that lookup
// with replace and remove.
func (b *writeBuffer) set(key, value []byte) { b.replace(key, value, b.findHash(key)) }

func (b *writeBuffer) delete(key []byte) { b.remove(key, b.findHash(key)) }

// findHash returns what the record of key contributes to the digest.
func (b *writeBuffer) findHash(key []byte) recordHash {
	value, found := b.get(key)
	if !found {
		return absentRecord
	}
	return hashRecord(key, value)
}

// replace returns the hash of the new record.
func (b *writeBuffer) replace(key, value []byte, previous recordHash) recordHash {
	return b.replaceWithPayload(key, value, len(value), previous)
}

// replaceWithPayload leaves value[payloadStart:] out of the checksum.
func (b *writeBuffer) replaceWithPayload(key, value []byte, payloadStart int, previous recordHash) recordHash {
	valueHash := xxhash.Sum64(value[:payloadStart])
	b.hashEffect(key, valueHash)
	b.beginWrite().Set(key, value)
	if key[0] == kindFileContent {
		return absentRecord
	}
	if payloadStart < len(value) {
		valueHash = xxhash.Sum64(value)
	}
	hash := combineRecordHash(key, valueHash)
	b.digest.replaceRecord(key[0], previous, hash)
	return hash
}

func (b *writeBuffer) remove(key []byte, previous recordHash) {
	b.hashEffect(key, 0)
	b.digest.replaceRecord(key[0], previous, absentRecord)
	b.beginWrite().Delete(key)
}

// deleteRange deletes [lower, upper), which holds all but the newest records of a history.
func (b *writeBuffer) deleteRange(lower, upper []byte) {
	b.hashEffect(lower, ^xxhash.Sum64(upper))
	b.digest.rotateHistory(lower[0])
	b.beginWrite().DeleteRange(lower, upper)
}

func (b *writeBuffer) hashEffect(key []byte, valueHash uint64) {
	b.effectHash = mixHash(mixHash(b.effectHash, xxhash.Sum64(key)), valueHash)
}

// takeEffectHash returns the hash of the writes since its previous call.
func (b *writeBuffer) takeEffectHash() (hash uint64) {
	hash, b.effectHash = b.effectHash, 0
	return hash
}
