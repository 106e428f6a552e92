package kv

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

const memoryTreeDegree = 8

type memoryItem struct{ key, value []byte }

type memoryTree = btree.BTreeG[memoryItem]

// memoryView is one state. Its tree is never modified after the commit.
type memoryView struct {
	tree         *memoryTree
	appliedIndex uint64
}

// MemoryStore is a deterministic Store for tests and simulation. It starts no goroutine, and
// nothing is durable until Flush.
type MemoryStore struct {
	// mutex is shared with clones, because cloning a tree that they share writes to it.
	mutex            *sync.Mutex
	current, durable memoryView
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore {
	isLess := func(a, b memoryItem) bool { return bytes.Compare(a.key, b.key) < 0 }
	empty := memoryView{tree: btree.NewG(memoryTreeDegree, isLess)}
	return &MemoryStore{mutex: new(sync.Mutex), current: empty, durable: empty}
}

// Flush makes every committed batch durable.
func (s *MemoryStore) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.durable = s.current
}

// Clone returns an independent copy of the store, in constant time.
func (s *MemoryStore) Clone() *MemoryStore {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &MemoryStore{mutex: s.mutex, current: s.current, durable: s.durable}
}

// CloneDurable returns the store as it would be after a power loss.
func (s *MemoryStore) CloneDurable() *MemoryStore {
	clone := s.Clone()
	clone.current = clone.durable
	return clone
}

// DurableIndex implements Store.
func (s *MemoryStore) DurableIndex() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durable.appliedIndex
}

// Get implements Reader.
func (s *MemoryStore) Get(key []byte, visit func(value []byte) error) (bool, error) {
	return s.getCurrent().Get(key, visit)
}

// NewIterator implements Reader.
func (s *MemoryStore) NewIterator(lower, upper []byte) (Iterator, error) {
	return s.getCurrent().NewIterator(lower, upper)
}

// NewView implements Store.
func (s *MemoryStore) NewView() View { return s.getCurrent() }

// NewBatch implements Store.
func (s *MemoryStore) NewBatch() Batch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &memoryBatch{memoryView{tree: s.current.tree.Clone()}, s}
}

func (s *MemoryStore) getCurrent() memoryView {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

func (v memoryView) Get(key []byte, visit func(value []byte) error) (bool, error) {
	item, found := v.tree.Get(memoryItem{key: key})
	if !found {
		return false, nil
	}
	return true, visit(item.value)
}

func (v memoryView) NewIterator(lower, upper []byte) (Iterator, error) {
	return &memoryIterator{tree: v.tree, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}, nil
}

func (memoryView) Close() error { return nil }

type memoryIterator struct {
	tree         *memoryTree
	lower, upper []byte
	item         memoryItem
}

func (i *memoryIterator) First() bool            { return i.seek(i.lower, true) }
func (i *memoryIterator) Next() bool             { return i.seek(i.item.key, false) }
func (i *memoryIterator) Key() []byte            { return i.item.key }
func (i *memoryIterator) Value() ([]byte, error) { return i.item.value, nil }
func (i *memoryIterator) Close() error           { return nil }

func (i *memoryIterator) Err() error { return nil }

func (i *memoryIterator) ValuePrefix(int) ([]byte, error) { return i.Value() }

func (i *memoryIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		return i.First()
	}
	return i.seek(key, true)
}

func (i *memoryIterator) seek(key []byte, isInclusive bool) (found bool) {
	i.tree.AscendGreaterOrEqual(memoryItem{key: key}, func(item memoryItem) bool {
		if !isInclusive && bytes.Equal(item.key, key) {
			return true
		}
		i.item, found = item, i.upper == nil || bytes.Compare(item.key, i.upper) < 0
		return false
	})
	return found
}

type memoryBatch struct {
	memoryView
	store *MemoryStore
}

func (b *memoryBatch) NewIterator(lower, upper []byte) (Iterator, error) {
	return memoryView{tree: b.tree.Clone()}.NewIterator(lower, upper)
}

func (b *memoryBatch) Set(key, value []byte) {
	b.tree.ReplaceOrInsert(memoryItem{key: bytes.Clone(key), value: bytes.Clone(value)})
}

func (b *memoryBatch) SetWithSuffix(key, value []byte, suffix Suffix) {
	b.Set(key, suffix.appendFromReader(bytes.Clone(value), b))
}

func (b *memoryBatch) Delete(key []byte) { b.tree.Delete(memoryItem{key: key}) }

func (b *memoryBatch) DeleteRange(lower, upper []byte) {
	for iterator := (memoryIterator{tree: b.tree, lower: lower, upper: upper}); iterator.First(); {
		b.tree.Delete(iterator.item)
	}
}

func (b *memoryBatch) Commit(appliedIndex uint64) error {
	b.store.mutex.Lock()
	defer b.store.mutex.Unlock()
	b.store.current = memoryView{tree: b.tree, appliedIndex: appliedIndex}
	return nil
}

// Prefetch implements Prefetcher, and has no effect.
func (s *MemoryStore) Prefetch([][]byte) {}
