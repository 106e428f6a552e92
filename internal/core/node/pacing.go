package node

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// A wake-up and a packet cost more than the request that they carry. Under load the driver therefore polls its clients
// once per interval, and takes all that they have sent meanwhile. That is the only timer that a request waits for: a
// peer's message and a completion start a round at once. Two conditions define load, and keep the delay away from the
// clients whose throughput it would bound. See journal/decisions/one-loop-one-timer.md.
const (
	// DefaultPollInterval is the default of Node.PollInterval.
	DefaultPollInterval = 2 * time.Millisecond
	// minPacedConnectionCount applies to the busiest gateway. Fewer clients probably wait for each reply before the
	// next request.
	minPacedConnectionCount = 128
	// Polls are paced while requests have arrived in len(requestTimes) rounds within loadWindow.
	loadWindow = 64 * time.Millisecond
	// pacedLoadWindow replaces loadWindow while a read index is late, because those rounds are then rarer.
	pacedLoadWindow = 3 * loadWindow
	// congestedPollInterval is the longest time between two polls while a read index is late.
	congestedPollInterval = 8 * time.Millisecond
)

// loadMeter is a ring of the times of the latest requests. nextIndex has the oldest.
type loadMeter struct {
	requestTimes [16]time.Duration
	nextIndex    int
	latestTime   time.Duration
}

func (m *loadMeter) recordRequest(now time.Duration) {
	m.requestTimes[m.nextIndex], m.latestTime = now, now
	m.nextIndex = (m.nextIndex + 1) % len(m.requestTimes)
}

// recordRound is recordRequest for only the first request of a round.
func (m *loadMeter) recordRound(now time.Duration) {
	if now != m.latestTime {
		m.recordRequest(now)
	}
}

func (m *loadMeter) isLoaded(now, window time.Duration) bool {
	oldest := m.requestTimes[m.nextIndex]
	return oldest != 0 && now-oldest <= window
}

// deferredMessage is a message that no request waits for. Under load it shares the frame of the next other message to
// its peer, or leaves after the next poll.
type deferredMessage struct {
	peer string
	body *peerwire.PeerMessage
}

// IsPaced reports whether the clients wait for BeginPoll. Otherwise their input starts a round. An election is never
// delayed.
func (n *Node) IsPaced() bool { return n.isPaced }

func (n *Node) updatePacing() {
	window := loadWindow
	if n.isPaced && n.router.IsReadIndexLate(n.now) {
		window = pacedLoadWindow
	}
	n.isPaced = n.PollInterval > 0 && n.load.isLoaded(n.now, window) && n.view.Primary != "" &&
		n.replica != nil && n.getBusiestConnectionCount() >= minPacedConnectionCount
}

func (n *Node) getBusiestConnectionCount() uint32 {
	if core := n.Core(); core != nil {
		return core.MaxConnectionCount()
	}
	return n.replica.connectionCount
}

// BeginPoll reports whether the driver takes the input of its clients before the next round. A poll may be a quarter
// of the interval early or late, so that it usually shares the wake-up and the frames of another input.
func (n *Node) BeginPoll(now time.Duration) bool {
	if n.isPaced && now < n.getEarliestPollTime(now) {
		return false
	}
	n.polledAt, n.hasPolled = now, true
	return true
}

// getEarliestPollTime is later while a read index is late. A queue on a link or in a peer thus makes the frames between
// the members fewer and larger, and the next poll shares the wake-up of the reply.
// See journal/measurements/packet-counts.md.
func (n *Node) getEarliestPollTime(now time.Duration) time.Duration {
	delay := n.PollInterval * 3 / 4
	if n.router.IsReadIndexLate(now) {
		delay = max(delay, congestedPollInterval)
	}
	return n.polledAt + delay
}

func (n *Node) getPollDeadline() time.Duration {
	return max(n.polledAt+n.PollInterval*5/4, n.getEarliestPollTime(n.now))
}

func (n *Node) sendToPeer(peer string, message *peerwire.PeerMessage) {
	if n.isPaced && n.Core() != nil && n.Core().IsDeferrable(message) {
		n.deferred = append(n.deferred, deferredMessage{peer, message})
		return
	}
	n.effects.Send(peer, message)
	if !slices.Contains(n.contactedPeers, peer) {
		n.contactedPeers = append(n.contactedPeers, peer)
	}
}

// sendDeferred ends a round.
func (n *Node) sendDeferred() {
	n.deferred = slices.DeleteFunc(n.deferred, func(message deferredMessage) bool {
		isDue := n.hasPolled || !n.isPaced || slices.Contains(n.contactedPeers, message.peer)
		if isDue {
			n.effects.Send(message.peer, message.body)
		}
		return isDue
	})
	n.hasPolled, n.contactedPeers = false, n.contactedPeers[:0]
}
