package filehistory

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
)

const (
	rootPath = "/"
	// administrationPath names the account of the administrative changes. It precedes all paths.
	administrationPath = "!"
	unlimitedBytes     = math.MaxUint64

	// From maxDirectoryAccountCount accounts on, further top-level directories share that of rootPath. Retentions and
	// purges are refused at maxAccountCount.
	maxDirectoryAccountCount, maxAccountCount = 1024, 4096
	// A segment is full at a quarter of its account, within these bounds and an eighth of the budget. A read may
	// search each segment, and a page of versions scans the keys of one.
	minSegmentBytes, maxSegmentBytes = 256 << 10, 32 << 20
	maxSegmentChangeCount            = 1 << 16
	// segmentsPerDuration bounds the time for which a change outlives the duration of its retention.
	segmentsPerDuration = 24
	// The IDs of the administrative segments are lower, so that one range covers those of all files.
	firstFileSegmentID = 1 << 48
)

type retention struct {
	duration time.Duration
	maxBytes uint64
}

var defaultRetention = retention{24 * time.Hour, 1 << 30}

// account holds changes at and below path.
type account struct {
	path string
	// An active account has received all changes after activeSince, except those of deeper active accounts.
	isActive    bool
	activeSince moment
	// retention applies with hasRetention. That of rootPath applies to all other accounts together.
	hasRetention bool
	retention    retention
	// Changes up to dropped may be missing. purgedFile says the same of the file at path alone.
	dropped, purgedFile moment
	// changedAt is the history's clock at the last purge, or the last change that no segment holds.
	changedAt time.Duration

	// segments are ordered from the oldest to the newest.
	segments             []*segment
	sizeBytes            uint64
	isChanged, isRemoved bool
	storedHash           codec.RecordHash
}

// segment holds consecutive changes of one account. In the administrative one, their numbers replace the revisions.
type segment struct {
	id          uint64
	account     *account
	first, last moment
	// openedAt and changedAt are times of the history's clock.
	openedAt, changedAt    time.Duration
	sizeBytes, changeCount uint64
	// clockStepCount is the same for all changes of a segment, so their times never decrease.
	clockStepCount uint64
	// hashSum covers the records of the segment, unless a purge may have deleted some.
	hashSum  codec.RecordHash
	isPurged bool

	isChanged, isRemoved bool
	storedHash           codec.RecordHash
}

func (a *account) getNewestSegment() *segment {
	if len(a.segments) == 0 {
		return nil
	}
	return a.segments[len(a.segments)-1]
}

func (t *Table) findAccountIndex(path string) int {
	index, _ := slices.BinarySearchFunc(t.accounts, path,
		func(a *account, path string) int { return strings.Compare(a.path, path) })
	return index
}

// listAccountsWithPrefix returns a part of t.accounts.
func (t *Table) listAccountsWithPrefix(prefix string) []*account {
	return t.accounts[t.findAccountIndex(prefix):t.findAccountIndex(string(codec.GetPrefixEnd([]byte(prefix))))]
}

// appendCoveringAccounts appends the accounts of path and of its ancestors, starting with that of rootPath.
func (t *Table) appendCoveringAccounts(covering []*account, path string) []*account {
	covering = append(covering, t.root)
	for end := 2; end <= min(len(path), t.maxAccountPathBytes); end++ {
		if end < len(path) && path[end] != '/' {
			continue
		}
		if a := t.accountByPath[path[:end]]; a != nil {
			covering = append(covering, a)
		}
	}
	return covering
}

func (t *Table) addAccount(path string) *account {
	a := &account{path: strings.Clone(path), changedAt: t.header.Clock}
	t.accounts = slices.Insert(t.accounts, t.findAccountIndex(path), a)
	t.accountByPath[a.path], t.maxAccountPathBytes = a, max(t.maxAccountPathBytes, len(path))
	t.markChanged(a)
	return a
}

func (t *Table) markChanged(a *account) {
	if !a.isChanged {
		a.isChanged, t.changedAccounts = true, append(t.changedAccounts, a)
	}
}

func (t *Table) markSegmentChanged(s *segment) {
	if !s.isChanged {
		s.isChanged, t.changedSegments = true, append(t.changedSegments, s)
	}
}

// raiseOldestPoint records that a lacks changes up to newest.
func (t *Table) raiseOldestPoint(a *account, newest moment) {
	a.dropped = selectLater(a.dropped, selectEarlier(newest, t.getCurrentMoment()))
	t.markChanged(a)
}

// selectAccount returns the account for a change of path. It creates that of a top-level directory.
func (t *Table) selectAccount(path string) *account {
	for _, a := range slices.Backward(t.appendCoveringAccounts(make([]*account, 0, 4), path)[1:]) {
		if a.isActive {
			return a
		}
	}
	nameBytes := strings.IndexByte(path[1:], '/')
	if nameBytes < 0 || len(t.accounts) >= maxDirectoryAccountCount || t.getBudgetBytes(t.root) == 0 {
		return t.root
	}
	a := t.accountByPath[path[:1+nameBytes]]
	if a == nil {
		a = t.addAccount(path[:1+nameBytes])
	}
	a.isActive, a.activeSince = true, t.root.dropped
	if newest := t.root.getNewestSegment(); newest != nil {
		a.activeSince = selectLater(a.activeSince, newest.last)
	}
	t.markChanged(a)
	return a
}

func (t *Table) getRetention(a *account) retention {
	switch {
	case a == t.administration:
		return administrationRetention
	case a.hasRetention:
		return a.retention
	default:
		return t.root.retention
	}
}

// getBudgetBytes returns 0 if a keeps no history.
func (t *Table) getBudgetBytes(a *account) uint64 {
	switch r := t.getRetention(a); {
	case a == t.administration:
		return r.maxBytes
	case r.duration == 0:
		return 0
	default:
		return min(r.maxBytes, t.maxTotalBytes)
	}
}

// selectSegment returns the segment for the next change of a, which is at first.
func (t *Table) selectSegment(a *account, first moment) *segment {
	h := t.header
	fullBytes := min(max(a.sizeBytes/4, minSegmentBytes), maxSegmentBytes, t.getBudgetBytes(a)/8)
	if s := a.getNewestSegment(); s != nil && s.sizeBytes < fullBytes && s.changeCount < maxSegmentChangeCount &&
		s.clockStepCount == h.ClockStepCount && h.Clock-s.openedAt <= t.getRetention(a).duration/segmentsPerDuration {
		return s
	}
	h.SegmentCount++
	s := &segment{id: h.SegmentCount, account: a, first: first, openedAt: h.Clock, clockStepCount: h.ClockStepCount}
	if a != t.administration {
		s.id += firstFileSegmentID
	}
	a.segments, t.nextEvictionAt = append(a.segments, s), 0
	return s
}

func (t *Table) chargeChange(s *segment, last moment, sizeBytes uint64) {
	sizeBytes += changeOverheadBytes
	s.last, s.changedAt = last, t.header.Clock
	s.sizeBytes += sizeBytes
	s.changeCount++
	t.markSegmentChanged(s)
	t.setAccountSize(s.account, s.account.sizeBytes+sizeBytes)
}

func (t *Table) setAccountSize(a *account, sizeBytes uint64) {
	if a.path != administrationPath {
		t.totalBytes += sizeBytes - a.sizeBytes
		if !a.hasRetention {
			t.sharedBytes += sizeBytes - a.sizeBytes
		}
	}
	a.sizeBytes = sizeBytes
}
