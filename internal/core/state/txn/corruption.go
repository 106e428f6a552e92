package txn

import (
	"cmp"
	"errors"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrLoadedCorruption marks corruption in a record from which a table has built its memory. Every later entry and
// every check of a permission may depend on it.
var ErrLoadedCorruption = errors.New("a loaded record is damaged")

// CorruptionLog holds the corruption that reads, entries and scrubs have found in the store.
type CorruptionLog struct {
	// loaded wraps ErrLoadedCorruption, and never ends.
	loaded, found atomic.Pointer[error]
}

// Get returns the corruption that was found, or nil.
func (l *CorruptionLog) Get() error { return dereferenceError(cmp.Or(l.loaded.Load(), l.found.Load())) }

// GetLoaded returns the corruption that ScanKind has found, or nil.
func (l *CorruptionLog) GetLoaded() error { return dereferenceError(l.loaded.Load()) }

func dereferenceError(err *error) error {
	if err == nil {
		return nil
	}
	return *err
}

// Record makes err the result of Get, if it wraps kv.ErrCorrupt. Only a scrub ends a kv.ErrInconsistent.
func (l *CorruptionLog) Record(err error) {
	for errors.Is(err, kv.ErrCorrupt) {
		previous := l.found.Load()
		if previous != nil && errors.Is(*previous, kv.ErrInconsistent) && !errors.Is(err, kv.ErrInconsistent) {
			err = *previous
		}
		if l.found.CompareAndSwap(previous, new(err)) {
			return
		}
	}
}

// Scrub runs verify, which must check the whole store, and records its result. Success ends the corruption that
// was found before the call, since a write can replace a corrupt record.
func (l *CorruptionLog) Scrub(verify func() error) error {
	previous := l.found.Load()
	err := verify()
	l.Record(err)
	if err == nil {
		l.found.CompareAndSwap(previous, nil)
	}
	return err
}
