package filehistory

import (
	"bytes"
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// Verifier compares the records of KindFileChange with their segments. The zero value is ready for use.
type Verifier struct {
	// sumBySegmentID holds the segments whose index records have not been added yet.
	sumBySegmentID map[uint64]codec.RecordHash
	// lastDeletionKey, unless it is empty, is that of a later record.
	lastDeletionKey []byte
}

// AddChangeRecord takes the records of KindFileChange, in order.
func (v *Verifier) AddChangeRecord(key, value []byte) error {
	_, content, err := decodeSealedFields(key, value)
	if err != nil {
		return err
	}
	path, revision := parseChangeKey(key)
	hasPath := bytes.HasPrefix(path, []byte(rootPath))
	if hasPath && revision == 0 {
		err := v.checkNoDeletionIsExpected()
		revision, _ = decodeSealedRevision(key, value)
		v.lastDeletionKey = buildChangeKey(v.lastDeletionKey, codec.ParseKeyNumber(key, 0), string(path), revision)
		return err
	}
	if v.sumBySegmentID == nil {
		v.sumBySegmentID = map[uint64]codec.RecordHash{}
	}
	v.sumBySegmentID[codec.ParseKeyNumber(key, 0)] += codec.HashRecord(key, value[:len(value)-len(content)])
	if !hasPath {
		return nil
	}
	c, _, _ := decodeChange(key, value)
	if !c.next.Exists() {
		if !bytes.HasPrefix(v.lastDeletionKey, key[:len(key)-numberBytes]) {
			return newCorruptionError(key, "is a deletion after the last one")
		}
		if bytes.Equal(key, v.lastDeletionKey) {
			v.lastDeletionKey = v.lastDeletionKey[:0]
		}
	}
	return c.verifyContent(key, content)
}

func (v *Verifier) checkNoDeletionIsExpected() error {
	if len(v.lastDeletionKey) > 0 {
		return newCorruptionError(v.lastDeletionKey, "is absent")
	}
	return nil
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
	return v.checkNoDeletionIsExpected()
}
