package txn

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// WriteBuffer passes the writes of one entry to a batch, and hashes them for the checksum and the digest.
type WriteBuffer struct {
	batch kv.Batch
	// err is the first storage error. A failed read reports an absent key, and Apply discards the outcome.
	err        error
	effectHash uint64
	digest     RecordDigest

	// copyValue sets value. It is bound once, so that a lookup allocates nothing.
	copyValue func([]byte) error
	// value and isFound are the result of Get for lastKey, which every write empties. A conditional overwrite
	// looks at its file's metadata three times.
	lastKey, value []byte
	isFound        bool
}

func (b *WriteBuffer) initialize() {
	b.copyValue = func(value []byte) error {
		b.value = append(b.value[:0], value...)
		return nil
	}
}

// RecordError makes the entry fail with its first err that is not nil.
func (b *WriteBuffer) RecordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

// GetReader returns the store with the writes so far.
func (b *WriteBuffer) GetReader() kv.Reader { return b.batch }

// GetEffectHash returns a value that changes with every write of the entry.
func (b *WriteBuffer) GetEffectHash() uint64 { return b.effectHash }

// Get returns the value of key, which is valid until the next lookup.
func (b *WriteBuffer) Get(key []byte) (value []byte, found bool) {
	value, found, err := b.TryGet(key)
	b.RecordError(err)
	return value, found
}

// TryGet is like Get, but its error does not fail the entry.
func (b *WriteBuffer) TryGet(key []byte) (value []byte, found bool, err error) {
	if !bytes.Equal(key, b.lastKey) || len(key) == 0 {
		b.lastKey, b.value = append(b.lastKey[:0], key...), b.value[:0]
		b.isFound, err = b.batch.Get(key, b.copyValue)
		if err != nil {
			b.lastKey = b.lastKey[:0]
		}
	}
	return b.value, b.isFound, err
}

// MatchesDigest reads all records of kind, and reports whether they are those of the digest.
func (b *WriteBuffer) MatchesDigest(kind byte) bool {
	var sum codec.RecordHash
	err := codec.ScanPrefix(b.batch, []byte{kind}, func(key, value []byte) error {
		sum += codec.HashRecord(key, value)
		return nil
	})
	return err == nil && b.digest.sums.checkSum(kind, sum) == nil
}

// BeginWrite returns the destination of the next write. A write that goes directly to it changes neither the checksum
// nor the digest, so a table may only repair a corrupt record that way.
func (b *WriteBuffer) BeginWrite() kv.Writer {
	b.lastKey = b.lastKey[:0]
	return b.batch
}

// Set looks up the record that it replaces. A caller that knows its hash saves that lookup with Replace.
func (b *WriteBuffer) Set(key, value []byte) { b.Replace(key, value, b.FindHash(key)) }

// Delete looks up the record of key, and deletes it.
func (b *WriteBuffer) Delete(key []byte) { b.Remove(key, b.FindHash(key)) }

// FindHash returns what the record of key contributes to the digest.
func (b *WriteBuffer) FindHash(key []byte) codec.RecordHash {
	value, found := b.Get(key)
	if !found {
		return codec.AbsentRecord
	}
	return codec.HashRecord(key, value)
}

// Replace returns the hash of the new record.
func (b *WriteBuffer) Replace(key, value []byte, previous codec.RecordHash) codec.RecordHash {
	return b.ReplaceWithPayload(key, value, len(value), previous)
}

// ReplaceWithPayload leaves value[payloadStart:] out of the checksum.
func (b *WriteBuffer) ReplaceWithPayload(
	key, value []byte, payloadStart int, previous codec.RecordHash,
) codec.RecordHash {
	valueHash := xxhash.Sum64(value[:payloadStart])
	b.HashEffect(key, valueHash)
	b.BeginWrite().Set(key, value)
	if key[0] == codec.KindFileContent {
		return codec.AbsentRecord
	}
	if payloadStart < len(value) {
		valueHash = xxhash.Sum64(value)
	}
	hash := codec.CombineRecordHash(key, valueHash)
	b.digest.replaceRecord(key[0], previous, hash)
	return hash
}

// Remove deletes the record of key, whose hash is previous.
func (b *WriteBuffer) Remove(key []byte, previous codec.RecordHash) {
	b.HashEffect(key, 0)
	b.digest.replaceRecord(key[0], previous, codec.AbsentRecord)
	b.BeginWrite().Delete(key)
}

// DeleteRange deletes [lower, upper), which holds all but the newest records of a history.
func (b *WriteBuffer) DeleteRange(lower, upper []byte) {
	b.HashEffect(lower, ^xxhash.Sum64(upper))
	b.digest.rotateHistory(lower[0])
	b.BeginWrite().DeleteRange(lower, upper)
}

// SetWithoutDigest writes a record of KindFileChange, and returns its hash. That hash and the checksum omit suffix,
// which a replica may have lost.
func (b *WriteBuffer) SetWithoutDigest(key, value []byte, suffix kv.Suffix) codec.RecordHash {
	hash := codec.HashRecord(key, value)
	b.effectHash = codec.MixHash(b.effectHash, uint64(hash))
	if writer := b.BeginWrite(); suffix.Length == 0 {
		writer.Set(key, value)
	} else {
		b.batch.SetWithSuffix(key, value, suffix)
	}
	return hash
}

// DeleteRangeWithoutDigest deletes the records of KindFileChange in [lower, upper).
func (b *WriteBuffer) DeleteRangeWithoutDigest(lower, upper []byte) {
	b.HashEffect(lower, ^xxhash.Sum64(upper))
	b.BeginWrite().DeleteRange(lower, upper)
}

// DiscardNewestHistory makes the next DeleteRange of the history of kind cover its newest records too.
func (b *WriteBuffer) DiscardNewestHistory(kind byte) { b.digest.rotateHistory(kind) }

// HashEffect adds key and valueHash to the checksum of the entry.
func (b *WriteBuffer) HashEffect(key []byte, valueHash uint64) {
	b.effectHash = codec.MixHash(codec.MixHash(b.effectHash, xxhash.Sum64(key)), valueHash)
}

// takeEffectHash returns the hash of the writes since its previous call.
func (b *WriteBuffer) takeEffectHash() (hash uint64) {
	hash, b.effectHash = b.effectHash, 0
	return hash
}
