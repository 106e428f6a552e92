package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// newWarmClient returns a single client that knows its usual latency, and has no primary among its connections.
func newWarmClient() (*fleet, *modelClient, *modelGateway) {
	f, c, _ := newSingleClient()
	f.gateways[0].setStatus(&wire.GatewayStatus{Serving: true})
	for range latencyWindowLength {
		c.startCall(newRead())
		f.runFor(2 * normalLatency)
	}
	f.takeStatistics()
	return f, c, f.gateways[c.pool.active.endpoint.index]
}

func TestCallsLeaveAGatewayThatStallsButAnswersProbes(t *testing.T) {
	f, c, active := newWarmClient()
	active.extraDelay = 10 * minProbeDelay
	for range 4 * hedgeCost { // Hedges that win are not limited by the budget.
		call := c.startCall(newRead())
		f.runFor(minProbeDelay + normalLatency)
		require.NotNil(t, call.Response)
	}
}

func TestAllLateCallsFollowAnEarlyHedgeThatWins(t *testing.T) {
	f, c, active := newWarmClient()
	active.extraDelay = 10 * minProbeDelay
	var calls []*Call
	for range 7 {
		calls = append(calls, c.startCall(newRead()))
	}
	f.runFor(minProbeDelay + 3*normalLatency)
	for _, call := range calls {
		require.NotNil(t, call.Response)
	}
}

func TestSuddenDelayOfAllGatewaysCostsOneEarlyHedge(t *testing.T) {
	f, c, _ := newWarmClient()
	for _, g := range f.gateways {
		g.extraDelay = 8 * minProbeDelay
	}
	for range 20 {
		c.startCall(newRead())
	}
	f.runFor(time.Second)
	require.Equal(t, 1, f.hedgeCount)
}

func TestEarlyHedgesSpareThePrimaryAndSheddingGateways(t *testing.T) {
	for _, status := range []*wire.GatewayStatus{{Serving: true, IsPrimary: true}, {Serving: true, Shedding: true}} {
		f, c, active := newWarmClient()
		f.gateways[c.pool.connections[1].endpoint.index].setStatus(status)
		active.extraDelay = 8 * minProbeDelay
		call := c.startCall(newRead())
		f.runFor(time.Second)
		require.NotNil(t, call.Response)
		require.Zero(t, f.hedgeCount)
	}
}
