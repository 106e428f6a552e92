package sim

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// call is an operation in the pool of its client.
type call struct {
	*operation
	pooled clientcore.Call
	client *client
	done   func(*operation)
}

// startCall sends request, which must be safe to repeat, and calls done within timeout.
func (c *client) startCall(request *wire.Request, timeout time.Duration, done func(*operation)) *operation {
	s, pool := c.simulation, c.getPool()
	pending := &call{operation: s.model.beginOperation(request), client: c, done: done}
	pending.caller, request.SessionSecret = c.caller, c.secret
	pending.pooled = clientcore.Call{Request: &wire.Request{Id: request.Id, SessionSecret: c.secret, Operation: request.Operation}, Owner: pending}
	if pool.operationByRequest[request.Operation] = pending.operation; request.Class() == wire.ClassOpenRead {
		c.openReads = append(c.openReads, pending)
	}
	s.schedule(&c.tasks, timeout, pending.cancel)
	pool.Start(&pending.pooled, c.readClock())
	pool.resetTimer()
	return pending.operation
}

func (c *call) cancel() {
	c.client.pool.Cancel(&c.pooled, errTimeout, c.client.readClock())
	c.client.pool.resetTimer()
}

func (c *call) takeResults() {
	m, pool := &c.client.simulation.model, c.client.pool
	takeBatch := func() *wire.WatchBatch { return pool.TakeBatch(&c.pooled, c.client.readClock()) }
	for batch := takeBatch(); batch != nil; batch = takeBatch() {
		m.checkWatchBatch(c.operation, batch)
	}
	if pool.resetTimer(); !c.pooled.HasEnded() || c.outcome != clientcore.Pending {
		return
	}
	delete(pool.operationByRequest, c.request.Operation)
	c.client.openReads = slices.DeleteFunc(c.client.openReads, func(other *call) bool { return other == c })
	if failure := c.pooled.Failure; failure != nil {
		m.finishOperation(c.operation, failure.Outcome, &wire.Response{Revision: failure.Revision, Error: failure.Reply})
	} else {
		m.finishOperation(c.operation, clientcore.Succeeded, c.pooled.Response)
	}
	c.done(c.operation)
}

// getCommitLatency returns the typical duration of a mutation without faults.
func (s *simulation) getCommitLatency() time.Duration {
	return 6*s.linkLatency + 2*s.writeLatency + s.applyLatency
}

// sendOnce sends a single copy of request to a running replica, as an HTTP caller does, and takes
// the response at its word.
func (s *simulation) sendOnce(gateway *host, request *wire.Request) *operation {
	op, p := s.model.beginOperation(request), gateway.process
	s.schedule(&p.tasks, s.network.drawDelay(), func() {
		p.submit(request, func(response *wire.Response) {
			outcome := clientcore.Rejected
			switch code := response.GetError().GetCode(); {
			case s.drawBool(s.network.noise.loss) || code == wire.Code_OUTCOME_UNKNOWN:
				outcome = clientcore.Unknown
			case response.Error == nil:
				outcome = clientcore.Succeeded
			case code.IsRetryable():
				outcome = clientcore.NotExecuted
			}
			s.schedule(nil, s.network.drawDelay(), func() { s.model.finishOperation(op, outcome, response) })
		})
	})
	return op
}

// readFromDeposedPrimaries is called when an entry of term first commits: the earliest moment at which
// a master lease of an earlier term gives a stale read.
func (s *simulation) readFromDeposedPrimaries(term uint64) {
	for _, h := range s.hosts {
		if e := h.getEngine(); e.isPrimary() && e.core.Term() < term {
			s.countState("read sent to a deposed primary")
			h.process.submit(s.model.beginOperation(newGetRequest(filePaths[0])).request, func(*wire.Response) {})
		}
	}
}
