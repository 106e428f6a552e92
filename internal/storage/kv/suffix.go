package kv

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Suffix is the last Length bytes of the value of Key. It is empty if that value is absent or unreadable, or if those
// bytes do not have Checksum as their XXH64.
type Suffix struct {
	Key      []byte
	Length   uint32
	Checksum uint64
}

// suffixFieldBytes holds Checksum, Length and the length of Key.
const suffixFieldBytes = 16

// appendFromValue takes the value of s.Key.
func (s Suffix) appendFromValue(buffer, value []byte) []byte {
	if start := len(value) - int(s.Length); start >= 0 && xxhash.Sum64(value[start:]) == s.Checksum {
		return append(buffer, value[start:]...)
	}
	return buffer
}

// appendFromReader ignores a failed read, which the store reports by itself.
func (s Suffix) appendFromReader(buffer []byte, reader Reader) []byte {
	_, _ = reader.Get(s.Key, func(value []byte) error {
		buffer = s.appendFromValue(buffer, value)
		return nil
	})
	return buffer
}

// A deferred record of a delta lacks its suffix, whose key had no earlier write in that delta. The suffix is thus in
// the state below the delta until the delta is flushed. The record's value ends with the encoded Suffix instead.

func (s Suffix) appendEncoded(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, s.Key...), s.Checksum)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, s.Length), uint32(len(s.Key)))
}

// decodeSuffix takes a deferred record.
func (r record) decodeSuffix() (prefix []byte, s Suffix) {
	keyEnd := len(r.value) - suffixFieldBytes
	fields := r.value[keyEnd:]
	keyStart := keyEnd - int(binary.LittleEndian.Uint32(fields[12:]))
	return r.value[:keyStart], Suffix{
		r.value[keyStart:keyEnd], binary.LittleEndian.Uint32(fields[8:]), binary.LittleEndian.Uint64(fields),
	}
}

// resolveValue returns the value of r, a record of the view's delta.
func (v *deltaView) resolveValue(r record) (value []byte, err error) {
	if !r.isDeferred {
		return r.value, nil
	}
	// The state below can already include the flush of the delta, which has replaced the suffix.
	isFlushed, err := v.below.Get(r.key, func(flushed []byte) error {
		value = append(value, flushed...)
		return nil
	})
	if isFlushed || err != nil {
		return value, err
	}
	prefix, suffix := r.decodeSuffix()
	value = append(make([]byte, 0, len(prefix)+int(suffix.Length)), prefix...)
	return suffix.appendFromReader(value, v.below), v.lifetime.Err()
}

// SetWithSuffix leaves the read of a suffix that is not in the batch's delta to the flush.
func (b *writeBehindBatch) SetWithSuffix(key, value []byte, suffix Suffix) {
	source, isKnown := b.getOwnRecord(suffix.Key, hashKey(suffix.Key))
	b.value = append(b.value[:0], value...)
	switch {
	case !isKnown:
		b.value = suffix.appendEncoded(b.value)
	case source.isDeferred:
		b.err = errors.New("the key of a suffix was written with a suffix")
	default:
		b.value = suffix.appendFromValue(b.value, source.value)
	}
	b.positions = append(b.positions, b.delta.appendRecord(record{key, b.value, true, !isKnown}))
}

const (
	// suffixesPerPrefetch suffixes are read from the disk concurrently.
	suffixesPerPrefetch = 64
	// Reads that take longer than this were not all in the page cache. Until then a prefetch only costs system calls.
	maxCachedBatchDuration = 2 * time.Millisecond
	// prefetchedBatchesPerMiss batches are prefetched after such reads.
	prefetchedBatchesPerMiss = 64
)

// suffixResolver passes the records of a flush to writer, in order, with their suffixes.
type suffixResolver struct {
	base   BaseStore
	writer Writer
	// pending starts with a deferred record. keys has the keys of the suffixes in it.
	pending []record
	keys    [][]byte
	value   []byte
	// prefetchedBatchCount is the number of following batches that need a prefetch.
	prefetchedBatchCount int
}

func (s *suffixResolver) addRecord(r record) {
	if len(s.pending) == 0 && !r.isDeferred {
		r.copyTo(s.writer)
		return
	}
	s.pending = append(s.pending, r)
	if r.isDeferred {
		_, suffix := r.decodeSuffix()
		s.keys = append(s.keys, suffix.Key)
	}
	if len(s.keys) == suffixesPerPrefetch || len(s.pending) == 4*suffixesPerPrefetch {
		s.writePending()
	}
}

func (s *suffixResolver) writePending() {
	if s.prefetchedBatchCount > 0 {
		s.prefetchedBatchCount--
		s.base.Prefetch(s.keys)
	}
	var totalDuration, maxDuration time.Duration
	for _, r := range s.pending {
		if r.isDeferred {
			prefix, suffix := r.decodeSuffix()
			startedAt := time.Now()
			s.value = suffix.appendFromReader(append(s.value[:0], prefix...), s.base)
			duration := time.Since(startedAt)
			r.value, totalDuration, maxDuration = s.value, totalDuration+duration, max(maxDuration, duration)
		}
		r.copyTo(s.writer)
	}
	if totalDuration-maxDuration > maxCachedBatchDuration { // The longest read may have waited for a core.
		s.prefetchedBatchCount = prefetchedBatchesPerMiss
	}
	s.pending, s.keys = s.pending[:0], s.keys[:0]
}
