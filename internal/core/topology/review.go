package topology

import (
	"cmp"
	"time"
)

const (
	// reviewInterval is the mean time between two reviews. It is random, so the children of a parent leave one at a
	// time, and each sees the numbers of children that the previous one has left.
	reviewInterval = 500 * time.Millisecond
	// idleTime is how long a former primary gets no children while another voter is as near. Without children it wins
	// the next election, so two voters take turns in repeated failovers, and no child moves.
	idleTime = 10 * time.Second
)

// improvementLimits are for a child whose own link is full, and to which every parent seems slow or far.
var improvementLimits = backoffLimits{
	minRepeated: time.Second, maxRepeated: 30 * time.Second, recurrenceTime: 5 * time.Second,
}

// reviewParent returns a candidate that is much faster or nearer than the healthy parent, or else one with at least two
// children fewer, or else the parent.
func (s *Selector) reviewParent(now time.Duration) *candidate {
	s.reviewAt = now + reviewInterval/2 + time.Duration(s.Random.Int64N(int64(reviewInterval)))
	// While the entries fill the links, a candidate is slow because it has children, and no longer once they have left.
	transferTime := s.transfers.getTransferTime(now)
	isAvailable := func(c *candidate) bool { return c.grade == gradeHealthy || transferTime > s.MaxDelay }
	better := s.findPreferred(now, func(c *candidate) bool {
		return s.isFaster(c, transferTime) || isAvailable(c) && c.rank < s.parent.rank
	})
	if better != nil && now >= s.improvement.endsAt {
		s.improvement.restart(now, improvementLimits)
		return better
	}
	return cmp.Or(s.findPreferred(now, func(c *candidate) bool {
		return isAvailable(c) && c.rank == s.parent.rank && now >= c.idleUntil &&
			c.status.ChildCount+1 < s.parent.status.ChildCount &&
			c.delay.mean <= s.parent.delay.mean+s.HeartbeatInterval/2 // Others may have left it for its delay.
	}), s.parent)
}

// isFaster also compares the time that the entries take from the parent with the time that they take from c to its
// children, so that no child adds to a link that is as full.
func (s *Selector) isFaster(c *candidate, transferTime time.Duration) bool {
	ownDelay, otherTransferTime := s.parent.delay.mean, time.Duration(c.status.ChildTransferTimeNs)
	return c.IsVoter == s.parent.IsVoter && c.delay.isValid() && s.parent.delay.isSlow() &&
		s.isMuchSlower(ownDelay, c.delay.mean) && s.isMuchSlower(ownDelay+transferTime, c.delay.mean+otherTransferTime)
}

// findPreferred returns the best working candidate other than the parent that is eligible, or nil.
func (s *Selector) findPreferred(now time.Duration, isEligible func(*candidate) bool) (best *candidate) {
	for _, c := range s.candidates {
		if c == s.parent || c.grade > gradeSlow || !isEligible(c) {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(c.grade, best.grade),
			comparePreference(c, best, now),
			cmp.Compare(c.status.ChildCount, best.status.ChildCount),
		) < 0 {
			best = c
		}
	}
	return best
}

// comparePreference orders two candidates of one grade by their rank, and puts a former primary last among equals.
func comparePreference(a, b *candidate, now time.Duration) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(max(a.idleUntil, now), max(b.idleUntil, now)))
}
