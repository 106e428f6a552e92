package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// These states count the causes of packets, beside requests and their replies.
const (
	stateProbed            = "probed a gateway"
	stateHedged            = "hedged a request"
	stateMovedRead         = "moved an open read"
	stateConnected         = "completed a handshake"
	statePushedStatus      = "pushed a status"
	stateSentProgressAlone = "sent a packet with only the progress of a watch"
	stateAcknowledged      = "sent a bare acknowledgement to a client"
)

// ObserveSend implements clientcore.Observer.
func (p *clientPool) ObserveSend(_ *clientcore.Call, request *wire.Request, _ string, reason clientcore.SendReason) time.Duration {
	switch {
	case reason == clientcore.SendHedge:
		p.client.simulation.countState(stateHedged)
	case reason == clientcore.SendRetry && request.Class() == wire.ClassOpenRead:
		p.client.simulation.countState(stateMovedRead)
	}
	return 0
}

// ObserveReply implements clientcore.Observer.
func (*clientPool) ObserveReply(*clientcore.Call, *wire.Request, *wire.Response, string, time.Duration, bool) {
}

// ObserveConnection implements clientcore.Observer.
func (p *clientPool) ObserveConnection(event clientcore.ConnectionEvent) {
	if event.Kind == clientcore.ConnectionOpened {
		p.client.simulation.countState(stateConnected)
	}
}
