package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxStepsPerRound bounds the packets that one queue of open reads, mirrors or status pushes puts ahead of ordinary responses.
	maxStepsPerRound = 768
	// eventsPerStep events of a batch cost as much as one more packet.
	eventsPerStep = 8
	// bucketCount spreads the progress notifications over time.
	bucketCount = 50
)

var cancelledError = wire.NewError(wire.Code_CANCELLED, "the client cancelled the call")

// openRead is a WaitLock, Watch or SaveBackup call.
type openRead interface {
	getState() *openState
	// advance does a bounded amount of the call's work. It is also called when there is none.
	advance(g *Gateway)
	// remove takes the call out of the tables of its kind.
	remove(g *Gateway)
}

// openState is common to all open reads. Unless it is preempted, a call keeps its budget until it has ended and is
// neither due nor busy, so that a client cannot escape the limit by cancelling calls.
type openState struct {
	Origin
	// owner is nil once the call has released its budget.
	owner                       *principalReads
	indexInOwner, indexInBucket int
	bucketIndex                 uint8
	kind                        budget
	// isDue is set in the queue of due calls, and in each queue that is later moved there.
	isDue bool
	// isBusy is set during a read or a task of the call, until finishWork.
	isBusy, isEnded bool
}

func (s *openState) getState() *openState { return s }

type openReadTable struct {
	buckets           [bucketCount][]openRead
	startedCount      int
	due, dueLockWaits queue[openRead]
	// stepCount counts the steps of the queue that is being advanced.
	stepCount int
	// awaitingMemory has the streams that wait until any part of budgetUnsent is free.
	awaitingMemory queue[openRead]
	lockWaits      map[claim][]*lockWait
	principalReads [budgetCount]principalReadTable
}

func (g *Gateway) startOpenRead(origin Origin, request *wire.Request) {
	c := origin.Client
	if c.openReads[origin.Tag] != nil {
		g.sendError(Origin{Client: c}, wire.NewError(wire.Code_INVALID_ARGUMENT, "tag %d belongs to a call that is still open", origin.Tag))
		return
	}
	var open openRead
	var refusal *wire.Error
	switch {
	case request.GetWaitLock() != nil:
		open, refusal = g.addLockWait(request.GetWaitLock())
	case request.GetWatch() != nil:
		open = newWatchCall(request.GetWatch())
	default:
		open = &backupCall{openState: openState{kind: budgetBackups}}
	}
	s := open.getState()
	if refusal = cmp.Or(g.openReadError, refusal); refusal == nil {
		refusal = g.admitOpenRead(c, s.kind, request)
	}
	if refusal != nil {
		open.remove(g)
		g.sendError(origin, refusal)
		return
	}
	if c.openReads == nil {
		c.openReads = map[uint64]openRead{}
	}
	g.principalReads[s.kind].addRead(c.Caller.GetPrincipal(), open)
	g.startedCount++
	s.Origin, c.openReads[origin.Tag] = origin, open
	g.addToBucket(open, uint8(g.startedCount%bucketCount))
	g.schedule(open)
}

func (g *Gateway) schedule(open openRead) {
	if open.getState().kind == budgetLockWaits {
		enqueueOpenRead(&g.dueLockWaits, open)
	} else {
		enqueueOpenRead(&g.due, open)
	}
}

func enqueueOpenRead(destination *queue[openRead], open openRead) {
	if s := open.getState(); !s.isDue && !s.isEnded {
		s.isDue = true
		destination.push(open)
	}
}

func (g *Gateway) scheduleOpenReads(c *Client) {
	for _, tag := range slices.Sorted(maps.Keys(c.openReads)) {
		g.schedule(c.openReads[tag])
	}
}

func (g *Gateway) visitOpenReads(visit func(openRead)) {
	for _, bucket := range &g.buckets {
		for _, open := range bucket {
			visit(open)
		}
	}
}

func (g *Gateway) advanceOpenReads() {
	if g.getFree(budgetUnsent) > 0 {
		g.due.push(g.awaitingMemory.takeAll()...)
	}
	for _, due := range [...]*queue[openRead]{&g.dueLockWaits, &g.due} {
		for g.stepCount = 0; g.stepCount < maxStepsPerRound && len(*due) > 0; g.stepCount++ {
			g.advanceOpenRead(due.pop())
		}
	}
}

func (g *Gateway) advanceOpenRead(open openRead) {
	s := open.getState()
	switch s.isDue = false; {
	case s.isEnded:
		g.maybeReleaseOpenRead(s)
	case s.Client.isClosed:
		g.cancelOpenRead(open)
	case g.openReadError != nil:
		g.failOpenRead(open, g.openReadError)
	case !s.isBusy:
		open.advance(g)
	}
}

// finishWork clears isBusy and, after a failure, ends the call. Otherwise it schedules a call that is still open.
func (g *Gateway) finishWork(open openRead, failure *wire.Error) (isOpen bool) {
	s := open.getState()
	if failure != nil {
		g.failOpenRead(open, failure)
	}
	s.isBusy = false
	g.maybeReleaseOpenRead(s)
	g.schedule(open)
	return !s.isEnded
}

// synchronizeState calls start with the result of readUsage, once the served state is at least as new.
func (g *Gateway) synchronizeState(open openRead, administrator *logwire.Caller, start func(usage *wire.Response)) {
	open.getState().isBusy = true
	g.readUsage(administrator, func(usage *wire.Response) {
		if usage.Error != nil {
			g.finishWork(open, usage.Error)
			return
		}
		g.AwaitIndex(nil, usage.GetUsage().GetReadIndex(), func(failure *wire.Error) {
			if g.finishWork(open, failure) {
				start(usage)
			}
		})
	})
}

// maybeBlockStream reports whether open has to wait before it sends sizeBytes, and then arranges its next advance.
func (g *Gateway) maybeBlockStream(open openRead, sizeBytes int) bool {
	switch c := open.getState().Client; {
	case !g.canReceiveStream(c):
		enqueueOpenRead(&c.blockedStreams, open)
	case sizeBytes > SmallMessageBytes && g.getFree(budgetUnsent) <= 0:
		enqueueOpenRead(&g.awaitingMemory, open)
	default:
		return false
	}
	return true
}

// newPart returns a reply that is not the last of its call.
func (s *openState) newPart(response *wire.Response) Reply {
	return Reply{Origin: s.Origin, Response: response, ChargedBytes: s.Client.computeCharge(response, response.SizeVT())}
}

func (g *Gateway) cancelOpenRead(open openRead) { g.failOpenRead(open, cancelledError) }

func (g *Gateway) failOpenRead(open openRead, failure *wire.Error) {
	g.endOpenRead(open, &wire.Response{Error: failure})
}

// endOpenRead sends the last response of open, unless that has already ended.
func (g *Gateway) endOpenRead(open openRead, response *wire.Response) {
	s := open.getState()
	if s.isEnded {
		return
	}
	s.isEnded = true
	open.remove(g)
	delete(s.Client.openReads, s.Tag)
	g.removeFromBucket(s)
	g.maybeReleaseOpenRead(s)
	g.send(Reply{Origin: s.Origin, Response: response, IsLast: true, IsCancelled: response.Error == cancelledError})
}

func (g *Gateway) maybeReleaseOpenRead(s *openState) {
	if s.isEnded && !s.isDue && !s.isBusy {
		g.releaseOpenRead(s)
	}
}

// releaseOpenRead has no effect on a call that has released its budget.
func (g *Gateway) releaseOpenRead(s *openState) {
	if s.owner != nil {
		g.principalReads[s.kind].removeRead(s)
		g.charge(s.Client.account, s.kind, -1)
	}
}

// swapRemove replaces the item at index by the last one, which it returns.
func swapRemove[T any](items *[]T, index int) (moved T) {
	lastIndex := len(*items) - 1
	moved = (*items)[lastIndex]
	(*items)[index] = moved
	*items = slices.Delete(*items, lastIndex, lastIndex+1)
	return moved
}
