package slab

import "math/bits"

// Reference is the index of a record in a slab. It replaces a pointer, which the garbage collector
// would have to follow. Its value depends on the history of the process, so no result may depend on it.
type Reference uint32

// None refers to no record.
const None Reference = 0

const slabPageRecords = 256

// Slab allocates records in pages, so that growth copies nothing and a *Record stays valid.
type Slab[Record any] struct {
	pages  []*[slabPageRecords]Record
	free   []Reference
	newest Reference
}

// Reserve gives an empty slab the pages for recordCount records, in one allocation.
func (s *Slab[Record]) Reserve(recordCount int) {
	if recordCount == 0 {
		return
	}
	pages := AllocateTable[[slabPageRecords]Record](recordCount/slabPageRecords + 1)
	for index := range pages {
		s.pages = append(s.pages, &pages[index])
	}
}

// Allocate returns a zeroed record.
func (s *Slab[Record]) Allocate() (Reference, *Record) {
	if last := len(s.free) - 1; last >= 0 {
		reused := s.free[last]
		s.free = s.free[:last]
		return reused, s.Get(reused)
	}
	s.newest++
	if int(s.newest/slabPageRecords) == len(s.pages) {
		s.pages = append(s.pages, new([slabPageRecords]Record))
	}
	return s.newest, s.Get(s.newest)
}

// Get returns the record r, which must not be None.
func (s *Slab[Record]) Get(r Reference) *Record {
	return &RequirePage(s.pages[r/slabPageRecords])[r%slabPageRecords]
}

// RequirePage replaces the compiler's check for nil, which loads the first byte of the page: one more cache miss.
func RequirePage[Page any](page *Page) *Page {
	if page == nil {
		panic("page is nil")
	}
	return page
}

// Release zeroes the record and makes it available to Allocate.
func (s *Slab[Record]) Release(r Reference) {
	var zero Record
	*s.Get(r) = zero
	s.free = append(s.free, r)
}

// List is a doubly linked list of slab records, each of which holds its links.
type List struct{ First, Last Reference }

// Links holds the neighbors of a record in a List.
type Links struct{ Previous, Next Reference }

// InsertAfter inserts item after previous, or first if previous is None.
func (l *List) InsertAfter(previous, item Reference, getLinks func(Reference) *Links) {
	next := l.First
	if previous != None {
		next = getLinks(previous).Next
	}
	l.join(previous, item, getLinks)
	l.join(item, next, getLinks)
}

// Remove unlinks item. getLinks returns the links of a record.
func (l *List) Remove(item Reference, getLinks func(Reference) *Links) {
	neighbors := *getLinks(item)
	l.join(neighbors.Previous, neighbors.Next, getLinks)
}

func (l *List) join(previous, next Reference, getLinks func(Reference) *Links) {
	if previous == None {
		l.First = next
	} else {
		getLinks(previous).Next = next
	}
	if next == None {
		l.Last = previous
	} else {
		getLinks(next).Previous = previous
	}
}

const (
	arenaPageBytes    = 32 << 10
	arenaUnitBytes    = 16
	arenaUnitsPerPage = arenaPageBytes / arenaUnitBytes
	arenaSizeClasses  = 12
)

// Span is a byte string in an arena. The zero span is empty.
type Span struct{ firstUnit, length uint32 }

// Arena stores byte strings of up to arenaPageBytes, in blocks whose sizes are powers of two.
type Arena struct {
	pages    []*[arenaPageBytes]byte
	free     [arenaSizeClasses][]uint32
	nextUnit uint32
}

func (s Span) getSizeClass() int { return bits.Len32((s.length - 1) / arenaUnitBytes) }

// StoreInArena copies data into a.
func StoreInArena[Bytes string | []byte](a *Arena, data Bytes) Span {
	stored := Span{length: uint32(len(data))}
	if len(data) > 0 {
		stored.firstUnit = a.allocateBlock(stored.getSizeClass())
		copy(a.Get(stored), data)
	}
	return stored
}

func (a *Arena) allocateBlock(sizeClass int) (firstUnit uint32) {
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

// Get returns the bytes of s, which are valid until s is released.
func (a *Arena) Get(s Span) []byte {
	if s.length == 0 {
		return nil
	}
	return RequirePage(a.pages[s.firstUnit/arenaUnitsPerPage])[s.firstUnit%arenaUnitsPerPage*arenaUnitBytes:][:s.length]
}

// Release makes the block of s available again.
func (a *Arena) Release(s Span) {
	if s.length > 0 {
		sizeClass := s.getSizeClass()
		a.free[sizeClass] = append(a.free[sizeClass], s.firstUnit)
	}
}

// GetNewest returns the highest reference that Allocate has returned. Lower ones may be released.
func (s *Slab[Record]) GetNewest() Reference { return s.newest }

// GetCount returns the number of allocated records.
func (s *Slab[Record]) GetCount() int { return int(s.newest) - len(s.free) }

// AllocateInitial gives an empty slab the zeroed records with references from 1 to recordCount.
func (s *Slab[Record]) AllocateInitial(recordCount int) {
	s.Reserve(recordCount)
	s.newest = Reference(recordCount)
}

// GetSizeBytes returns the memory of a, including its free blocks.
func (a *Arena) GetSizeBytes() int { return len(a.pages) * arenaPageBytes }
