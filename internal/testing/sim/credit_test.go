package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// countPromptWrites sends writeCount writes at once, and returns how many succeed within ten commits' time.
func (s *simulation) countPromptWrites(gateway *host, writeCount int) int {
	writes := make([]*operation, writeCount)
	for i := range writes {
		writes[i] = s.sendOnce(gateway, s.newPutRequest(filePaths[0]))
	}
	s.runFor(10 * s.getCommitLatency())
	return len(slices.DeleteFunc(writes, func(write *operation) bool { return write.outcome != clientcore.Succeeded }))
}

func TestApplyLagOfAMajoritySlowsWritesButNoRenewal(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		const writeCount = 200
		c := s.addClientWithSession(wire.MinSessionLease)
		resumeFunctions := []func(){s.pause(&hosts[4].applier), s.pause(&hosts[3].applier)}
		s.runFor(time.Second)
		s.requireTrue(s.countPromptWrites(hosts[1], writeCount) == writeCount, "a lagging minority slows nothing")

		resumeFunctions = append(resumeFunctions, s.pause(&hosts[2].applier))
		s.runFor(time.Second)
		for _, gateway := range hosts {
			s.requireTrue(s.countPromptWrites(gateway, writeCount) < writeCount/4, "a lagging majority slows every gateway")
		}
		s.requireTrue(!s.runUntil(2*time.Second, func() bool { return !c.isValid(c.session.id) }), "the session stays safe")

		for _, resume := range resumeFunctions {
			resume()
		}
		s.runFor(200 * time.Millisecond)
		s.requireTrue(s.countPromptWrites(hosts[1], writeCount) == writeCount, "the credit returns at once")
	})
}

func TestCreditFollowsTheMembersThatHaveTheClients(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		getCreditBytes := func() int { return s.findPrimary().getEngine().core.Proposer().GetCreditBytes() }
		chosen := newTreeSettings(5)
		chosen.clientWeight = 20
		s.startHealthyCell(chosen)
		gateways := s.addGateways(5)
		s.waitUntilHealthy()
		for _, h := range gateways {
			c := s.addClient()
			c.endpoints = []*host{h}
			c.createSession(wire.DefaultSessionLease, func() {})
		}
		s.runFor(time.Second)
		pauseAppliers := func(hosts []*host, duration time.Duration) {
			for _, h := range hosts {
				s.schedule(nil, duration+100*time.Millisecond, s.pause(&h.applier))
			}
			s.writeFile(gateways[0])
			s.runFor(duration)
		}
		others := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool {
			return h == s.findPrimary() || h == gateways[0].findParent()
		})
		pauseAppliers(others, 380*time.Millisecond)
		s.requireTrue(getCreditBytes() == router.MaxCreditBytes, "voters without clients slow nothing")

		s.runFor(2 * time.Second)
		pauseAppliers(gateways[3:], time.Second)
		s.requireTrue(getCreditBytes() == router.MaxCreditBytes, "two late gateways slow nothing")

		s.runFor(time.Second)
		pauseAppliers(gateways[2:], time.Second)
		s.requireTrue(getCreditBytes() < 1<<10, "three late gateways slow the others")
		s.runFor(500 * time.Millisecond)
		s.requireTrue(getCreditBytes() == router.MaxCreditBytes, "the credit returns")
	})
}
