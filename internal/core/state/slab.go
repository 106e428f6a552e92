package state

import "math/bits"

// reference is the index of a record in a slab. It replaces a pointer, which the garbage collector
// would have to follow. Its value depends on the history of the process, so no result may depend on it.
type reference uint32

// none refers to no record.
const none reference = 0

const slabPageRecords = 256

// slab allocates records in pages, so that growth copies nothing and a *Record stays valid.
type slab[Record any] struct {
	pages  []*[slabPageRecords]Record
	free   []reference
	newest reference
}

// reserve gives an empty slab the pages for recordCount records, in one allocation.
func (s *slab[Record]) reserve(recordCount int) {
	if recordCount == 0 {
		return
	}
	pages := allocateTable[[slabPageRecords]Record](recordCount/slabPageRecords + 1)
	for index := range pages {
		s.pages = append(s.pages, &pages[index])
	}
}

// allocate returns a zeroed record.
func (s *slab[Record]) allocate() (reference, *Record) {
	if last := len(s.free) - 1; last >= 0 {
		reused := s.free[last]
		s.free = s.free[:last]
		return reused, s.get(reused)
	}
	s.newest++
	if int(s.newest/slabPageRecords) == len(s.pages) {
		s.pages = append(s.pages, new([slabPageRecords]Record))
	}
	return s.newest, s.get(s.newest)
}

func (s *slab[Record]) get(r reference) *Record {
	return &s.pages[r/slabPageRecords][r%slabPageRecords]
}

// release zeroes the record and makes it available to allocate.
func (s *slab[Record]) release(r reference) {
	var zero Record
	*s.get(r) = zero
	s.free = append(s.free, r)
}

// list is a doubly linked list of slab records, each of which holds its links.
type (
	list  struct{ first, last reference }
	links struct{ previous, next reference }
)

// insertAfter inserts item after previous, or first if previous is none.
func (l *list) insertAfter(previous, item reference, getLinks func(reference) *links) {
	next := l.first
	if previous != none {
		next = getLinks(previous).next
	}
	l.join(previous, item, getLinks)
	l.join(item, next, getLinks)
}

func (l *list) remove(item reference, getLinks func(reference) *links) {
	neighbors := *getLinks(item)
	l.join(neighbors.previous, neighbors.next, getLinks)
}

func (l *list) join(previous, next reference, getLinks func(reference) *links) {
	if previous == none {
		l.first = next
	} else {
		getLinks(previous).next = next
	}
	if next == none {
		l.last = previous
	} else {
		getLinks(next).previous = previous
	}
}

const (
	arenaPageBytes    = 32 << 10
	arenaUnitBytes    = 16
	arenaUnitsPerPage = arenaPageBytes / arenaUnitBytes
	arenaSizeClasses  = 12
)

// span is a byte string in an arena. The zero span is empty.
type span struct{ firstUnit, length uint32 }

// arena stores byte strings of up to arenaPageBytes, in blocks whose sizes are powers of two.
type arena struct {
	pages    []*[arenaPageBytes]byte
	free     [arenaSizeClasses][]uint32
	nextUnit uint32
}

func (s span) getSizeClass() int { return bits.Len32((s.length - 1) / arenaUnitBytes) }

func storeInArena[Bytes string | []byte](a *arena, data Bytes) span {
	stored := span{length: uint32(len(data))}
	if len(data) > 0 {
		stored.firstUnit = a.allocateBlock(stored.getSizeClass())
		copy(a.get(stored), data)
	}
	return stored
}

func (a *arena) allocateBlock(sizeClass int) (firstUnit uint32) {
	if free := a.free[sizeClass]; len(free) > 0 {
		a.free[sizeClass] = free[:len(free)-1]
		return free[len(free)-1]
	}
	unitCount := uint32(1) << sizeClass
	if endUnit := uint32(len(a.pages) * arenaUnitsPerPage); a.nextUnit+unitCount > endUnit {
		a.pages = append(a.pages, new([arenaPageBytes]byte))
		a.nextUnit = endUnit
	}
	a.nextUnit += unitCount
	return a.nextUnit - unitCount
}

// get returns the bytes of s, which are valid until s is released.
func (a *arena) get(s span) []byte {
	if s.length == 0 {
		return nil
	}
	return a.pages[s.firstUnit/arenaUnitsPerPage][s.firstUnit%arenaUnitsPerPage*arenaUnitBytes:][:s.length]
}

func (a *arena) release(s span) {
	if s.length > 0 {
		sizeClass := s.getSizeClass()
		a.free[sizeClass] = append(a.free[sizeClass], s.firstUnit)
	}
}
