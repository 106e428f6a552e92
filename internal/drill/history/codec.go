package history

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// FormatVersion is the version of history files and of run.json.
//
// A history file is fileHeader followed by an S2 stream, which supplies compression and checksums.
// The stream holds records, each after its 2-byte length, and ends with a length of 0. A record is a
// bit mask of its nonzero numbers, those numbers as varints, its strings, and any Breakdown as signed varints.
const FormatVersion = 1

const (
	fileHeader     = "lockcell history 1\n"
	lengthBytes    = 2
	maxRecordBytes = 1<<(8*lengthBytes) - 1
	numberCount    = 23
)

var errMalformedRecord = errors.New("malformed record")

// codec encodes or decodes the records of one file. Completed is relative to the previous record.
type codec struct {
	completed time.Duration
}

// encodeTime returns 0 for an unset value, and otherwise a number that is small if value is shortly
// before base.
func encodeTime(value, base time.Duration) uint64 {
	if value == 0 {
		return 0
	}
	return uint64(base-value)<<1 | 1
}

func decodeTime(number uint64, base time.Duration) time.Duration {
	if number == 0 {
		return 0
	}
	return base - time.Duration(number)>>1
}

func (c *codec) appendRecord(buffer []byte, r *Record) []byte {
	numbers := [numberCount]uint64{
		uint64(r.Kind), r.Worker, uint64(r.Class), encodeTime(r.Intended, r.Completed),
		encodeTime(r.Sent, r.Completed), uint64(r.Flags), r.Session, r.Revision, uint64(len(r.Path)),
		uint64(len(r.Replica)), r.RequestID, r.Sequencer, uint64(r.Code), r.Value, r.Checksum, r.Size,
		r.CreateRevision, r.ModifyRevision, uint64(len(r.LockPath)), uint64(r.Condition),
		r.ConditionRevision, uint64(r.EventType), uint64(r.Outcome),
	}
	var mask uint64
	for index, number := range &numbers {
		if number != 0 {
			mask |= 1 << index
		}
	}
	buffer = binary.AppendVarint(buffer, int64(r.Completed-c.completed))
	c.completed = r.Completed
	buffer = binary.AppendUvarint(buffer, mask)
	for ; mask != 0; mask &= mask - 1 {
		buffer = binary.AppendUvarint(buffer, numbers[bits.TrailingZeros64(mask)])
	}
	buffer = append(append(append(buffer, r.Path...), r.Replica...), r.LockPath...)
	if r.Breakdown != nil {
		for _, duration := range r.Breakdown {
			buffer = binary.AppendVarint(buffer, int64(duration))
		}
	}
	return buffer
}

// decodeBreakdown returns nil if encoded is empty.
func decodeBreakdown(encoded []byte) (breakdown *Breakdown, ok bool) {
	if len(encoded) == 0 {
		return nil, true
	}
	breakdown = new(Breakdown)
	for part := range breakdown {
		duration, size := binary.Varint(encoded)
		if size <= 0 {
			return nil, false
		}
		breakdown[part], encoded = time.Duration(duration), encoded[size:]
	}
	return breakdown, len(encoded) == 0
}

func (c *codec) decodeRecord(encoded []byte, r *Record) error {
	elapsed, size := binary.Varint(encoded)
	if size <= 0 {
		return errMalformedRecord
	}
	c.completed += time.Duration(elapsed)
	var n [numberCount]uint64
	encoded, ok := decodeNumbers(encoded[size:], &n)
	pathBytes, replicaBytes, lockPathBytes := n[8], n[9], n[18]
	if !ok || max(pathBytes, replicaBytes, lockPathBytes) > maxRecordBytes ||
		pathBytes+replicaBytes+lockPathBytes > uint64(len(encoded)) ||
		n[0] == 0 || n[0] >= uint64(kindLimit) || n[2] >= uint64(ClassLimit) || n[22] >= uint64(outcomeLimit) {
		return errMalformedRecord
	}
	text := string(encoded[:pathBytes+replicaBytes+lockPathBytes])
	breakdown, ok := decodeBreakdown(encoded[len(text):])
	if !ok {
		return errMalformedRecord
	}
	*r = Record{
		Kind: Kind(n[0]), Worker: n[1], Class: Class(n[2]), Intended: decodeTime(n[3], c.completed),
		Sent: decodeTime(n[4], c.completed), Completed: c.completed, Flags: Flags(n[5]), Session: n[6],
		Revision: n[7], RequestID: n[10], Sequencer: n[11], Code: wire.Code(n[12]), Value: n[13],
		Checksum: n[14], Size: n[15], CreateRevision: n[16], ModifyRevision: n[17],
		Condition: wire.Condition_Kind(n[19]), ConditionRevision: n[20],
		EventType: wire.Event_Type(n[21]), Outcome: Outcome(n[22]),
		Path: text[:pathBytes], Replica: text[pathBytes : pathBytes+replicaBytes],
		LockPath: text[pathBytes+replicaBytes:], Breakdown: breakdown,
	}
	return nil
}

func decodeNumbers(encoded []byte, numbers *[numberCount]uint64) (rest []byte, ok bool) {
	mask, size := binary.Uvarint(encoded)
	if size <= 0 || mask>>numberCount != 0 {
		return nil, false
	}
	for encoded = encoded[size:]; mask != 0; mask &= mask - 1 {
		if numbers[bits.TrailingZeros64(mask)], size = binary.Uvarint(encoded); size <= 0 {
			return nil, false
		}
		encoded = encoded[size:]
	}
	return encoded, true
}
