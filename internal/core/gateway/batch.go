package gateway

import (
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// responseBatch is the state of wire.BatchBoundary for one connection.
type responseBatch struct {
	// isOpen is set between the two boundaries. It belongs to the goroutine that reads the requests.
	isOpen bool
	// unansweredCount leaves out open reads, and includes one for isOpen.
	unansweredCount atomic.Int64
	// timer is set while responses are held. It changes under the connection's mutex.
	timer atomic.Pointer[time.Timer]
}

// batchResponder releases the held responses of a connection with the last of them.
type batchResponder struct{ *connection }

func (r batchResponder) respond(response *wire.Response) {
	r.connection.respond(response)
	r.countAnswer()
}

// respondReserved releases the reservation at once, because the write buffer has its own charge.
func (r batchResponder) respondReserved(response *wire.Response, reservedBytes int64) {
	r.respond(response)
	r.service.memory.Add(-reservedBytes)
}

// countRequest returns the responder of a request that is about to start.
func (c *connection) countRequest() responder {
	c.batch.unansweredCount.Add(1)
	if !c.batch.isOpen {
		c.releaseResponses()
	}
	return batchResponder{c}
}

func (c *connection) countAnswer() {
	if c.batch.unansweredCount.Add(-1) == 0 {
		c.releaseResponses()
	}
}

// handleBatchBoundary ignores a repeated start or end.
func (c *connection) handleBatchBoundary(boundary *wire.BatchBoundary) {
	isStart := boundary.MaxHoldMs != 0
	if c.batch.isOpen == isStart {
		return
	}
	if c.batch.isOpen = isStart; isStart {
		c.batch.unansweredCount.Add(1)
		c.holdResponses(time.Duration(boundary.MaxHoldMs) * time.Millisecond)
	} else {
		c.countAnswer()
	}
}

// holdResponses sends the queued responses only once in each flushInterval, until releaseResponses.
func (c *connection) holdResponses(flushInterval time.Duration) {
	c.releaseResponses()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames.HoldWrites()
	var timer *time.Timer
	timer = time.AfterFunc(flushInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.batch.timer.Load() == timer {
			c.frames.ReleaseWrites()
			c.frames.HoldWrites()
			timer.Reset(flushInterval)
		}
	})
	c.batch.timer.Store(timer)
}

func (c *connection) releaseResponses() {
	if c.batch.timer.Load() == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if timer := c.batch.timer.Swap(nil); timer != nil {
		timer.Stop()
		c.frames.ReleaseWrites()
	}
}
