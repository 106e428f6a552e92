package sim

import (
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// command is one committed copy of an operation.
type command struct {
	*operation
	// actual is the cell's response. The model takes from it only what the cell may choose: the values
	// of new revisions, sequencers and session IDs, and the entry in which an elapsed lock-delay ends.
	actual *wire.Response
	// events are the cell's events for the command that the model has not yet matched.
	events []*wire.Event
}

func (m *model) applyCommand(op *operation, actual *wire.Response, events []*wire.Event) {
	s, c := m.simulation, &command{op, actual, events}
	if actual.Deduplicated {
		s.countState("deduplicated a request")
	} else if actual.Error != nil {
		s.countState("state machine returned " + actual.Error.Code.Name())
	}
	expected := m.deduplicateOrExecute(c)
	m.applyDerivedEvents(c.events)
	if s.bounds.WorkPerStep == 0 { // Otherwise due work may complete the grants.
		m.checkQueues()
	}
	if expected.Revision == 0 {
		expected.Revision = m.revision
	}
	if !isSameResult(actual, expected) {
		s.failf("incorrect result", "%v of caller %v returned %v, expected %v", op.request, op.caller, actual, expected)
	}
}

// deduplicateOrExecute returns the expected response. Only a stored one has a revision.
func (m *model) deduplicateOrExecute(c *command) *wire.Response {
	s, id := m.simulation, c.request.Id
	if sessionID := id.GetSessionId(); sessionID != 0 {
		if rejection := m.checkSessionUse(sessionID, c.operation); rejection != nil {
			return rejection
		}
	}
	// The cell drops a result when the gateway's ID expires, or when the session acknowledges it.
	mayBeDropped := id == nil || id.SessionId != 0 && c.outcome != clientcore.Pending
	switch {
	case c.request.GetCreateSession() != nil || c.request.GetRenewSessions() != nil:
		return m.executeCommand(c)
	case mayBeDropped && c.actual.Error.GetCode() == wire.Code_OUTCOME_UNKNOWN:
		return newRejection(wire.Code_OUTCOME_UNKNOWN)
	case c.storedResult != nil:
		if !c.actual.Deduplicated {
			s.failf("executed twice", "%v returned %v, although it has the result %v", c.request, c.actual, c.storedResult)
		}
		return c.storedResult
	}
	if c.storedResult = m.executeCommand(c); c.storedResult.Error == nil {
		if c.outcome == clientcore.Rejected || c.outcome == clientcore.NotExecuted {
			s.failf("failed request took effect", "%v took effect after the client got %v", c.request, c.response)
		}
		c.execution = c.storedResult
	}
	return c.storedResult
}

func (m *model) executeCommand(c *command) *wire.Response {
	if !m.rules.permitsRequest(c.caller, c.request) {
		m.simulation.countState(stateMutationDenied)
		return newRejection(wire.Code_PERMISSION_DENIED)
	}
	switch request := c.request.Operation.(type) {
	case *wire.Request_Transaction:
		return m.executeTransaction(c, request.Transaction)
	case *wire.Request_Acquire:
		return m.acquireLock(c, request.Acquire)
	case *wire.Request_Release:
		return m.releaseLock(c, request.Release)
	case *wire.Request_CancelAcquire:
		return m.cancelAcquire(c, request.CancelAcquire)
	case *wire.Request_CreateSession:
		return m.createSession(c, request.CreateSession)
	case *wire.Request_RenewSessions:
		return m.renewSessions(c, request.RenewSessions)
	case *wire.Request_CloseSession:
		return m.closeSession(c, request.CloseSession.SessionId)
	case *wire.Request_RevokeSession:
		return m.revokeSession(request.RevokeSession.SessionId)
	case *wire.Request_SetAcl:
		m.rules.setRule(request.SetAcl.Rule)
	default:
		return m.executeGroupCommand(c)
	}
	return &wire.Response{}
}
