package node

import "time"

// A wake-up and a packet cost more than the request that they carry. Under load the driver therefore starts at most one
// round per interval, which serves all that has arrived meanwhile. Two conditions define load, and keep the delay away
// from the clients whose throughput it would bound. See journal/rounds.md.
const (
	// DefaultRoundInterval is the default argument of NextRound.
	DefaultRoundInterval = 2 * time.Millisecond
	// minPacedConnectionCount applies to the busiest gateway. Fewer clients probably wait for each reply before the next request.
	minPacedConnectionCount = 128
	// Rounds are paced while requests have arrived in len(requestTimes) rounds within loadWindow.
	loadWindow = 64 * time.Millisecond
)

// loadMeter is a ring of the times of the latest rounds with a new request. nextIndex has the oldest.
type loadMeter struct {
	requestTimes [16]time.Duration
	nextIndex    int
	latestTime   time.Duration
}

func (m *loadMeter) recordRequest(now time.Duration) {
	if now != m.latestTime {
		m.requestTimes[m.nextIndex], m.latestTime = now, now
		m.nextIndex = (m.nextIndex + 1) % len(m.requestTimes)
	}
}

// NextRound returns the earliest time for the next round. An election is never delayed.
func (n *Node) NextRound(interval time.Duration) time.Duration {
	oldest := n.load.requestTimes[n.load.nextIndex]
	if oldest == 0 || n.now-oldest > loadWindow || n.view.Primary == "" || n.Core().MaxConnectionCount() < minPacedConnectionCount {
		return n.now
	}
	return n.now + interval
}
