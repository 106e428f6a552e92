// Package logstream passes the committed log from a parent to its children. Log holds what a member can pass on, and
// Publisher serves the subscriptions. Voters and gateways use both in the same way. The package decides nothing about
// the log and never reads the state: it reads the stored log, and its only effects are messages and log reads.
package logstream

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	// maxTailBytes exceeds a window, so that a child that keeps up causes no read of the disk.
	maxTailBytes = windowBytes + 2*maxPageBytes
	// maxTailCount bounds the tail of a cell with small entries. It covers several seconds under load.
	maxTailCount = 1024
	// entryOverheadBytes is added to each entry's size, so that a limit on bytes also bounds their number.
	entryOverheadBytes = 64
)

// MeasureEntries returns the size that entries have in a window.
func MeasureEntries(entries ...logwire.CommittedEntry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += len(entry.Payload) + entryOverheadBytes
	}
	return sizeBytes
}

// Log is the committed log of one start of a member, with the latest confirmed checksum, configuration and directory.
// The newest entries are in memory, because they are passed on before they are stored. A reader never delays the log's
// truncation: one that has fallen behind FirstIndex needs a snapshot.
type Log struct {
	stored raftlog.MemoryView
	reads  logcache.Cache
	now    timing.AwakeTime
	// The entries of stored up to storedIndex are committed. The later ones can still be replaced.
	storedIndex uint64

	// tail holds the entries after beforeTail.
	beforeTail logposition.Position
	tail       []logwire.CommittedEntry
	tailBytes  int

	confirmed             *peerwire.ConfirmedState
	configuration         *peerwire.StreamConfiguration
	configurationChecksum uint64
	directory             *peerwire.TreeDirectory
}

// NewLog returns a log that ends at last, up to which stored is committed. Each call of startRead must be followed by
// one of FinishRead.
func NewLog(stored raftlog.MemoryView, last logposition.Position, startRead func(logcache.Request)) *Log {
	return &Log{stored: stored, reads: logcache.New(stored, startRead), storedIndex: last.Index, beforeTail: last}
}

// Advance sets the time.
func (l *Log) Advance(now time.Duration) {
	l.now = timing.AwakeTime(now)
	l.reads.RemoveObsoleteReads(l.now)
}

// Last returns the position of the newest entry.
func (l *Log) Last() logposition.Position {
	if len(l.tail) == 0 {
		return l.beforeTail
	}
	last := l.tail[len(l.tail)-1]
	return logposition.Position{Term: last.Term, Index: last.Index}
}

// FirstIndex returns the index of the oldest retained entry.
func (l *Log) FirstIndex() uint64 {
	if firstIndex := l.stored.FirstIndex(); firstIndex <= min(l.storedIndex, l.beforeTail.Index) {
		return firstIndex
	}
	return l.beforeTail.Index + 1
}

// FindTerm returns 0 unless index is in [FirstIndex()-1, Last().Index] and its term is available.
func (l *Log) FindTerm(index uint64) uint64 {
	switch {
	case index > l.Last().Index:
		return 0
	case index > l.beforeTail.Index:
		return l.tail[index-l.beforeTail.Index-1].Term
	case index == l.beforeTail.Index:
		return l.beforeTail.Term
	case index > l.storedIndex:
		return 0
	}
	term, _ := l.stored.Term(index) // A truncated entry has term 0.
	return term
}

// Append adds the entries that follow Last. It does not retain the slice.
func (l *Log) Append(entries []logwire.CommittedEntry) {
	if lastIndex := l.Last().Index; entries[0].Index != lastIndex+1 {
		invariant.Fail("entry %d follows entry %d in the log of the children", entries[0].Index, lastIndex)
	}
	for _, entry := range entries {
		if entry.Configuration != nil {
			l.SetConfiguration(&peerwire.StreamConfiguration{Index: entry.Index, Encoded: entry.Configuration})
			entry.Configuration = nil
		}
		l.tail, l.tailBytes = append(l.tail, entry), l.tailBytes+MeasureEntries(entry)
	}
	for l.tailBytes > maxTailBytes || len(l.tail) > maxTailCount {
		oldest := l.tail[0]
		l.beforeTail = logposition.Position{Term: oldest.Term, Index: oldest.Index}
		l.tail[0], l.tail, l.tailBytes = logwire.CommittedEntry{}, l.tail[1:], l.tailBytes-MeasureEntries(oldest)
	}
}

// Restart drops all entries, and continues after last. The stored log counts as empty until SetStoredIndex.
func (l *Log) Restart(last logposition.Position) {
	l.beforeTail, l.tail, l.tailBytes, l.storedIndex = last, nil, 0, 0
}

// SetStoredIndex reports that the stored log has the committed entries up to index.
func (l *Log) SetStoredIndex(index uint64) { l.storedIndex = max(l.storedIndex, index) }

// StoredIndex returns the highest argument of SetStoredIndex since Restart.
func (l *Log) StoredIndex() uint64 { return l.storedIndex }

// Read returns a copy of the entries from index on, of about maxBytes. It returns none if they are not retained, or
// are not available until FinishRead or SetStoredIndex.
func (l *Log) Read(index uint64, maxBytes int) (entries []logwire.CommittedEntry) {
	if index > l.beforeTail.Index {
		for _, entry := range l.tail[min(index-l.beforeTail.Index-1, uint64(len(l.tail))):] {
			if maxBytes <= 0 {
				break
			}
			entries, maxBytes = append(entries, entry), maxBytes-MeasureEntries(entry)
		}
		return entries
	}
	if index < l.stored.FirstIndex() || index > l.storedIndex {
		return nil
	}
	request := logcache.Request{Low: index, High: l.storedIndex + 1, MaxBytes: uint64(maxBytes)}
	for _, entry := range l.reads.GetEntries(request, l.now) {
		entries = append(entries, logwire.CommittedEntry{
			Index: entry.GetIndex(), Term: entry.GetTerm(), Payload: entrydata.GetPayload(entry),
		})
	}
	return entries
}

// FinishRead takes the result of a call of startRead. entries is empty if the stored log no longer has them.
func (l *Log) FinishRead(request logcache.Request, entries []*raftpb.Entry) {
	l.reads.FinishRead(request, entries, l.now)
}

// SetConfirmed takes a state that a voter has confirmed, unless a later one is known. A gateway passes only those
// of its parent, never its own checksums, so that two gateways cannot confirm each other.
func (l *Log) SetConfirmed(confirmed *peerwire.ConfirmedState) {
	if confirmed.GetIndex() > l.confirmed.GetIndex() {
		l.confirmed = confirmed
	}
}

// Confirmed returns the result of SetConfirmed, or nil.
func (l *Log) Confirmed() *peerwire.ConfirmedState { return l.confirmed }

// SetConfiguration replaces the configuration. The stored log lacks the configuration that results from each entry,
// so children get the latest one beside the entries.
func (l *Log) SetConfiguration(configuration *peerwire.StreamConfiguration) {
	l.configuration, l.configurationChecksum = configuration, xxhash.Sum64(configuration.Encoded)
}

// Configuration returns the result of SetConfiguration, or nil, and a checksum of its encoded part.
func (l *Log) Configuration() (configuration *peerwire.StreamConfiguration, checksum uint64) {
	return l.configuration, l.configurationChecksum
}

// SetDirectory replaces the directory, which must be immutable.
func (l *Log) SetDirectory(directory *peerwire.TreeDirectory) { l.directory = directory }

// Directory returns the result of SetDirectory, or nil.
func (l *Log) Directory() *peerwire.TreeDirectory { return l.directory }
