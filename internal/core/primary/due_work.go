package primary

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state"
)

const (
	// sliceInterval is the idle time before each slice.
	sliceInterval = 2 * time.Millisecond
	// targetSliceDuration is how long the primary may need to apply an enlarged slice, for which other requests wait.
	targetSliceDuration = 6 * time.Millisecond
	// A second slice follows an unapplied one after slicePeriod, so a slow commit does not leave the appliers idle.
	slicePeriod = 2 * targetSliceDuration
	// maxTimelyBudgetCount bounds the slices of a backlog that is not late.
	maxTimelyBudgetCount = 8

	// The time of a takeover is a promise, so its lateness overrides the pacing. The pause shrinks to nothing at
	// maxPausedLateness. For each second of lateness, the slices have at least one budget in each lateBudgetInterval.
	// A budget moves 200 shards, so the shards of a third of a million are 2 s late at most, if the appliers keep up.
	maxPausedLateness  = 2 * time.Second
	lateBudgetInterval = 4 * time.Millisecond
)

// slicePacer decides which entries perform a slice of the state machine's due work. Entries can commit
// faster than slices are applied, so a slice in each would build a backlog in front of every request.
type slicePacer struct {
	// unappliedIndexes are those of the entries with a slice, in order.
	unappliedIndexes []uint64
	// lastCommittedIndex is that of the last committed entry with a slice.
	lastCommittedIndex uint64
	// busyAt is the latest time at which a slice was proposed, or a committed one awaited its application
	// by the primary or by a majority. majorityBusyAt disregards the primary.
	proposedAt, busyAt, majorityBusyAt time.Duration
	// appliedIndexByID is from the heartbeat replies.
	appliedIndexByID map[uint64]uint64
}

func (p *slicePacer) recordProgress(now time.Duration, commitIndex, ownIndex, majorityIndex uint64) {
	p.unappliedIndexes = slices.DeleteFunc(p.unappliedIndexes, func(index uint64) bool {
		if index <= commitIndex {
			p.busyAt, p.lastCommittedIndex = now, index
			if index > majorityIndex {
				p.majorityBusyAt = now
			}
		}
		return index <= min(ownIndex, majorityIndex)
	})
}

func (p *slicePacer) recordSlice(now time.Duration, index uint64) {
	p.unappliedIndexes = append(p.unappliedIndexes, index)
	p.proposedAt, p.majorityBusyAt, p.busyAt = now, now, now
}

// getNextSliceTime waits for the primary only for a bounded time, because
// the backups serve even while the primary's disk keeps it from applying.
func (p *slicePacer) getNextSliceTime() time.Duration {
	dueAt := min(p.busyAt+sliceInterval, p.majorityBusyAt+idleStampInterval)
	if len(p.unappliedIndexes) <= 1 {
		dueAt = min(dueAt, p.proposedAt+slicePeriod)
	}
	return dueAt
}

// sliceSizer enlarges the slices while a backlog lasts. Each slice waits for a commit and for the backups, so small
// ones leave the appliers idle for most of the time.
type sliceSizer struct {
	// extraBudgets is the least logwire.Entry.ExtraExpiryBudgets. The latest slice has proposedBudgets.
	extraBudgets, proposedBudgets uint32
	// The slice at index was committed at committedAt. isApplying is set until the primary has applied it.
	index       uint64
	committedAt time.Duration
	isApplying  bool
}

// recordProgress takes the index of the last committed slice, and the primary's own position.
func (s *sliceSizer) recordProgress(now time.Duration, sliceIndex uint64, applied state.Position) {
	if !s.isApplying && sliceIndex > s.index {
		s.index, s.committedAt, s.isApplying = sliceIndex, now, true
	}
	if !s.isApplying || applied.Index < s.index {
		return
	}
	s.isApplying = false
	budgetCount := int64(1 + max(s.extraBudgets, s.proposedBudgets))
	fittingCount := budgetCount * int64(targetSliceDuration) / int64(max(now-s.committedAt, 1))
	if !applied.HasDueWork {
		fittingCount = 1
	}
	s.extraBudgets = uint32(min(max(fittingCount, 1), budgetCount+1, maxTimelyBudgetCount) - 1)
}

// latenessMeter measures for how long the locks of an expired session have awaited their release.
type latenessMeter struct {
	// expiredAt is on the lease clock, and is 0 without such a session.
	expiredAt, lateness time.Duration
}

func (m *latenessMeter) recordProgress(applied state.Position) {
	switch {
	case !applied.IsRemovingLargeSession:
		m.expiredAt = applied.ExpiredAt
	case m.expiredAt == 0: // The state keeps no deadline of a session whose removal has begun.
		m.expiredAt = cmp.Or(applied.ExpiredAt, applied.LeaseClock)
	}
	m.lateness = applied.LeaseClock - cmp.Or(m.expiredAt, applied.LeaseClock)
}

// getExtraExpiryBudgets returns logwire.Entry.ExtraExpiryBudgets for a slice that is proposed now. The least rate of
// late work depends neither on the latency of a commit, nor on stalls of the primary, which shrink the sizer's slices.
func (p *Proposer) getExtraExpiryBudgets() uint32 {
	elapsed := min(p.now-p.term.pacer.proposedAt, idleStampInterval)
	lateCount := float64(elapsed) / float64(lateBudgetInterval) * p.term.expiries.lateness.Seconds()
	return max(p.term.sizer.extraBudgets, uint32(min(lateCount, state.MaxExtraExpiryBudgets)))
}

func (p *Proposer) getAppliedIndex(raftID uint64, isSelf bool) uint64 {
	if isSelf {
		return p.position.Index
	}
	return p.term.pacer.appliedIndexByID[raftID]
}

// GetBulkPause returns the time by which the primary delays each slice of due work and each command of the planner.
// That is the mean lag of the appliers for which the clients wait, so the bulk work slows to their rate,
// unless takeovers are late. See journal/decisions/mass-takeover.md.
func (p *Proposer) GetBulkPause() time.Duration {
	if p.term == nil || defect.IsEnabled(defect.OmitBulkPause) {
		return 0
	}
	fraction := max(1-p.term.expiries.lateness.Seconds()/maxPausedLateness.Seconds(), 0)
	return time.Duration(fraction * float64(p.term.loads.getMeanApplyLag()))
}

func (p *Proposer) getNextSliceTime() time.Duration {
	return p.term.pacer.getNextSliceTime() + p.GetBulkPause()
}

func (p *Proposer) isSliceAllowed() bool { return p.now >= p.getNextSliceTime() }
