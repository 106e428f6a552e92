package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Results of requests with a caller-form or gateway-form ID are only in the store. Each is listed in
// one of three queues, which never remove a result early.
const (
	gatewayQueue = iota
	// callerQueue is the only queue that counts against the storage quota.
	callerQueue
	// rejectionQueue holds results that may not use the quota: the caller lacked permission or had
	// used its share, or the cell was over quota. Without them, a delayed copy of a request
	// that was reported as rejected could still be executed. See result_accounts.go for its limits.
	rejectionQueue
	resultQueueCount
)

// rejectionRetention applies to rejectionQueue before format 5.
const rejectionRetention = 10 * time.Minute

// storedKeyCopyCount counts the copies of a request key on the disk: in the result, its reference and its queue element.
const storedKeyCopyCount = 3

func buildRetainedResultKey(buffer []byte, id *wire.RequestId, caller *logwire.Caller) []byte {
	if id.Key == "" {
		return buildNumberKey(buffer, kindGatewayResult, id.GatewayNonce, id.Number)
	}
	return append(append(buildPathKey(buffer, kindCallerResult, caller.GetPrincipal()), 0), id.Key...)
}

func (m *Machine) findRetainedResult(id *wire.RequestId, caller *logwire.Caller) ([]byte, bool) {
	m.key = buildRetainedResultKey(m.key, id, caller)
	return m.writes.get(m.key)
}

// applyRetainedRequest completes m.reply, or returns an error that is not stored as the result.
func (m *Machine) applyRetainedRequest(request *wire.Request, caller *logwire.Caller) *wire.Error {
	id, fingerprint := request.Id, m.computeKeyedFingerprint(request)
	if id.Key == "" && m.header.LeaseClock > time.Duration(id.ExpiresAtNs) {
		return wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the ID that the gateway assigned to the request has expired")
	}
	if value, found := m.findRetainedResult(id, caller); found {
		return m.replayRetainedResult(request, value, fingerprint)
	}
	if m.hasFormat5() && request.GetFileGuard().GetOnlyReplays() {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "the request ID has no stored result")
	}
	var err, shareErr *wire.Error
	var account string
	if id.Key != "" {
		account = m.selectResultAccount(request, caller)
		shareErr = m.checkResultShare(account)
		err = m.checkResultQuota(request, caller, shareErr)
	}
	if m.isRefusingGrowth() {
		return m.applyWithinAllowance(request, caller, fingerprint, err)
	}
	isLimited := m.hasFormat5() && (shareErr != nil || m.isRefusingAcquires()) && !isExemptFromResultLimits(request)
	if isLimited {
		if err := m.checkResultSpace(id, account, m.isRefusingAcquires(), true); err != nil {
			return err
		}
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
	isCharged := !isLimited && shareErr == nil && (hasEffect || m.mayChargeRejection(err.GetCode(), caller))
	if !isCharged || id.Key == "" {
		if account, err = m.admitUnchargedResult(request, caller, account, hasEffect || isCharged); err != nil {
			m.reply.reset()
			return err
		}
	}
	m.retainResult(id, caller, m.getReplyAsResult(fingerprint), account, isCharged)
	return nil
}

// admitUnchargedResult returns the account for the result in m.reply, or OVERLOADED unless mustStore is set.
func (m *Machine) admitUnchargedResult(request *wire.Request, caller *logwire.Caller, userAccount string, mustStore bool) (string, *wire.Error) {
	err := m.reply.response.Error
	isNeverRefused := isExemptFromResultLimits(request) && (mustStore || !needsStorageQuota(request) && err.GetCode() != wire.Code_PERMISSION_DENIED)
	switch {
	case isNeverRefused && (mustStore || m.pendingACL.hasAnyPermission(caller) || isAcceptedCancellation(request, err)):
		return exemptAccount, nil
	case mustStore:
		return userAccount, nil
	default:
		areDisksFull := m.isRefusingAcquires() || m.checkDiskPressure(request) != nil
		return userAccount, m.checkResultSpace(request.Id, userAccount, areDisksFull, isNeverRefused)
	}
}

// applyWithinAllowance is the end of applyRetainedRequest while growth is refused. err is the result of checkResultQuota.
func (m *Machine) applyWithinAllowance(request *wire.Request, caller *logwire.Caller, fingerprint uint64, err *wire.Error) *wire.Error {
	id, account, limitBytes := request.Id, allowanceAccount, uint64(refusalAllowanceBytes)
	switch isRemoval := m.isRemoval(request); {
	// The result of a gateway-assigned ID expires within a minute, and fits the space for deletions.
	case isRemoval && (id.Key == "" || m.freesMoreThanItsResult(request, caller, storedKeyCopyCount)):
		account, limitBytes = exemptAccount, math.MaxUint64
	case isRemoval:
		limitBytes = removalAllowanceBytes
	case isExemptFromResultLimits(request) && request.GetTransaction() == nil:
		limitBytes = generalAllowanceBytes
	}
	if err := m.checkAllowance(id, limitBytes); err != nil {
		return err
	}
	hashBefore := m.writes.effectHash
	if err == nil {
		err = m.execute(request, caller)
	}
	if m.writes.effectHash == hashBefore {
		account, limitBytes = allowanceAccount, generalAllowanceBytes
		if isAcceptedCancellation(request, err) {
			limitBytes = withdrawalAllowanceBytes
		}
		err = cmp.Or(m.checkAllowance(id, limitBytes), err)
	}
	if err.GetCode().IsRetryable() {
		m.reply.reset()
		return err
	}
	m.completeReply(shortenError(err))
	m.retainResult(id, caller, m.getReplyAsResult(fingerprint), account, false)
	return nil
}

func (m *Machine) replayRetainedResult(request *wire.Request, value []byte, fingerprint uint64) *wire.Error {
	// A result from before format 5 has the fingerprint of the whole request.
	if record, whole := (decoder{data: value}), m.computeFingerprint(request); record.readNumber() == whole {
		fingerprint = whole
	}
	return m.replayResult(decoder{data: value}, fingerprint)
}

// checkResultQuota refuses a keyed request whose result does not fit. shareErr is the result of checkResultShare.
func (m *Machine) checkResultQuota(request *wire.Request, caller *logwire.Caller, shareErr *wire.Error) *wire.Error {
	if !needsStorageQuota(request) {
		return nil
	}
	err := cmp.Or(m.checkStorageQuota(0), shareErr)
	// The authorization keeps the error from revealing the size of a file.
	if err != nil && m.freesMoreThanItsResult(request, caller, 1) && m.authorizeMutation(request, caller) == nil {
		return nil
	}
	return err
}

// freesMoreThanItsResult reports whether the keyed request is a transaction that would lower the stored bytes, if
// its key and principal count keyCopyCount times.
func (m *Machine) freesMoreThanItsResult(request *wire.Request, caller *logwire.Caller, keyCopyCount int) bool {
	const maxEncodedFileInfoBytes = 64
	if !m.hasFormat5() {
		return false
	}
	addedBytes, freedBytes := uint64(keyCopyCount*(len(request.Id.Key)+len(caller.GetPrincipal()))+2*recordOverheadBytes), uint64(0)
	for _, operation := range request.GetTransaction().GetOperations() {
		addedBytes += maxEncodedFileInfoBytes
		if operation.Kind == wire.FileOperation_PUT {
			addedBytes += getChargedFileBytes(operation.Path, uint64(len(operation.Content)))
		}
		freedBytes += m.getFileInfo(operation.Path).getChargedBytes(operation.Path)
	}
	return freedBytes >= addedBytes
}

// mayChargeRejection reports whether the result of a request without an effect may use the storage quota.
func (m *Machine) mayChargeRejection(code wire.Code, caller *logwire.Caller) bool {
	isOverQuota := m.header.StoredBytes > m.header.Limits.MaxStoredBytes || m.diskPressure != logwire.DiskPressure_DISK_PRESSURE_NONE
	// The refusals of a client at its own quota must not fill that of the cell.
	isOverQuota = isOverQuota || code == wire.Code_QUOTA_EXCEEDED && m.quotas.getCount() > 0
	return !isOverQuota && code != wire.Code_PERMISSION_DENIED && m.pendingACL.hasAnyPermission(caller)
}

// retainCancellation stores result for an acquire with id that has not arrived.
func (m *Machine) retainCancellation(id *wire.RequestId, caller *logwire.Caller, result storedResult) *wire.Error {
	account := caller.GetPrincipal()
	isCharged := m.mayChargeRejection(result.code, caller) && m.checkResultShare(account) == nil
	if m.isRefusingGrowth() {
		if err := m.checkAllowance(id, generalAllowanceBytes); err != nil {
			return err
		}
		account = allowanceAccount
	} else if !isCharged {
		account = exemptAccount
	}
	m.retainResult(id, caller, result, account, isCharged)
	return nil
}

// needsStorageQuota reports whether a request is refused when its result does not fit the quota.
// Requests that free something, and those of administrators, are not.
func needsStorageQuota(request *wire.Request) bool {
	isPut := func(operation *wire.FileOperation) bool { return operation.Kind == wire.FileOperation_PUT }
	return request.GetAcquire() != nil || request.GetCreateSession() != nil ||
		slices.ContainsFunc(request.GetTransaction().GetOperations(), isPut)
}

func (m *Machine) retainResult(id *wire.RequestId, caller *logwire.Caller, result storedResult, account string, isCharged bool) {
	m.key = buildRetainedResultKey(m.key, id, caller)
	m.writeResult(m.key, m.value[:0], result, absentRecord)

	now, retention := m.header.LeaseClock, time.Duration(m.header.Limits.ResultRetentionSeconds)*time.Second
	element := queueElement{expiresAt: now + retention}
	if m.hasFormat5() && (id.Key != "" || m.isRefusingAcquires()) {
		element.accountBytes, element.account = getChargedResultBytes(m.key, result), account
		if account == allowanceAccount {
			element.accountBytes += (storedKeyCopyCount - 1) * uint64(len(m.key))
		}
	}
	switch {
	case id.Key == "":
		element.expiresAt = time.Duration(id.ExpiresAtNs)
		m.enqueueResult(gatewayQueue, m.key, element)
	case isCharged:
		element.chargedBytes = getChargedResultBytes(m.key, result)
		m.enqueueResult(callerQueue, m.key, element)
	case m.hasFormat5():
		m.enqueueResult(rejectionQueue, m.key, element)
	default:
		m.enqueueResult(rejectionQueue, m.key, queueElement{expiresAt: now + rejectionRetention})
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
