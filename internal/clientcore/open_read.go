package clientcore

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxQueuedBatchBytes bounds the batches that wait for TakeBatch. Past it the watch is cancelled, and
	// opened again when they have been taken.
	maxQueuedBatchBytes = 1 << 20
	// batchOverheadBytes estimates the memory of a decoded batch beyond its encoded size.
	batchOverheadBytes = 256
	// minMoveInterval is the mean of the least time between two moves of a read. In an overloaded cell every
	// gateway looks bad in turn, and the moves would keep it overloaded.
	minMoveInterval = 2 * time.Second
	// A move is delayed by at most this fraction of the read's age, because the caller of a recent read
	// probably expects its answer soon.
	moveAgeDivisor = 8
	// A client that opens more than bulkReadCount watches delays its own probes.
	bulkReadCount = 64
)

// openRead is the state of a WaitLock or Watch, which is open at Call.connection unless that is nil.
type openRead struct {
	startedAt time.Duration
	// request is that of the latest opening. Each has its own tag, so late responses to an earlier one are ignored.
	request        *wire.Request
	observedSentAt time.Duration
	// cursor is that of the latest batch. The next opening resumes after it.
	cursor      uint64
	batches     []*wire.WatchBatch
	queuedBytes int
	hasResponse bool
	// refusedBy is the latest connection whose gateway was at its limit of open reads, or nil.
	refusedBy *connection
}

// TakeBatch removes and returns the oldest batch of a Watch, or nil. The batches precede the call's Failure.
func (p *Pool) TakeBatch(call *Call, now time.Duration) *wire.WatchBatch {
	read := call.openRead
	if read == nil || len(read.batches) == 0 {
		return nil
	}
	batch := read.batches[0]
	read.batches[0], read.batches = nil, read.batches[1:]
	read.queuedBytes -= batch.SizeVT() + batchOverheadBytes
	if len(read.batches) == 0 && call.connection == nil && call.wakeAt == Never && !call.HasEnded() {
		p.planCall(call, now)
		p.Advance(now)
	}
	return batch
}

// LastError returns why the call was last retried, or nil.
func (c *Call) LastError() *wire.Error { return c.lastError }

// planOpenRead opens the read, or moves it if it should still leave its connection.
func (p *Pool) planOpenRead(call *Call, now time.Duration) {
	p.timers.moveCall(call, Never)
	if call.connection != nil && !p.shouldReadsLeave(call.connection, now) {
		return
	}
	read, target, reason := call.openRead, p.selectReadTarget(now), SendFirst
	if target == read.refusedBy {
		if index := slices.IndexFunc(p.connections, func(c *connection) bool { return c != target && c.getRank(now) < rankStale }); index >= 0 {
			target = p.connections[index]
		}
	}
	if target == call.connection {
		return
	}
	p.cancelRead(call)
	if read.request == nil {
		read.request = call.Request
	} else {
		read.request, reason = &wire.Request{Tag: p.allocateTag(), Operation: call.Request.GetOperation()}, SendRetry
		if watch := call.Request.GetWatch(); watch != nil && !defect.IsEnabled(defect.ResumeWatchFromStart) {
			watch = proto.CloneOf(watch)
			watch.AfterRevision = read.cursor
			read.request.Operation = &wire.Request_Watch{Watch: watch}
		}
	}
	call.connection, call.sentAt, target.reads[read.request.Tag] = target, now, call
	read.observedSentAt = p.observeSend(target, call, read.request, reason)
	p.sendFrame(target, read.request)
	if call.Request.GetWaitLock() != nil {
		target.flushDeadline = 0 // The lock may be granted meanwhile, and nobody would use it.
	}
	p.maintainAt = min(p.maintainAt, p.getTimeoutTime(target))
	if now-target.receivedAt > p.getProbeDelay(target) {
		// An open read has no reply that could be late, so only a probe shows that its gateway is silent.
		p.sendProbe(target, now)
	}
}

func (p *Pool) handleReadResponse(call *Call, response *wire.Response, now time.Duration) {
	read, code := call.openRead, response.GetError().GetCode()
	shouldRetry := code.IsRetryable() || code == wire.Code_OUTCOME_UNKNOWN
	p.observeReply(call.connection, call, read.request, response, read.observedSentAt, shouldRetry)
	switch batch := response.GetWatch(); {
	case shouldRetry:
		call.connection.recordReply(code, now)
		if code == wire.Code_OVERLOADED {
			read.refusedBy = call.connection
		}
		call.errorCount++
		call.retryAt = p.getRetryTime(call.errorCount, now)
		p.handleLostRead(call, response.GetError(), moveDelay, now)
	case batch == nil || response.GetError() != nil:
		call.detachRead()
		p.endCallWithReply(call, Rejected, response)
	default:
		call.errorCount, call.lastError, read.hasResponse = 0, nil, true
		read.cursor, read.batches = max(read.cursor, batch.GetCursor()), append(read.batches, batch)
		if read.queuedBytes += batch.SizeVT() + batchOverheadBytes; read.queuedBytes > maxQueuedBatchBytes {
			p.cancelRead(call)
			p.timers.moveCall(call, Never)
		}
		p.config.Host.Complete(call)
	}
}

// handleLostRead processes the end of a read at its gateway.
func (p *Pool) handleLostRead(call *Call, loss *wire.Error, meanDelay, now time.Duration) {
	call.detachRead()
	call.lastError = loss
	p.timers.moveCall(call, max(call.retryAt, p.getMoveTime(call, meanDelay, now)))
}

// selectReadTarget returns the connection for open reads. A stale gateway refuses them, so a stalled one is better.
func (p *Pool) selectReadTarget(now time.Duration) *connection {
	if p.active.status.GetStale() {
		for _, c := range p.connections {
			if c.getRank(now) <= rankStalled && !c.status.GetStale() {
				return c
			}
		}
	}
	return p.active
}

// shouldReadsLeave reports whether the open reads of c would gain from a move. They follow the active connection,
// whose calls reveal a silent gateway, but not from one lagging or stalled gateway to another.
func (p *Pool) shouldReadsLeave(c *connection, now time.Duration) bool {
	target := p.selectReadTarget(now)
	targetRank := target.getRank(now)
	return c != target && (targetRank <= rankAvoided || (targetRank <= rankStalled && c.getRank(now) > rankStalled))
}

// scheduleMoves moves the open reads of c once they have had a reason to leave for a whole delay, so that a late probe
// moves none. Only an awaited read leaves a failed gateway sooner. It returns when to check again.
func (p *Pool) scheduleMoves(c *connection, now time.Duration) time.Duration {
	if len(c.reads) == 0 || !p.shouldReadsLeave(c, now) {
		c.readsLeaveAt = 0
		return Never
	}
	hasFailed, meanDelay := c.getRank(now) > rankAvoided, moveDelay
	if !hasFailed {
		meanDelay *= 2
	}
	c.readsLeaveAt = min(cmp.Or(c.readsLeaveAt, Never), now+p.addPhase(meanDelay))
	for _, call := range c.reads { // The order of timers does not depend on that of its insertions.
		switch {
		case call.wakeAt != Never:
		case hasFailed && call.isAwaited(now):
			p.timers.moveCall(call, p.getMoveTime(call, moveDelay, now))
		case now < c.readsLeaveAt:
		case call.openRead.request == call.Request:
			p.timers.moveCall(call, now)
		default:
			p.timers.moveCall(call, max(now, call.sentAt+p.addPhase(minMoveInterval)))
		}
	}
	if now < c.readsLeaveAt {
		return c.readsLeaveAt
	}
	return Never
}

// isAwaited reports whether the caller of an open read probably expects its first response soon.
func (c *Call) isAwaited(now time.Duration) bool {
	isBulkWatch := c.Request.GetWatch() != nil && len(c.connection.reads) > bulkReadCount
	return !c.openRead.hasResponse && !isBulkWatch && now-c.openRead.startedAt < moveAgeDivisor*moveDelay
}

func (p *Pool) getMoveTime(call *Call, meanDelay, now time.Duration) time.Duration {
	meanDelay = min(meanDelay, (now-call.openRead.startedAt)/moveAgeDivisor)
	return now + p.addPhase(meanDelay)
}

// cancelRead ends the read at its gateway, if it is open.
func (p *Pool) cancelRead(call *Call) {
	if call.connection != nil {
		cancel := &wire.Request_CancelCall{CancelCall: &wire.CancelCall{Tag: call.openRead.request.Tag}}
		p.sendFrame(call.connection, &wire.Request{Tag: p.allocateTag(), Operation: cancel})
		call.detachRead()
	}
}

func (c *Call) detachRead() {
	delete(c.connection.reads, c.openRead.request.Tag)
	c.connection = nil
}
