package sim

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The reference load has 6,000 workers, each with an operation every workerInterval.
const (
	referenceWorkerCount = 6000
	workerInterval       = 293 * time.Millisecond
	mutationShare        = 0.27
)

// fleet is an open-loop load. Each of its clients has a session and a watch.
type fleet struct {
	simulation   *simulation
	clients      []*client
	meanInterval time.Duration
	pendingCount int
	// latencies are those of the operations that have completed since the last report, except on limited links.
	latencies []time.Duration
}

// newFleetSettings describes five replicas behind packetsPerSecond, for clientCount clients that stand for the reference fleet.
func newFleetSettings(packetsPerSecond, clientCount int) settings {
	chosen := newSettings(5)
	chosen.linkLatency, chosen.cachesWholeLog = time.Millisecond, true
	chosen.replicaLink = linkLimit{packetsPerSecond: packetsPerSecond, maxQueueDelay: 200 * time.Millisecond}
	chosen.clientWeight = referenceWorkerCount / clientCount
	return chosen
}

// startFleet returns once the clients have their connections, and starts the load.
func (s *simulation) startFleet(meanInterval time.Duration) *fleet {
	const startPeriod = 8 * time.Second
	f := &fleet{simulation: s, meanInterval: meanInterval}
	for range referenceWorkerCount / s.clientWeight {
		c := s.addClient()
		f.clients = append(f.clients, c)
		s.schedule(nil, s.drawDuration(0, startPeriod/2), func() {
			c.createSession(wire.DefaultSessionLease, func() {
				c.startCall(newWatchRequest(&wire.Watch{Path: "/configuration"}), unlimitedTimeout, func(*operation) {})
			})
		})
		s.schedule(nil, startPeriod, func() { f.scheduleOperation(c) })
	}
	s.runFor(startPeriod)
	s.requireTrue(len(s.model.sessions) == len(f.clients), "every client has a session")
	return f
}

func (f *fleet) scheduleOperation(c *client) {
	s := f.simulation
	s.schedule(&c.tasks, time.Duration(s.random.ExpFloat64()*float64(f.meanInterval)), func() {
		done := func(op *operation) {
			s.requireTrue(op.outcome == clientcore.Succeeded || op.response.Error.GetCode() == wire.Code_NOT_FOUND, "no operation fails")
			f.pendingCount--
			if c.link.packetsPerSecond == 0 {
				f.latencies = append(f.latencies, s.now-op.invokedAt)
			}
		}
		s.requireNever(stateJeopardy)
		s.requireTrue(c.session != nil, "every client has a session")
		if f.pendingCount++; s.drawBool(mutationShare) {
			c.startSessionCall(s.newPutRequest(filePaths[0]), unlimitedTimeout, done)
		} else {
			c.startCall(newGetRequest(filePaths[0]), unlimitedTimeout, done)
		}
		f.scheduleOperation(c)
	})
}

// measure runs for duration, and returns how many operations have completed meanwhile, and their p99.
func (f *fleet) measure(duration time.Duration) (completedCount int, p99 time.Duration) {
	s := f.simulation
	f.latencies = []time.Duration{0}
	s.runFor(duration)
	slices.Sort(f.latencies)
	completedCount, p99 = len(f.latencies)-1, f.latencies[len(f.latencies)*99/100]
	s.tracef("fleet", "%d completed, %d pending, p99 %v, %d dials, %d primaries", completedCount, f.pendingCount, p99,
		s.result.Coverage[stateDialed], s.result.Coverage["became primary"])
	return completedCount, p99
}
