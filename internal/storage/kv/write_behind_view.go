package kv

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// NewView implements Store.
func (s *WriteBehindStore) NewView() View { return s.newViewExcept(nil) }

func (s *WriteBehindStore) newViewExcept(omitted *delta) View {
	for {
		// The base store is not called under s.mutex, where it could delay the writer. If no flush
		// completes meanwhile, view holds all earlier flushes and at most the current one.
		flushCount := s.flushCount.Load()
		view, isComplete, err := s.addDeltaViews(s.base.NewView(), flushCount, omitted)
		if isComplete {
			return view
		}
		if err = errors.Join(err, view.Close()); err != nil {
			return failedView{err}
		}
	}
}

func (s *WriteBehindStore) addDeltaViews(view View, flushCount uint64, omitted *delta) (_ View, isComplete bool, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.getFailureLocked(); err != nil || s.flushCount.Load() != flushCount {
		return view, false, err
	}
	for _, d := range [...]*delta{s.flushing, s.active} {
		if d != nil && d != omitted && d.committedEnd.Load() != 0 {
			view = &deltaView{s.lifetime, d.retain(), d.committedEnd.Load(), view}
		}
	}
	return view, true, nil
}

// NewIterator implements Reader.
func (s *WriteBehindStore) NewIterator(lower, upper []byte) (Iterator, error) {
	return newViewIterator(s.NewView(), lower, upper)
}

// viewIterator owns its view.
type viewIterator struct {
	Iterator
	view View
}

func newViewIterator(view View, lower, upper []byte) (Iterator, error) {
	iterator, err := view.NewIterator(lower, upper)
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return viewIterator{iterator, view}, nil
}

func (i viewIterator) Close() error { return errors.Join(i.Iterator.Close(), i.view.Close()) }

// deltaView shows the writes of a delta below end on top of the view below.
type deltaView struct {
	lifetime Lifetime
	// delta is nil after Close.
	delta *delta
	end   uint32
	below View
}

func (v *deltaView) Get(key []byte, visit func(value []byte) error) (bool, error) {
	if err := v.lifetime.Err(); err != nil {
		return false, err
	}
	if r, isKnown := v.delta.get(key, hashKey(key), v.end); isKnown {
		value, err := v.resolveValue(r)
		if err != nil || !r.exists {
			return false, err
		}
		return true, visit(value)
	}
	return v.below.Get(key, visit)
}

func (v *deltaView) NewIterator(lower, upper []byte) (Iterator, error) {
	below, err := v.below.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	iterator := &deltaIterator{view: v, below: below}
	v.delta.visitKeys(keyRange{lower, upper}, func(key []byte) {
		if r, isKnown := v.delta.get(key, hashKey(key), v.end); isKnown {
			iterator.records = append(iterator.records, r)
		}
	})
	slices.SortFunc(iterator.records, func(a, b record) int { return a.compareKey(b.key) })
	return iterator, nil
}

func (v *deltaView) Close() error {
	if v.delta == nil {
		return nil
	}
	v.delta.release()
	v.delta = nil
	return v.below.Close()
}

func (r record) compareKey(key []byte) int { return bytes.Compare(r.key, key) }

// deltaIterator merges the sorted records of a view into the iterator below.
type deltaIterator struct {
	view    *deltaView
	below   Iterator
	records []record

	// remaining is the suffix of records from the current key on.
	remaining                []record
	isBelowValid, isAtRecord bool
	err                      error
}

func (i *deltaIterator) First() bool {
	i.remaining, i.isBelowValid = i.records, i.below.First()
	return i.skipAbsentKeys()
}

func (i *deltaIterator) SeekGE(key []byte) bool {
	start, _ := slices.BinarySearchFunc(i.records, key, record.compareKey)
	i.remaining, i.isBelowValid = i.records[start:], i.below.SeekGE(key)
	return i.skipAbsentKeys()
}

func (i *deltaIterator) Next() bool {
	i.passCurrentKey()
	return i.skipAbsentKeys()
}

func (i *deltaIterator) passCurrentKey() {
	if i.isBelowValid && (!i.isAtRecord || bytes.Equal(i.remaining[0].key, i.below.Key())) {
		i.isBelowValid = i.below.Next()
	}
	if i.isAtRecord {
		i.remaining, i.isAtRecord = i.remaining[1:], false
	}
}

func (i *deltaIterator) skipAbsentKeys() bool {
	for ; i.isBelowValid || len(i.remaining) > 0; i.passCurrentKey() {
		if i.err = cmp.Or(i.view.lifetime.Err(), i.below.Err()); i.err != nil { // A failure of below must not pass for its end.
			return false
		}
		i.isAtRecord = len(i.remaining) > 0 && (!i.isBelowValid || i.remaining[0].compareKey(i.below.Key()) <= 0)
		if i.isAtRecord && i.remaining[0].exists || !i.isAtRecord && !i.view.delta.isDeletedBetween(i.below.Key(), 0, i.view.end) {
			return true
		}
	}
	return false
}

func (i *deltaIterator) Key() []byte {
	if i.isAtRecord {
		return i.remaining[0].key
	}
	return i.below.Key()
}

func (i *deltaIterator) Value() ([]byte, error) {
	if i.isAtRecord {
		return i.view.resolveValue(i.remaining[0])
	}
	return i.below.Value()
}

func (i *deltaIterator) ValuePrefix(length int) ([]byte, error) {
	if i.isAtRecord {
		return i.Value()
	}
	return i.below.ValuePrefix(length)
}

func (i *deltaIterator) Err() error { return cmp.Or(i.below.Err(), i.err) }

func (i *deltaIterator) Close() error { return cmp.Or(i.below.Close(), i.err) }

// failedView answers every read with err.
type failedView struct{ err error }

func (v failedView) Get([]byte, func([]byte) error) (bool, error) { return false, v.err }
func (v failedView) NewIterator(_, _ []byte) (Iterator, error)    { return nil, v.err }
func (v failedView) Close() error                                 { return nil }
