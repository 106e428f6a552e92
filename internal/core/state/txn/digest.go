package txn

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	firstKind, lastKind = 'a', 'z'
	// DigestFormatVersion is the first format with a stored digest and with checksums in file and watch records.
	DigestFormatVersion = 3
)

// DigestKey is the key of the stored RecordDigest.
var DigestKey = []byte{codec.KindDigest}

// KindSums holds the sum of the record hashes of each kind.
type KindSums [lastKind - firstKind + 1]codec.RecordHash

// HasValidKind reports whether the first byte of key is a kind that the digest covers.
func HasValidKind(key []byte) bool { return len(key) > 0 && key[0] >= firstKind && key[0] <= lastKind }

// RecordDigest says which records the store must hold. Apply updates it from the same writes as the
// replicated checksum, and stores it with a hash that binds it to the header and so to that checksum.
//
// It omits KindFileContent, whose records repeat those of KindFileInfo, which have the content's checksum. It also
// omits KindFileChange, whose sums are in the records of KindHistoryIndex.
type RecordDigest struct {
	sums KindSums
	// The histories drop all but their newest records by a range deletion. These are the sums of the
	// newest segment of the watch history and of the newest generation of the lock history.
	newestWatchSum, newestLockSum codec.RecordHash
}

// getNewestSum returns nil unless kind is a history.
func (d *RecordDigest) getNewestSum(kind byte) *codec.RecordHash {
	switch kind {
	case codec.KindWatchHistory:
		return &d.newestWatchSum
	case codec.KindLockHistory:
		return &d.newestLockSum
	default:
		return nil
	}
}

func (d *RecordDigest) replaceRecord(kind byte, previous, next codec.RecordHash) {
	d.sums[kind-firstKind] += next - previous
	if newest := d.getNewestSum(kind); newest != nil {
		*newest += next - previous
	}
}

// rotateHistory drops all but the newest records of kind, and starts a new segment or generation.
func (d *RecordDigest) rotateHistory(kind byte) {
	newest := d.getNewestSum(kind)
	d.sums[kind-firstKind], *newest = *newest, 0
}

// hashComparableKinds covers the kinds whose corruption in format 2 only a comparison between replicas can find.
// It omits files, of which each replica has two records, so that corruption which has spread to a majority does not
// outvote the intact copies. It omits results, whose error texts depend on the version that stored them.
func (d *RecordDigest) hashComparableKinds() (hash uint64) {
	for index, sum := range d.sums {
		switch firstKind + index {
		case codec.KindFileInfo, codec.KindGatewayResult, codec.KindCallerResult, codec.KindSessionResult:
		default:
			hash = codec.MixHash(hash, uint64(sum))
		}
	}
	return hash
}

// appendDigest appends the record of KindDigest that belongs to encodedHeader.
func appendDigest(buffer []byte, d *RecordDigest, encodedHeader []byte) []byte {
	start := len(buffer)
	for _, sum := range d.sums {
		buffer = codec.AppendNumbers(buffer, uint64(sum))
	}
	buffer = codec.AppendNumbers(buffer, uint64(d.newestWatchSum), uint64(d.newestLockSum))
	return binary.BigEndian.AppendUint64(buffer,
		codec.MixHash(xxhash.Sum64(encodedHeader), xxhash.Sum64(buffer[start:])))
}

// decodeDigest reports whether value is intact and belongs to encodedHeader.
func decodeDigest(value, encodedHeader []byte) (d RecordDigest, isValid bool) {
	record := codec.NewDecoder(value)
	for index := range d.sums {
		d.sums[index] = codec.RecordHash(record.ReadNumber())
	}
	d.newestWatchSum, d.newestLockSum = codec.RecordHash(record.ReadNumber()), codec.RecordHash(record.ReadNumber())
	return d, bytes.Equal(appendDigest(nil, &d, encodedHeader), value)
}

// writeRoot stores the header and, if its format has one, the digest. It overwrites and returns buffer.
func writeRoot(writer kv.Writer, buffer []byte, h *Header, metadata []byte, d *RecordDigest) []byte {
	buffer = appendHeader(buffer[:0], h, metadata)
	writer.Set(HeaderKey, buffer)
	if h.Format >= DigestFormatVersion {
		headerLength := len(buffer)
		buffer = appendDigest(buffer, d, buffer)
		writer.Set(DigestKey, buffer[headerLength:])
	}
	return buffer
}

// Root holds the two records against which all others are verified. digest is zero in format 2.
type Root struct {
	Header   Header
	Metadata []byte
	digest   RecordDigest
}

// DecodeRoot takes nil for an absent record.
func DecodeRoot(encodedHeader, encodedDigest []byte) (r Root, err error) {
	var isValid bool
	r.digest, isValid = decodeDigest(encodedDigest, encodedHeader)
	r.Header, r.Metadata, err = decodeHeader(encodedHeader)
	isCorrupt := err == nil && !isValid && (encodedDigest != nil || r.Header.Format >= DigestFormatVersion)
	if errors.Is(err, ErrUnsupportedFormat) && len(encodedHeader) > 0 {
		// If the digest belongs to this header with a supported version, the version is the corruption.
		for version := byte(DigestFormatVersion); version <= NewestFormatVersion && !isCorrupt; version++ {
			_, isCorrupt = decodeDigest(encodedDigest, append([]byte{version}, encodedHeader[1:]...))
		}
	}
	if isCorrupt {
		err = fmt.Errorf("%w: the state header and the digest do not match", kv.ErrCorrupt)
	}
	return r, err
}

// ReadRoot reads the header and the digest, and verifies that they belong together.
func ReadRoot(reader kv.Reader) (Root, error) {
	encodedHeader, headerErr := codec.ReadValue(reader, HeaderKey)
	encodedDigest, digestErr := codec.ReadValue(reader, DigestKey)
	if err := errors.Join(headerErr, digestErr); err != nil {
		return Root{}, err
	}
	return DecodeRoot(encodedHeader, encodedDigest)
}

func (s *KindSums) checkSum(kind byte, actual codec.RecordHash) error {
	if expected := s[kind-firstKind]; actual != expected {
		return fmt.Errorf("%w: the records of kind %q have digest %08x, expected %08x", codec.GetCorruptionClass(kind),
			kind, actual, expected)
	}
	return nil
}

// Add takes the hash of a record of kind.
func (s *KindSums) Add(kind byte, hash codec.RecordHash) { s[kind-firstKind] += hash }

// CheckKind compares the sum of the hashes of all records of kind with the digest. Format 2 has none.
func (r *Root) CheckKind(kind byte, actual codec.RecordHash) error {
	return r.digest.sums.checkSum(kind, actual)
}

// CheckSums compares the sums of all records with the digest. In format 2, it compares only the two records of
// the files.
func (r *Root) CheckSums(actual KindSums) error {
	expected := r.digest.sums
	if r.Header.Format < DigestFormatVersion {
		expected = actual
	}
	expected[codec.KindFileContent-firstKind] = expected[codec.KindFileInfo-firstKind]
	for index, sum := range actual {
		if err := expected.checkSum(byte(firstKind+index), sum); err != nil {
			return err
		}
	}
	return nil
}

// RewriteRoot applies change to the stored header, and replaces the stored metadata.
func RewriteRoot(store kv.Store, metadata []byte, change func(*Header)) error {
	stored, err := ReadRoot(store)
	if err != nil {
		return err
	}
	change(&stored.Header)
	batch := store.NewBatch()
	writeRoot(batch, nil, &stored.Header, metadata, &stored.digest)
	return batch.Commit(0)
}
