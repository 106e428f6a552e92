// Package kv defines the ordered key-value store under the state machine. It touches only memory; package filestore
// provides the files.
package kv

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrCorrupt marks an error caused by stored data that fails a checksum or cannot be decoded.
// A replica that meets it sets its data aside and rejoins the cell.
var ErrCorrupt = errors.New("stored data is corrupt")

// ErrInconsistent is an ErrCorrupt that a lookup may not notice: a lost, outdated or changed record or a wrong index
// with valid checksums.
var ErrInconsistent = fmt.Errorf("%w", ErrCorrupt)

// Reader reads keys. A Store's Reader methods are safe for concurrent use.
type Reader interface {
	// Get calls visit with the value of key, if it exists. The value is valid only during the call.
	Get(key []byte, visit func(value []byte) error) (found bool, err error)
	// NewIterator returns an unpositioned iterator over a consistent view of the keys in
	// [lower, upper). A nil bound is open.
	NewIterator(lower, upper []byte) (Iterator, error)
}

// Iterator visits keys in ascending order. Key and Value are valid until it moves.
type Iterator interface {
	First() bool
	SeekGE(key []byte) bool
	Next() bool
	Key() []byte
	Value() ([]byte, error)
	// ValuePrefix returns at least the first length bytes of the value, or all of it, without reading the rest.
	// It verifies no checksum, so the caller must compare the result with a verified copy.
	ValuePrefix(length int) ([]byte, error)
	// Err returns the error, if any, that ended the iteration early. Close returns it too.
	Err() error
	Close() error
}

// View is an immutable state of a Store. Its iterators must not be used after Close.
type View interface {
	Reader
	Close() error
}

// Writer receives writes. It copies its arguments.
type Writer interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
}

// Batch collects writes. Its reads see the store with the writes so far.
type Batch interface {
	Reader
	Writer
	// SetWithSuffix sets key, which has never been written, to value followed by the present content of suffix. It
	// waits for no disk. The key of suffix must not have been written this way.
	SetWithSuffix(key, value []byte, suffix Suffix)
	// Commit makes the writes visible atomically and ends the batch. They are the effects of the log
	// up to appliedIndex. Commit does not wait for the disk: a crash keeps a prefix of the batches.
	Commit(appliedIndex uint64) error
}

// Prefetcher lets the disk serve many reads at once, for a reader that then looks its keys up one at a time.
type Prefetcher interface {
	// Prefetch starts reading the records of keys from the disk. It changes no result, and may reorder keys.
	Prefetch(keys [][]byte)
}

// Store has one writer and any number of readers.
type Store interface {
	Reader
	Prefetcher
	// NewBatch requires that the previous batch has been committed.
	NewBatch() Batch
	NewView() View
	// DurableIndex returns a lower bound of the appliedIndex that survives a power loss.
	DurableIndex() uint64
}

// VisitRecords passes all records of source to visit, in key order, until that returns an error.
func VisitRecords(source Reader, visit func(key, value []byte) error) error {
	return ScanRange(source, nil, nil, func(key, value []byte) (bool, error) { return true, visit(key, value) })
}

// ValueError is a failed read of the value of Key. Its message omits Key, which its recipient may not be permitted to see.
type ValueError struct {
	Key   []byte
	cause error
}

func (e *ValueError) Error() string { return e.cause.Error() }

func (e *ValueError) Unwrap() error { return e.cause }

// ScanRange calls visit for the keys in [lower, upper), until visit returns false or an error.
func ScanRange(reader Reader, lower, upper []byte, visit func(key, value []byte) (bool, error)) (err error) {
	iterator, err := reader.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.Value()
		if err != nil {
			return &ValueError{bytes.Clone(iterator.Key()), err}
		}
		proceed, err := visit(iterator.Key(), value)
		if !proceed || err != nil {
			return err
		}
	}
	return nil
}
