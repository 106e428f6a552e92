package filestore

import (
	"bytes"
	"cmp"
)

// iterator implements kv.Iterator.
type iterator struct {
	view         view
	lower, upper []byte
	// cursor is in the partition with partitionIndex. It is nil after Close.
	cursor         *mergingCursor
	partitionIndex int
	isValid        bool
	// target is a copy of the argument of SeekGE, which may point into a block of cursor.
	target []byte
	// err is the failure of cursor, after which it does not move.
	err error
}

func (i *iterator) First() bool { return i.SeekGE(i.lower) }

func (i *iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	i.target = append(i.target[:0], key...)
	partitions := i.view.version.partitions
	index := countPartitionsUpTo(partitions, key)
	if index > 0 && bytes.Compare(key, partitions[index-1].largest) <= 0 {
		index--
	}
	i.isValid = i.enterPartition(index) && i.skipDeletions()
	return i.isValid
}

func (i *iterator) Next() bool {
	i.isValid = i.isValid && i.advanceCursor() && i.skipDeletions()
	return i.isValid
}

func (i *iterator) advanceCursor() bool {
	i.err = i.cursor.advance()
	return i.err == nil
}

func (i *iterator) isBelowUpper(key []byte) bool {
	return i.upper == nil || bytes.Compare(key, i.upper) < 0
}

func (i *iterator) enterPartition(index int) bool {
	partitions := i.view.version.partitions
	if index == len(partitions) || !i.isBelowUpper(partitions[index].lower) || i.Err() != nil {
		return false
	}
	i.partitionIndex = index
	i.err = i.cursor.seek(partitions[index].tables, i.target)
	return i.err == nil
}

// skipDeletions moves to the first value at or after the cursor, and reports whether there is one.
func (i *iterator) skipDeletions() bool {
	for canContinue := i.view.store.Err() == nil; canContinue; {
		switch {
		case !i.cursor.isValid():
			canContinue = i.enterPartition(i.partitionIndex + 1)
		case !i.isBelowUpper(i.Key()):
			return false
		case i.cursor.getRecord().kind == kindDeletion:
			canContinue = i.advanceCursor()
		default:
			return true
		}
	}
	return false
}

func (i *iterator) Key() []byte { return i.cursor.getRecord().key }

func (i *iterator) Value() ([]byte, error) { return i.cursor.readValue() }

func (i *iterator) ValuePrefix(length int) ([]byte, error) { return i.cursor.readValuePrefix(length) }

func (i *iterator) Err() error { return cmp.Or(i.view.store.Err(), i.err) }

func (i *iterator) Close() error {
	if i.cursor == nil {
		return nil
	}
	i.cursor.reset()
	spareCursors.Put(i.cursor)
	i.cursor = nil
	_ = i.view.Close()
	return i.Err()
}
