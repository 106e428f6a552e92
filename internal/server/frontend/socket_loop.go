package frontend

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/poller"
)

const (
	// A loop that has had input from minPacedConnectionCount connections in the last gateway.ProbePeriod polls once
	// in each Config.RoundInterval, instead of waking for each packet. A few clients therefore never wait for a timer.
	minPacedConnectionCount = 64
	// maxReadStall is how long reads may block the goroutine of a loop before another continues the loop.
	maxReadStall = 5 * time.Millisecond
)

// socketLoop serves framed connections. In a round it reads each ready socket once, passes the requests to the
// Gateway, executes the point reads that the Gateway has released, and writes each socket with responses once.
type socketLoop struct {
	service *Service
	poller  *poller.Poller
	inputs  mailbox.Mailbox[input]
	outputs mailbox.Mailbox[output]
	// unpostedOutputs belongs to the Gateway's loop.
	unpostedOutputs []output
	// readsStartedAt is set while the loop's goroutine executes reads. Whoever clears it owns the loop.
	readsStartedAt atomic.Pointer[time.Duration]
	// unchargedBytes is the buffer memory that the Gateway does not count: partial frames and responses to other requests than reads.
	unchargedBytes atomic.Int64

	connections    map[*connection]struct{}
	unpostedInputs []input
	// needsWake is set if unpostedInputs must not wait for the next round that the Gateway has anyway.
	needsWake    bool
	spareOutputs []output
	reads        []*gateway.Call
	unflushed    []*connection
	probes       []probe

	now                                 time.Duration
	periodEnd, nextSweepAt, nextProbeAt time.Duration
	activeCount                         int
	isPaced                             bool
}

func newSocketLoop(s *Service) *socketLoop {
	l := &socketLoop{service: s, poller: poller.New(), connections: map[*connection]struct{}{}}
	l.outputs.Wake = l.poller.Wake
	return l
}

func (l *socketLoop) run() {
	for isLastRound := false; !isLastRound; {
		ready := l.waitForRound()
		isLastRound = l.service.ctx.Err() != nil
		for _, socket := range ready {
			if socket.Owner.(*connection).readRequests(); len(l.unpostedInputs) >= maxInputsPerRound {
				l.postInputs()
				l.takeOutputs()
			}
		}
		l.postInputs()
		if l.takeOutputs(); !l.executeReads() {
			return
		}
		l.checkProbes()
		l.unflushed = slices.DeleteFunc(l.unflushed, (*connection).maybeFlush)
		l.limitMemory()
		l.maybeSweep()
		l.postInputs()
	}
	for c := range l.connections {
		c.socket.Flush()
		c.close()
	}
	l.postInputs()
	l.poller.Close()
	l.service.tasks.Done()
}

func (l *socketLoop) waitForRound() []*poller.Socket {
	s := l.service
	timeout := l.nextSweepAt - l.now
	if l.isPaced {
		l.poller.Sleep(l.now + s.config.RoundInterval - s.readClock())
	}
	if len(l.unflushed) > 0 || s.ctx.Err() != nil {
		timeout = pollInterval
	}
	ready := l.poller.Wait(timeout)
	if l.now = s.readClock(); l.now >= l.periodEnd {
		l.isPaced = l.activeCount >= minPacedConnectionCount && l.now < l.periodEnd+gateway.ProbePeriod
		l.activeCount, l.periodEnd = 0, l.now+gateway.ProbePeriod
	}
	return ready
}

func (l *socketLoop) addInput(next input, needsWake bool) {
	l.unpostedInputs, l.needsWake = append(l.unpostedInputs, next), l.needsWake || needsWake
}

// postInputs waits while the Gateway is behind, which leaves a flood in the kernel's buffers.
func (l *socketLoop) postInputs() {
	if len(l.unpostedInputs) == 0 {
		return
	}
	waitingCount := l.inputs.PutWithoutWakeup(l.unpostedInputs...)
	if l.needsWake || waitingCount >= maxInputsPerRound {
		l.service.config.Wake()
	}
	l.unpostedInputs, l.needsWake = truncate(l.unpostedInputs), false
	for ; waitingCount >= maxInputsPerRound && l.service.ctx.Err() == nil; waitingCount = l.inputs.PutWithoutWakeup() {
		l.poller.Sleep(pollInterval)
	}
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

// executeReads runs one batch on the loop's goroutine, and any others beside it. It returns false if another
// goroutine has taken over the loop meanwhile.
func (l *socketLoop) executeReads() (isOwner bool) {
	if len(l.reads) == 0 {
		return true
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
		return false
	}
	l.finishReads(own)
	l.reads = truncate(own)
	return true
}

// maybeReplaceGoroutine keeps a slow disk from delaying renewals. The Gateway's loop calls it, because a timer for
// each round would wake another thread.
func (l *socketLoop) maybeReplaceGoroutine() {
	startedAt := l.readsStartedAt.Load()
	if startedAt != nil && l.service.readClock()-*startedAt > maxReadStall && l.readsStartedAt.CompareAndSwap(startedAt, nil) {
		l.poller.Wake()
		go l.run()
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
