package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/state"
	"github.com/rookline/lockcell/internal/wire"
)

// operation is one request of a client with all its copies. Request.Tag identifies it in the log.
type operation struct {
	request   *wire.Request
	invokedAt time.Duration
	// committedIndex and committedRevision describe the log at the invocation.
	committedIndex, committedRevision uint64
	// execution is the result of the copy that took effect, or nil.
	execution *wire.Response
	// outcome and response are what the client concluded. response can be nil unless it is Succeeded or Rejected.
	outcome  clientcore.Outcome
	response *wire.Response
}

// version is the state of a file or an exclusive lock from revision on. The zero value is an absent
// file or a free lock.
type version struct {
	revision  uint64
	content   string
	sequencer uint64
}

// model follows the results in the committed log, and checks them and what clients conclude.
type model struct {
	simulation     *simulation
	operations     []*operation
	versionsByPath map[string][]version
	revision       uint64
	lastSequencer  uint64
	sessions       []*sessionRecord
}

func newModel(s *simulation) model {
	return model{simulation: s, versionsByPath: map[string][]version{}}
}

func (m *model) beginOperation(request *wire.Request) *operation {
	op := &operation{request: request, invokedAt: m.simulation.now, committedIndex: m.simulation.log.getLastIndex(), committedRevision: m.revision}
	m.operations = append(m.operations, op)
	request.Tag = uint64(len(m.operations))
	return op
}

func (m *model) findOperation(request *wire.Request) *operation { return m.operations[request.Tag-1] }

func (m *model) findVersion(path string, revision uint64) version {
	for _, candidate := range slices.Backward(m.versionsByPath[path]) {
		if candidate.revision <= revision {
			return candidate
		}
	}
	return version{}
}

func (m *model) appendVersion(path string, next version) {
	m.versionsByPath[path] = append(m.versionsByPath[path], next)
}

func (m *model) applyEntry(commands []*wire.Command, output *state.Output) {
	for _, event := range output.Events {
		m.applyLockEvent(event)
	}
	for i, command := range commands {
		op, response := m.findOperation(command.Request), output.Results[i].Response
		switch {
		case response.Deduplicated:
			m.simulation.countState("deduplicated a request")
		case response.Error != nil:
			m.simulation.countState("state machine returned " + response.Error.Code.Name())
		case op.request.GetCreateSession() != nil || op.request.GetRenewSessions() != nil:
			m.applyLeaseRequest(op, response, output.Position.LeaseClock)
		default:
			m.applyExecution(op, response)
		}
	}
	m.revision = output.Position.Revision
	m.checkExpirations(output.Position.LeaseClock)
}

func (m *model) applyLockEvent(event *wire.Event) {
	if event.Type == wire.Event_LOCK_RELEASED {
		m.appendVersion(event.Path, version{revision: event.Revision})
	}
	if event.Type != wire.Event_LOCK_ACQUIRED {
		return
	}
	if event.Sequencer <= m.lastSequencer {
		m.simulation.failf("sequencer reused", "%s is granted with sequencer %d after %d", event.Path, event.Sequencer, m.lastSequencer)
	}
	if held := m.findVersion(event.Path, event.Revision).sequencer; held != 0 {
		m.simulation.failf("two lock holders", "%s is granted with sequencer %d while %d holds it", event.Path, event.Sequencer, held)
	}
	m.lastSequencer = event.Sequencer
	m.appendVersion(event.Path, version{revision: event.Revision, sequencer: event.Sequencer})
}

func (m *model) applyExecution(op *operation, response *wire.Response) {
	s := m.simulation
	if op.execution != nil {
		s.failf("executed twice", "%v took effect at revisions %d and %d", op.request, op.execution.Revision, response.Revision)
	}
	if op.outcome == clientcore.Rejected || op.outcome == clientcore.NotExecuted {
		s.failf("failed request took effect", "%v took effect after the client got %v", op.request, op.response)
	}
	op.execution = response
	for _, condition := range op.request.GetTransaction().GetConditions() {
		if !m.isSatisfied(condition, response.Revision-1) {
			s.failf("condition ignored", "%v took effect at revision %d", op.request, response.Revision)
		}
	}
	for _, write := range op.request.GetTransaction().GetOperations() {
		m.appendVersion(write.Path, version{revision: response.Revision, content: string(write.Content)})
	}
}

// isSatisfied accepts the two kinds of condition that the workload uses.
func (m *model) isSatisfied(condition *wire.Condition, revision uint64) bool {
	current := m.findVersion(condition.Path, revision)
	if condition.Kind == wire.Condition_SEQUENCER {
		return current.sequencer == condition.Value
	}
	return current.content != "" && current.revision == condition.Value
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
	switch {
	case op.request.GetAdminister() != nil:
	case hasResult && response.Revision < op.committedRevision:
		s.failf("stale read", "%v returned %v; revision %d had committed at its invocation", op.request, response, op.committedRevision)
	case op.request.Class() != wire.ClassMutation:
		if hasResult && !m.isCorrectRead(op.request, response) {
			s.failf("incorrect read", "%v returned %v", op.request, response)
		}
	case outcome == clientcore.Unknown:
		s.countState("client concluded that the outcome is unknown")
	case outcome != clientcore.Succeeded:
		if op.execution != nil {
			s.failf("failed request took effect", "%v returned %v after it took effect at revision %d", op.request, response, op.execution.Revision)
		}
	case op.request.GetCreateSession() == nil && op.request.GetRenewSessions() == nil:
		if !proto.Equal(&wire.Response{Revision: response.Revision, Result: response.Result}, op.execution) {
			s.failf("incorrect result", "%v returned %v, expected %v", op.request, response, op.execution)
		}
	}
}

func (m *model) isCorrectRead(request *wire.Request, response *wire.Response) bool {
	if response.Revision > m.revision {
		return false
	}
	switch read := request.Operation.(type) {
	case *wire.Request_GetFile:
		return string(response.GetFile().GetContent()) == m.findVersion(read.GetFile.Path, response.Revision).content
	case *wire.Request_CheckSequencer:
		isCurrent := m.findVersion(read.CheckSequencer.Path, response.Revision).sequencer == read.CheckSequencer.Sequencer
		return isCurrent == (response.Error == nil)
	default:
		granted := response.GetAcquire().GetSequencer()
		return granted == 0 || granted == m.findVersion(request.GetWaitLock().Path, response.Revision).sequencer
	}
}
