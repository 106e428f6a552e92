package state

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Results of requests with a caller-form or gateway-form ID are only in the store. Each is listed in
// one of three queues, which never remove a result early.
const (
	gatewayQueue = iota
	// callerQueue is the only queue that counts against the storage quota.
	callerQueue
	// rejectionQueue holds results of requests that changed nothing and may not use the quota: the
	// caller lacked permission, or the cell was over quota. Without them, a delayed copy of a request
	// that was reported as rejected could still be executed.
	rejectionQueue
	resultQueueCount
)

const rejectionRetention = 10 * time.Minute

func buildRetainedResultKey(buffer []byte, id *wire.RequestId, caller *wire.Caller) []byte {
	if id.Key == "" {
		return buildNumberKey(buffer, kindGatewayResult, id.GatewayNonce, id.Number)
	}
	return append(append(buildPathKey(buffer, kindCallerResult, caller.GetPrincipal()), 0), id.Key...)
}

func (m *Machine) findRetainedResult(id *wire.RequestId, caller *wire.Caller) ([]byte, bool) {
	m.key = buildRetainedResultKey(m.key, id, caller)
	return m.writes.get(m.key)
}

// applyRetainedRequest completes m.reply, or returns an error that is not stored as the result.
func (m *Machine) applyRetainedRequest(request *wire.Request, caller *wire.Caller) *wire.Error {
	id, fingerprint := request.Id, m.computeFingerprint(request)
	if id.Key == "" && m.header.LeaseClock > time.Duration(id.ExpiresAtNs) {
		return wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the ID that the gateway assigned to the request has expired")
	}
	if value, found := m.findRetainedResult(id, caller); found {
		return m.replayResult(decoder{data: value}, fingerprint)
	}
	var err *wire.Error
	if id.Key != "" && needsStorageQuota(request) {
		err = m.checkStorageQuota(0)
	}
	hashBefore, limitsBefore := m.writes.effectHash, m.header.Limits
	if err == nil {
		err = m.execute(request, caller)
	}
	if err.GetCode().IsRetryable() {
		return err
	}
	m.completeReply(err)
	hasEffect := m.writes.effectHash != hashBefore || m.header.Limits != limitsBefore
	m.retainResult(id, caller, m.getReplyAsResult(fingerprint), hasEffect)
	return nil
}

// needsStorageQuota reports whether a request is refused when its result does not fit the quota.
// Requests that free something, and those of administrators, are not.
func needsStorageQuota(request *wire.Request) bool {
	isPut := func(operation *wire.FileOperation) bool { return operation.Kind == wire.FileOperation_PUT }
	return request.GetAcquire() != nil || request.GetCreateSession() != nil ||
		slices.ContainsFunc(request.GetTransaction().GetOperations(), isPut)
}

func (m *Machine) retainResult(id *wire.RequestId, caller *wire.Caller, result storedResult, hasEffect bool) {
	m.key = buildRetainedResultKey(m.key, id, caller)
	m.writeResult(m.key, m.value[:0], result, absentRecord)

	now := m.header.LeaseClock
	isOverQuota := m.header.StoredBytes > m.header.Limits.MaxStoredBytes || m.diskPressure != wire.DiskPressure_DISK_PRESSURE_NONE
	// The refusals of a client at its own quota must not fill that of the cell.
	isOverQuota = isOverQuota || result.code == wire.Code_QUOTA_EXCEEDED && m.quotas.getCount() > 0
	switch {
	case id.Key == "":
		m.enqueueResult(gatewayQueue, m.key, time.Duration(id.ExpiresAtNs), 0)
	case !hasEffect && (isOverQuota || result.code == wire.Code_PERMISSION_DENIED || !m.pendingACL.hasAnyPermission(caller)):
		m.enqueueResult(rejectionQueue, m.key, now+rejectionRetention, 0)
	default:
		retention := time.Duration(m.header.Limits.ResultRetentionSeconds) * time.Second
		m.enqueueResult(callerQueue, m.key, now+retention, getChargedResultBytes(m.key, result))
	}
}

// getChargedResultBytes charges a fixed size for an error, so that its text decides nothing.
func getChargedResultBytes(key []byte, result storedResult) uint64 {
	const errorBytes = 256
	if result.code != wire.Code_CODE_UNSPECIFIED {
		return uint64(len(key) + errorBytes + recordOverheadBytes)
	}
	return uint64(len(key) + len(result.encoded) + recordOverheadBytes)
}
