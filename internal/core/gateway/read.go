package gateway

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A read that has its read index is linearizable at any later time, so it waits until its response has memory, and
// holds only its credit meanwhile. It reserves the recent response size of its account, and is then charged the actual
// size until the response has left. A point read waits only for its own client. A large read, which is a scan or a point
// read that has turned out not to fit, also waits for its account's share and for one of a few tasks, in turn.
const (
	// MaxReadsPerBatch bounds the argument of RunReads.
	MaxReadsPerBatch      = 256
	maxLargeReadsPerBatch = 16
	maxLargeReadTasks     = 4
	readQueueTimeout      = router.CallTimeout / 2
	// maxClientUnsentBytes bounds what is queued ahead of the response to a renewal.
	maxClientUnsentBytes = 1 << 20
)

// readState belongs to RunReads from dispatchRead until FinishRead, except for the last two fields.
type readState struct {
	servedState
	minIndex uint64
	// observedIndex must be confirmed before response is sent. response is nil if the read has to be repeated.
	observedIndex            uint64
	response                 *wire.Response
	reservedBytes, sizeBytes int
	isLarge, mayBeLarge      bool

	// queueDeadline is set when the read first waits.
	queueDeadline time.Duration
	isQueued      bool
}

type readScheduler struct {
	// internalClient has the gateway's own reads, and those that other gateways relay.
	internalClient Client
	// taskReads are dispatched point reads without a connection.
	taskReads queue[*Call]
	// lookups are the reads of wire.CostLookup of this round.
	lookups        queue[*Call]
	largeReaders   queue[*account]
	largeTaskCount int
	// readsByDeadline has the reads that have waited. Like the other queues, it drops ended ones lazily.
	readsByDeadline queue[*Call]
}

// ExecuteReads is router.Effects.ExecuteReads.
func (g *Gateway) ExecuteReads(calls []*router.Call, minIndex uint64) {
	for _, routed := range calls {
		call, isFromClient := routed.Owner.(*Call)
		if !isFromClient {
			call = &Call{Origin: Origin{Client: &g.internalClient}, routed: *routed}
		}
		call.minIndex, call.isLarge = minIndex, routed.Request.Describe().Cost == wire.CostScan
		call.Timeline.RecordEnd(g.now)
		g.scheduleRead(call)
	}
}

func (g *Gateway) isBelowClientLimit(heldBytes int) bool {
	return heldBytes == 0 || heldBytes < maxClientUnsentBytes && g.isWithinShare(budgetUnsent, heldBytes)
}

func (g *Gateway) canReceive(c *Client) bool { return g.isBelowClientLimit(c.unsentBytes) }

// canReceiveStream ignores the reservations of reads, which an overload delays.
func (g *Gateway) canReceiveStream(c *Client) bool { return g.isBelowClientLimit(c.deliveredBytes) }

func (g *Gateway) hasMemory(owner *account) bool {
	return g.isWithinShare(budgetUnsent, owner.held[budgetUnsent])
}

func (g *Gateway) addUnsent(c *Client, sizeBytes int) {
	c.unsentBytes += sizeBytes
	g.charge(c.account, budgetUnsent, sizeBytes)
}

func (a *account) recordReadCost(sizeBytes int) {
	a.readCostBytes = (a.readCostBytes + sizeBytes) / 2
}

func (g *Gateway) scheduleRead(call *Call) {
	c := call.Client
	switch call.isQueued = false; {
	case c.isClosed:
		g.answerCall(call, &wire.Response{Error: cancelledError}, 0)
	case call.routed.Request.Describe().Cost == wire.CostLookup && (c == &g.internalClient || g.canReceive(c)):
		g.lookups.push(call) // The limits of open reads bound those of the internal client.
	case !call.isLarge && g.canReceive(c):
		g.dispatchRead(call)
		if c.isConnected || c.ExecutesReads {
			g.maybePushCredit(c)
			g.effects.ExecuteRead(call)
		} else {
			g.taskReads.push(call)
		}
	case call.queueDeadline != 0 && g.now >= call.queueDeadline:
		g.answerCall(call, &wire.Response{Error: g.refusals[budgetUnsent]}, 0)
	default:
		g.releaseShare(call, false) // A client that does not read must not block the others of its principal.
		if call.isQueued = true; call.queueDeadline == 0 {
			call.queueDeadline = g.now + readQueueTimeout
			g.readsByDeadline.push(call)
		}
		if call.isLarge {
			c.account.largeReads.push(call)
			g.queueLargeReader(c.account)
		} else {
			c.blockedReads.push(call)
		}
	}
}

func (g *Gateway) queueLargeReader(owner *account) {
	if len(owner.largeReads) > 0 && !owner.isQueued {
		owner.isQueued = true
		g.largeReaders.push(owner)
	}
}

// resumeClient continues what has waited for the unsent bytes of c to fall.
func (g *Gateway) resumeClient(c *Client) {
	if len(c.blockedStreams) > 0 && g.canReceiveStream(c) {
		g.advanceOpenRead(c.blockedStreams.pop()) // The reads could otherwise take all room every time.
		g.due.push(c.blockedStreams.takeAll()...)
	}
	for len(c.blockedReads) > 0 && g.canReceive(c) {
		if call := c.blockedReads.pop(); call.isQueued {
			g.scheduleRead(call)
		}
	}
	g.queueLargeReader(c.account)
}

func (g *Gateway) expireReads() {
	for len(g.readsByDeadline) > 0 && g.now >= g.readsByDeadline[0].queueDeadline {
		if call := g.readsByDeadline.pop(); call.isQueued {
			g.scheduleRead(call)
		}
	}
}

func (g *Gateway) dispatchRead(call *Call) {
	owner := call.Client.account
	call.servedState, call.mayBeLarge = g.servedState, g.hasMemory(owner)
	call.isQueued, call.reservedBytes = false, wire.RequestOverheadBytes
	if call.mayBeLarge {
		call.reservedBytes += owner.readCostBytes
	}
	g.addUnsent(call.Client, call.reservedBytes)
}

func (g *Gateway) canStartLargeReads() bool {
	return len(g.largeReaders) > 0 && g.largeTaskCount < maxLargeReadTasks && g.getFree(budgetUnsent) > 0
}

// startLookups needs no task if the applier is idle, which it usually is just before a round gives it new entries.
func (g *Gateway) startLookups() {
	for calls := range slices.Chunk(g.lookups.takeAll(), MaxReadsPerBatch) {
		for _, call := range calls {
			g.dispatchRead(call)
		}
		if runLookups(calls, false) {
			g.finishReads(calls)
		} else {
			g.effects.RunTask(func() { runLookups(calls, true) }, func() { g.finishReads(calls) })
		}
	}
}

func (g *Gateway) startReadTasks() {
	g.startLookups()
	for calls := range slices.Chunk(g.taskReads.takeAll(), MaxReadsPerBatch) {
		g.startReadTask(calls, 0)
	}
	for g.canStartLargeReads() {
		var calls []*Call
		// A short queue is spread over the tasks.
		limit := min(1+(len(g.largeReaders)+len(g.largeReaders[0].largeReads))/maxLargeReadTasks, maxLargeReadsPerBatch)
		for len(calls) < limit && g.canStartLargeReads() {
			owner := g.largeReaders.pop()
			if owner.isQueued = false; !g.hasMemory(owner) || !g.canReceive(owner.largeReads[0].Client) {
				continue // resumeClient queues it again.
			}
			if call := owner.largeReads.pop(); call.isQueued && call.Client.isClosed {
				g.scheduleRead(call)
			} else if call.isQueued {
				g.dispatchRead(call)
				calls = append(calls, call)
			}
			g.queueLargeReader(owner)
		}
		if len(calls) > 0 {
			g.startReadTask(calls, 1)
		}
	}
}

func (g *Gateway) startReadTask(calls []*Call, largeTaskCount int) {
	g.largeTaskCount += largeTaskCount
	g.effects.RunTask(func() { RunReads(calls) }, func() {
		g.largeTaskCount -= largeTaskCount
		g.finishReads(calls)
	})
}

func (g *Gateway) finishReads(calls []*Call) {
	for _, call := range calls {
		g.finishRead(call, false)
	}
}

// FinishRead completes Effects.ExecuteRead. It precedes the ReportSent for the reply.
func (g *Gateway) FinishRead(call *Call) { g.finishRead(call, call.isConfirmed()) }

func (g *Gateway) finishRead(call *Call, isSent bool) {
	c, response := call.Client, call.response
	defer g.resumeClient(c)
	if g.addUnsent(c, -call.reservedBytes); response == nil {
		g.scheduleRead(call)
		return
	}
	call.response, call.queueDeadline = nil, 0
	c.account.recordReadCost(call.sizeBytes)
	chargedBytes := c.computeCharge(response, call.sizeBytes)
	if isSent {
		g.returnCredit(call, true)
		g.releaseShare(call, true)
		g.addDelivered(c, chargedBytes)
		return
	}
	g.addUnsent(c, chargedBytes)
	g.AwaitIndex(call.machine, call.observedIndex, func(failure *wire.Error) {
		if g.addUnsent(c, -chargedBytes); failure != nil {
			g.answerCall(call, &wire.Response{Error: failure}, 0)
		} else {
			g.answerCall(call, response, chargedBytes)
		}
		g.resumeClient(c)
	})
}
