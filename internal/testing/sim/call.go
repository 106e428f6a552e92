package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	minHedgeDelay = 50 * time.Millisecond
	maxHedgeDelay = 400 * time.Millisecond
)

// call sends copies of one request to the gateways in turn until it has an outcome.
type call struct {
	*operation
	client     *client
	copies     clientcore.Copies
	hedgeDelay time.Duration
	done       func(*operation)
}

// startCall sends request, which must be safe to repeat, and calls done within timeout.
func (c *client) startCall(request *wire.Request, timeout time.Duration, done func(*operation)) *operation {
	s := c.simulation
	pending := &call{s.model.beginOperation(request), c, clientcore.NewCopies(request), minHedgeDelay + s.getCommitLatency(), done}
	pending.caller, request.SessionSecret = c.caller, c.secret
	s.schedule(&c.tasks, timeout, func() { pending.conclude(pending.copies.Abandon(), nil) })
	pending.sendCopy(c.gatewayIndex)
	return pending.operation
}

// getCommitLatency returns the typical duration of a mutation without faults.
func (s *simulation) getCommitLatency() time.Duration {
	return 6*s.linkLatency + 2*s.writeLatency + s.applyLatency
}

func (c *call) sendCopy(gatewayIndex int) {
	s := c.client.simulation
	if c.outcome != clientcore.Pending {
		return
	}
	sendNext := func() { c.sendCopy((gatewayIndex + 1) % len(s.hosts)) }
	gateway := s.hosts[gatewayIndex].process
	if gateway == nil { // The connection is refused, so no copy is sent.
		s.schedule(&c.client.tasks, minHedgeDelay, sendNext)
		return
	}
	c.copies.RecordSend()
	s.exchangeWithGateway(&c.client.tasks, gateway, c.request, func(response *wire.Response) {
		if response == nil {
			c.conclude(c.copies.RecordLoss(), nil)
			return
		}
		if response.Error == nil && c.outcome == clientcore.Pending {
			c.client.gatewayIndex = gatewayIndex
		}
		c.conclude(c.copies.RecordReply(response), response)
	})
	s.schedule(&c.client.tasks, c.hedgeDelay, sendNext)
	c.hedgeDelay = min(3*c.hedgeDelay/2, maxHedgeDelay)
}

func (c *call) conclude(outcome clientcore.Outcome, response *wire.Response) {
	if c.outcome == clientcore.Pending && outcome != clientcore.Pending {
		c.client.simulation.model.finishOperation(c.operation, outcome, response)
		c.done(c.operation)
	}
}

// exchangeWithGateway sends one copy of request. If receive is called, it gets the response, or nil
// for a broken connection.
func (s *simulation) exchangeWithGateway(caller *taskGroup, gateway *process, request *wire.Request, receive func(*wire.Response)) {
	s.schedule(&gateway.tasks, s.network.drawDelay(), func() {
		isAnswered := false
		s.tracef("request", "%s %v", gateway.host, request)
		gateway.submit(request, func(response *wire.Response) {
			if isAnswered {
				s.failf("answered twice", "%s answered %v again with %v", gateway.host, request, response)
			}
			isAnswered = true
			s.tracef("response", "%s tag:%d %v", gateway.host, request.Tag, response)
			if s.drawBool(s.network.noise.loss) {
				response = nil
			}
			s.schedule(caller, s.network.drawDelay(), func() { receive(response) })
		})
	})
}

// sendOnce sends a single copy of request to a running replica, as an HTTP caller does, and takes
// the response at its word.
func (s *simulation) sendOnce(gateway *host, request *wire.Request) *operation {
	op := s.model.beginOperation(request)
	s.exchangeWithGateway(nil, gateway.process, request, func(response *wire.Response) {
		outcome := clientcore.Rejected
		switch code := response.GetError().GetCode(); {
		case response == nil || code == wire.Code_OUTCOME_UNKNOWN:
			outcome = clientcore.Unknown
		case response.Error == nil:
			outcome = clientcore.Succeeded
		case code.IsRetryable():
			outcome = clientcore.NotExecuted
		}
		s.model.finishOperation(op, outcome, response)
	})
	return op
}

// readFromDeposedPrimaries is called when an entry of term first commits: the earliest moment at which
// a master lease of an earlier term gives a stale read.
func (s *simulation) readFromDeposedPrimaries(term uint64) {
	for _, h := range s.hosts {
		if e := h.getEngine(); e != nil && e.core.IsPrimary() && e.core.Term() < term {
			s.countState("read sent to a deposed primary")
			h.process.submit(s.model.beginOperation(newGetRequest(filePaths[0])).request, func(*wire.Response) {})
		}
	}
}
