package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// anyFingerprint matches every request. It marks the result that a cancellation records for an
// acquire that it has not seen.
const anyFingerprint = 0

// applyCommand deduplicates and executes a mutation, and leaves its response in m.reply.
func (m *Machine) applyCommand(request *wire.Request, caller *logwire.Caller) {
	m.reply.reset()
	m.events.closeRevision()
	m.beginCommandStep()
	m.secret = newSecretDigest(request.GetSessionSecret())
	var err *wire.Error
	switch id := request.GetId(); {
	case id == nil || request.GetRenewSessions() != nil || defect.IsEnabled(defect.SkipDeduplication):
		m.completeReply(m.execute(request, caller))
	case id.SessionId != 0:
		err = m.applySessionRequest(request, caller)
	default:
		err = m.applyRetainedRequest(request, caller)
	}
	if err != nil {
		m.completeReply(err)
	}
}

func (m *Machine) completeReply(err *wire.Error) {
	m.reply.response.Error, m.reply.response.Revision = err, m.header.Revision
}

// execute performs a mutation. If it returns an error, it has changed nothing.
func (m *Machine) execute(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if err := m.authorizeMutation(request, caller); err != nil && !m.isOwnRepeatWithoutID(request, caller) {
		return err
	}
	if err := m.checkDiskPressure(request); err != nil {
		return err
	}
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Transaction:
		if err := m.checkFileGuard(request, caller); err != nil {
			return err
		}
		return m.executeTransaction(operation.Transaction, caller)
	case *wire.Request_Acquire:
		return m.acquireLock(operation.Acquire, request.Id, caller)
	case *wire.Request_Release:
		return m.releaseLock(operation.Release, caller)
	case *wire.Request_RenewSessions:
		return m.renewSessions(operation.RenewSessions, caller)
	case *wire.Request_CancelAcquire:
		return m.cancelAcquire(operation.CancelAcquire, caller)
	case *wire.Request_CreateSession:
		return m.createSession(operation.CreateSession, caller)
	case *wire.Request_CloseSession:
		return m.closeSession(operation.CloseSession.SessionId, caller)
	case *wire.Request_RevokeSession:
		return m.revokeSession(operation.RevokeSession.SessionId)
	case *wire.Request_SetAcl:
		return m.setACLRule(operation.SetAcl.Rule)
	case *wire.Request_SetQuota:
		return m.setQuota(operation.SetQuota)
	case *wire.Request_SetLimits:
		m.setLimits(operation.SetLimits.Limits)
		return nil
	default:
		return m.executeGroupMutation(request, caller)
	}
}

// isOwnRepeatWithoutID reports whether request is an acquire without a client's request ID, for a claim that caller already
// has. No stored result answers such a repeat, and a denial would hide the claim.
func (m *Machine) isOwnRepeatWithoutID(request *wire.Request, caller *logwire.Caller) bool {
	acquire := request.GetAcquire()
	if acquire == nil || request.Id.GetGatewayNonce() == 0 || !m.isRepeatedAcquire(acquire) {
		return false
	}
	_, _, err := m.authenticateSession(acquire.SessionId, caller, m.secret)
	return err == nil
}

// computeFingerprint hashes what must be equal in all copies of a request.
func (m *Machine) computeFingerprint(request *wire.Request) uint64 {
	if cancel := request.GetCancelAcquire(); cancel != nil {
		// The encoded message would include acquire_id.lowest_outstanding.
		m.value = appendNumbers(m.value[:0], 0, cancel.SessionId, hashRequestID(cancel.AcquireId), encodeBool(cancel.KeepGrant))
		m.value = append(m.value, cancel.Path...)
	} else if operation, isSet := request.Operation.(wire.Message); isSet {
		m.value = wire.AppendMessage(m.value[:0], operation)
	} else {
		m.value = m.value[:0]
	}
	m.value = append(m.value, request.SessionSecret...)
	return max(xxhash.Sum64(m.value), anyFingerprint+1)
}

// computeKeyedFingerprint is computeFingerprint without the sequencers that fence a write. A caller that repeats the
// write after its own restart has a new grant, and must still get the first result.
func (m *Machine) computeKeyedFingerprint(request *wire.Request) uint64 {
	transaction := request.GetTransaction()
	if !m.hasFormat5() || request.Id.GetKey() == "" || len(transaction.GetOperations()) == 0 {
		return m.computeFingerprint(request)
	}
	unfenced := &wire.Transaction{Conditions: slices.Clone(transaction.Conditions), Operations: transaction.Operations}
	for index, condition := range transaction.Conditions {
		if condition.Kind == wire.Condition_SEQUENCER {
			unfenced.Conditions[index] = &wire.Condition{Kind: condition.Kind, Path: condition.Path}
		}
	}
	return m.computeFingerprint(&wire.Request{SessionSecret: request.SessionSecret, Operation: &wire.Request_Transaction{Transaction: unfenced}})
}

// hashRequestID identifies a request among those of one principal.
func hashRequestID(id *wire.RequestId) uint64 {
	hash := xxhash.Sum64String(id.GetKey())
	return mixHash(mixHash(mixHash(hash, id.GetSessionId()), id.GetGatewayNonce()), id.GetNumber())
}

// storedResult is a response on its way into the store.
type storedResult struct {
	fingerprint uint64
	code        wire.Code
	encoded     []byte
}

func (m *Machine) getReplyAsResult(fingerprint uint64) storedResult {
	return storedResult{fingerprint, m.reply.response.Error.GetCode(), m.reply.encode()}
}

// writeResult stores prefix and result under key. The checksum covers the code but not the text of
// an error, so that two versions of the program may word it differently.
func (m *Machine) writeResult(key, prefix []byte, result storedResult, previous recordHash) recordHash {
	m.value = append(appendNumbers(prefix, result.fingerprint, uint64(result.code)), result.encoded...)
	return m.writes.replaceWithPayload(key, m.value, len(m.value)-len(result.encoded), previous)
}

// replayResult answers with the result that writeResult stored. record is positioned after the prefix.
func (m *Machine) replayResult(record decoder, fingerprint uint64) *wire.Error {
	storedFingerprint := record.readNumber()
	record.readNumber()
	m.writes.recordError(record.getError("result"))
	m.hashReplayedResult(storedFingerprint, record.data)
	if storedFingerprint != fingerprint && storedFingerprint != anyFingerprint {
		return wire.NewError(wire.Code_REQUEST_ID_REUSED, "the request ID was already used for a different request")
	}
	m.reply.setStored(record.data)
	return nil
}

// hashReplayedResult adds a stored result to the checksum, so that a replica on which it is damaged diverges
// instead of answering with it. Like writeResult, it omits the text of an error.
func (m *Machine) hashReplayedResult(fingerprint uint64, encoded []byte) {
	if m.header.Format < digestFormatVersion {
		return
	}
	var response wire.Response
	if response.UnmarshalVT(encoded) == nil && response.Error != nil {
		response.Error.Message = ""
		encoded = wire.AppendMessage(nil, &response)
	}
	m.writes.hashEffect(encoded, fingerprint)
}

// recordCancellation makes CANCELLED the result of the request with id, unless that request has a
// result or can no longer be executed.
func (m *Machine) recordCancellation(id *wire.RequestId, caller *logwire.Caller) *wire.Error {
	if defect.IsEnabled(defect.ForgetEarlyCancellation) {
		return nil
	}
	response := wire.NewErrorResponse(wire.Code_CANCELLED, "the acquire was cancelled")
	response.Revision = m.header.Revision
	result := storedResult{anyFingerprint, wire.Code_CANCELLED, wire.AppendMessage(nil, response)}
	if id.SessionId != 0 {
		return m.storeSessionResultIfAbsent(id, caller, result)
	}
	if _, found := m.findRetainedResult(id, caller); !found {
		return m.retainCancellation(id, caller, result)
	}
	return nil
}
