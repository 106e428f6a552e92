package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// countMessages returns the number of messages between replicas that isSelected matches during duration.
func (s *simulation) countMessages(isSelected messageFilter, duration time.Duration) (messageCount int) {
	stop := s.dropMessages(func(message *peerwire.PeerMessage) bool {
		if isSelected(message) {
			messageCount++
		}
		return false
	}, nil)
	s.runFor(duration)
	stop()
	return messageCount
}

// measureSilentFailover pauses the primary while it serves reads, and returns the time until another is elected.
func (s *simulation) measureSilentFailover() time.Duration {
	silent := s.findPrimary()
	for range 10 {
		s.measureReadLatency(silent)
	}
	pausedAt, resume := s.now, s.pause(&silent.process.tasks)
	s.stopWhen("a successor is elected", func() bool {
		return slices.ContainsFunc(s.hosts, func(h *host) bool { return h != silent && h.isPrimary() })
	})
	resume()
	return s.now - pausedAt
}

func TestStallsOfAStablePrimaryCauseNoElection(t *testing.T) {
	for _, linkLatency := range []time.Duration{time.Millisecond, 40 * time.Millisecond} {
		chosen := newSettings(5)
		chosen.linkLatency = linkLatency
		runScriptWithoutTransfers(t, chosen, func(s *simulation, hosts []*host) {
			s.writeFile(hosts[1])
			term := hosts[0].getEngine().core.Term()
			for stallCount := range 20 {
				if s.runFor(317 * time.Millisecond); stallCount%2 == 0 {
					s.measureReadLatency(hosts[1])
				}
				resume := s.pause(&hosts[0].process.tasks)
				s.runFor(150 * time.Millisecond)
				resume()
			}
			s.writeFile(hosts[1])
			s.requireTrue(hosts[1].getEngine().core.Term() == term, "the term is unchanged")
		})
	}
}

func TestRepeatedSilenceIsDetectedAtTheShortestTimeout(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.writeFile(hosts[0])
		const electionTime = 10 * time.Millisecond
		s.requireTrue(s.measureSilentFailover() < 3*s.timing.SilenceTimeout+electionTime, "the first failover takes three timeouts")
		for range 3 {
			s.runFor(3 * time.Second)
			s.requireTrue(s.measureSilentFailover() < s.timing.SilenceTimeout+electionTime, "the next takes one")
		}
	})
}

// The stall stands for the replies with which a new primary answers the backlog of its own clients.
func TestBacklogOfANewPrimaryCausesNoElection(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.startHealthyCell(newFleetSettings(60_000, 60))
		s.writeFile(s.findPrimary())
		s.startFleet(workerInterval)
		s.measureSilentFailover()
		s.runFor(20 * time.Millisecond)
		primary := s.findPrimary()
		term := primary.getEngine().core.Term()
		primary.link.idleAt = s.now + 3*s.timing.SilenceTimeout
		s.runFor(2 * time.Second)
		s.requireTrue(primary.isPrimary() && primary.getEngine().core.Term() == term, "the term is unchanged")
		s.requireWithin(2*s.timing.SilenceTimeout, s.measureSilentFailover(), "the next failover")
	})
}

func TestIdleCellSendsFewHeartbeats(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		s.addClientWithSession(wire.DefaultSessionLease)
		s.requireTrue(s.countMessages(isHeartbeat, 10*time.Second) < 2*10*22, "each backup gets about 20 heartbeats a second")
	})
}

func TestRenewalsOfIdleClientsShareEntries(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, _ []*host) {
		for range 30 {
			s.addClientWithSession(wire.MinSessionLease)
		}
		firstIndex := s.log.getLastIndex()
		s.runUntil(3*time.Second, func() bool {
			return slices.ContainsFunc(s.clients, func(c *client) bool { return c.session == nil || !c.isValid(c.session.id) })
		})
		for _, c := range s.clients {
			s.requireTrue(c.session != nil && c.isValid(c.session.id), "no session enters jeopardy")
		}
		s.requireTrue(s.log.getLastIndex()-firstIndex <= 35, "270 renewals take about 10 entries a second")
	})
}

func TestRestartedReplicaVotesWithinASecond(t *testing.T) {
	chosen := newSettings(3)
	chosen.linkLatency = 40 * time.Millisecond
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		restarted := hosts[1]
		restarted.kill()
		s.writeFile(hosts[0])
		s.runFor(time.Second)
		restarted.start()
		s.requireTrue(s.runUntil(time.Second, func() bool {
			return restarted.getEngine() != nil && restarted.getEngine().core.IsCaughtUp()
		}), "the replica of an idle cell catches up")
	})
}

// raiseRoundTrip makes the cell measure a round trip of 2*linkLatency, without an election.
func (s *simulation) raiseRoundTrip(linkLatency time.Duration) {
	for s.keepsMessageOrder = true; s.linkLatency < linkLatency; s.runFor(200 * time.Millisecond) {
		s.linkLatency = min(s.linkLatency+10*time.Millisecond, linkLatency)
	}
	s.runFor(2 * time.Second)
}

// The cause of the failure of seed 11 of TestFlowControl/paused. The first campaign fails on the full links.
func TestRoundTripOfADrainedQueueDelaysNoElection(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, _ []*host) {
		linkLatency := s.linkLatency
		s.raiseRoundTrip(400 * time.Millisecond)
		s.findPrimary().cutPower()
		requestCount := 0
		resumeVotes := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			isRequest := hasRaftType(message, raftpb.MsgVote)
			if isRequest {
				requestCount++
			}
			return isRequest
		}, nil)
		s.stopWhen("a candidate requests votes", func() bool { return requestCount > 0 })
		s.runFor(pollInterval)
		resumeVotes()
		s.linkLatency = linkLatency
		s.requireTrue(s.runUntil(1500*time.Millisecond, func() bool { return s.findPrimary() != nil }), "a successor is elected")
	})
}

func TestElectionOnSlowLinksOrDisksTakesOneTerm(t *testing.T) {
	for _, latency := range []struct{ link, write time.Duration }{{400 * time.Millisecond, 0}, {40 * time.Millisecond, 150 * time.Millisecond}} {
		for _, drainsQueue := range []bool{false, true} {
			runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
				linkLatency := s.linkLatency
				for _, h := range hosts {
					h.extraWriteLatency = latency.write
				}
				for range 10 {
					s.writeFile(hosts[0])
				}
				s.raiseRoundTrip(latency.link)
				primary := s.findPrimary()
				term := primary.getEngine().core.Term()
				if primary.cutPower(); drainsQueue {
					s.linkLatency = linkLatency
				}
				s.stopWhen("a successor is elected", func() bool { return s.findPrimary() != nil })
				s.runFor(2 * time.Second)
				s.requireTrue(s.findPrimary() != nil && s.findPrimary().getEngine().core.Term() == term+1, "the first candidate wins")
				s.linkLatency = linkLatency
			})
		}
	}
}
