package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrLoadedDamage marks damage in a record from which Open has built the in-memory state. Every later entry and every
// check of a permission may depend on it.
var ErrLoadedDamage = errors.New("a loaded record is damaged")

// getDamageClass returns kv.ErrInconsistent if the results of mutations depend on the records of kind, and else kv.ErrCorrupt.
func getDamageClass(kind byte) error {
	if kind == kindFileContent || kind == kindWatchHistory || kind == kindLockHistory {
		return kv.ErrCorrupt
	}
	return kv.ErrInconsistent
}

// Verifier checks that a sequence of records is exactly the state that its header describes. In format 2,
// which has no digest, it checks only the files. All its errors but ErrUnsupportedFormat wrap kv.ErrCorrupt.
// The zero Verifier is ready for use.
type Verifier struct {
	sums                         kindSums
	fileCount                    uint64
	previousKey                  []byte
	encodedHeader, encodedDigest []byte
	position                     Position
}

// AddRecord takes the records in ascending order of key.
func (v *Verifier) AddRecord(key, value []byte) error {
	if !hasValidKind(key) || bytes.Compare(key, v.previousKey) <= 0 {
		return fmt.Errorf("%w: unexpected key %.100q", kv.ErrInconsistent, key)
	}
	v.previousKey = append(v.previousKey[:0], key...)
	switch kind := key[0]; {
	case bytes.Equal(key, headerKey):
		v.encodedHeader = append([]byte{}, value...)
	case bytes.Equal(key, digestKey):
		v.encodedDigest = append([]byte{}, value...)
	case kind == kindFileInfo || kind == kindFileContent:
		record, err := decodeFileRecord(key, value)
		v.sums[kind-firstKind] += hashRecord(key, record.metadata)
		v.fileCount += encodeBool(kind == kindFileInfo)
		return err
	default:
		v.sums[kind-firstKind] += hashRecord(key, value)
	}
	return nil
}

// Finish follows the last record.
func (v *Verifier) Finish() error {
	stored, err := decodeRoot(v.encodedHeader, v.encodedDigest)
	if err != nil {
		return err
	}
	v.position = stored.header.getPosition(stored.metadata)
	if v.fileCount != stored.header.FileCount {
		return fmt.Errorf("%w: the state has %d files, expected %d", kv.ErrInconsistent, v.fileCount, stored.header.FileCount)
	}
	expected := stored.digest.sums
	if stored.header.Format < digestFormatVersion {
		expected = v.sums
	}
	expected[kindFileContent-firstKind] = expected[kindFileInfo-firstKind]
	for index, actual := range v.sums {
		if err := expected.checkSum(byte(firstKind+index), actual); err != nil {
			return err
		}
	}
	return nil
}

// GetPosition returns the position of the verified state, after Finish.
func (v *Verifier) GetPosition() Position { return v.position }

func (s *kindSums) checkSum(kind byte, actual recordHash) error {
	if expected := s[kind-firstKind]; actual != expected {
		return fmt.Errorf("%w: the records of kind %q have digest %08x, expected %08x", getDamageClass(kind), kind, actual, expected)
	}
	return nil
}

// VerifyRecords passes all records of view, which must not change, to a Verifier. It also passes each to
// visit, and stops if that returns an error.
func VerifyRecords(view kv.Reader, visit func(key, value []byte) error) error {
	var verifier Verifier
	err := scanRange(view, nil, nil, func(key, value []byte) (bool, error) {
		if err := verifier.AddRecord(key, value); err != nil {
			return false, err
		}
		return true, visit(key, value)
	})
	if failed, isValueError := errors.AsType[*kv.ValueError](err); isValueError && bytes.HasPrefix(failed.Key, []byte{kindFileContent}) {
		return fmt.Errorf("file %q: %w", failed.Key[1:], err)
	}
	if err != nil {
		return err
	}
	return verifier.Finish()
}

// ReadStore calls read with an immutable state of the store, and records the damage that it returns, if any.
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

// Damage returns the damage that was found in the store, or nil. The machine keeps working with it.
func (m *Machine) Damage() error {
	if cause := cmp.Or(m.loadedDamage.Load(), m.damage.Load()); cause != nil {
		return *cause
	}
	return nil
}

// RecordDamage makes err the result of Damage, if it wraps kv.ErrCorrupt. Only a scrub ends a kv.ErrInconsistent.
func (m *Machine) RecordDamage(err error) {
	for errors.Is(err, kv.ErrCorrupt) {
		previous := m.damage.Load()
		if previous != nil && errors.Is(*previous, kv.ErrInconsistent) && !errors.Is(err, kv.ErrInconsistent) {
			err = *previous
		}
		if m.damage.CompareAndSwap(previous, new(err)) {
			return
		}
	}
}

// Scrub runs verify, which must check the whole store, and records its result. Success ends the damage that
// was found before the call, since a write can replace a damaged record.
func (m *Machine) Scrub(verify func() error) error {
	previous := m.damage.Load()
	err := verify()
	if m.RecordDamage(err); err == nil {
		m.damage.CompareAndSwap(previous, nil)
	}
	return err
}
