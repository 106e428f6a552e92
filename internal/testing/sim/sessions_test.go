package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// With two replicas stopped, each restart of the primary is a cold start, which must not extend the leases either.
func TestCrashedSessionExpiresWhileFailoversContinue(t *testing.T) {
	const restartInterval, maxRestartCount = 5 * time.Second, 3
	for _, stoppedCount := range []int{0, 2} {
		t.Run(fmt.Sprint(stoppedCount, " stopped"), func(t *testing.T) {
			runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
				cutPowerOfHosts(hosts[len(hosts)-stoppedCount:]...)
				healthyID := s.addClientWithSession(wire.DefaultSessionLease).session.id
				crashed := s.addClientWithSession(wire.DefaultSessionLease)
				crashed.crash()
				for range maxRestartCount {
					primary := s.findPrimary()
					primary.kill()
					primary.start()
					s.runFor(restartInterval)
				}
				s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the crashed client's session has expired")
				s.requireTrue(s.model.findSession(healthyID) != nil, "the healthy client's session is alive")
			})
		})
	}
}

// The successor was absent while the cell served, and becomes the primary before it applies a new entry.
func TestAbsenceOfTheSuccessorExtendsNoLease(t *testing.T) {
	const absence = wire.DefaultSessionLease / 2
	for name, beginAbsence := range map[string]func(*simulation, *host) (end func()){
		"restart":   func(_ *simulation, h *host) func() { h.kill(); return h.start },
		"pause":     func(s *simulation, h *host) func() { return s.pause(&h.process.tasks) },
		"partition": func(s *simulation, h *host) func() { return s.network.addRule(newPartition(h)) },
	} {
		t.Run(name, func(t *testing.T) {
			chosen := newSettings(3)
			chosen.cachesWholeLog = true // After a partial read of the log, the library offers no entry until the applier resumes.
			runScript(t, chosen, func(s *simulation, hosts []*host) {
				primary, successor := hosts[0], hosts[1]
				crashed := s.addClientWithSession(wire.DefaultSessionLease)
				// The first session of an idle cell is extended at once, and again only after a renewal.
				s.runFor(wire.DefaultSessionLease / 2)
				crashed.crash()
				endAbsence := beginAbsence(s, successor)
				s.runFor(absence)
				endAbsence()
				resumeApplier := s.pause(&successor.applier)
				transfer := &consensus.Administration{Request: &wire.Administer{Action: wire.Administer_TRANSFER_PRIMARY, Name: successor.name}}
				for attempt := 0; !successor.isPrimary(); attempt++ {
					s.requireTrue(attempt < 2000, "the transfer succeeds")
					primary.postToCore(func(core *replica.Core) {
						if core.IsPrimary() {
							core.Node.Administer(transfer)
						}
					})
					s.runFor(time.Millisecond)
				}
				resumeApplier()
				s.runFor(wire.DefaultSessionLease - absence + time.Second)
				s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the crashed client's session has expired")
			})
		})
	}
}

// The backups keep committing and serving, so the primary must not take its own delay for an outage.
func TestSlowPrimaryExtendsNoLease(t *testing.T) {
	const delay = wire.DefaultSessionLease / 4
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		crashed := s.addClientWithSession(wire.DefaultSessionLease)
		s.runFor(wire.DefaultSessionLease / 2)
		crashed.crash()
		s.runFor(delay)
		resumeApplier := s.pause(&hosts[0].applier)
		s.runFor(delay)
		s.requireTrue(hosts[0].isPrimary(), "the slow replica is still the primary")
		resumeApplier()
		s.runFor(wire.DefaultSessionLease - 2*delay + time.Second)
		s.requireTrue(s.model.findSession(crashed.session.id) == nil, "the crashed client's session has expired")
	})
}

func TestPrimaryWithASlowDiskHandsOver(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.addClientWithSession(wire.DefaultSessionLease)
		hosts[0].extraWriteLatency = 500 * time.Millisecond
		s.runFor(10 * time.Second)
		s.requireTrue(hosts[1].isPrimary() || hosts[2].isPrimary(), "a replica with a fast disk is the primary")
		hosts[0].extraWriteLatency = 0 // With an entry every 100 ms, the slow disk would reach the last one only by chance.
	})
}

// outageByName holds the faults that cause an outage if they begin on every host.
var outageByName = map[string]func(*simulation, *host) (end func()){
	"power loss":   func(_ *simulation, h *host) func() { h.cutPower(); return h.start },
	"pause":        func(s *simulation, h *host) func() { return s.pause(&h.process.tasks) },
	"stalled disk": func(s *simulation, h *host) func() { return s.pause(&h.logWriter) },
	"partition":    func(s *simulation, h *host) func() { return s.network.addRule(newPartition(h)) },
}

func TestSessionSurvivesAnOutageWithinTheGracePeriod(t *testing.T) {
	for name, beginOutage := range outageByName {
		for _, replicaCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " of ", replicaCount), func(t *testing.T) {
				runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
					c := s.addClientWithSession(wire.DefaultSessionLease)
					session := c.session
					acquire := c.startSessionCall(newAcquireRequest(session.id, lockPaths[0], false), progressTimeout, func(op *operation) {
						c.recordGrant(session, 0, op)
					})
					s.requireSuccess(acquire)
					for _, h := range hosts {
						s.schedule(nil, wire.GracePeriod-time.Second, beginOutage(s, h))
					}
					s.runFor(wire.GracePeriod + wire.DefaultSessionLease)
					s.requireTrue(c.isValid(session.id), "the session is safe again")
				})
			})
		}
	}
}

// The restarted primary wins, as it can after a split vote. Only its voters know when the cell last served.
func TestRestartedPrimaryExtendsLeasesOnlyAfterALongOutage(t *testing.T) {
	for _, c := range []struct {
		downtime, electionTime time.Duration
		expectsExtension       bool
	}{
		{0, 0, false}, {500 * time.Millisecond, 0, false},
		{2100 * time.Millisecond, 0, true}, {0, 2100 * time.Millisecond, true}, {time.Second, 1100 * time.Millisecond, true},
	} {
		t.Run(fmt.Sprint(c.downtime, " down, ", c.electionTime, " electing"), func(t *testing.T) {
			runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
				primary := hosts[0]
				s.addClientWithSession(wire.DefaultSessionLease)
				s.runFor(time.Second)
				extensionCount := s.result.Coverage[stateLeasesExtended]
				s.restrictCandidates(primary)
				for _, backup := range hosts[1:] {
					s.dropMessages(selectRaftTypes(raftpb.MsgVote), backup)
				}
				s.schedule(nil, c.downtime+c.electionTime, s.restrictCandidates())
				primary.kill()
				s.runFor(c.downtime)
				primary.start()
				s.writeFile(primary)
				s.requireTrue(primary.isPrimary(), "the restarted replica is the primary")
				s.requireTrue((s.result.Coverage[stateLeasesExtended] > extensionCount) == c.expectsExtension,
					"the leases are extended if and only if the outage exceeds 2 s")
			})
		})
	}
}
