package frontend

import (
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/poller"
)

// maxReadStall is how long reads may block a round before the loop continues without them.
const maxReadStall = 5 * time.Millisecond

// socketLoop serves framed connections. In a round it reads each ready socket once, passes the requests to the
// Gateway, executes the point reads that the Gateway has released, and writes each socket with responses once.
// It has no goroutine: each round is a run of task, which the Gateway's loop starts.
type socketLoop struct {
	service *Service
	poller  *poller.Poller
	task    handoff.Task
	inputs  mailbox.Mailbox[input]
	outputs mailbox.Mailbox[output]
	// unpostedOutputs belongs to the Gateway's loop.
	unpostedOutputs []output
	// readsStartedAt is set while the loop's goroutine executes reads. Whoever clears it owns the loop.
	readsStartedAt atomic.Pointer[time.Duration]
	// unchargedBytes is the buffer memory that the Gateway does not count: partial frames and responses to other requests than reads.
	unchargedBytes atomic.Int64
	bytesByPath    [zonePathCount]atomic.Uint64
	// needsPoll makes the next round look for ready sockets.
	needsPoll atomic.Bool
	// dueAt is the time at which a round is due without any input.
	dueAt atomic.Int64

	connections map[*connection]struct{}
	// unread holds the sockets of the latest poll that have yet to be read.
	unread         []*poller.Socket
	unpostedInputs []input
	// needsWake is set if the inputs of this round must not wait for the next round that the Gateway has anyway.
	needsWake    bool
	spareOutputs []output
	reads        []*gateway.Call
	unflushed    []*connection
	probes       []probe
	recentInputs []inputRecord

	now                          time.Duration
	nextSweepAt, nextProbeAt     time.Duration
	isPaced, isClosing, isClosed bool
}

func newSocketLoop(s *Service) *socketLoop {
	l := &socketLoop{service: s, poller: s.config.Poller.NewChild(), connections: map[*connection]struct{}{}}
	l.task.Run, l.outputs.Wake = l.runRound, s.config.Poller.Wake
	return l
}

func (l *socketLoop) runRound() (needsGatewayRound bool) {
	l.now, l.isPaced, l.needsWake = l.service.readClock(), l.service.isPaced.Load(), false
	l.readSockets()
	l.takeOutputs()
	l.executeReads()
	l.checkProbes()
	l.restoreDelayedAcknowledgements()
	l.unflushed = slices.DeleteFunc(l.unflushed, (*connection).maybeFlush)
	l.limitMemory()
	l.maybeSweep()
	if l.isClosing && !l.isClosed {
		l.close()
	}
	l.postInputs()
	if len(l.unflushed) > 0 {
		l.dueAt.Store(int64(l.now + pollInterval))
	} else {
		l.dueAt.Store(int64(l.nextSweepAt))
	}
	// Without pacing, the Gateway's loop has to watch the sockets again.
	return l.needsWake || !l.isPaced && !l.task.IsInline()
}

// readSockets stops while the Gateway is behind, which leaves a flood in the kernel's buffers.
func (l *socketLoop) readSockets() {
	if l.isClosed {
		return
	}
	if len(l.unread) == 0 && l.needsPoll.Load() {
		l.needsPoll.Store(false)
		l.unread = l.poller.Wait(0)
	}
	maxInputCount := maxInputsPerRound - l.inputs.PutWithoutWakeup()
	for len(l.unread) > 0 && len(l.unpostedInputs) < maxInputCount {
		socket := l.unread[0]
		l.unread = l.unread[1:]
		socket.Owner.(*connection).readRequests()
	}
	l.postInputs()
}

func (l *socketLoop) close() {
	for c := range l.connections {
		if c.http2 != nil {
			c.http2.protocol.GoAway() // The client may repeat the streams that were not read.
		}
		c.socket.Flush()
		c.close()
	}
	l.isClosed, l.unread = true, nil
	l.postInputs()
	l.poller.Close()
	l.service.tasks.Done()
}

func (l *socketLoop) addInput(next input, needsWake bool) {
	l.unpostedInputs, l.needsWake = append(l.unpostedInputs, next), l.needsWake || needsWake
}

func (l *socketLoop) postInputs() {
	waitingCount := l.inputs.PutWithoutWakeup(l.unpostedInputs...)
	l.unpostedInputs = truncate(l.unpostedInputs)
	l.needsWake = l.needsWake || waitingCount >= maxInputsPerRound
}

func (l *socketLoop) takeOutputs() {
	l.spareOutputs = l.outputs.TakeAll(l.spareOutputs)
	for _, next := range l.spareOutputs {
		switch {
		case next.read != nil:
			l.reads = append(l.reads, next.read)
		case next.run != nil:
			next.run()
		default:
			l.queueReply(next.reply)
		}
	}
	l.spareOutputs = truncate(l.spareOutputs)
}

// queueReply does not hold many packets until the end of the round, because all connections would need large buffers at once.
func (l *socketLoop) queueReply(reply gateway.Reply) {
	c, isFramed := reply.Client.Owner.(*connection)
	if !isFramed {
		l.service.deliverHTTPReply(reply)
		return
	}
	c.sendReply(reply)
	if c.socket.QueuedBytes() > readBudgetBytes {
		c.socket.Flush()
	}
}

// executeReads runs one batch within the round, and any others beside it. It does not return if the round is
// abandoned meanwhile.
func (l *socketLoop) executeReads() {
	if len(l.reads) == 0 {
		return
	}
	own := l.reads[:min(len(l.reads), gateway.MaxReadsPerBatch)]
	for calls := range slices.Chunk(slices.Clone(l.reads[len(own):]), gateway.MaxReadsPerBatch) {
		go func() {
			gateway.RunReads(calls)
			l.outputs.Put(output{run: func() { l.finishReads(calls) }})
		}()
	}
	clear(l.reads[len(own):])
	l.reads = nil
	startedAt := new(l.service.readClock())
	l.readsStartedAt.Store(startedAt)
	gateway.RunReads(own)
	if !l.readsStartedAt.CompareAndSwap(startedAt, nil) {
		l.outputs.Put(output{run: func() { l.finishReads(own) }})
		runtime.Goexit()
	}
	l.finishReads(own)
	l.reads = truncate(own)
}

// maybeAbandonReads keeps a slow disk from delaying renewals. The Gateway's loop calls it, because a timer for
// each round would wake another thread.
func (l *socketLoop) maybeAbandonReads() {
	startedAt := l.readsStartedAt.Load()
	if startedAt != nil && l.service.readClock()-*startedAt > maxReadStall && l.readsStartedAt.CompareAndSwap(startedAt, nil) {
		l.task.Abandon()
		l.service.config.Scheduler.Start(&l.task)
	}
}

func (l *socketLoop) finishReads(calls []*gateway.Call) {
	for _, call := range calls {
		reply, isReady := call.GetReply()
		if isReady {
			l.queueReply(reply)
		}
		l.addInput(input{executedRead: call}, !isReady || len(calls) == gateway.MaxReadsPerBatch || call.HasLargeReservation())
	}
}
