package sim

import (
	"testing"
	"time"
)

func TestRequestsWaitOnlyForTheSyncsOfAMajority(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		primary, gateway := hosts[0], hosts[1]
		s.writeFile(gateway)
		s.runFor(100 * time.Millisecond)
		resumePrimary, resumeGateway := s.pause(&primary.logWriter), s.pause(&gateway.logWriter)
		s.requireTrue(s.countPromptWrites(gateway, 3) == 3, "writes succeed")
		s.requireTrue(s.measureReadLatency(gateway) < 2*s.getCommitLatency(), "a read succeeds")

		// The state of the gateway outlasts the entries that it has applied, and that of the primary does not.
		gateway.disk.store.Flush()
		s.requireTrue(gateway.disk.store.DurableIndex() > gateway.disk.log.LastIndex(), "the state is ahead of the log")
		cutPowerOfHosts(hosts...)
		resumePrimary()
		resumeGateway()
	})
}
