package filestore

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/storage/kv"
)

// version is one committed state. While it has a reference, it holds one to each of its tables.
type version struct {
	partitions     []*partition
	referenceCount atomic.Int64
}

// newVersion returns a version with one reference.
func newVersion(partitions []*partition) *version {
	v := &version{partitions: partitions}
	v.referenceCount.Store(1)
	for _, p := range partitions {
		for _, table := range p.tables {
			table.referenceCount.Add(1)
		}
	}
	return v
}

func (v *version) release() {
	if v.referenceCount.Add(-1) == 0 {
		v.releaseTables()
	}
}

// releaseWithoutBlocking is for readers. Closing a removed file frees its blocks, which can take milliseconds.
func (v *version) releaseWithoutBlocking() {
	if v.referenceCount.Add(-1) == 0 {
		go v.releaseTables()
	}
}

func (v *version) releaseTables() {
	for _, p := range v.partitions {
		for _, table := range p.tables {
			table.release()
		}
	}
}

// acquireVersion returns a reference to the current version.
func (s *Store) acquireVersion() (*version, error) {
	for s.Err() == nil {
		v := s.current.Load()
		count := v.referenceCount.Load()
		if count > 0 && v.referenceCount.CompareAndSwap(count, count+1) {
			return v, nil
		}
	}
	return nil, s.Err()
}

// Get implements kv.Reader.
func (s *Store) Get(key []byte, visit func(value []byte) error) (bool, error) {
	current, err := s.acquireVersion()
	if err != nil {
		return false, err
	}
	defer current.releaseWithoutBlocking()
	return (&view{s, current}).Get(key, visit)
}

// NewIterator implements kv.Reader.
func (s *Store) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	current := s.NewView()
	defer current.Close()
	return current.NewIterator(lower, upper)
}

// NewView implements kv.BaseStore.
func (s *Store) NewView() kv.View {
	current, _ := s.acquireVersion() // The reads of the view return the same error.
	return &view{s, current}
}

// view implements kv.View. It has a reference to version, unless that is nil.
type view struct {
	store   *Store
	version *version
}

var (
	recordBuffers = sync.Pool{New: func() any { return new([]byte) }}
	spareCursors  = sync.Pool{New: func() any { return new(mergingCursor) }}
)

func (v *view) Get(key []byte, visit func(value []byte) error) (bool, error) {
	if err := v.store.Err(); err != nil {
		return false, err
	}
	p := findPartition(v.version.partitions, key)
	if p == nil {
		return false, nil
	}
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	value, found, err := p.readValue(key, v.store.hashKey(key), buffer)
	if !found {
		return false, err
	}
	return true, visit(value)
}

func (v *view) NewIterator(lower, upper []byte) (kv.Iterator, error) {
	if err := v.store.Err(); err != nil {
		return nil, err
	}
	v.version.referenceCount.Add(1)
	cursor := spareCursors.Get().(*mergingCursor)
	return &iterator{view: *v, lower: bytes.Clone(lower), upper: bytes.Clone(upper), cursor: cursor}, nil
}

func (v *view) Close() error {
	if v.version != nil {
		v.version.releaseWithoutBlocking()
		v.version = nil
	}
	return nil
}
