package clientcore

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The index of a queue is its lane. Reads have their own, so that a small write does not wait for many large reads.
const (
	readQueue = wire.LaneNone + 1
	// refusedQueue holds general calls that got OVERLOADED and wait for the retryBudget.
	refusedQueue = readQueue + 1
	queueCount   = refusedQueue + 1
)

const (
	maxQueueingDelay = 400 * time.Millisecond
	minWindowBytes   = 32 * wire.RequestOverheadBytes
	// smallWriteBytes is the part of a window that reads leave free, so that a small write waits for none of them.
	smallWriteBytes = wire.RequestOverheadBytes + 1<<10
)

// callHeap is a heap.Interface that orders calls by wake time and then by age.
type callHeap []*Call

func (h *callHeap) Len() int { return len(*h) }

func (h *callHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(cmp.Compare(a.wakeAt, b.wakeAt), cmp.Compare(a.Request.Tag, b.Request.Tag)) < 0
}

func (h *callHeap) Swap(i, j int) {
	calls := *h
	calls[i], calls[j] = calls[j], calls[i]
	calls[i].heapIndex, calls[j].heapIndex = i, j
}

func (h *callHeap) Push(element any) {
	call, _ := element.(*Call)
	call.heap, call.heapIndex = h, len(*h)
	*h = append(*h, call)
}

func (h *callHeap) Pop() any {
	lastIndex := len(*h) - 1
	call := (*h)[lastIndex]
	(*h)[lastIndex], call.heap = nil, nil
	*h = (*h)[:lastIndex]
	return call
}

func (h *callHeap) getWakeTime() time.Duration {
	if len(*h) == 0 {
		return Never
	}
	return (*h)[0].wakeAt
}

// moveCall moves call to h from the heap that it is in.
func (h *callHeap) moveCall(call *Call, wakeAt time.Duration) {
	call.leaveHeap()
	call.wakeAt = wakeAt
	heap.Push(h, call)
}

func (c *Call) leaveHeap() {
	if c.heap != nil {
		heap.Remove(c.heap, c.heapIndex)
	}
}

// enqueueCall makes call wait for dispatchCall. The oldest call is first, except that refused calls take turns.
func (p *Pool) enqueueCall(call *Call, now time.Duration) {
	if call.queueIndex == refusedQueue {
		p.budget.allowOneRetry()
		p.queues[refusedQueue].moveCall(call, now)
	} else {
		p.queues[call.queueIndex].moveCall(call, 0)
	}
}

// dispatchCall plans one queued call for which the active connection has credit, and reports whether there was one.
func (p *Pool) dispatchCall(now time.Duration) bool {
	if p.active == nil || p.active.isDormant {
		return false
	}
	general := p.selectGeneralQueue(now)
	for _, index := range [...]wire.Lane{wire.LaneRenewals, wire.LaneReleases, wire.LaneNone, general} {
		if queue := p.queues[index]; len(queue) > 0 && p.hasCredit(p.active, queue[0]) {
			switch index {
			case refusedQueue:
				p.budget.retryCount--
			case general:
				p.isReadNext = general != readQueue
			}
			p.planCall(queue[0], now)
			return true
		}
	}
	return false
}

// selectGeneralQueue returns the queue whose turn it is. The others must wait even if their calls are cheaper, or they
// could starve it.
func (p *Pool) selectGeneralQueue(now time.Duration) wire.Lane {
	index := wire.LaneGeneral
	if len(p.queues[refusedQueue]) > 0 && p.budget.retryCount > 0 {
		index = refusedQueue
	} else if len(p.queues[index]) == 0 || p.isReadNext && len(p.queues[readQueue]) > 0 {
		return readQueue
	}
	if p.active.holdsWrite(p.queues[index][0], now) {
		return readQueue
	}
	return index
}

// hasCredit reports whether a copy of call may be sent on c.
func (p *Pool) hasCredit(c *connection, call *Call) bool {
	lane, costBytes := call.Request.ComputeCost()
	if call.queueIndex == readQueue {
		costBytes += smallWriteBytes
	}
	if lane == wire.LaneGeneral && c.heldBytes[lane] > 0 && p.sumGeneralBytes()+costBytes > p.windowBytes {
		return false
	}
	return c.credit.Allows(lane, c.heldBytes[lane], costBytes) || defect.IsEnabled(defect.IgnoreCredit)
}

func (p *Pool) sumGeneralBytes() (heldBytes int) {
	for _, c := range p.connections {
		if !c.isDormant {
			heldBytes += c.heldBytes[wire.LaneGeneral]
		}
	}
	return heldBytes
}

// returnCredit is for the reply, with code, to sent on c.
//
// A gateway's credit cannot account for requests that have not reached it, as on a slow uplink, and renewals would
// wait behind those. A reply that takes maxQueueingDelay longer than the fastest therefore admits no further copy,
// and any other admits two.
func (p *Pool) returnCredit(c *connection, sent sentCopy, code wire.Code, now time.Duration) {
	c.heldBytes[sent.lane] -= sent.costBytes
	switch {
	case sent.lane != wire.LaneGeneral || sent.call.HasEnded():
	case code == wire.Code_OVERLOADED:
		p.recordOverload(now)
		sent.call.queueIndex = refusedQueue
	case code.IsRetryable() || code == wire.Code_OUTCOME_UNKNOWN:
	case now-sent.sentAt > p.roundTrip.minimum+maxQueueingDelay+c.getSendInterval() && !defect.IsEnabled(defect.OmitClientWindow):
		p.recordOverload(now)
		p.windowBytes = max(min(p.windowBytes, p.sumGeneralBytes()), minWindowBytes+2*sent.costBytes)
	default:
		p.windowBytes = max(p.windowBytes, p.windowBytes+sent.costBytes) // The sum can overflow.
	}
}
