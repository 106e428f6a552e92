package kv

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// NewView implements Store.
func (s *WriteBehindStore) NewView() View {
	for {
		// The base store is not called under s.mutex, where it could delay the writer. If no drain
		// completes meanwhile, view holds all earlier drains and at most the current one.
		drainCount := s.drainCount.Load()
		view, isComplete, err := s.addDeltaViews(s.base.NewView(), drainCount)
		if isComplete {
			return view
		}
		if err = errors.Join(err, view.Close()); err != nil {
			return failedView{err}
		}
	}
}

func (s *WriteBehindStore) addDeltaViews(view View, drainCount uint64) (_ View, isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.getFailureLocked(); err != nil || s.drainCount.Load() != drainCount {
		return view, false, err
	}
	for _, d := range [...]*delta{s.draining, s.active} {
		if d != nil && d.hasBatch {
			d.isEpochViewed = true
			d.viewCount++
			view = &deltaView{store: s, delta: d, epoch: d.epoch, below: view}
		}
	}
	return view, true, nil
}

// NewIterator implements Reader.
func (s *WriteBehindStore) NewIterator(lower, upper []byte) (Iterator, error) {
	view := s.NewView()
	iterator, err := view.NewIterator(lower, upper)
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	return viewIterator{iterator, view}, nil
}

// viewIterator owns its view.
type viewIterator struct {
	Iterator
	view View
}

func (i viewIterator) Close() error { return errors.Join(i.Iterator.Close(), i.view.Close()) }

// deltaView shows a delta as of epoch on top of the view below.
type deltaView struct {
	store *WriteBehindStore
	// delta is nil after Close.
	delta *delta
	epoch uint32
	below View
}

func (v *deltaView) Get(key []byte, visit func(value []byte) error) (bool, error) {
	if err := v.store.lifetime.Err(); err != nil {
		return false, err
	}
	v.store.mutex.RLock()
	value, exists, isKnown := v.delta.get(key, hashKey(key), v.epoch)
	v.store.mutex.RUnlock()
	switch {
	case exists:
		return true, visit(value)
	case isKnown:
		return false, nil
	default:
		return v.below.Get(key, visit)
	}
}

func (v *deltaView) NewIterator(lower, upper []byte) (Iterator, error) {
	below, err := v.below.NewIterator(lower, upper)
	if err != nil {
		return nil, err
	}
	iterator := &deltaIterator{below: below, lifetime: v.store.lifetime, epoch: v.epoch}
	iterator.records, iterator.deletedRanges = v.collectWrites(keyRange{lower, upper})
	slices.SortFunc(iterator.records, func(a, b deltaRecord) int { return a.compareKey(b.key) })
	return iterator, nil
}

// collectWrites holds the store's mutex only for one key at a time, so that the writer does not
// wait for the scan. The keys that a partition had at the start never change.
func (v *deltaView) collectWrites(collected keyRange) (records []deltaRecord, deletedRanges []deletedRange) {
	mutex := &v.store.mutex
	for index := getPartitionIndex(collected.lower); index <= collected.getLastPartitionIndex(); index++ {
		var keys keyIndex
		mutex.RLock()
		p := v.delta.partitions[index]
		if deletedRanges = v.delta.deletedRanges; p != nil {
			keys = p.keys
		}
		mutex.RUnlock()
		if keys.getCount() == 0 {
			continue
		}
		p.order.visitRange(&keys, collected, func(number int) {
			if value, exists, isKnown := v.readVersion(p, number); isKnown {
				records = append(records, deltaRecord{keys.getKey(number), value, exists})
			}
		})
	}
	return records, deletedRanges
}

func (v *deltaView) readVersion(p *partition, number int) (value []byte, exists, isKnown bool) {
	v.store.mutex.RLock()
	defer v.store.mutex.RUnlock()
	return v.delta.readVersion(&p.versions[number], v.epoch)
}

func (v *deltaView) Close() error {
	s, d := v.store, v.delta
	if v.delta = nil; d == nil {
		return nil
	}
	s.mutex.Lock()
	d.viewCount--
	isUnused := d.viewCount == 0 && d != s.active && d != s.draining
	s.mutex.Unlock()
	if isUnused {
		s.recycleDelta(d)
	}
	return v.below.Close()
}

type deltaRecord struct {
	key, value []byte
	exists     bool
}

func (r deltaRecord) compareKey(key []byte) int { return bytes.Compare(r.key, key) }

// deltaIterator merges the sorted records of a delta into the iterator below.
type deltaIterator struct {
	below         Iterator
	lifetime      Lifetime
	records       []deltaRecord
	deletedRanges []deletedRange
	epoch         uint32

	// remaining is the suffix of records from the current key on.
	remaining                []deltaRecord
	isBelowValid, isAtRecord bool
	err                      error
}

func (i *deltaIterator) First() bool {
	i.remaining, i.isBelowValid = i.records, i.below.First()
	return i.skipAbsentKeys()
}

func (i *deltaIterator) SeekGE(key []byte) bool {
	start, _ := slices.BinarySearchFunc(i.records, key, deltaRecord.compareKey)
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
		if i.err = i.lifetime.Err(); i.err != nil { // A failure of below must not pass for its end.
			return false
		}
		i.isAtRecord = len(i.remaining) > 0 && (!i.isBelowValid || i.remaining[0].compareKey(i.below.Key()) <= 0)
		if i.isAtRecord && i.remaining[0].exists || !i.isAtRecord && !isInDeletedRange(i.deletedRanges, i.below.Key(), i.epoch) {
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
		return i.remaining[0].value, nil
	}
	return i.below.Value()
}

func (i *deltaIterator) Close() error { return cmp.Or(i.below.Close(), i.err) }

// failedView answers every read with err.
type failedView struct{ err error }

func (v failedView) Get([]byte, func([]byte) error) (bool, error) { return false, v.err }
func (v failedView) NewIterator(_, _ []byte) (Iterator, error)    { return nil, v.err }
func (v failedView) Close() error                                 { return nil }
