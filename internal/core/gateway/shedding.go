package gateway

import (
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// shedSelector selects the connections whose status has wire.GatewayStatus.Shedding. Each connection has a fixed
// threshold, so a change of the fraction moves no more clients than it has to.
type shedSelector struct {
	shedFraction float64
	// pushedShedFraction is the fraction at the start of the latest push of the status.
	pushedShedFraction float64
	// pushesOnlyShedding lets the push pass current connections without a delay. After a short stall, few have been shed.
	pushesOnlyShedding bool
	// lastShedThreshold is that of the latest connection.
	lastShedThreshold float64
	// sheddingStatus is immutable, and equals statusPublisher.status apart from Shedding.
	sheddingStatus *wire.GatewayStatus
}

// allocateShedThreshold returns values that cover the range from 0 to 1 evenly, for any run of calls.
func (s *shedSelector) allocateShedThreshold() float64 {
	_, s.lastShedThreshold = math.Modf(s.lastShedThreshold + math.Phi)
	return s.lastShedThreshold
}

func (s *shedSelector) deriveSheddingStatus(status *wire.GatewayStatus) {
	s.sheddingStatus = proto.CloneOf(status)
	s.sheddingStatus.Shedding = true
}

// SetShedFraction asks the clients of that fraction of the connections to prefer another member. An active client
// learns of it with its next reply, and the others with a slow push.
func (g *Gateway) SetShedFraction(fraction float64) {
	g.shedFraction = fraction
	if fraction != g.pushedShedFraction && g.unpushedCount == 0 {
		g.pushedShedFraction, g.pushesOnlyShedding = fraction, true
		g.pushSlowdown, g.unpushedCount, g.nextPushAt = rolePushSlowdown, len(g.connections), g.now
	}
}

// getStatus returns the status for c, which is immutable.
func (g *Gateway) getStatus(c *Client) *wire.GatewayStatus {
	if c.isConnected && c.shedThreshold < g.shedFraction {
		return g.sheddingStatus
	}
	return g.status
}
