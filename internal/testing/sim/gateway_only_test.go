package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// runGatewayOnlyScript is runScript with state format 5, in which gateway-only members are learners, and then with the
// newest format, in which they are subscribers.
func runGatewayOnlyScript(t *testing.T, chosen settings, script func(s *simulation, voters []*host)) {
	t.Helper()
	for _, withholdsUpgrade := range []bool{true, false} {
		chosen.withholdsUpgrade = withholdsUpgrade
		runScript(t, chosen, script)
	}
}

func TestGatewayOnlyMembersAreNoPartOfAQuorum(t *testing.T) {
	runGatewayOnlyScript(t, newSettings(3), func(s *simulation, voters []*host) {
		gateways := s.addGatewayOnlyMembers(3)
		s.writeFile(gateways[0])

		killHosts(voters[1], voters[2])
		s.runFor(time.Second)
		read := s.sendOnce(gateways[0], newGetRequest(filePaths[0]))
		s.waitForOutcome(read)
		s.requireTrue(read.outcome != clientcore.Succeeded && s.findPrimary() == nil, "1 of 3 voters does not serve with 3 gateway-only members")

		cutPowerOfHosts(gateways...)
		voters[1].start()
		s.writeFile(voters[0])
	})
}

func TestRestartingGatewayOnlyMemberDoesNotDelayAColdStart(t *testing.T) {
	for voterCount, timeout := range map[int]time.Duration{4: 2700 * time.Millisecond, 5: time.Second} {
		runGatewayOnlyScript(t, newSettings(5), func(s *simulation, voters []*host) {
			restarting := s.addGatewayOnlyMembers(2)[0]
			cutPowerOfHosts(s.hosts...)
			startHosts(voters[:voterCount]...)
			restarting.start()
			s.runFor(timeout / 2)
			restarting.cutPower()
			s.runFor(timeout / 2)
			s.requireTrue(s.findPrimary() != nil, "the voters wait only for an absent voter, and only for 2 s")
		})
	}
}

func TestGatewayOnlyMemberNeverBecomesAVoter(t *testing.T) {
	runGatewayOnlyScript(t, newSettings(3), func(s *simulation, voters []*host) {
		gateway := s.addGatewayOnlyMembers(1)[0]
		for _, request := range []*wire.Request{
			newAddRequest(gateway, false), newAddRequest(voters[1], true),
			newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, gateway.name, ""),
		} {
			refused := s.sendOnce(voters[0], request)
			s.waitForOutcome(refused)
			s.requireTrue(refused.response.GetError().GetCode() == wire.Code_FAILED_PRECONDITION, "the request is refused")
		}
		s.requireSuccess(s.sendOnce(voters[0], newAdministerRequest(wire.Administer_REPLACE_MEMBER, gateway.name, gateway.name+":7602")))
		gateway.restartOnEmptyDisk()
		s.waitUntilHealthy()
		s.runFor(time.Second)
		s.requireTrue(gateway.getEngine().getStatus().Role == wire.RoleGatewayOnly, "the repaired member is gateway-only")
	})
}
