package topology

import (
	"time"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

const (
	// delayWindow is the time of which a delay meter takes the maximum, because stalls set the p99.
	delayWindow = 200 * time.Millisecond
	// delayWindowCount is the time constant of the mean, and the number of windows before that is valid.
	delayWindowCount = 5
	// minSlowWindowCount consecutive windows make a candidate slow. The means of equally slow ones differ briefly.
	minSlowWindowCount = 7
	// A sample counts as at most twice the mean plus maxDelayIncrease, so that one stall makes no candidate slow.
	maxDelayIncrease = 40 * time.Millisecond
	// maxDelay bounds the mean, and with it the timeouts of a candidate.
	maxDelay = 200 * time.Millisecond
)

// slownessLimits bound the time for which a slow candidate gets no children back. One with a narrow link is slow only
// while it has some.
var slownessLimits = backoffLimits{
	first: 10 * time.Second, maxRepeated: 5 * time.Minute, recurrenceTime: 10 * time.Second,
}

// delayMeter measures how much later than the first contact a candidate reports each confirmed index. That includes its
// links in both directions, its loop and its applier, and needs no messages.
type delayMeter struct {
	windowMaximum, mean time.Duration
	windowCount         int
	// slowWindowCount counts the latest windows after which mean was much longer than that of another candidate.
	slowWindowCount int
}

func (m *delayMeter) finishWindow() {
	m.windowCount = min(m.windowCount+1, delayWindowCount)
	m.mean += (min(m.windowMaximum, 2*m.mean+maxDelayIncrease, maxDelay) - m.mean) / time.Duration(m.windowCount)
}

func (m *delayMeter) isValid() bool { return m.windowCount == delayWindowCount }

func (m *delayMeter) isSlow() bool { return m.slowWindowCount >= minSlowWindowCount }

// measureDelays takes the highest index that a contact has confirmed.
func (s *Selector) measureDelays(now time.Duration, bestIndex uint64) {
	measuredAt := min(now, s.selectedAt+s.HeartbeatInterval) // A longer gap is a stall of this subscriber.
	s.selectedAt = now
	for _, c := range s.candidates {
		if c.targetIndex != 0 {
			delay := measuredAt - c.targetSetAt
			if c != s.parent {
				delay -= s.HeartbeatInterval // Only the parent reports each index at once.
			}
			c.delay.windowMaximum = max(c.delay.windowMaximum, delay)
		}
		if index := c.status.GetConfirmed().GetIndex(); index >= bestIndex {
			c.targetIndex, c.targetSetAt = 0, now
		} else if index >= c.targetIndex {
			c.targetIndex, c.targetSetAt = bestIndex, now
		}
	}
	if now-s.windowStartedAt < delayWindow || bestIndex == s.windowStartIndex {
		return
	}
	s.windowStartedAt, s.windowStartIndex = now, bestIndex
	for _, c := range s.candidates {
		if c.status.GetAcceptsChildren() && c.Name != s.primary {
			c.delay.finishWindow()
			c.delay.windowMaximum = 0
		} else {
			c.delay = delayMeter{}
		}
	}
	for _, c := range s.candidates {
		if c.delay.isValid() && s.isMuchSlower(c.delay.mean, s.findLeastDelay(c)) {
			c.delay.slowWindowCount++
		} else {
			c.delay.slowWindowCount = 0
		}
		if c.delay.isSlow() {
			c.slowness.restart(now, slownessLimits)
		}
	}
}

// findLeastDelay returns the least valid mean among the candidates with the role of reference, or 0. A relay is one hop
// behind the voters and serves more clients, so a comparison with them would move all children to the voters.
func (s *Selector) findLeastDelay(reference *candidate) (leastDelay time.Duration) {
	isFound := false
	for _, c := range s.candidates {
		if c.IsVoter == reference.IsVoter && c.delay.isValid() && (!isFound || c.delay.mean < leastDelay) {
			leastDelay, isFound = c.delay.mean, true
		}
	}
	return leastDelay
}

// isMuchSlower allows for the error of a mean: a stall of a contact is known only to within one heartbeat interval.
func (s *Selector) isMuchSlower(delay, reference time.Duration) bool {
	return distance.IsMuchSlower(delay, reference+min(reference, s.HeartbeatInterval))
}
