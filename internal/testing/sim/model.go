package sim

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// States of the model that random seeds must reach.
const (
	stateCancelledBeforeArrival = "cancelled an acquire before its arrival"
	stateClaimCancelled         = "cancelled a waiter or a grant"
	stateEphemeralFileDeleted   = "deleted an ephemeral file"
	stateRemovalDeferred        = "answered a close in a later entry"
	stateLockShared             = "granted a lock to a second shared holder"
	stateGrantDelayed           = "refused a grant during a lock-delay"
	stateWatchResumed           = "read events from the watch history"
	stateCursorCompacted        = "found a watch cursor compacted"
	stateMutationDenied         = "denied a mutation"
	stateWrongSecret            = "sent a request with a wrong session secret"
	stateReadDenied             = "denied a read"
)

// operation is one request of a client with all its copies. Request.Tag identifies it in the log.
type operation struct {
	request *wire.Request
	// caller is nil for a client without a certificate.
	caller    *logwire.Caller
	invokedAt time.Duration
	// committedIndex is the last index of the log at the invocation, and historyIndex that of model.history.
	committedIndex uint64
	historyIndex   int
	// execution is the result of the copy that took effect, or nil.
	execution *wire.Response
	// storedResult is the result, a rejection included, that every further copy must get, or nil.
	storedResult *wire.Response
	// outcome and response are what the client concluded. response can be nil unless it is Succeeded or Rejected.
	outcome  clientcore.Outcome
	response *wire.Response
	// watchCursor is that of the latest batch of a watch.
	watchCursor uint64
}

// modelState is the state of the cell after one entry.
type modelState struct {
	revision uint64
	files    map[string]*wire.File
	locks    map[string]modelLock
	// sessions holds the live sessions. Files and claims can outlast their session by a few entries.
	sessions []*sessionRecord
	rules    accessRules
	group    modelGroup
	// events holds every event of the cell.
	events []*wire.Event
}

func (ms modelState) clone() modelState {
	ms.files, ms.locks = maps.Clone(ms.files), maps.Clone(ms.locks)
	ms.sessions, ms.rules = slices.Clone(ms.sessions), slices.Clone(ms.rules)
	return ms
}

// model is an implementation of docs/reference/data-model.md that shares no code with package state. It predicts
// the result and the direct events of each committed command, and the answer to each read. Where the
// cell chooses the moment, as in the removal of an ended session, it checks the precondition of each event.
type model struct {
	modelState
	simulation *simulation
	operations []*operation
	// history holds the state after each entry that may have changed it.
	history  []modelState
	timeline fileTimeline

	leaseClock                   time.Duration
	lastSequencer, lastSessionID uint64
	endCauseBySession            map[uint64]wire.Event_Cause
	// cancelledSequencers are the grants that their own session's cancellation released.
	cancelledSequencers []uint64
	// historyStartRevision is the oldest cursor that the watch history has ever covered.
	historyStartRevision uint64
	// expectedWorkerEvent, unless it is nil, must be the next event.
	expectedWorkerEvent *wire.Event
}

func newModel(s *simulation) model {
	initial := modelState{files: map[string]*wire.File{}, locks: map[string]modelLock{}}
	return model{modelState: initial, simulation: s, history: []modelState{initial.clone()}, endCauseBySession: map[uint64]wire.Event_Cause{}}
}

func (m *model) beginOperation(request *wire.Request) *operation {
	op := &operation{request: request, invokedAt: m.simulation.now, committedIndex: m.simulation.log.getLastIndex(), historyIndex: len(m.history) - 1}
	m.operations = append(m.operations, op)
	request.Tag = uint64(len(m.operations))
	return op
}

func (m *model) findOperation(request *wire.Request) *operation { return m.operations[request.Tag-1] }

// applyEntry takes a committed entry, whose body may be nil, and the reference machine's output for it.
func (m *model) applyEntry(body *logwire.Entry, commands []*logwire.Command, output *state.Output) {
	previous, events := m.history[len(m.history)-1], output.Events.NewMessages()
	if body.GetInitialize() != nil {
		m.historyStartRevision = output.Position.Revision
	}
	m.startTimeline(output.Position.Format)
	m.advanceLeaseClock(body)
	for i, command := range commands {
		response := output.Results[i].Response
		eventCount := countEventsUpTo(events, response.Revision)
		m.applyCommand(m.findOperation(command.Request), response, events[:eventCount])
		if request := command.Request; request.GetTransaction() != nil || request.GetSetAcl() != nil {
			m.recordTimelineStep()
		}
		events = events[eventCount:]
	}
	m.applyDerivedEvents(events)
	if !output.Position.HasDueWork {
		m.checkDueWorkIsComplete()
	}
	if output.Position.Revision < m.revision {
		m.simulation.failf("revision decreased", "the revision is %d after %d", output.Position.Revision, m.revision)
	}
	m.revision = output.Position.Revision
	if len(commands) > 0 || m.revision != previous.revision || len(m.sessions) != len(previous.sessions) {
		m.history = append(m.history, m.clone())
	}
}

// checkReadIndex is stricter than linearizability: a read must reflect every entry that had
// committed at its invocation, even if no client had seen a result of it.
func (m *model) checkReadIndex(reader *host, request *wire.Request, appliedIndex uint64) {
	if op := m.findOperation(request); appliedIndex < op.committedIndex {
		m.simulation.failf("stale read", "%s executes %v at index %d; %d had committed at its invocation", reader, request, appliedIndex, op.committedIndex)
	}
}

// finishOperation checks the conclusion of a client.
func (m *model) finishOperation(op *operation, outcome clientcore.Outcome, response *wire.Response) {
	s := m.simulation
	op.outcome, op.response = outcome, response
	hasResult := outcome == clientcore.Succeeded || outcome == clientcore.Rejected
	if hasResult && op.request.GetCloseSession() != nil {
		m.checkClose(op)
	}
	switch committedRevision := m.history[op.historyIndex].revision; {
	case op.request.GetAdminister() != nil:
	case hasResult && op.request.Class() == wire.ClassOpenRead:
		m.checkOpenRead(op)
	case hasResult && response.Revision < committedRevision:
		s.failf("stale read", "%v returned %v; revision %d had committed at its invocation", op.request, response, committedRevision)
	case op.request.Class() != wire.ClassMutation:
		if hasResult {
			m.checkRead(op)
		}
	case outcome == clientcore.Unknown:
		s.countState("client concluded that the outcome is unknown")
	case outcome != clientcore.Succeeded:
		if op.execution != nil {
			s.failf("failed request took effect", "%v returned %v after it took effect at revision %d", op.request, response, op.execution.Revision)
		}
	case op.request.GetCreateSession() == nil && op.request.GetRenewSessions() == nil:
		if !isSameResult(response, op.execution) {
			s.failf("incorrect result", "%v returned %v, expected %v", op.request, response, op.execution)
		}
	}
}

// checkClose checks that a client learns of its session's close only when the session owns nothing.
func (m *model) checkClose(op *operation) {
	id := op.request.GetCloseSession().SessionId
	if m.endCauseBySession[id] != wire.Event_SESSION_CLOSED || op.response.Error != nil && op.response.Error.Code != wire.Code_SESSION_EXPIRED {
		return
	}
	if op.response.RemovalDeferred {
		m.simulation.countState(stateRemovalDeferred)
	}
	paths := m.listEphemeralFiles(id)
	for _, path := range listSortedKeys(m.locks) {
		if index, _ := m.locks[path].findClaim(id); index >= 0 {
			paths = append(paths, path)
		}
	}
	if len(paths) > 0 {
		m.simulation.failf("close answered early", "%v returned %v before the removal of %v", op.request, op.response, paths)
	}
}

// isSameResult ignores the tag, Deduplicated and the text of an error. expected may be nil.
func isSameResult(actual, expected *wire.Response) bool {
	return expected != nil && actual.Revision == expected.Revision &&
		actual.Error.GetCode() == expected.Error.GetCode() && actual.Error.GetSequencer() == expected.Error.GetSequencer() &&
		proto.Equal(&wire.Response{Result: actual.Result}, &wire.Response{Result: expected.Result})
}

func newRejection(code wire.Code) *wire.Response {
	return &wire.Response{Error: &wire.Error{Code: code}}
}
