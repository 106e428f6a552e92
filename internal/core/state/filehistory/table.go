package filehistory

import (
	"cmp"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// These decide what is stored, so they are part of the state format.
const (
	// maxClockSkew is the largest backward step of the wall clock that the times of changes hide by standing still.
	maxClockSkew = time.Second
	// changeOverheadBytes is charged for each change, in addition to its path, principal and content.
	changeOverheadBytes = 128
	// maxGapCount bounds the cold starts and restores within the retained history.
	maxGapCount = 256
)

// moment is a revision, and a time at which it was current.
type moment struct {
	revision   uint64
	timeUnixUs int64
}

func selectLater(a, b moment) moment {
	return moment{max(a.revision, b.revision), max(a.timeUnixUs, b.timeUnixUs)}
}

func selectEarlier(a, b moment) moment {
	return moment{min(a.revision, b.revision), min(a.timeUnixUs, b.timeUnixUs)}
}

// revisionGap holds the revisions in (afterRevision, beforeRevision), which a cold start or a restore has skipped.
// Lost entries may have issued them.
type revisionGap struct{ afterRevision, beforeRevision uint64 }

// Table records the history. Its reads are safe for concurrent use with entries.
type Table struct {
	tx     *txn.Txn
	acl    *access.RuleTable
	header *txn.FileHistory

	// mutex guards the following fields against reads. A read takes its view of the store first, so these fields are
	// at least as new as the view.
	mutex sync.RWMutex
	// accounts is ordered by path. root and administration are nil before state format 6.
	accounts             []*account
	accountByPath        map[string]*account
	root, administration *account
	// maxAccountPathBytes is at least the length of each account's path.
	maxAccountPathBytes int
	// sharedBytes is the part of totalBytes that counts against the default retention.
	totalBytes, sharedBytes uint64
	gaps                    []revisionGap
	readPeriods             map[subject][]period

	// maxTotalBytes is the limit of the current entry.
	maxTotalBytes uint64
	// No account needs eviction before nextEvictionAt, unless a budget is exceeded.
	nextEvictionAt  time.Duration
	changedAccounts []*account
	changedSegments []*segment
	// key and value are scratch space.
	key, value []byte
}

// NewTable returns a table that is ready for Load.
func NewTable(tx *txn.Txn, acl *access.RuleTable) *Table {
	return &Table{
		tx: tx, acl: acl, header: &tx.Header.FileHistory,
		accountByPath: map[string]*account{}, readPeriods: map[subject][]period{},
	}
}

func (t *Table) getCurrentMoment() moment { return moment{t.tx.Header.Revision, t.header.TimeUnixUs} }

// dateRevision returns the current revision with the time at which it was issued.
func (t *Table) dateRevision() moment {
	if h := t.header; h.Revision != t.tx.Header.Revision || h.RevisionTimeUnixUs > h.TimeUnixUs {
		h.Revision, h.RevisionTimeUnixUs = t.tx.Header.Revision, h.TimeUnixUs
	}
	return moment{t.header.Revision, t.header.RevisionTimeUnixUs}
}

// BeginEntry precedes the commands of body, and starts the history once the state has format 6. previousRevision and
// wasIdle describe the state before the entry.
func (t *Table) BeginEntry(body *logwire.Entry, previousRevision uint64, wasIdle bool) {
	if !t.tx.HasFormat6() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceTime(getEntryTime(body), time.Duration(max(body.ClockAdvanceNs, 0)), wasIdle)
	t.maxTotalBytes = cmp.Or(body.MaxFileHistoryBytes, t.tx.Bounds.MaxFileHistoryBytes, unlimitedBytes)
	if t.tx.IsRefusingWrites() || t.maxTotalBytes < changeOverheadBytes {
		t.maxTotalBytes = 0
	}
	if t.root == nil {
		t.start()
	} else if t.tx.Header.Revision > previousRevision {
		t.recordGap(revisionGap{previousRevision, t.tx.Header.Revision})
	}
}

// advanceTime measures ages on the lease clock, which no step of the wall clock moves. That clock stops in an idle
// cell, so the wall clock then replaces it.
func (t *Table) advanceTime(timeUnixUs int64, leaseClockAdvance time.Duration, wasIdle bool) {
	h := t.header
	elapsedUs := timeUnixUs - h.TimeUnixUs
	if wasIdle && h.TimeUnixUs != 0 && elapsedUs > 0 {
		leaseClockAdvance = time.Duration(min(elapsedUs, maxIdleAdvance.Microseconds())) * time.Microsecond
	}
	h.Clock += leaseClockAdvance
	switch {
	case elapsedUs > 0:
		h.TimeUnixUs = timeUnixUs
	case timeUnixUs > 0 && elapsedUs < -maxClockSkew.Microseconds():
		h.TimeUnixUs = timeUnixUs
		h.ClockStepCount++
		for _, a := range t.accounts {
			for _, m := range []*moment{&a.activeSince, &a.dropped, &a.purgedFile} {
				m.timeUnixUs = min(m.timeUnixUs, timeUnixUs)
			}
			t.markChanged(a)
		}
	}
}

func (t *Table) start() {
	t.root, t.administration = t.addAccount(rootPath), t.addAccount(administrationPath)
	t.root.isActive, t.root.retention, t.root.dropped = true, defaultRetention, t.getCurrentMoment()
	for _, rule := range t.acl.GetPending().ListRules(nil).Rules {
		t.updateReadPeriods(rule, 0)
	}
}

func (t *Table) recordGap(gap revisionGap) {
	t.gaps = append(t.gaps, gap)
	t.tx.Writes.Set(buildGapKey(gap), codec.AppendNumbers(nil, gap.beforeRevision))
	if len(t.gaps) <= maxGapCount {
		return
	}
	for _, a := range t.accounts {
		t.raiseOldestPoint(a, moment{revision: t.gaps[0].beforeRevision})
	}
	t.tx.Writes.Delete(buildGapKey(t.gaps[0]))
	t.gaps = t.gaps[1:]
}

// RecordChange implements files.ChangeRecorder.
func (t *Table) RecordChange(change *files.Change) {
	if t.root == nil {
		return
	}
	now := t.getCurrentMoment()
	t.mutex.Lock()
	a := t.selectAccount(change.Path)
	if t.getBudgetBytes(a) == 0 {
		a.changedAt = t.header.Clock
		t.raiseOldestPoint(a, now)
		t.mutex.Unlock()
		return
	}
	s := t.selectSegment(a, now)
	needsMark := s.changeCount == 0 || s.last.timeUnixUs < now.timeUnixUs
	t.chargeChange(s, now, uint64(len(change.Path)+len(change.Principal))+change.Previous.Size)
	t.mutex.Unlock()

	if needsMark {
		t.key = buildMarkKey(t.key, s.id, now.timeUnixUs)
		t.value = appendSealedRevision(t.value[:0], t.key, now.revision)
		t.writeRecord(s, kv.Suffix{})
	}
	if !change.Next.Exists() { // The record may replace another, so hashSum omits it.
		t.key = buildLastDeletionKey(t.key, s.id, change.Path)
		t.value = appendSealedRevision(t.value[:0], t.key, now.revision)
		t.tx.Writes.SetWithoutDigest(t.key, t.value, kv.Suffix{})
	}
	t.key = buildChangeKey(t.key, s.id, change.Path, now.revision)
	t.value = appendChangeFields(t.value[:0], t.key, change, now)
	t.writeRecord(s, change.LocatePreviousContent())
}

// writeRecord adds t.key and t.value, followed by content, to s.
func (t *Table) writeRecord(s *segment, content kv.Suffix) {
	s.hashSum += t.tx.Writes.SetWithoutDigest(t.key, t.value, content)
}

// EndEntry evicts what exceeds a retention, and stores the accounts and segments that the entry has changed.
func (t *Table) EndEntry() {
	if t.root == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dateRevision()
	t.evictSegments()
	t.writeIndexRecords()
}
