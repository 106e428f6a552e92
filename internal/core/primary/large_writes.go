package primary

import (
	"slices"
	"time"
)

const (
	// minLargeWindowBytes, which is one file of the maximum size, delays a small write by about one sync.
	minLargeWindowBytes = 256 << 10
	// unappliedWindowCount windows of large writes may wait for the applier of one voter.
	unappliedWindowCount = 3
	// largeEntryRetention is how long the large writes wait for a voter that applies none of them. Its clients then
	// move to other members.
	largeEntryRetention = 100 * time.Millisecond
	// ownPositionID, which is no Raft ID, stands for the primary.
	ownPositionID = 0
)

// applyBacklogs finds the voter with the most large writes to apply. The budget returns when the fastest voter has
// applied an entry, so large writes would otherwise queue in front of the small ones of every slower voter.
// See journal/decisions/large-write-window.md.
type applyBacklogs struct {
	// entries are the large ones of the last largeEntryRetention, in order. expiredIndex is that of the one before.
	entries      []largeEntry
	expiredIndex uint64
	positionByID map[uint64]applyPosition
}

type largeEntry struct {
	index      uint64
	sizeBytes  int
	proposedAt time.Duration
}

// applyPosition has the voter's own commit index, so its distance from the primary counts as no backlog.
type applyPosition struct{ appliedIndex, commitIndex uint64 }

func (b *applyBacklogs) expireEntries(now time.Duration) {
	count := 0
	for ; count < len(b.entries) && now-b.entries[count].proposedAt > largeEntryRetention; count++ {
		b.expiredIndex = b.entries[count].index
	}
	b.entries = slices.Delete(b.entries, 0, count)
}

// getMaxBytes disregards the voters that have not applied an expired entry.
func (b *applyBacklogs) getMaxBytes() (maxBytes int) {
	for _, position := range b.positionByID {
		backlogBytes := 0
		for _, entry := range b.entries {
			if position.appliedIndex < entry.index && entry.index <= position.commitIndex {
				backlogBytes += entry.sizeBytes
			}
		}
		if position.appliedIndex >= b.expiredIndex {
			maxBytes = max(maxBytes, backlogBytes)
		}
	}
	return maxBytes
}

// getLargeLimitBytes returns the window of the large writes. Unlike the budget it allows no queue, in which every small
// write would wait too.
func (a *admission) getLargeLimitBytes() int {
	windowBytes := min(a.budget.GetLimitBytes(), max(a.budget.GetQueuelessBytes(), minLargeWindowBytes))
	if a.isTreeLate || a.backlogs.getMaxBytes() >= unappliedWindowCount*max(windowBytes, minLargeWindowBytes) {
		return 0
	}
	return windowBytes
}
