package filehistory

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A key of KindFileChange has the ID of its segment, and then one of:
//
//	markTag time               the first revision of the segment at that time
//	administrationTag ^number  the revision, time, principal and request of an administrative change
//	path 0 0                   the revision of the last deletion of path in the segment
//	path 0 revision            the time, the principal, and the versions before and after a change
//
// A value has the length of its fields, the fields, and a checksum of them and the key. That of a change ends with the
// replaced content, unless the replica had lost it.
const (
	markTag           = 1
	administrationTag = 2

	numberBytes        = 8
	segmentPrefixBytes = 1 + numberBytes
	// usualFieldBytes covers the fields of a change whose principal has a valid length.
	usualFieldBytes = 384
)

func buildSegmentPrefix(buffer []byte, segmentID uint64) []byte {
	return codec.BuildNumberKey(buffer, codec.KindFileChange, segmentID)
}

func buildTaggedKey(buffer []byte, segmentID uint64, tag byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildSegmentPrefix(buffer, segmentID), tag), number)
}

func buildMarkKey(buffer []byte, segmentID uint64, timeUnixUs int64) []byte {
	return buildTaggedKey(buffer, segmentID, markTag, uint64(timeUnixUs))
}

func buildPathPrefix(buffer []byte, segmentID uint64, path string) []byte {
	return append(buildSegmentPrefix(buffer, segmentID), path...)
}

func buildChangeKey(buffer []byte, segmentID uint64, path string, revision uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buildPathPrefix(buffer, segmentID, path), 0), revision)
}

// buildLastDeletionKey lets a read find the changes of an absent file with a lookup, which costs far less than a seek.
func buildLastDeletionKey(buffer []byte, segmentID uint64, path string) []byte {
	return buildChangeKey(buffer, segmentID, path, 0)
}

// parseChangeKey returns a part of key, or nil if key is too short.
func parseChangeKey(key []byte) (path []byte, revision uint64) {
	pathEnd := len(key) - numberBytes - 1
	if pathEnd < segmentPrefixBytes {
		return nil, 0
	}
	return key[segmentPrefixBytes:pathEnd], binary.BigEndian.Uint64(key[pathEnd+1:])
}

func appendSealedFields(buffer, key, fields []byte) []byte {
	return binary.BigEndian.AppendUint32(codec.AppendBytes(buffer, fields), codec.ComputeRecordChecksum(key, fields))
}

// decodeSealedFields verifies the result of appendSealedFields at the start of value.
func decodeSealedFields(key, value []byte) (fields codec.Decoder, rest []byte, err error) {
	record := codec.NewDecoder(value)
	encoded, checksum := record.ReadBytes(), record.ReadPrefix(codec.RecordChecksumBytes)
	if checksum == nil || !codec.MatchesRecordChecksum(key, encoded, checksum) {
		return fields, nil, newCorruptionError(key, "fails its checksum")
	}
	return codec.NewDecoder(encoded), record.GetRest(), nil
}

func appendSealedRevision(buffer, key []byte, revision uint64) []byte {
	return appendSealedFields(buffer, key, codec.AppendNumbers(make([]byte, 0, binary.MaxVarintLen64), revision))
}

func decodeSealedRevision(key, value []byte) (uint64, error) {
	fields, _, err := decodeSealedFields(key, value)
	return fields.ReadNumber(), err
}

// newCorruptionError omits the path, which the recipient may not be permitted to see.
func newCorruptionError(key []byte, problem string) error {
	return fmt.Errorf("%w: a record in segment %d of the file history %s", kv.ErrCorrupt, codec.ParseKeyNumber(key, 0),
		problem)
}

// change is a decoded record of a change.
type change struct {
	at             moment
	principal      string
	previous, next files.Version
}

func appendChangeFields(buffer, key []byte, c *files.Change, at moment) []byte {
	fields := codec.AppendNumbers(make([]byte, 0, usualFieldBytes), uint64(at.timeUnixUs))
	fields = codec.AppendBytes(fields, c.Principal)
	for _, v := range [...]files.Version{c.Previous, c.Next} {
		fields = codec.AppendNumbers(fields, codec.EncodeBool(v.Exists()))
		if v.Exists() {
			fields = codec.AppendNumbers(fields, v.Size, v.Checksum, at.revision-v.ModifyRevision,
				v.ModifyRevision-v.CreateRevision)
		}
	}
	return appendSealedFields(buffer, key, fields)
}

// decodeChange does not verify content, which is the rest of value.
func decodeChange(key, value []byte) (c change, content []byte, err error) {
	fields, content, err := decodeSealedFields(key, value)
	_, c.at.revision = parseChangeKey(key)
	c.at.timeUnixUs, c.principal = int64(fields.ReadNumber()), string(fields.ReadBytes())
	for _, v := range [...]*files.Version{&c.previous, &c.next} {
		if fields.ReadNumber() != 0 {
			v.Size, v.Checksum = fields.ReadNumber(), fields.ReadNumber()
			v.ModifyRevision = c.at.revision - fields.ReadNumber()
			v.CreateRevision = v.ModifyRevision - fields.ReadNumber()
		}
	}
	return c, content, err
}

// verifyContent accepts the empty content of a replica that had lost it.
func (c *change) verifyContent(key, content []byte) error {
	if len(content) > 0 && (uint64(len(content)) != c.previous.Size || xxhash.Sum64(content) != c.previous.Checksum) {
		return newCorruptionError(key, "has content that fails its checksum")
	}
	return nil
}

// readChangeFields decodes the record at iterator without reading a large content.
func readChangeFields(iterator kv.Iterator) (change, error) {
	value, err := iterator.ValuePrefix(usualFieldBytes)
	if err != nil {
		return change{}, err
	}
	if c, _, err := decodeChange(iterator.Key(), value); err == nil {
		return c, nil
	}
	value, err = iterator.Value()
	if err != nil {
		return change{}, err
	}
	c, _, err := decodeChange(iterator.Key(), value)
	return c, err
}
