package replica

import "time"

// sliceInterval is the rest before each slice. It lets a backup that is slower than the primary keep up.
const sliceInterval = 2 * time.Millisecond

// slicePacer decides which entries perform a slice of the state machine's due work. Entries can commit
// faster than slices are applied, so a slice in each would build a backlog in front of every request.
type slicePacer struct {
	// unappliedIndexes are those of the entries with a slice, in order.
	unappliedIndexes []uint64
	// busyAt is the latest time at which a slice was proposed, or was committed and not known to be applied.
	proposedAt, busyAt time.Duration
}

func (p *slicePacer) recordProgress(now time.Duration, commitIndex, appliedIndex uint64) {
	if len(p.unappliedIndexes) > 0 && p.unappliedIndexes[0] <= commitIndex {
		p.busyAt = now
	}
	for len(p.unappliedIndexes) > 0 && p.unappliedIndexes[0] <= appliedIndex {
		p.unappliedIndexes = p.unappliedIndexes[1:]
	}
}

func (p *slicePacer) recordSlice(now time.Duration, index uint64) {
	p.unappliedIndexes, p.proposedAt, p.busyAt = append(p.unappliedIndexes, index), now, now
}

// getNextSliceTime is bounded, because the backups serve even while the primary's disk keeps it from applying.
func (p *slicePacer) getNextSliceTime() time.Duration {
	return min(p.busyAt+sliceInterval, p.proposedAt+idleStampInterval)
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
