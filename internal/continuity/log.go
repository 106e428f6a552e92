// Package continuity tells whether a replica's disk is the one that the replica last wrote.
//
// Nothing on a disk can reveal that the disk was reverted. A replica therefore keeps a record of its
// log in memory that outlasts its process, but not a reboot, and compares the two when it starts.
package continuity

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/defect"
	"github.com/rookline/lockcell/internal/raftlog"
	"github.com/rookline/lockcell/internal/wire"
)

// Record holds the latest vote and the last entry that a replica may have acknowledged. The durable log
// contains both at every instant, so no crash makes a current disk appear outdated.
type Record struct {
	Term, Vote          uint64
	LastIndex, LastTerm uint64
	// IsComplete is false if the replica may have acknowledged more before this record was created.
	IsComplete bool
}

func (r Record) isReachedBy(log raftlog.Log) bool {
	hardState := log.HardState()
	if hardState.GetTerm() < r.Term || hardState.GetTerm() == r.Term && r.Vote != 0 && hardState.GetVote() != r.Vote {
		return false
	}
	term, err := log.Term(r.LastIndex)
	return r.LastIndex+1 < log.FirstIndex() || err == nil && term == r.LastTerm
}

// Store holds the record of one data directory.
type Store interface {
	// Load is called once, before Save.
	Load(raftID uint64) (record Record, found bool)
	// Save replaces the record atomically, and does not block.
	Save(record Record)
}

// Log is a Raft log that keeps a record of itself. Its owner calls Verify before the first write.
type Log struct {
	raftlog.Log
	store Store

	mutex  sync.Mutex
	record Record
}

// NewLog returns a Log through which every further write to log must pass.
func NewLog(log raftlog.Log, store Store) *Log { return &Log{Log: log, store: store} }

// Verify compares the log with the record of raftID, and replaces that record. isNew says that raftID
// was generated in this start. If the log is outdated, markOutdated must first make that finding durable.
func (l *Log) Verify(raftID uint64, isNew bool, markOutdated func() error) (wire.DiskTrust, error) {
	trust := wire.DiskTrust_DISK_UNVERIFIED
	switch previous, found := l.store.Load(raftID); {
	case found && !previous.isReachedBy(l.Log):
		trust = wire.DiskTrust_DISK_OUTDATED
		if err := markOutdated(); err != nil {
			return trust, err
		}
	case isNew, found && previous.IsComplete:
		trust = wire.DiskTrust_DISK_VERIFIED
	}
	l.record.IsComplete = trust == wire.DiskTrust_DISK_VERIFIED
	l.recordDurableState()
	return trust, nil
}

// MarkComplete declares that the replica has durably caught up. It may run concurrently with the writer.
func (l *Log) MarkComplete() {
	l.updateRecord(func(record *Record) { record.IsComplete = true })
}

// Append implements raftlog.Log.
func (l *Log) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		l.recordReplacement(entries[0].GetIndex())
	}
	return l.Log.Append(hardState, entries)
}

// Sync implements raftlog.Log.
func (l *Log) Sync() error {
	err := l.Log.Sync()
	if err == nil && !defect.IsEnabled(defect.SkipContinuityUpdate) {
		l.recordDurableState()
	}
	return err
}

// Reset implements raftlog.Log.
func (l *Log) Reset(index, term uint64) error {
	l.recordReplacement(index)
	err := l.Log.Reset(index, term)
	if err == nil {
		l.recordDurableState()
	}
	return err
}

// recordReplacement precedes a write that replaces the entries from index on. They conflict with the
// log of a primary, so they can never commit.
func (l *Log) recordReplacement(index uint64) {
	if index = max(index, l.FirstIndex()); index <= l.record.LastIndex {
		term, _ := l.Term(index - 1) // The log has every index from FirstIndex()-1 to the record's.
		l.updateRecord(func(record *Record) { record.LastIndex, record.LastTerm = index-1, term })
	}
}

func (l *Log) recordDurableState() {
	hardState, lastIndex := l.HardState(), l.LastIndex()
	lastTerm, _ := l.Term(lastIndex) // The last index always has a term.
	l.updateRecord(func(record *Record) {
		*record = Record{hardState.GetTerm(), hardState.GetVote(), lastIndex, lastTerm, record.IsComplete}
	})
}

func (l *Log) updateRecord(change func(*Record)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.record)
	l.store.Save(l.record)
}
