package replica

import (
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

func hasReachedRecord(log raftlog.Log, record continuity.Record) bool {
	hardState := log.HardState()
	if hardState.GetTerm() < record.Term ||
		hardState.GetTerm() == record.Term && record.Vote != 0 && hardState.GetVote() != record.Vote {
		return false
	}
	term, err := log.Term(record.LastIndex)
	return record.LastIndex+1 < log.FirstIndex() || err == nil && term == record.LastTerm
}

// RecordedLog is a Raft log that keeps a continuity record of itself. Its owner calls verifyRecord before the first
// write.
type RecordedLog struct {
	raftlog.Log
	store continuity.Store

	mutex  sync.Mutex
	record continuity.Record
}

// newRecordedLog returns a log through which every further write to log must pass.
func newRecordedLog(log raftlog.Log, store continuity.Store) *RecordedLog {
	return &RecordedLog{Log: log, store: store}
}

// verifyRecord compares the log with the record of raftID, and replaces that record. isNew says that raftID
// was generated in this start. If the log is outdated, markOutdated must first make that finding durable.
func (l *RecordedLog) verifyRecord(raftID uint64, isNew bool, markOutdated func() error) (peerwire.DiskTrust, error) {
	trust := peerwire.DiskTrust_DISK_UNVERIFIED
	previous, found, err := l.store.Load(raftID)
	switch {
	case err != nil:
		return trust, fmt.Errorf("load the continuity record: %w", err)
	case found && !hasReachedRecord(l.Log, previous):
		trust = peerwire.DiskTrust_DISK_OUTDATED
		if err := markOutdated(); err != nil {
			return trust, fmt.Errorf("mark the data as outdated: %w", err)
		}
	case isNew, found && previous.IsComplete:
		trust = peerwire.DiskTrust_DISK_VERIFIED
	}
	l.record.IsComplete, l.record.ReplacesMember = trust == peerwire.DiskTrust_DISK_VERIFIED, previous.ReplacesMember
	l.record.CounterOffset = previous.CounterOffset
	l.recordDurableState()
	return trust, nil
}

// markComplete declares that the replica has durably caught up. It may run concurrently with the writer.
func (l *RecordedLog) markComplete() {
	l.updateRecord(func(record *continuity.Record) { record.IsComplete = true })
}

// RestoreRecord creates the record again if it was deleted. It may run concurrently with the writer.
func (l *RecordedLog) RestoreRecord() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.store.Restore()
}

// Append implements raftlog.Log.
func (l *RecordedLog) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if len(entries) > 0 {
		l.recordReplacement(entries[0].GetIndex())
	}
	return l.Log.Append(hardState, entries)
}

// Sync implements raftlog.Log.
func (l *RecordedLog) Sync() error {
	err := l.Log.Sync()
	if err == nil && !defect.IsEnabled(defect.SkipContinuityUpdate) {
		l.recordDurableState()
	}
	return err
}

// Reset implements raftlog.Log.
func (l *RecordedLog) Reset(index, term uint64) error {
	l.recordReplacement(index)
	err := l.Log.Reset(index, term)
	if err == nil {
		l.recordDurableState()
	}
	return err
}

// recordReplacement precedes a write that replaces the entries from index on. They conflict with the
// log of a primary, so they can never commit.
func (l *RecordedLog) recordReplacement(index uint64) {
	if index = max(index, l.FirstIndex()); index <= l.record.LastIndex {
		term, _ := l.Term(index - 1) // The log has every index from FirstIndex()-1 to the record's.
		l.updateRecord(func(record *continuity.Record) { record.LastIndex, record.LastTerm = index-1, term })
	}
}

func (l *RecordedLog) recordDurableState() {
	hardState, lastIndex := l.HardState(), l.LastIndex()
	lastTerm, _ := l.Term(lastIndex) // The last index always has a term.
	l.updateRecord(func(record *continuity.Record) {
		record.Term, record.Vote = hardState.GetTerm(), hardState.GetVote()
		record.LastIndex, record.LastTerm = lastIndex, lastTerm
		record.ReplacesMember = record.ReplacesMember && lastIndex == 0
	})
}

func (l *RecordedLog) updateRecord(change func(*continuity.Record)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change(&l.record)
	l.store.Save(l.record)
}

// maybeRecordCounterOffset lets a later restore in this data directory continue above the counters of this cell.
func (c *Core) maybeRecordCounterOffset() {
	if offset := c.position.CounterOffset; offset != c.recordedCounterOffset {
		c.recordedCounterOffset = offset
		c.log.updateRecord(func(record *continuity.Record) { record.CounterOffset = max(record.CounterOffset, offset) })
	}
}
