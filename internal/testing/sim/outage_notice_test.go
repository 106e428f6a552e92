package sim

import (
	"testing"
	"time"
)

// A notice during an ordinary failover would cost one frame for each connection, and the hedges of all clients.
func TestGatewayReportsOnlyAnOutageThatOutlastsAFailover(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		survivor := hosts[2].process.node
		hosts[0].kill()
		hosts[1].kill()
		s.stopWhen("the survivor has lost the primary", func() bool { return survivor.Core().Primary() == "" })
		s.runFor(200 * time.Millisecond)
		s.requireTrue(survivor.Gateway().GetHello().Status.Serving, "the gateway is still serving")
		s.runFor(500 * time.Millisecond)
		s.requireTrue(!survivor.Gateway().GetHello().Status.Serving, "the gateway reports the outage")
		startHosts(hosts[:2]...)
	})
}
