package sim

import (
	"io"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RunConversionSeed is RunSeed for a cell of state format 5 with gateway-only learners. The cell may adopt format 6,
// which makes them subscribers, from a random time during the faults on.
func RunConversionSeed(seed uint64, trace io.Writer) Result {
	return runScenario(seed, trace, func(s *simulation) {
		chosen := s.drawSettings()
		chosen.replicaCount = max(chosen.replicaCount, 2) // A sole voter forms its cell with the newest format.
		chosen.withholdsUpgrade = true
		s.startCell(chosen)
		s.waitUntilHealthy()
		s.addGatewayOnlyMembers(1 + s.random.IntN(3))
		s.schedule(nil, s.drawSkewedDuration(4*time.Second, 3), s.permitUpgrade)
		s.runRandomSchedule(seed)
		s.permitUpgrade()
		s.waitForConversions()
		s.checkRecovery()
	})
}

func (s *simulation) permitUpgrade() { s.withholdsUpgrade = false }

// reportFormat5 is a filter that changes message, and selects none.
func reportFormat5(message *peerwire.PeerMessage) bool {
	if message.Status != nil {
		message.Status.SupportedStateFormat = wire.StateFormat5
	}
	if message.HeartbeatReply != nil {
		message.HeartbeatReply.SupportedStateFormat = wire.StateFormat5
	}
	return false
}

// addGatewayOnlyMembers starts count hosts without --role, and adds them as an operator does.
func (s *simulation) addGatewayOnlyMembers(count int) []*host {
	s.addHosts(count)
	added := s.hosts[len(s.hosts)-count:]
	for _, h := range added {
		h.start()
		s.requireSuccess(s.sendOnce(s.hosts[0], newAddRequest(h, true)))
	}
	s.waitUntilHealthy()
	return added
}

func (h *host) isSubscriber() bool { return h.getEngine() != nil && h.getEngine().subscriber != nil }

func (s *simulation) waitForConversions() {
	s.waitUntil("every gateway-only member is a subscriber that the primary reports as caught up", func() bool {
		return s.isHealthy() &&
			!slices.ContainsFunc(s.findPrimary().getEngine().getStatus().Members, func(m *wire.MemberStatus) bool {
				return m.GatewayOnly && (!m.CaughtUp || !s.findHost(m.Name).isSubscriber())
			})
	})
}
