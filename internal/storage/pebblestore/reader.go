package pebblestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// reader implements kv.Reader on a database or on one of its Pebble snapshots.
type reader struct {
	database *Database
	source   pebble.Reader
}

func (r reader) Get(key []byte, visit func(value []byte) error) (bool, error) {
	if err := r.database.Acquire(); err != nil {
		return false, err
	}
	defer r.database.Release()
	value, closer, err := r.source.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, r.database.Err()
	} else if err != nil {
		return false, r.database.Check(err)
	}
	if len(value) == 0 {
		// Pebble's Get reports a value that it could not read from a blob file as empty, with a nil
		// error. Only Close returns the error.
		err = closer.Close()
	} else {
		defer closer.Close()
	}
	if err := r.database.Check(err); err != nil {
		return false, err
	}
	return true, visit(value)
}

func (r reader) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	if err := r.database.Acquire(); err != nil {
		return nil, err
	}
	source, err := r.source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		r.database.Release()
		return nil, r.database.Check(err)
	}
	return &iterator{database: r.database, source: source}, nil
}

// view implements kv.View. It holds a reference to the database while snapshot is set.
type view struct {
	reader
	snapshot *pebble.Snapshot
}

func (v *view) Close() error {
	if v.snapshot == nil {
		return nil
	}
	err := v.snapshot.Close()
	v.snapshot = nil
	v.database.Release()
	return err
}

// iterator implements kv.Iterator. It holds a reference to the database while source is set.
type iterator struct {
	database *Database
	source   *pebble.Iterator
}

func (i *iterator) First() bool { return i.checkMove(i.source.First()) }

func (i *iterator) SeekGE(key []byte) bool { return i.checkMove(i.source.SeekGE(key)) }

func (i *iterator) Next() bool { return i.checkMove(i.source.Next()) }

// checkMove records an error at once, because Pebble forgets it at the next seek.
func (i *iterator) checkMove(exists bool) bool {
	if !exists {
		_ = i.database.Check(i.source.Error())
	}
	return exists && i.database.Err() == nil
}

func (i *iterator) Key() []byte { return i.source.Key() }

func (i *iterator) Value() ([]byte, error) {
	value, err := i.source.ValueAndErr()
	return value, i.database.Check(err)
}

func (i *iterator) Close() error {
	if i.source == nil {
		return nil
	}
	err := i.database.Check(i.source.Close())
	i.source = nil
	i.database.Release()
	return err
}
