package kv

import (
	"bytes"
	"slices"
	"sync/atomic"
)

// scansPerSort is about how many scans of a partition cost as much as sorting it.
const scansPerSort = 32

// keyOrder keeps a series of narrow scans, such as one for each of many expired sessions, from each
// visiting every key of a partition. Readers sort the keys once their scans have cost as much as that does.
type keyOrder struct {
	// sorted holds the keys that the partition had at the last sort, or is nil.
	sorted atomic.Pointer[[]sortedKey]
	// unsortedVisitCount counts the visits to the other keys since then.
	unsortedVisitCount atomic.Int64
}

func (o *keyOrder) reset() {
	o.sorted.Store(nil)
	o.unsortedVisitCount.Store(0)
}

// visitRange passes the number of each of keys in visited to visit. keys is a copy of the partition's index.
func (o *keyOrder) visitRange(keys *keyIndex, visited keyRange, visit func(number int)) {
	var sorted []sortedKey
	if loaded := o.sorted.Load(); loaded != nil && len(*loaded) <= keys.getCount() {
		sorted = *loaded
	}
	index, _ := slices.BinarySearchFunc(sorted, visited.lower, func(key sortedKey, lower []byte) int {
		return bytes.Compare(keys.getKey(key.number), lower)
	})
	for ; index < len(sorted) && visited.contains(keys.getKey(sorted[index].number)); index++ {
		visit(sorted[index].number)
	}
	for number := len(sorted); number < keys.getCount(); number++ {
		if visited.contains(keys.getKey(number)) {
			visit(number)
		}
	}
	visitCount := o.unsortedVisitCount.Add(int64(keys.getCount() - len(sorted)))
	if visitCount > scansPerSort*int64(keys.getCount()) && o.unsortedVisitCount.CompareAndSwap(visitCount, 0) {
		o.sorted.Store(new(sortKeys(keys, make([]sortedKey, 0, keys.getCount()))))
	}
}
