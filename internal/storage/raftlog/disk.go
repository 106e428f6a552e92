package raftlog

import (
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// backend is the persistent part of a diskLog. Only readEntries runs concurrently with other methods.
// The summary arguments describe the log after the operation.
type backend interface {
	appendEntries(next *summary, entries []*raftpb.Entry, isOverwrite bool) error
	writeHardState() error
	writeVoteMetadata(metadata []byte) error
	sync() error
	// reset and truncate need not be durable before the next sync.
	reset(next *summary) error
	truncate(next *summary) error
	// findRetainedIndex returns an index from which the log holds at least retainBytes, or 0.
	findRetainedIndex(retainBytes uint64) uint64
	getSizeBytes(firstIndex uint64) uint64
	removeUnusedFiles() error
	// readEntries offers a non-empty prefix of [low, high) to result.
	readEntries(low, high uint64, result *collector) error
	close(hasFailed bool) error
}

// diskLog implements Log on a backend. It publishes each change in memory before the backend
// writes it, so readers need no lock that is held during I/O.
type diskLog struct {
	backend backend

	mutex   sync.RWMutex
	summary summary
	cache   entryCache
	// generation counts overwrites and resets. A read that overlaps one starts again.
	generation uint64
	failure    error
	isClosed   bool
}

func newDiskLog(backend backend, recovered summary, options Options) *diskLog {
	return &diskLog{backend: backend, summary: recovered, cache: entryCache{maxBytes: options.CacheBytes}}
}

func (l *diskLog) HardState() *raftpb.HardState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.summary.hardState.toProto()
}

func (l *diskLog) VoteMetadata() []byte {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.summary.voteMetadata
}

func (l *diskLog) FirstIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.summary.getFirstIndex()
}

func (l *diskLog) LastIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.summary.lastIndex
}

func (l *diskLog) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.summary.getTerm(index)
}

func (l *diskLog) getFirstCachedIndexLocked() uint64 {
	return l.summary.lastIndex + 1 - uint64(len(l.cache.entries))
}

func (l *diskLog) CachedEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	firstCached := l.getFirstCachedIndexLocked()
	if err := l.summary.checkRange(low, high); err != nil || low < firstCached {
		return nil, err
	}
	return LimitEntries(l.cache.entries[low-firstCached:high-firstCached], maxBytes), nil
}

func (l *diskLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	result := collector{maxBytes: maxBytes}
	var readErr error
	l.mutex.RLock()
	for {
		if err := l.summary.checkRange(low, high); err != nil {
			l.mutex.RUnlock()
			return nil, err
		}
		next := low + uint64(len(result.entries))
		firstCached := l.getFirstCachedIndexLocked()
		if readErr != nil || next == high || result.isFull() {
			break
		}
		if next >= firstCached {
			result.addEntries(l.cache.entries[next-firstCached : high-firstCached])
			break
		}
		generation := l.generation
		l.mutex.RUnlock()
		readErr = l.backend.readEntries(next, min(high, firstCached), &result)
		l.mutex.RLock()
		if generation != l.generation {
			result, readErr = collector{maxBytes: maxBytes}, nil
		}
	}
	l.mutex.RUnlock()
	if readErr != nil {
		return nil, l.recordFailure("read", readErr)
	}
	return result.entries, nil
}

func (l *diskLog) Append(state *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	entries, err := l.summary.selectAppendable(entries)
	if err != nil || (state == nil && len(entries) == 0) {
		return err
	}
	l.mutex.Lock()
	isOverwrite := len(entries) > 0 && entries[0].GetIndex() <= l.summary.lastIndex
	if isOverwrite {
		l.generation++
	}
	l.summary.applyAppend(state, entries)
	l.cache.addEntries(entries)
	l.mutex.Unlock()
	return l.recordFailure("append to", l.backend.appendEntries(&l.summary, entries, isOverwrite))
}

func (l *diskLog) SetVoteMetadata(metadata []byte) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.summary.voteMetadata = metadata
	l.mutex.Unlock()
	return l.recordFailure("append to", l.backend.writeVoteMetadata(metadata))
}

func (l *diskLog) WriteHardState() error {
	if err := l.getFailure(); err != nil {
		return err
	}
	return l.recordFailure("append to", l.backend.writeHardState())
}

func (l *diskLog) Sync() error {
	if err := l.getFailure(); err != nil {
		return err
	}
	return l.recordFailure("sync", l.backend.sync())
}

func (l *diskLog) Reset(index, term uint64) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.generation++
	l.summary = l.summary.withoutEntries(index, term)
	l.cache = entryCache{maxBytes: l.cache.maxBytes}
	l.mutex.Unlock()
	if err := l.backend.reset(&l.summary); err != nil {
		return l.recordFailure("reset", err)
	}
	return l.Sync()
}

func (l *diskLog) Truncate(index, retainBytes uint64) error {
	if err := l.getFailure(); err != nil {
		return err
	}
	firstIndex := min(index, l.summary.lastIndex) + 1
	if retainBytes > 0 {
		firstIndex = min(firstIndex, l.backend.findRetainedIndex(retainBytes))
	}
	if firstIndex <= l.summary.getFirstIndex() {
		return nil
	}
	l.mutex.Lock()
	l.summary.dropPrefix(firstIndex - 1)
	l.cache.dropPrefix(firstIndex - 1)
	l.mutex.Unlock()
	return l.recordFailure("truncate", l.backend.truncate(&l.summary))
}

func (l *diskLog) SizeBytes() uint64 { return l.SizeBytesAfter(0) }

func (l *diskLog) SizeBytesAfter(index uint64) uint64 {
	if index >= l.summary.lastIndex {
		return 0
	}
	return l.backend.getSizeBytes(index + 1)
}

func (l *diskLog) ReleaseSpace() error {
	if err := l.Sync(); err != nil {
		return err
	}
	return l.recordFailure("remove unused files of", l.backend.removeUnusedFiles())
}

func (l *diskLog) Close() error {
	l.mutex.Lock()
	wasClosed, hasFailed := l.isClosed, l.failure != nil
	l.isClosed, l.failure = true, ErrClosed
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	return l.backend.close(hasFailed)
}

func (l *diskLog) getFailure() error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.failure
}

// recordFailure makes err, if it is not nil, sticky and returns the log's first failure.
func (l *diskLog) recordFailure(operation string, err error) error {
	if err == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = fmt.Errorf("%s raft log: %w", operation, err)
	}
	return l.failure
}

// maxCachedEntries bounds the pointers that the cache adds to each garbage collection.
const maxCachedEntries = 8192

// entryCache holds a suffix of the log.
type entryCache struct {
	entries   []*raftpb.Entry
	sizeBytes uint64
	maxBytes  uint64
}

// addEntries keeps all of entries even beyond the limits, since they are not yet on disk.
func (c *entryCache) addEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	for last := len(c.entries) - 1; last >= 0 && c.entries[last].GetIndex() >= entries[0].GetIndex(); last-- {
		c.sizeBytes -= measureEntry(c.entries[last])
		c.entries = slices.Delete(c.entries, last, last+1)
	}
	c.entries = append(c.entries, entries...)
	c.sizeBytes += measureEntries(entries)
	for len(c.entries) > len(entries) && (c.sizeBytes > c.maxBytes || len(c.entries) > maxCachedEntries) {
		c.dropPrefix(c.entries[0].GetIndex())
	}
}

func (c *entryCache) dropPrefix(index uint64) {
	for len(c.entries) > 0 && c.entries[0].GetIndex() <= index {
		c.sizeBytes -= measureEntry(c.entries[0])
		c.entries[0] = nil
		c.entries = c.entries[1:]
	}
}
