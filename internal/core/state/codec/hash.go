package codec

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// RecordChecksumBytes is the stored size of a result of ComputeRecordChecksum.
const RecordChecksumBytes = 4

// ComputeRecordChecksum leaves the first bit clear. A corrupt last varint of fields thus extends by one
// byte, and cannot make the record pass for one without a checksum.
func ComputeRecordChecksum(key, fields []byte) uint32 { return uint32(HashRecord(key, fields)) >> 1 }

// MatchesRecordChecksum accepts the empty checksum of a record that format 2 wrote.
func MatchesRecordChecksum(key, fields, checksum []byte) bool {
	return len(checksum) == 0 ||
		len(checksum) == RecordChecksumBytes && binary.BigEndian.Uint32(checksum) == ComputeRecordChecksum(key, fields)
}

// MixHash folds value into a running hash. It is a bijection in each argument, so two hashes that
// differ keep differing under equal values.
func MixHash(hash, value uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	hash = (hash^value)*oddMultiplier + 1
	return hash ^ hash>>32
}

// RecordHash is the hash of one record, or the sum of several.
type RecordHash uint32

// AbsentRecord is the hash of a key without a record.
const AbsentRecord RecordHash = 0

// HashRecord omits the kind, so that the two records of a file can have one hash.
func HashRecord(key, value []byte) RecordHash { return CombineRecordHash(key, xxhash.Sum64(value)) }

// CombineRecordHash is HashRecord for a value whose XXH64 is valueHash.
func CombineRecordHash(key []byte, valueHash uint64) RecordHash {
	return RecordHash(MixHash(MixHash(0, xxhash.Sum64(key[1:])), valueHash))
}

// GetCorruptionClass returns kv.ErrInconsistent if the results of mutations depend on the records of kind, and else
// kv.ErrCorrupt.
func GetCorruptionClass(kind byte) error {
	switch kind {
	case KindFileContent, KindFileChange, KindWatchHistory, KindLockHistory, KindLockJournal:
		return kv.ErrCorrupt
	default:
		return kv.ErrInconsistent
	}
}
