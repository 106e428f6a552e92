package state

import (
	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/filehistory"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// FormatVersion is the version of the keys and records in the store, and of the rules that change them.
const FormatVersion = txn.NewestFormatVersion

// ErrUnsupportedFormat reports a store or an entry that another version of the program wrote.
var ErrUnsupportedFormat = txn.ErrUnsupportedFormat

// Position describes the state after one log entry.
type Position = txn.Position

// IsSupportedFormat reports whether Open accepts a state of format version.
func IsSupportedFormat(version uint64) bool { return txn.IsSupportedFormat(version) }

// DecodeFileInSubtree returns a copy of the file in a stored record. file is nil unless the record
// holds the content of a file at or below rootPath.
func DecodeFileInSubtree(rootPath string, key, value []byte) (path string, file *wire.File, err error) {
	return files.DecodeFileInSubtree(rootPath, key, value)
}

// ReadPosition returns the position of a stored state. An empty store has index 0.
func ReadPosition(reader kv.Reader) (Position, error) {
	h, metadata, err := txn.ReadHeader(reader)
	return h.GetPosition(metadata), err
}

// ComputeDigest hashes every key and value. Replicas that run one version of the program have equal
// digests at equal indexes. It has only the checksums of replaced contents, which a replica may have lost to damage.
func ComputeDigest(reader kv.Reader) (uint64, error) {
	var digest uint64
	err := kv.ScanRange(reader, nil, nil, func(key, value []byte) (bool, error) {
		if len(key) > 0 && key[0] == codec.KindFileChange {
			value = filehistory.TrimContent(key, value)
		}
		digest = codec.MixHash(codec.MixHash(digest, xxhash.Sum64(key)), xxhash.Sum64(value))
		return true, nil
	})
	return digest, err
}
