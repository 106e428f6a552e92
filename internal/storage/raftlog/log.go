// Package raftlog stores a replica's Raft log and hard state: on disk for the server, and in memory for the simulator.
// It touches only the log's own directory, and does not interpret the data of entries.
package raftlog

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// ErrClosed is returned by a Log after Close.
var ErrClosed = errors.New("raft log is closed")

// MemoryView has the methods of a Log that neither perform I/O nor wait for it.
type MemoryView interface {
	// HardState returns a copy of the last appended hard state. It is never nil.
	HardState() *raftpb.HardState
	// VoteMetadata returns what the replica has stored with its votes. It is empty in a new log.
	VoteMetadata() []byte
	// FirstIndex returns the index of the oldest entry. It is 1 in a new log.
	FirstIndex() uint64
	// LastIndex returns the index of the newest entry, or FirstIndex()-1 if there is none.
	LastIndex() uint64
	// Term returns the term of an index in [FirstIndex()-1, LastIndex()]. It returns
	// raft.ErrCompacted below that range and raft.ErrUnavailable above it, both unwrapped.
	Term(index uint64) (uint64, error)
	// CachedEntries is like Log.Entries, but returns no entries unless the log is in memory from low to its end.
	CachedEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// Log is a sequence of entries with consecutive indexes, and a hard state.
//
// One writer goroutine calls the methods from Append to Close. The other methods may run
// concurrently with it, never wait for its I/O, and see appended data before it is durable. Entries
// are shared with the caller in both directions, so nobody may modify them.
//
// An I/O error is sticky: every later write returns it, and the Log must be closed and reopened. An
// error caused by damaged data wraps kv.ErrCorrupt.
type Log interface {
	MemoryView
	// Entries returns the longest prefix of [low, high) whose size is at most maxBytes, but at least
	// one entry of a non-empty range. It returns the errors of Term. The caller owns the slice.
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)

	// Append replaces the hard state, unless hardState is nil, and all entries from the index of
	// entries[0] on. Entries below FirstIndex() are skipped, and a gap is an error. A crash before the
	// next Sync keeps a prefix of the Append calls, each of them completely or not at all.
	Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error
	// SetVoteMetadata replaces the result of VoteMetadata, which outlasts Reset and Truncate. A crash before the next
	// Sync may undo it. The caller must not modify metadata.
	SetVoteMetadata(metadata []byte) error
	// WriteHardState passes the hard state to the kernel, so that it survives a crash of the process without a Sync.
	WriteHardState() error
	// Sync makes every earlier Append durable.
	Sync() error
	// Reset durably drops all entries and keeps the hard state. Afterwards FirstIndex() is index+1
	// and Term(index) is term.
	Reset(index, term uint64) error
	// Truncate may drop entries up to index, but keeps about the newest retainBytes of the log. It
	// frees disk space in the background, and a crash may undo it.
	Truncate(index, retainBytes uint64) error
	// SizeBytes returns about the size of all entries, in the unit of retainBytes.
	SizeBytes() uint64
	// SizeBytesAfter is like SizeBytes for the entries after index.
	SizeBytesAfter(index uint64) uint64
	// ReleaseSpace makes truncations durable, and deletes the files that the log keeps for reuse.
	ReleaseSpace() error
	// Close releases the log's resources, also after an error. It does not imply Sync.
	Close() error
}

// entryOverheadBytes is an upper bound of the encoded size of an entry without its data.
const entryOverheadBytes = 32

// measureEntry returns the size of entry that counts against maxBytes and retainBytes.
func measureEntry(entry *raftpb.Entry) uint64 {
	return entryOverheadBytes + uint64(len(entry.GetData()))
}

func measureEntries(entries []*raftpb.Entry) (sizeBytes uint64) {
	for _, entry := range entries {
		sizeBytes += measureEntry(entry)
	}
	return sizeBytes
}

// LimitEntries returns a copy of the longest prefix of entries whose size is at most maxBytes, but at least one entry
// if there is any.
func LimitEntries(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	result := collector{maxBytes: maxBytes}
	result.addEntries(entries)
	return result.entries
}

// collector builds the result of Entries.
type collector struct {
	entries   []*raftpb.Entry
	sizeBytes uint64
	maxBytes  uint64
}

// addEntry appends entry and returns true, unless it would exceed maxBytes.
func (c *collector) addEntry(entry *raftpb.Entry) bool {
	c.sizeBytes += measureEntry(entry)
	if c.isFull() && len(c.entries) > 0 {
		return false
	}
	c.entries = append(c.entries, entry)
	return true
}

func (c *collector) isFull() bool { return c.sizeBytes > c.maxBytes }

// addEntries appends the longest prefix of entries that addEntry accepts.
func (c *collector) addEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if !c.addEntry(entry) {
			return
		}
	}
}
