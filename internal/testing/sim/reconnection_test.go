package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// No reset reaches the client, so only the timeout of a handshake lets it dial that replica again.
func TestSessionSurvivesAPowerLossDuringItsHandshakes(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		c := s.addClientWithSession(wire.DefaultSessionLease)
		sessionID := c.session.id
		for _, h := range hosts {
			h.kill()
			h.start()
			s.pause(&h.process.tasks)
		}
		for _, h := range hosts {
			s.stopWhen("the client dials "+h.name, func() bool { return len(h.process.connections) > 0 })
		}
		cutPowerOfHosts(hosts...)
		s.runFor(5 * time.Second)
		startHosts(hosts...)
		s.runFor(wire.GracePeriod)
		s.requireTrue(c.isValid(sessionID), "the session is safe")
	})
}

// A dial that timed out would lose its position in the listener's queue.
func TestHandshakeWaitsInAQueueForALease(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		for _, h := range hosts {
			s.schedule(nil, wire.DefaultSessionLease, s.pause(&h.process.tasks))
		}
		s.requireSuccess(s.addClient().startCall(s.newPutRequest(filePaths[0]), progressTimeout, func(*operation) {}))
		s.requireTrue(s.result.Coverage[stateDialed] <= len(hosts), "no replica is dialed twice")
	})
}

// runWithConnectionBacklog reports a backlog at the listener of every replica for duration.
func (s *simulation) runWithConnectionBacklog(duration time.Duration) {
	const reportInterval = 100 * time.Millisecond
	for range duration / reportInterval {
		for _, h := range s.hosts {
			if h.getEngine() != nil {
				h.postToCore(func(core *replica.Core) { core.Proposer().ReportConnectionBacklog() })
			}
		}
		s.runFor(reportInterval)
	}
}

// runFailoversWithConnectionBacklog restarts the primary every 3 s for duration.
func (s *simulation) runFailoversWithConnectionBacklog(duration time.Duration) {
	const restartInterval = 3 * time.Second
	for range duration / restartInterval {
		primary := s.findPrimary()
		primary.kill()
		primary.start()
		s.runWithConnectionBacklog(restartInterval)
	}
}

// The paused client stands for one whose connection waits in a backlog. No failover is long enough to extend its lease.
func TestSessionSurvivesABacklogDuringShortFailovers(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		c := s.addClientWithSession(wire.DefaultSessionLease)
		sessionID, resume := c.session.id, s.pause(&c.tasks)
		s.runFailoversWithConnectionBacklog(wire.GracePeriod)
		resume()
		s.runFailoversWithConnectionBacklog(wire.DefaultSessionLease / 2)
		s.requireTrue(c.isValid(sessionID), "the session is safe")
	})
}

// A serves the clients, while B and C alternate as the primary. After each kill, all clients dial a standby connection.
func TestRedundantDialsDuringFailoversDelayNoExpiry(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		const restartDelay, failoverCount = time.Second, 5
		chosen := newSettings(3)
		chosen.firstHostPriority, chosen.cachesWholeLog, chosen.usesTLS, chosen.clientWeight = -1, true, true, 20
		s.startHealthyCell(chosen)
		f := s.startFleet(time.Second)
		for _, h := range s.hosts[1:] {
			h.cpu.coreCount = 0.3
		}
		runFailovers := func(count int) {
			for range count {
				killed := s.findPrimary()
				killed.kill()
				s.schedule(nil, restartDelay, killed.start)
				s.runFor(killInterval)
			}
		}
		runFailovers(2)
		crashed := s.addClientWithSession(wire.DefaultSessionLease)
		crashed.crash()
		runFailovers(failoverCount)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired")
		s.requireTrue(len(s.model.sessions) == len(f.clients), "every other client has a session")
		s.requireNever(stateJeopardy)
	})
}

// Clients that no member serves are in this backlog, and the cell cannot distinguish their sessions from the crashed one.
func TestCrashedSessionExpiresDuringFailoversWithABacklog(t *testing.T) {
	const lease, tolerance = wire.DefaultSessionLease, 6 * time.Second
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		crashed := s.addClientWithSession(lease)
		crashed.crash()
		s.runFailoversWithConnectionBacklog(4*lease + tolerance)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired after four leases")
	})
}

func TestBacklogWithoutARecentFailoverDelaysNoExpiry(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		crashed := s.addClientWithSession(wire.DefaultSessionLease)
		s.runWithConnectionBacklog(wire.GracePeriod + primary.MinBacklogDelay)
		crashed.crash()
		s.runWithConnectionBacklog(maxTakeoverTime)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the session has expired")
	})
}
