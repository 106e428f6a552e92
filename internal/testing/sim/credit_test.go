package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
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
