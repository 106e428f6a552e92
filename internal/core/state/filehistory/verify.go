package filehistory

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Verifier compares the records of KindFileChange with their segments. The zero value is ready for use.
type Verifier struct {
	// sumBySegmentID holds the segments whose index records have not been added yet.
	sumBySegmentID map[uint64]codec.RecordHash
}

// AddChangeRecord takes a record of KindFileChange.
func (v *Verifier) AddChangeRecord(key, value []byte) error {
	_, content, err := decodeSealedFields(key, value)
	if err == nil && len(content) > 0 {
		c, _, _ := decodeChange(key, value)
		err = c.verifyContent(key, content)
	}
	if v.sumBySegmentID == nil {
		v.sumBySegmentID = map[uint64]codec.RecordHash{}
	}
	v.sumBySegmentID[codec.ParseKeyNumber(key, 0)] += codec.HashRecord(key, value[:len(value)-len(content)])
	return err
}

// TrimContent returns a record of KindFileChange without its replaced content.
func TrimContent(key, value []byte) []byte {
	_, content, _ := decodeSealedFields(key, value)
	return value[:len(value)-len(content)]
}

// AddIndexRecord takes a record of KindHistoryIndex, after all those of KindFileChange.
func (v *Verifier) AddIndexRecord(key, value []byte) error {
	if len(key) < indexPrefixBytes || key[1] != segmentTag {
		return nil
	}
	record := codec.NewDecoder(value)
	s, _ := decodeSegment(key, &record)
	sum := v.sumBySegmentID[s.id]
	delete(v.sumBySegmentID, s.id)
	if sum != s.hashSum && !s.isPurged {
		// The index record may be the wrong one.
		return fmt.Errorf("%w: segment %d of the file history has digest %08x, expected %08x", kv.ErrInconsistent, s.id,
			sum, s.hashSum)
	}
	return nil
}

// Finish follows the last record.
func (v *Verifier) Finish() error {
	if len(v.sumBySegmentID) > 0 {
		return fmt.Errorf("%w: %d segments of the file history have no index record", kv.ErrInconsistent,
			len(v.sumBySegmentID))
	}
	return nil
}
