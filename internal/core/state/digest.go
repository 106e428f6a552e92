package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	firstKind, lastKind = 'a', 'z'
	// digestFormatVersion is the first format with a stored digest and with checksums in file and watch records.
	digestFormatVersion = 3
)

var digestKey = []byte{kindDigest}

// recordHash is the hash of one record, or the sum of several.
type recordHash uint32

// absentRecord is the hash of a key without a record.
const absentRecord recordHash = 0

// hashRecord omits the kind, so that the two records of a file can have one hash.
func hashRecord(key, value []byte) recordHash { return combineRecordHash(key, xxhash.Sum64(value)) }

func combineRecordHash(key []byte, valueHash uint64) recordHash {
	return recordHash(mixHash(mixHash(0, xxhash.Sum64(key[1:])), valueHash))
}

// kindSums holds the sum of the record hashes of each kind.
type kindSums [lastKind - firstKind + 1]recordHash

func hasValidKind(key []byte) bool { return len(key) > 0 && key[0] >= firstKind && key[0] <= lastKind }

// recordDigest says which records the store must hold. Apply updates it from the same writes as the
// replicated checksum, and stores it with a hash that binds it to the header and so to that checksum.
//
// It omits kindFileContent, whose records repeat those of kindFileInfo, which have the content's checksum.
type recordDigest struct {
	sums kindSums
	// The histories drop all but their newest records by a range deletion. These are the sums of the
	// newest segment of the watch history and of the newest generation of the lock history.
	newestWatchSum, newestLockSum recordHash
}

// getNewestSum returns nil unless kind is a history.
func (d *recordDigest) getNewestSum(kind byte) *recordHash {
	switch kind {
	case kindWatchHistory:
		return &d.newestWatchSum
	case kindLockHistory:
		return &d.newestLockSum
	default:
		return nil
	}
}

func (d *recordDigest) replaceRecord(kind byte, previous, next recordHash) {
	d.sums[kind-firstKind] += next - previous
	if newest := d.getNewestSum(kind); newest != nil {
		*newest += next - previous
	}
}

// rotateHistory drops all but the newest records of kind, and starts a new segment or generation.
func (d *recordDigest) rotateHistory(kind byte) {
	newest := d.getNewestSum(kind)
	d.sums[kind-firstKind], *newest = *newest, 0
}

// hashComparableKinds covers the kinds whose damage in format 2 only a comparison between replicas can find.
// It omits files, of which each replica has two records, so that damage which has spread to a majority does not
// outvote the intact copies. It omits results, whose error texts depend on the version that stored them.
func (d *recordDigest) hashComparableKinds() (hash uint64) {
	for index, sum := range d.sums {
		switch firstKind + index {
		case kindFileInfo, kindGatewayResult, kindCallerResult, kindSessionResult:
		default:
			hash = mixHash(hash, uint64(sum))
		}
	}
	return hash
}

// appendDigest appends the record of kindDigest that belongs to encodedHeader.
func appendDigest(buffer []byte, d *recordDigest, encodedHeader []byte) []byte {
	start := len(buffer)
	for _, sum := range d.sums {
		buffer = appendNumbers(buffer, uint64(sum))
	}
	buffer = appendNumbers(buffer, uint64(d.newestWatchSum), uint64(d.newestLockSum))
	return binary.BigEndian.AppendUint64(buffer, mixHash(xxhash.Sum64(encodedHeader), xxhash.Sum64(buffer[start:])))
}

// decodeDigest reports whether value is intact and belongs to encodedHeader.
func decodeDigest(value, encodedHeader []byte) (d recordDigest, isValid bool) {
	record := decoder{data: value}
	for index := range d.sums {
		d.sums[index] = recordHash(record.readNumber())
	}
	d.newestWatchSum, d.newestLockSum = recordHash(record.readNumber()), recordHash(record.readNumber())
	return d, bytes.Equal(appendDigest(nil, &d, encodedHeader), value)
}

// writeRoot stores the header and, if its format has one, the digest. It overwrites and returns buffer.
func writeRoot(writer kv.Writer, buffer []byte, h *header, metadata []byte, d *recordDigest) []byte {
	buffer = appendHeader(buffer[:0], h, metadata)
	writer.Set(headerKey, buffer)
	if h.Format >= digestFormatVersion {
		headerLength := len(buffer)
		buffer = appendDigest(buffer, d, buffer)
		writer.Set(digestKey, buffer[headerLength:])
	}
	return buffer
}

// root holds the two records against which all others are verified. digest is zero in format 2.
type root struct {
	header   header
	metadata []byte
	digest   recordDigest
}

// decodeRoot takes nil for an absent record.
func decodeRoot(encodedHeader, encodedDigest []byte) (r root, err error) {
	var isValid bool
	r.digest, isValid = decodeDigest(encodedDigest, encodedHeader)
	r.header, r.metadata, err = decodeHeader(encodedHeader)
	isDamaged := err == nil && !isValid && (encodedDigest != nil || r.header.Format >= digestFormatVersion)
	if errors.Is(err, ErrUnsupportedFormat) && len(encodedHeader) > 0 {
		// If the digest belongs to this header with a supported version, the version is the damage.
		for version := byte(digestFormatVersion); version <= FormatVersion && !isDamaged; version++ {
			_, isDamaged = decodeDigest(encodedDigest, append([]byte{version}, encodedHeader[1:]...))
		}
	}
	if isDamaged {
		err = fmt.Errorf("%w: the state header and the digest do not match", kv.ErrCorrupt)
	}
	return r, err
}

func readRoot(reader kv.Reader) (root, error) {
	encodedHeader, headerErr := readValue(reader, headerKey)
	encodedDigest, digestErr := readValue(reader, digestKey)
	if err := errors.Join(headerErr, digestErr); err != nil {
		return root{}, err
	}
	return decodeRoot(encodedHeader, encodedDigest)
}

// readValue returns nil only for an absent key.
func readValue(reader kv.Reader, key []byte) (value []byte, err error) {
	_, err = reader.Get(key, func(stored []byte) error {
		value = append([]byte{}, stored...)
		return nil
	})
	return value, err
}

// computeRecordDigest derives the digest of a state in format 2. It reads no file content.
func computeRecordDigest(reader kv.Reader, h *header) (d recordDigest, err error) {
	var tasks []func() error
	for kind := byte(firstKind); kind <= lastKind; kind++ {
		if kind == kindFileContent || kind == kindHeader {
			continue
		}
		tasks = append(tasks, func() error {
			var sum, newestSum recordHash
			err := scanPrefix(reader, []byte{kind}, func(key, value []byte) error {
				hash := hashRecord(key, value)
				sum += hash
				if kind == kindWatchHistory && parseKeyNumber(key, 0) > h.WatchHistory.SegmentStartRevision ||
					kind == kindLockHistory && parseKeyNumber(key, 0) == h.LockHistory.Generation {
					newestSum += hash
				}
				return nil
			})
			d.replaceRecord(kind, absentRecord, newestSum)
			d.sums[kind-firstKind] = sum
			return err
		})
	}
	err = runInParallel(tasks...)
	return d, err
}
