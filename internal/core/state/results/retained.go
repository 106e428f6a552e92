package results

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/files"
	"github.com/rookline/lockcell/internal/core/state/txn"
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
	// used its share, or the cell was over quota. Without them, a delayed attempt of a request
	// that was reported as rejected could still be executed. See accounts.go for its limits.
	rejectionQueue
)

// rejectionRetention applies to rejectionQueue before format 5.
const rejectionRetention = 10 * time.Minute

// storedKeyCopyCount counts the copies of a request key on the disk: in the result, its reference and its queue
// element.
const storedKeyCopyCount = 3

func buildRetainedResultKey(buffer []byte, id *wire.RequestId, caller *logwire.Caller) []byte {
	if id.Key == "" {
		return codec.BuildNumberKey(buffer, codec.KindGatewayResult, id.GatewayNonce, id.Number)
	}
	return append(append(codec.BuildPathKey(buffer, codec.KindCallerResult, caller.GetPrincipal()), 0), id.Key...)
}

func (t *Table) findRetainedResult(id *wire.RequestId, caller *logwire.Caller) ([]byte, bool) {
	t.key = buildRetainedResultKey(t.key, id, caller)
	return t.tx.Writes.Get(t.key)
}

// applyRetainedRequest completes t.tx.reply, or returns an error that is not stored as the result.
func (t *Table) applyRetainedRequest(request *wire.Request, caller *logwire.Caller) *wire.Error {
	id, fingerprint := request.Id, t.computeKeyedFingerprint(request)
	if id.Key == "" && t.tx.Header.LeaseClock > time.Duration(id.ExpiresAtNs) {
		return wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the ID that the gateway assigned to the request has expired")
	}
	if value, found := t.findRetainedResult(id, caller); found {
		return t.repeatRetainedRequest(request, caller, value, fingerprint)
	}
	if t.tx.HasFormat5() && request.GetFileGuard().GetOnlyReplays() {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "the request ID has no stored result")
	}
	var err, shareErr *wire.Error
	var account string
	if id.Key != "" {
		account = t.selectResultAccount(request, caller)
		shareErr = t.checkResultShare(account)
		err = t.checkResultQuota(request, caller, shareErr)
	} else {
		err = t.checkAttemptOrder(request, caller)
	}
	if t.tx.IsRefusingGrowth() {
		return t.applyWithinAllowance(request, caller, fingerprint, err)
	}
	isLimited := t.tx.HasFormat5() && (shareErr != nil || t.tx.IsRefusingAcquires()) &&
		!isExemptFromResultLimits(request)
	if isLimited {
		if err := t.checkResultSpace(id, account, t.tx.IsRefusingAcquires(), true); err != nil {
			return err
		}
	}
	hashBefore, limitsBefore := t.tx.Writes.GetEffectHash(), t.tx.Header.Limits
	if err == nil {
		err = t.executor.Execute(request, caller)
	}
	if err.GetCode().IsRetryable() {
		return err
	}
	t.tx.CompleteReply(err)
	hasEffect := t.tx.Writes.GetEffectHash() != hashBefore || t.tx.Header.Limits != limitsBefore
	isCharged := !isLimited && shareErr == nil && (hasEffect || t.mayChargeRejection(err.GetCode(), caller))
	if !isCharged || id.Key == "" {
		account, err = t.admitUnchargedResult(request, caller, account, hasEffect || isCharged)
		if err != nil {
			t.tx.Reply.Reset()
			return err
		}
	}
	t.retainResult(id, caller, t.getReplyAsResult(fingerprint), account, isCharged)
	t.recordAttempt(request, caller)
	return nil
}

// admitUnchargedResult returns the account for the result in t.tx.reply, or OVERLOADED unless mustStore is set.
func (t *Table) admitUnchargedResult(
	request *wire.Request, caller *logwire.Caller, userAccount string, mustStore bool,
) (string, *wire.Error) {
	err := t.tx.Reply.GetError()
	isNeverRefused := isExemptFromResultLimits(request) &&
		(mustStore || !txn.NeedsStorageQuota(request) && err.GetCode() != wire.Code_PERMISSION_DENIED)
	switch {
	case isNeverRefused && (mustStore || t.acl.GetPending().HasAnyPermission(caller) ||
		isAcceptedCancellation(request, err)):
		return exemptAccount, nil
	case mustStore:
		return userAccount, nil
	default:
		areDisksFull := t.tx.IsRefusingAcquires() || t.executor.CheckDiskPressure(request) != nil
		return userAccount, t.checkResultSpace(request.Id, userAccount, areDisksFull, isNeverRefused)
	}
}

func (t *Table) replayRetainedResult(request *wire.Request, value []byte, fingerprint uint64) *wire.Error {
	// A result from before format 5 has the fingerprint of the whole request.
	if record, whole := codec.NewDecoder(value), t.computeFingerprint(request); record.ReadNumber() == whole {
		fingerprint = whole
	}
	return t.replayResult(codec.NewDecoder(value), fingerprint)
}

// checkResultQuota refuses a keyed request whose result does not fit. shareErr is the result of checkResultShare.
func (t *Table) checkResultQuota(request *wire.Request, caller *logwire.Caller, shareErr *wire.Error) *wire.Error {
	if !txn.NeedsStorageQuota(request) {
		return nil
	}
	err := cmp.Or(t.tx.CheckStorageQuota(0), shareErr)
	// The authorization keeps the error from revealing the size of a file.
	if err != nil && t.freesMoreThanItsResult(request, caller, 1) && t.acl.AuthorizeMutation(request, caller) == nil {
		return nil
	}
	return err
}

// freesMoreThanItsResult reports whether the keyed request is a transaction that would lower the stored bytes, if
// its key and principal count keyCopyCount times.
func (t *Table) freesMoreThanItsResult(request *wire.Request, caller *logwire.Caller, keyCopyCount int) bool {
	const maxEncodedFileInfoBytes = 64
	if !t.tx.HasFormat5() {
		return false
	}
	addedBytes, freedBytes := uint64(
		keyCopyCount*(len(request.Id.Key)+len(caller.GetPrincipal()))+2*txn.RecordOverheadBytes), uint64(0)
	for _, operation := range request.GetTransaction().GetOperations() {
		addedBytes += maxEncodedFileInfoBytes
		if operation.Kind == wire.FileOperation_PUT {
			addedBytes += files.GetChargedBytes(operation.Path, uint64(len(operation.Content)))
		}
		freedBytes += t.executor.ReadChargedBytes(operation.Path)
	}
	return freedBytes >= addedBytes
}

// mayChargeRejection reports whether the result of a request without an effect may use the storage quota.
func (t *Table) mayChargeRejection(code wire.Code, caller *logwire.Caller) bool {
	isOverQuota := t.tx.Header.StoredBytes > t.tx.Header.Limits.MaxStoredBytes ||
		t.tx.DiskPressure != logwire.DiskPressure_DISK_PRESSURE_NONE
	// The refusals of a client at its own quota must not fill that of the cell.
	isOverQuota = isOverQuota || code == wire.Code_QUOTA_EXCEEDED && t.quotas.GetCount() > 0
	return !isOverQuota && code != wire.Code_PERMISSION_DENIED && t.acl.GetPending().HasAnyPermission(caller)
}

// retainCancellation stores result for an acquire with id that has not arrived.
func (t *Table) retainCancellation(id *wire.RequestId, caller *logwire.Caller, result storedResult) *wire.Error {
	account := caller.GetPrincipal()
	isCharged := t.mayChargeRejection(result.code, caller) && t.checkResultShare(account) == nil
	if t.tx.IsRefusingGrowth() {
		if err := t.checkAllowance(id, generalAllowanceBytes); err != nil {
			return err
		}
		account = allowanceAccount
	} else if !isCharged {
		account = exemptAccount
	}
	t.retainResult(id, caller, result, account, isCharged)
	return nil
}

func (t *Table) retainResult(
	id *wire.RequestId, caller *logwire.Caller, result storedResult, account string, isCharged bool,
) {
	t.key = buildRetainedResultKey(t.key, id, caller)
	t.writeResult(t.key, t.value[:0], result, codec.AbsentRecord)

	now, retention := t.tx.Header.LeaseClock, time.Duration(t.tx.Header.Limits.ResultRetentionSeconds)*time.Second
	element := queueElement{expiresAt: now + retention}
	if t.tx.HasFormat5() && (id.Key != "" || t.tx.IsRefusingAcquires()) {
		element.accountBytes, element.account = getChargedResultBytes(t.key, result), account
		if account == allowanceAccount {
			element.accountBytes += (storedKeyCopyCount - 1) * uint64(len(t.key))
		}
	}
	switch {
	case id.Key == "":
		element.expiresAt = time.Duration(id.ExpiresAtNs)
		t.enqueueResult(gatewayQueue, t.key, element)
	case isCharged:
		element.chargedBytes = getChargedResultBytes(t.key, result)
		t.enqueueResult(callerQueue, t.key, element)
	case t.tx.HasFormat5():
		t.enqueueResult(rejectionQueue, t.key, element)
	default:
		t.enqueueResult(rejectionQueue, t.key, queueElement{expiresAt: now + rejectionRetention})
	}
}

// getChargedResultBytes charges a fixed size for an error, so that its text decides nothing.
func getChargedResultBytes(key []byte, result storedResult) uint64 {
	const errorBytes = 256
	if result.code != wire.Code_CODE_UNSPECIFIED {
		return uint64(len(key) + errorBytes + txn.RecordOverheadBytes)
	}
	return uint64(len(key) + len(result.encoded) + txn.RecordOverheadBytes)
}
