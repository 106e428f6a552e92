package filehistory

import (
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxEvictionsPerEntry bounds the segments and accounts that one entry removes, unless it drops all.
	maxEvictionsPerEntry = 64
	// maxIdleAdvance keeps the history's clock from overflowing when the wall clock is far off.
	maxIdleAdvance = wire.MaxHistoryDuration
	never          = time.Duration(math.MaxInt64)
)

// evictSegments depends only on the state. nextEvictionAt merely saves searches that would find nothing.
func (t *Table) evictSegments() {
	if t.maxTotalBytes == 0 && t.totalBytes > 0 {
		for _, a := range t.listAccountsWithPrefix(rootPath) {
			t.forgetSegments(a, len(a.segments))
		}
		t.tx.Writes.DeleteRangeWithoutDigest(buildSegmentPrefix(nil, firstFileSegmentID),
			[]byte{codec.KindFileChange + 1})
	}
	for _, s := range t.changedSegments {
		if t.isOverOwnBudget(s.account) {
			t.nextEvictionAt = 0
		}
	}
	for range maxEvictionsPerEntry {
		a := t.findDueAccount()
		switch {
		case a == nil:
			return
		case len(a.segments) > 0:
			t.dropSegments(a, 1)
		default:
			t.removeAccount(a)
		}
	}
}

func (t *Table) isOverOwnBudget(a *account) bool {
	return (a.hasRetention || a == t.administration) && a.sizeBytes > t.getRetention(a).maxBytes
}

// findDueAccount returns an account that must lose its oldest segment or, if it has none, be removed.
func (t *Table) findDueAccount() *account {
	isOverTotal := t.totalBytes > t.maxTotalBytes
	if isOverTotal || t.sharedBytes > t.root.retention.maxBytes {
		var largest *account
		for _, a := range t.listAccountsWithPrefix(rootPath) {
			if (isOverTotal || !a.hasRetention) && (largest == nil || a.sizeBytes > largest.sizeBytes) {
				largest = a
			}
		}
		return largest
	}
	if t.header.Clock < t.nextEvictionAt {
		return nil
	}
	earliest := never
	for _, a := range t.accounts {
		expiry := t.getExpiry(a)
		if expiry <= t.header.Clock || t.isOverOwnBudget(a) {
			t.nextEvictionAt = 0
			return a
		}
		earliest = min(earliest, expiry)
	}
	t.nextEvictionAt = earliest
	return nil
}

// getExpiry returns when the oldest segment of a expires, or else a itself.
func (t *Table) getExpiry(a *account) time.Duration {
	switch {
	case a == t.administration:
		return never
	case len(a.segments) > 0:
		return a.segments[0].changedAt + t.getRetention(a).duration
	case a == t.root || a.hasRetention:
		return never
	default:
		return a.changedAt + t.getRetention(t.findParent(a)).duration
	}
}

func (t *Table) findParent(a *account) *account {
	covering := t.appendCoveringAccounts(make([]*account, 0, 4), a.path)
	return covering[len(covering)-2]
}

// dropSegments deletes the oldest segmentCount segments of a.
func (t *Table) dropSegments(a *account, segmentCount int) {
	for _, s := range a.segments[:segmentCount] {
		t.tx.Writes.DeleteRangeWithoutDigest(buildSegmentPrefix(nil, s.id), buildSegmentPrefix(nil, s.id+1))
	}
	t.forgetSegments(a, segmentCount)
}

func (t *Table) forgetSegments(a *account, segmentCount int) {
	for _, s := range a.segments[:segmentCount] {
		s.isRemoved, t.nextEvictionAt = true, 0
		t.markSegmentChanged(s)
		t.setAccountSize(a, a.sizeBytes-s.sizeBytes)
		if defect.IsEnabled(defect.ReadEvictedRevision) {
			s.last = a.dropped
		}
		t.raiseOldestPoint(a, s.last)
		a.changedAt = max(a.changedAt, s.changedAt)
	}
	a.segments = slices.Delete(a.segments, 0, segmentCount)
}

// removeAccount passes the oldest point of a to its parent, whose own retention has passed that point.
func (t *Table) removeAccount(a *account) {
	t.raiseOldestPoint(t.findParent(a), selectLater(a.dropped, a.purgedFile))
	index := t.findAccountIndex(a.path)
	t.accounts, a.isRemoved = slices.Delete(t.accounts, index, index+1), true
	delete(t.accountByPath, a.path)
	t.markChanged(a)
}
