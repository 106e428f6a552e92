package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// scansPerSort is about how many scans of a partition cost as much as sorting it.
	scansPerSort = 16
	keyWordBytes = 8
	// Fewer keys than minRadixSortCount are sorted faster by comparisons.
	minRadixSortCount = 64
	digitBits         = 8
)

// sortedKey is the key of the record at position. word holds wordLength of its bytes.
type sortedKey struct {
	word                 uint64
	wordLength, position uint32
}

func compareWords(a, b sortedKey) int {
	if a.word != b.word {
		return cmp.Compare(a.word, b.word)
	}
	return int(a.wordLength) - int(b.wordLength)
}

// sortByWords gives keys the order of compareWords. It is a radix sort in place, from the highest bit that differs.
func sortByWords(keys []sortedKey) {
	var differingBits uint64
	for _, key := range keys {
		differingBits |= key.word ^ keys[0].word
	}
	if len(keys) < minRadixSortCount || differingBits == 0 {
		slices.SortFunc(keys, compareWords)
		return
	}
	shift := max(bits.Len64(differingBits)-digitBits, 0)
	// The keys with a digit belong before its element of ends, and those before its element of nexts are in place.
	var nexts, ends [1 << digitBits]uint32
	for _, key := range keys {
		ends[uint8(key.word>>shift)]++
	}
	for digit := 1; digit < len(ends); digit++ {
		nexts[digit], ends[digit] = ends[digit-1], ends[digit-1]+ends[digit]
	}
	var start uint32
	for digit, end := range &ends {
		for nexts[digit] < end {
			key := &keys[nexts[digit]]
			next := &nexts[uint8(key.word>>shift)]
			*key, keys[*next] = keys[*next], *key
			*next++
		}
		if end-start > 1 {
			sortByWords(keys[start:end])
		}
		start = end
	}
}

func (d *delta) prefetchSortedKey(key sortedKey) { d.prefetchKey(key.position) }

// sortKeys sorts distinct keys that are equal before offset. It reads each key once for every word that it has to
// compare, and not once for every comparison.
func (d *delta) sortKeys(keys []sortedKey, offset int) {
	index := 0
	visitWithLookahead(keys, d.prefetchSortedKey, func(key sortedKey) {
		var word [keyWordBytes]byte
		keys[index].wordLength = uint32(copy(word[:], d.getKey(key.position)[offset:]))
		keys[index].word = binary.BigEndian.Uint64(word[:])
		index++
	})
	sortByWords(keys)
	for start, end := 0, 1; start < len(keys); start, end = end, end+1 {
		for end < len(keys) && compareWords(keys[start], keys[end]) == 0 {
			end++
		}
		if end-start > 1 {
			d.sortKeys(keys[start:end], offset+keyWordBytes)
		}
	}
}

// partition lists keys of a delta. Readers sort them once their scans have cost as much as that does, so that a
// series of narrow scans, such as one for each of many expired sessions, does not visit every key each time.
type partition struct {
	mutex sync.Mutex
	// positions has the first record of each key. Its elements never change.
	positions []uint32
	// sorted holds a prefix of positions, or is nil. unsortedVisitCount counts the visits to the others.
	sorted             atomic.Pointer[[]sortedKey]
	unsortedVisitCount atomic.Int64
}

func getPartitionIndex(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[0])
}

func (p *partition) addKey(position uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.positions = append(p.positions, position)
}

func (p *partition) listKeys() (sorted []sortedKey, positions []uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if loaded := p.sorted.Load(); loaded != nil {
		sorted = *loaded
	}
	return sorted, p.positions
}

// visitKeys passes each key of d in visited to visit, in any order.
func (d *delta) visitKeys(visited keyRange, visit func(key []byte)) {
	lastIndex := math.MaxUint8
	if visited.upper != nil {
		lastIndex = getPartitionIndex(visited.upper)
	}
	for index := getPartitionIndex(visited.lower); index <= lastIndex; index++ {
		d.visitPartition(&d.partitions[index], visited, visit)
	}
}

func (d *delta) visitPartition(p *partition, visited keyRange, visit func(key []byte)) {
	sorted, positions := p.listKeys()
	index, _ := slices.BinarySearchFunc(sorted, visited.lower, func(key sortedKey, lower []byte) int {
		return bytes.Compare(d.getKey(key.position), lower)
	})
	for ; index < len(sorted) && visited.contains(d.getKey(sorted[index].position)); index++ {
		visit(d.getKey(sorted[index].position))
	}
	for _, position := range positions[len(sorted):] {
		if key := d.getKey(position); visited.contains(key) {
			visit(key)
		}
	}
	visitCount := p.unsortedVisitCount.Add(int64(len(positions) - len(sorted)))
	if visitCount > scansPerSort*int64(len(positions)) && p.unsortedVisitCount.CompareAndSwap(visitCount, 0) {
		keys := make([]sortedKey, len(positions))
		for index, position := range positions {
			keys[index].position = position
		}
		d.sortKeys(keys, 0)
		p.sorted.Store(&keys)
	}
}

// countKeys is safe for concurrent use with the writer.
func (d *delta) countKeys() (keyCount int) {
	for index := range d.partitions {
		_, positions := d.partitions[index].listKeys()
		keyCount += len(positions)
	}
	return keyCount
}
