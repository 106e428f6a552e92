package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/filehistory"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrLoadedDamage marks corruption in a record from which Open has built the in-memory state. Every later entry and
// every check of a permission may depend on it.
var ErrLoadedDamage = txn.ErrLoadedCorruption

// Verifier checks that a sequence of records is exactly the state that its header describes. In format 2,
// which has no digest, it checks only the files. All its errors but ErrUnsupportedFormat wrap kv.ErrCorrupt.
// The zero Verifier is ready for use.
type Verifier struct {
	sums                         txn.KindSums
	history                      filehistory.Verifier
	fileCount                    uint64
	previousKey                  []byte
	encodedHeader, encodedDigest []byte
	position                     Position
}

// AddRecord takes the records in ascending order of key.
func (v *Verifier) AddRecord(key, value []byte) error {
	if !txn.HasValidKind(key) || bytes.Compare(key, v.previousKey) <= 0 {
		return fmt.Errorf("%w: unexpected key %.100q", kv.ErrInconsistent, key)
	}
	v.previousKey = append(v.previousKey[:0], key...)
	switch kind := key[0]; {
	case bytes.Equal(key, txn.HeaderKey):
		v.encodedHeader = append([]byte{}, value...)
	case bytes.Equal(key, txn.DigestKey):
		v.encodedDigest = append([]byte{}, value...)
	case kind == codec.KindFileInfo || kind == codec.KindFileContent:
		metadata, err := files.VerifyRecord(key, value)
		v.sums.Add(kind, codec.HashRecord(key, metadata))
		v.fileCount += codec.EncodeBool(kind == codec.KindFileInfo)
		return err
	case kind == codec.KindFileChange:
		v.history.AddChangeRecord(key, value)
	case kind == codec.KindHistoryIndex:
		v.sums.Add(kind, codec.HashRecord(key, value))
		v.history.AddIndexRecord(key, value)
	default:
		v.sums.Add(kind, codec.HashRecord(key, value))
	}
	return nil
}

// Finish follows the last record.
func (v *Verifier) Finish() error {
	stored, err := txn.DecodeRoot(v.encodedHeader, v.encodedDigest)
	if err != nil {
		return err
	}
	v.position = stored.Header.GetPosition(stored.Metadata)
	if v.fileCount != stored.Header.FileCount {
		return fmt.Errorf("%w: the state has %d files, expected %d", kv.ErrInconsistent, v.fileCount,
			stored.Header.FileCount)
	}
	return cmp.Or(stored.CheckSums(v.sums), v.history.Finish())
}

// GetPosition returns the position of the verified state, after Finish.
func (v *Verifier) GetPosition() Position { return v.position }

// VerifyRecords passes all records of view, which must not change, to a Verifier. It also passes each to
// visit, and stops if that returns an error.
func VerifyRecords(view kv.Reader, visit func(key, value []byte) error) error {
	var verifier Verifier
	err := kv.ScanRange(view, nil, nil, func(key, value []byte) (bool, error) {
		if err := verifier.AddRecord(key, value); err != nil {
			return false, err
		}
		return true, visit(key, value)
	})
	if failed, isValueError := errors.AsType[*kv.ValueError](err); isValueError &&
		bytes.HasPrefix(failed.Key, []byte{codec.KindFileContent}) {
		return fmt.Errorf("file %q: %w", failed.Key[1:], err)
	}
	if err != nil {
		return err
	}
	return verifier.Finish()
}

// ReadStore calls read with an immutable state of the store, and records the corruption that it returns, if any.
// It does not block Apply.
func (m *Machine) ReadStore(read func(view kv.Reader) error) error {
	view := m.store.NewView()
	err := errors.Join(read(view), view.Close())
	m.RecordDamage(err)
	return err
}

// VerifyRecords verifies the current state of the store.
func (m *Machine) VerifyRecords(visit func(key, value []byte) error) error {
	return m.ReadStore(func(view kv.Reader) error { return VerifyRecords(view, visit) })
}

// Damage returns the corruption that was found in the store, or nil. The machine keeps working with it.
func (m *Machine) Damage() error { return m.tx.Corruption.Get() }

// RecordDamage makes err the result of Damage, if it wraps kv.ErrCorrupt. Only a scrub ends a kv.ErrInconsistent.
func (m *Machine) RecordDamage(err error) { m.tx.Corruption.Record(err) }

// Scrub runs verify, which must check the whole store, and records its result. Success ends the corruption that
// was found before the call, since a write can replace a corrupt record.
func (m *Machine) Scrub(verify func() error) error { return m.tx.Corruption.Scrub(verify) }
