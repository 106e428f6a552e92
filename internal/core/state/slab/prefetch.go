package slab

import "github.com/rookline/lockcell/internal/base/cpucache"

// Prefetcher loads slab records into the CPU's cache. The cache misses of one short loop overlap,
// while those of a command follow each other.
type Prefetcher struct {
	hashes     []uint32
	references []Reference
	// loadedSum keeps the compiler from removing the loads.
	loadedSum uint64
}

// AddHash adds a key to the next call of FindReferences.
func (p *Prefetcher) AddHash(hash uint32) { p.hashes = append(p.hashes, hash) }

// FindReferences returns the first match in index of each added hash that has one, and forgets the hashes.
// The result is valid until the next call.
func (p *Prefetcher) FindReferences(index *Index) []Reference {
	p.references = p.references[:0]
	for _, hash := range p.hashes {
		p.loadedSum += uint64(index.prefetchSlot(hash))
	}
	for _, hash := range p.hashes {
		if found := index.Find(hash, func(Reference) bool { return true }); found != None {
			p.references = append(p.references, found)
		}
	}
	p.hashes = p.hashes[:0]
	return p.references
}

// Prefetch starts loading the first slot for hash.
func (x *Index) Prefetch(hash uint32) {
	slots := x.getSlots()
	cpucache.Prefetch(&slots[slots.getFirstIndex(hash)])
}
