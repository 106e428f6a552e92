package replica

import (
	"slices"
	"time"
)

// sliceInterval is the rest before each slice. It lets a backup that is slower than the primary keep up.
const sliceInterval = 2 * time.Millisecond

// slicePacer decides which entries perform a slice of the state machine's due work. Entries can commit
// faster than slices are applied, so a slice in each would build a backlog in front of every request.
type slicePacer struct {
	// unappliedIndexes are those of the entries with a slice, in order.
	unappliedIndexes []uint64
	// busyAt is the latest time at which a slice was proposed, or a committed one awaited its application
	// by the primary or by a majority. majorityBusyAt disregards the primary.
	busyAt, majorityBusyAt time.Duration
	// appliedIndexByID is from the heartbeat replies.
	appliedIndexByID map[uint64]uint64
}

func (p *slicePacer) recordProgress(now time.Duration, commitIndex, ownIndex, majorityIndex uint64) {
	p.unappliedIndexes = slices.DeleteFunc(p.unappliedIndexes, func(index uint64) bool {
		if index <= commitIndex {
			if p.busyAt = now; index > majorityIndex {
				p.majorityBusyAt = now
			}
		}
		return index <= min(ownIndex, majorityIndex)
	})
}

func (p *slicePacer) recordSlice(now time.Duration, index uint64) {
	p.unappliedIndexes, p.majorityBusyAt, p.busyAt = append(p.unappliedIndexes, index), now, now
}

// getNextSliceTime waits for the primary only for a bounded time, because
// the backups serve even while the primary's disk keeps it from applying.
func (p *slicePacer) getNextSliceTime() time.Duration {
	return min(p.busyAt+sliceInterval, p.majorityBusyAt+idleStampInterval)
}

func (c *Core) getMajorityAppliedIndex() uint64 {
	return c.GetMajorityValue(func(raftID uint64, isSelf bool) uint64 {
		if isSelf {
			return c.position.Index
		}
		return c.primary.pacer.appliedIndexByID[raftID]
	})
}

func (c *Core) isSliceAllowed() bool { return c.now >= c.primary.pacer.getNextSliceTime() }

// NextWakeup returns the time at which Flush must be called next.
func (c *Core) NextWakeup() time.Duration {
	wakeup := c.Node.NextWakeup()
	if c.primary != nil && c.position.HasDueWork && !c.isSliceAllowed() {
		return min(wakeup, c.primary.pacer.getNextSliceTime())
	}
	return wakeup
}
