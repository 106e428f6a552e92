package filehistory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrDamaged is the corruption that a Verifier finds. It changes no result of a mutation, but a past read may not
// notice it.
var ErrDamaged = errors.New("the history is damaged")

// Verifier compares the records of KindFileChange with their segments. The zero value is ready for use.
type Verifier struct {
	// sumBySegmentID holds the segments whose index records have not been added yet.
	sumBySegmentID map[uint64]codec.RecordHash
	// lastDeletionKey, unless it is empty, is that of a later record.
	lastDeletionKey []byte
	// err is the first corruption. It waits for Finish, so that it hides none of the other records.
	err error
}

// AddChangeRecord takes the records of KindFileChange, in order.
func (v *Verifier) AddChangeRecord(key, value []byte) {
	v.err = cmp.Or(v.err, v.verifyChangeRecord(key, value))
}

func (v *Verifier) verifyChangeRecord(key, value []byte) error {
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
func (v *Verifier) AddIndexRecord(key, value []byte) {
	if len(key) < indexPrefixBytes || key[1] != segmentTag {
		return
	}
	record := codec.NewDecoder(value)
	s, _ := decodeSegment(key, &record)
	if sum := v.sumBySegmentID[s.id]; sum != s.hashSum && !s.isPurged && v.err == nil {
		v.err = fmt.Errorf("%w: segment %d has digest %08x, expected %08x", kv.ErrCorrupt, s.id, sum, s.hashSum)
	}
	delete(v.sumBySegmentID, s.id)
}

// Finish follows the last record. Its error wraps ErrDamaged and kv.ErrCorrupt.
func (v *Verifier) Finish() error {
	err := cmp.Or(v.err, v.checkNoDeletionIsExpected())
	if err == nil && len(v.sumBySegmentID) > 0 {
		err = fmt.Errorf("%w: %d segments have no index record", kv.ErrCorrupt, len(v.sumBySegmentID))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
