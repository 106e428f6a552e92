package raftlog

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// MemoryLog is a deterministic Log without I/O or goroutines. It tracks which writes were synced.
type MemoryLog struct {
	mutex            sync.RWMutex
	current, durable memoryContent
}

var _ Log = (*MemoryLog)(nil)

// memoryContent is one state of a MemoryLog. States share the array behind entries, so an element of
// it is never overwritten.
type memoryContent struct {
	summary
	entries []*raftpb.Entry
}

func (c memoryContent) clone() memoryContent {
	return memoryContent{c.summary, slices.Clip(c.entries)}
}

// NewMemoryLog returns an empty log.
func NewMemoryLog() *MemoryLog {
	content := memoryContent{summary: summary{}.withoutEntries(0, 0)}
	return &MemoryLog{current: content, durable: content}
}

// Clone returns an independent copy that includes the unsynced writes.
func (l *MemoryLog) Clone() *MemoryLog {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return &MemoryLog{current: l.current.clone(), durable: l.durable.clone()}
}

// CloneDurable returns the log as it is after a power loss: as of the last Sync or Reset.
func (l *MemoryLog) CloneDurable() *MemoryLog {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return &MemoryLog{current: l.durable.clone(), durable: l.durable.clone()}
}

// HardState implements Log.
func (l *MemoryLog) HardState() *raftpb.HardState {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.hardState.toProto()
}

// VoteMetadata implements Log.
func (l *MemoryLog) VoteMetadata() []byte {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.voteMetadata
}

// FirstIndex implements Log.
func (l *MemoryLog) FirstIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.getFirstIndex()
}

// LastIndex implements Log.
func (l *MemoryLog) LastIndex() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.lastIndex
}

// Term implements Log.
func (l *MemoryLog) Term(index uint64) (uint64, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.current.getTerm(index)
}

// Entries implements Log.
func (l *MemoryLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if err := l.current.checkRange(low, high); err != nil {
		return nil, err
	}
	firstIndex := l.current.getFirstIndex()
	return LimitEntries(l.current.entries[low-firstIndex:high-firstIndex], maxBytes), nil
}

// CachedEntries implements Log.
func (l *MemoryLog) CachedEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return l.Entries(low, high, maxBytes)
}

// Append implements Log.
func (l *MemoryLog) Append(state *raftpb.HardState, entries []*raftpb.Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content := &l.current
	entries, err := content.selectAppendable(entries)
	if err != nil {
		return err
	}
	if len(entries) > 0 && entries[0].GetIndex() <= content.lastIndex {
		content.entries = slices.Clip(content.entries[:entries[0].GetIndex()-content.getFirstIndex()])
	}
	content.entries = append(content.entries, entries...)
	content.applyAppend(state, entries)
	return nil
}

// SetVoteMetadata implements Log.
func (l *MemoryLog) SetVoteMetadata(metadata []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.current.voteMetadata = metadata
	return nil
}

// WriteHardState implements Log.
func (l *MemoryLog) WriteHardState() error { return nil }

// Sync implements Log.
func (l *MemoryLog) Sync() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durable = l.current
	return nil
}

// Reset implements Log.
func (l *MemoryLog) Reset(index, term uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.current = memoryContent{summary: l.current.withoutEntries(index, term)}
	l.durable = l.current
	return nil
}

// Truncate implements Log. It keeps the shortest suffix of at least retainBytes.
func (l *MemoryLog) Truncate(index, retainBytes uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content := &l.current
	dropCount := len(content.entries)
	for retainedBytes := uint64(0); dropCount > 0; dropCount-- {
		entry := content.entries[dropCount-1]
		if entry.GetIndex() <= index && retainedBytes >= retainBytes {
			content.dropPrefix(entry.GetIndex())
			break
		}
		retainedBytes += measureEntry(entry)
	}
	content.entries = content.entries[dropCount:]
	return nil
}

// SizeBytes implements Log.
func (l *MemoryLog) SizeBytes() uint64 { return l.SizeBytesAfter(0) }

// SizeBytesAfter implements Log.
func (l *MemoryLog) SizeBytesAfter(index uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries := l.current.entries
	count := min(l.current.lastIndex-min(index, l.current.lastIndex), uint64(len(entries)))
	return measureEntries(entries[uint64(len(entries))-count:])
}

// ReleaseSpace implements Log.
func (l *MemoryLog) ReleaseSpace() error { return l.Sync() }

// Close implements Log. The log stays usable.
func (l *MemoryLog) Close() error { return nil }
