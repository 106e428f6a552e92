package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// waitingConnection is in the kernel's queue of a listener.
type waitingConnection struct {
	*connection
	arrivedAt    time.Duration
	receiveHello func(*wire.ServerHello)
	// refuse is nil unless the client has marked its dial as redundant.
	refuse func()
}

// enqueueConnection admits connections as frontend.admittingListener does: each waits for a round of the node.
func (p *process) enqueueConnection(waiting waitingConnection) {
	if p.host.cpu.coreCount == 0 || defect.IsEnabled(defect.AdmitAllConnections) {
		p.setUpConnection(waiting, func() {})
		return
	}
	p.acceptQueue = append(p.acceptQueue, waiting)
	if len(p.acceptQueue) == 1 {
		p.simulation.schedule(&p.tasks, 0, p.acceptConnection)
	}
}

func (p *process) acceptConnection() {
	acceptNext := func() {
		p.acceptQueue = p.acceptQueue[1:]
		if len(p.acceptQueue) > 0 {
			p.acceptConnection()
		}
	}
	first := p.acceptQueue[0]
	if first.isClosed {
		p.useCPUForClient(acceptCost, acceptNext)
		return
	}
	delay := p.simulation.now - first.arrivedAt
	if first.refuse != nil && primary.RefusesRedundantDial(&wire.GatewayStatus{IsPrimary: p.host.isPrimary()}, delay) {
		first.refuse()
		p.useCPUForClient(acceptCost, acceptNext)
		return
	}
	if delay >= primary.MinBacklogDelay {
		p.post(node.Func((*node.Node).ReportConnectionBacklog))
	}
	p.setUpConnection(first, acceptNext)
}

// setUpConnection calls done in the round in which the gateway gets the connection.
func (p *process) setUpConnection(waiting waitingConnection, done func()) {
	cost := plainSetupCost
	if p.simulation.usesTLS {
		cost = tlsSetupCost
	}
	p.useCPUForClient(acceptCost+cost, func() {
		p.postToGateway(func(g *gateway.Gateway) {
			defer done()
			if waiting.isClosed {
				return
			}
			hello := g.GetHello()
			g.Connect(&waiting.Client, hello)
			waiting.responses.write(handshakeBytes, func() { waiting.receiveHello(hello) })
		})
	})
}
