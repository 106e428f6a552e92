package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// These scripts follow the procedures of test/failure/membership. No scheduling delay disturbs them, so
// each request must have its result at the first attempt.

// runProcedure is runScript under load.
func runProcedure(t *testing.T, replicaCount int, script func(s *simulation, hosts []*host)) {
	t.Helper()
	runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
		load := s.startWorkload(20 * time.Millisecond)
		script(s, hosts)
		load.generators.hasEnded = true
	})
}

func (s *simulation) requireAdministration(gateway *host, action wire.Administer_Action, name, address string) {
	s.requireSuccess(s.sendOnce(gateway, newAdministerRequest(action, name, address)))
}

func (s *simulation) requireAdministrationRefusal(expectedMessage string, gateway *host, action wire.Administer_Action, name, address string) {
	op := s.sendOnce(gateway, newAdministerRequest(action, name, address))
	s.waitForOutcome(op)
	s.requireTrue(strings.Contains(op.response.GetError().GetMessage(), expectedMessage), "the refusal says "+expectedMessage)
}

func (s *simulation) requireLastingTransfer(gateway, successor *host) {
	s.requireAdministration(gateway, wire.Administer_TRANSFER_PRIMARY, successor.name, "")
	s.requireTrue(!s.runUntil(time.Second, func() bool { return !successor.isPrimary() }), "the successor stays the primary")
}

func TestRollingRestartNeedsNoSecondAttempt(t *testing.T) {
	runProcedure(t, 3, func(s *simulation, hosts []*host) {
		for _, restarted := range hosts {
			previous := s.findPrimary()
			s.requireAdministration(hosts[0], wire.Administer_TRANSFER_PRIMARY, "", "")
			s.requireTrue(s.findPrimary() != previous, "another replica is the primary")
			s.requireLastingTransfer(hosts[0], restarted)
			s.requireAdministration(hosts[0], wire.Administer_CHECK_STOP, restarted.name, "")
			restarted.retire(func() {})
			s.waitUntil("the replica stops", func() bool { return restarted.process == nil })
			restarted.start()
			s.waitUntilHealthy()
		}
	})
}

func TestAdditionsAndRemovalsNeedNoSecondAttempt(t *testing.T) {
	runProcedure(t, 1, func(s *simulation, _ []*host) {
		s.addHosts(2)
		first, last := s.hosts[0], s.hosts[2]
		addMember := func(added *host) {
			added.start()
			s.requireAdministration(first, wire.Administer_ADD_MEMBER, added.name, added.peers[added.name])
			s.waitUntilHealthy()
		}
		addMember(s.hosts[1])
		addMember(last)
		s.requireLastingTransfer(first, last)
		s.removalTargets = append(s.removalTargets, last)
		s.requireAdministration(first, wire.Administer_REMOVE_MEMBER, last.name, "")
		s.runFor(4 * time.Second)
		addMember(last)
		for _, removed := range []*host{last, s.hosts[1]} {
			s.requireAdministration(removed, wire.Administer_REMOVE_MEMBER, removed.name, "")
			removed.kill()
		}
		s.requireAdministrationRefusal("majority", first, wire.Administer_REMOVE_MEMBER, first.name, "")
	})
}

func TestChangesRightAfterACrashNeedNoSecondAttempt(t *testing.T) {
	runProcedure(t, 3, func(s *simulation, hosts []*host) {
		gateway, stopped := hosts[1], hosts[2]
		stopped.kill()
		for _, needed := range hosts[:2] {
			s.requireAdministrationRefusal("majority", gateway, wire.Administer_CHECK_STOP, needed.name, "")
			s.requireAdministrationRefusal("majority", gateway, wire.Administer_REMOVE_MEMBER, needed.name, "")
			s.requireAdministrationRefusal("majority", gateway, wire.Administer_REPLACE_MEMBER, needed.name, needed.name+":1")
		}
		s.requireAdministrationRefusal("caught-up voter", gateway, wire.Administer_TRANSFER_PRIMARY, stopped.name, "")
		s.requireAdministration(gateway, wire.Administer_CHECK_STOP, stopped.name, "")
		s.addHosts(1)
		absent := s.hosts[3]
		s.requireAdministration(gateway, wire.Administer_ADD_MEMBER, absent.name, absent.peers[absent.name])
		s.requireAdministration(gateway, wire.Administer_REMOVE_MEMBER, absent.name, "")
		s.requireAdministration(gateway, wire.Administer_REMOVE_MEMBER, stopped.name, "")
	})
}

func TestReplacementOfThePrimaryNeedsNoSecondAttempt(t *testing.T) {
	runProcedure(t, 5, func(s *simulation, hosts []*host) {
		destroyed, absent, gateway := hosts[0], hosts[1], hosts[2]
		absent.kill()
		destroyed.restartOnEmptyDisk()
		s.requireAdministration(gateway, wire.Administer_REPLACE_MEMBER, destroyed.name, destroyed.name+":1")
		s.waitUntil("the replacement is ready", destroyed.isReady)
		s.requireLastingTransfer(gateway, destroyed)
	})
}
