package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// connection is the gateway's end of a client connection, or of one HTTP request. It stands for the socket loops of the server.
type connection struct {
	gateway.Client
	process *process
	// receive runs on the client's machine. It gets nil when the connection is reset.
	receive func(responses []*wire.Response)

	// tasks ends with the connection. An HTTP request has no streams.
	tasks               taskGroup
	requests, responses *stream

	unsent                    []*wire.Response
	unsentBytes, chargedBytes int
	batch                     gateway.ReplyBatch
	receivedAt                time.Duration
	isProbed, isClosed        bool
}

// requestCopy is the Annotation of a call.
type requestCopy struct {
	// operation is nil for a request that controls the connection.
	operation  *operation
	isAnswered bool
}

func (p *process) postToGateway(run func(*gateway.Gateway)) {
	p.clientInbox = append(p.clientInbox, node.Func(func(n *node.Node) { run(n.Gateway()) }))
	if !p.node.IsPaced() {
		p.wakeLoop()
	}
}

// submit passes the encoded request of op to the gateway.
func (c *connection) submit(frame []byte, op *operation) {
	if c.isClosed {
		return
	}
	s, request := c.process.simulation, &wire.Request{}
	s.requireNoError(request.UnmarshalVT(frame))
	if failure := wire.ValidateRequest(request); failure != nil {
		s.failf("invalid request", "%v: %v", request, failure)
	}
	s.tracef("request", "%s %v", c.process.host, request)
	request.HashSecrets()
	call := gateway.NewCall(&c.Client, request)
	if call.Annotation, call.ArrivedAt, c.receivedAt = (&requestCopy{operation: op}), s.now, s.now; op != nil {
		request.Tag = op.request.Tag // It identifies op in the log.
	}
	if c.batch.AddRequest(call); len(c.unsent) > 0 {
		s.schedule(&c.process.tasks, 0, c.flush)
	}
	c.process.postToGateway(func(g *gateway.Gateway) { g.Submit(call) })
	if c.requests != nil && c.requests.isLimited() {
		s.schedule(&c.process.tasks, gateway.MinAcknowledgementDelay, c.restoreDelayedAcknowledgements)
	}
}

// restoreDelayedAcknowledgements takes effect at the next poll of the clients, as in the server.
func (c *connection) restoreDelayedAcknowledgements() {
	restore := node.Func(func(*node.Node) { c.requests.isInteractive = true })
	c.process.clientInbox = append(c.process.clientInbox, restore)
}

// submit executes the request of an operation as the HTTP API does.
func (p *process) submit(request *wire.Request, done func(*wire.Response)) {
	op := p.simulation.model.findOperation(request)
	c := &connection{Client: gateway.Client{Caller: op.caller, AccountName: fmt.Sprint("caller ", request.Tag)}, process: p}
	c.Owner, c.receive = c, func(responses []*wire.Response) {
		c.close()
		done(responses[0])
	}
	c.submit(wire.AppendMessage(nil, request), op)
}

func (c *connection) sendReply(reply gateway.Reply) {
	p, s, response := c.process, c.process.simulation, &wire.Response{}
	s.tracef("response", "%s %v", p.host, reply.Response)
	if answered, ok := reply.Annotation.(*requestCopy); ok {
		if answered.isAnswered {
			s.failf("answered twice", "%s answered %v again with %v", p.host, answered.operation.request, reply.Response)
		}
		answered.isAnswered = reply.IsLast
	}
	if c.isClosed || reply.IsCancelled {
		return
	}
	if reply.Tag == 0 {
		s.countState(statePushedStatus)
	}
	frame := wire.AppendMessage(nil, reply.Response)
	s.requireNoError(response.UnmarshalVTUnsafe(frame))
	c.unsent, c.unsentBytes, c.chargedBytes = append(c.unsent, response), c.unsentBytes+len(frame), c.chargedBytes+reply.ChargedBytes
	if c.batch.AddReply(reply, s.now); c.responses == nil {
		c.receive(c.unsent)
	} else {
		s.schedule(&p.tasks, 0, c.flush)
	}
}

// flush reports the bytes as sent when they arrive, as a socket without a buffer would.
func (c *connection) flush() {
	responses, chargedBytes := c.unsent, c.chargedBytes
	if len(responses) == 0 {
		return
	}
	p, s := c.process, c.process.simulation
	if writeTime := c.batch.GetWriteTime(c.unsentBytes); s.now < writeTime {
		s.schedule(&p.tasks, writeTime-s.now, c.flush)
		return
	}
	if batch := responses[0].GetWatch(); len(responses) == 1 && batch != nil && len(batch.Events) == 0 {
		s.countState(stateSentProgressAlone)
	}
	p.useCPUForClient(packetCost, func() {})
	c.responses.write(c.unsentBytes, func() {
		if c.receive(responses); chargedBytes > 0 {
			c.process.postToGateway(func(g *gateway.Gateway) { g.ReportSent(&c.Client, chargedBytes) })
		}
	})
	c.requests.isInteractive = true // The server calls Socket.DelayAcknowledgements.
	if c.responses.isLimited() && c.unsentBytes <= gateway.SmallMessageBytes {
		c.maybeStartProbe()
	}
	c.unsent, c.unsentBytes, c.chargedBytes = nil, 0, 0
	c.batch.RecordWrite()
}

func (c *connection) maybeStartProbe() {
	p, s, expectedCount := c.process, c.process.simulation, c.responses.countSegments()
	if s.now < p.nextProbeAt || c.isProbed || s.now-c.receivedAt > gateway.ProbePeriod {
		return
	}
	// A client stands for many, so the probes catch up on those that the others would have had.
	c.isProbed, p.nextProbeAt = true, max(p.nextProbeAt, s.now-gateway.ProbePeriod/4)+gateway.ProbePeriod/gateway.ProbesPerPeriod
	s.schedule(&p.tasks, gateway.ProbeTimeout+4*s.linkLatency, func() {
		isLate := c.responses.acknowledgedCount < expectedCount
		if c.isProbed = false; !c.tasks.hasEnded {
			p.inbox = append(p.inbox, node.Func(func(n *node.Node) { n.Gateway().ReportProbe(isLate) }))
		}
	})
}

// close ends the gateway's use of c.
func (c *connection) close() {
	if p := c.process; !c.isClosed {
		c.isClosed, c.tasks.hasEnded = true, true
		p.connections = slices.DeleteFunc(p.connections, func(other *connection) bool { return other == c })
		p.postToGateway(func(g *gateway.Gateway) { g.Disconnect(&c.Client) })
	}
}

// reset drops what is in transit. Each side learns of it after its own delay.
func (c *connection) reset() {
	s := c.process.simulation
	c.tasks.hasEnded = true
	s.schedule(nil, s.network.drawDelay(), func() { c.receive(nil) })
	s.schedule(&c.process.tasks, s.network.drawDelay(), c.close)
}

// gatewayEffects implements gateway.Effects.
type gatewayEffects struct{ *process }

func (gatewayEffects) Send(reply gateway.Reply) { reply.Client.Owner.(*connection).sendReply(reply) }

func (p gatewayEffects) ExecuteRead(call *gateway.Call) {
	p.finishAfterWork(&p.reader, 1, func() { p.runRead(call) })
}

func (p gatewayEffects) runRead(call *gateway.Call) {
	p.RunTask(func() {
		gateway.RunReads([]*gateway.Call{call})
		if reply, isReady := call.GetReply(); isReady {
			p.Send(reply)
		}
	}, func() { p.node.Gateway().FinishRead(call) })
}

func (p gatewayEffects) RunTask(work, done func()) {
	p.simulation.schedule(&p.tasks, p.simulation.drawWakeupLatency(), func() {
		work()
		p.post(node.Func(func(*node.Node) { done() }))
	})
}

func (p gatewayEffects) OpenBackup(gateway.Origin, uint64) io.ReadCloser {
	p.simulation.failf("invalid request", "the simulation has no backups")
	return nil
}
