package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// maxOpenReadCount applies to each workload. Half of its open reads last until the end of the run.
	maxOpenReadCount = 4
	unlimitedTimeout = time.Hour

	stateWatchDelivered = "delivered events to a watch"
	stateWatchCompacted = "ended a watch as compacted"
	stateWaitGranted    = "answered a lock wait with a later grant"
	stateOverloaded     = "refused a request as overloaded"
	stateDialed         = "dialed a gateway"
)

func newWatchRequest(watch *wire.Watch) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Watch{Watch: watch}}
}

func (w *workload) startOpenRead(request *wire.Request, done func(*operation)) {
	if len(w.openReads) < maxOpenReadCount {
		w.startCall(request, drawElement(w.simulation.random, w.drawTimeout(), unlimitedTimeout), done)
	}
}

func (w *workload) startWatch() {
	s := w.simulation
	watch := drawElement(s.random, &wire.Watch{Path: fileDirectory, Recursive: true}, &wire.Watch{Path: filePaths[0]},
		&wire.Watch{Path: "/", Recursive: true, Locks: true}, &wire.Watch{Path: lockPaths[0], Locks: true})
	watch.AfterRevision = drawElement(s.random, 0, drawElement(s.random, s.model.history...).revision)
	if len(w.openReads) < maxOpenReadCount/2 {
		w.startOpenRead(newWatchRequest(watch), func(*operation) {})
	}
}

// listUndeliveredEvents returns the events that the watch of op has to deliver up to lastRevision.
func (m *model) listUndeliveredEvents(op *operation, lastRevision uint64) []*wire.Event {
	watch := op.request.GetWatch()
	events := m.events[countEventsUpTo(m.events, op.watchCursor):countEventsUpTo(m.events, lastRevision)]
	return slices.DeleteFunc(slices.Clone(events), func(event *wire.Event) bool {
		return event.IsLockEvent() != watch.Locks || event.Path != watch.Path && (!watch.Recursive || !isAtOrBelow(event.Path, watch.Path))
	})
}

// wasWatchPermitted reports whether the rules gave that answer at some time since the invocation of op.
func (m *model) wasWatchPermitted(op *operation, isPermitted bool) bool {
	watch := op.request.GetWatch()
	return slices.ContainsFunc(m.history[op.historyIndex:], func(past modelState) bool {
		return isPermitted == (past.rules.hasPermission(op.caller, watch.Path, wire.PermissionRead) ||
			watch.Locks && past.rules.hasPermission(op.caller, watch.Path, wire.PermissionLock))
	})
}

// checkWatchBatch requires that a watch delivers every event once and in order, on whichever gateways it has been.
func (m *model) checkWatchBatch(op *operation, batch *wire.WatchBatch) {
	s := m.simulation
	if op.watchCursor == 0 {
		if op.watchCursor = op.request.GetWatch().AfterRevision; op.watchCursor == 0 {
			op.watchCursor = max(batch.Cursor, m.history[op.historyIndex].revision)
		}
	}
	if batch.Cursor < op.watchCursor || batch.Cursor > m.revision || !m.wasWatchPermitted(op, true) {
		s.failf("incorrect watch", "%v of caller %v delivers %v after cursor %d, at revision %d", op.request, op.caller, batch, op.watchCursor, m.revision)
	}
	if expected := m.listUndeliveredEvents(op, batch.Cursor); !slices.EqualFunc(batch.Events, expected, isSameEvent) {
		s.failf("incorrect watch", "%v delivers %v after cursor %d, expected %v", op.request, batch, op.watchCursor, expected)
	}
	if op.watchCursor = batch.Cursor; len(batch.Events) > 0 {
		s.countState(stateWatchDelivered)
	}
}

// checkOpenRead takes the last response of a watch or a lock wait.
func (m *model) checkOpenRead(op *operation) {
	s, response, wait := m.simulation, op.response, op.request.GetWaitLock()
	isGrant := func(event *wire.Event) bool {
		return event.Type == wire.Event_LOCK_ACQUIRED && event.Path == wait.Path && event.SessionId == wait.SessionId &&
			event.Revision == response.Revision && event.Sequencer == response.GetAcquire().GetSequencer()
	}
	switch invokedRevision := m.history[op.historyIndex].revision; {
	case wait != nil && slices.ContainsFunc(m.events[countEventsUpTo(m.events, invokedRevision):], isGrant):
		s.countState(stateWaitGranted)
	case wait != nil:
		m.checkRead(op)
	case response.Error.GetCode() == wire.Code_HISTORY_COMPACTED:
		s.countState(stateWatchCompacted)
		m.checkCompaction(cmp.Or(op.watchCursor, op.request.GetWatch().AfterRevision, invokedRevision), m.revision)
	case response.Error.GetCode() != wire.Code_PERMISSION_DENIED || !m.wasWatchPermitted(op, false):
		s.failf("incorrect watch", "%v of caller %v ended with %v", op.request, op.caller, response)
	}
}

// isOverdue reports whether the cell has something that the open read must deliver.
func (c *call) isOverdue() bool {
	s, wait := c.client.simulation, c.request.GetWaitLock()
	switch {
	case c.pooled.LastError().GetCode() == wire.Code_OVERLOADED:
		return false
	case !slices.ContainsFunc(s.listServingHosts(), func(h *host) bool { return slices.Contains(c.client.endpoints, h) }):
		return false
	case wait != nil:
		index, claim := s.model.locks[wait.Path].findClaim(wait.SessionId)
		return index < 0 || claim.sequencer != 0
	default:
		return c.watchCursor == 0 || len(s.model.listUndeliveredEvents(c.operation, s.model.revision)) > 0
	}
}

func (s *simulation) listOpenReads() (calls []*call) {
	for _, c := range s.clients {
		if !c.tasks.hasEnded {
			calls = append(calls, c.openReads...)
		}
	}
	return calls
}

// checkOpenReads requires, of a cell without faults, that no open read misses an event, and that a cancellation frees it.
func (s *simulation) checkOpenReads() {
	if !s.pollUntil(func() bool { return !slices.ContainsFunc(s.listOpenReads(), (*call).isOverdue) }) {
		overdue := s.listOpenReads()[slices.IndexFunc(s.listOpenReads(), (*call).isOverdue)]
		s.failf("open read missed an event", "%v of %s is still open at cursor %d after %v", overdue.request, overdue.client.name,
			overdue.watchCursor, overdue.pooled.LastError())
	}
	s.checkGatewayLoads(func(load gateway.Load) bool {
		for _, open := range s.listOpenReads() {
			open.cancel()
		}
		return load.Watches+load.LockWaits == 0
	})
}

// checkGatewaysAreIdle crashes all clients, and requires that the gateways then charge nothing.
func (s *simulation) checkGatewaysAreIdle() {
	for _, c := range s.clients {
		c.crash()
	}
	s.checkGatewayLoads(func(load gateway.Load) bool { return load == gateway.Load{} })
}

func (s *simulation) checkGatewayLoads(isExpected func(gateway.Load) bool) {
	for _, h := range s.listServingHosts() {
		if !s.pollUntil(func() bool { return h.process == nil || isExpected(h.process.node.Gateway().GetLoad()) }) {
			s.failf("gateway leak", "%s still has %+v", h, h.process.node.Gateway().GetLoad())
		}
	}
}
