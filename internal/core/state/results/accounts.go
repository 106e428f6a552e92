package results

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// From format 5 on, the result of a keyed request is kept for the whole retention or not at all. An answer without a
// stored result is OVERLOADED, which is not final. An account counts the results of one user in one queue, so that
// its limits affect no other user. gatewayQueue has one account, for the results stored while acquires are refused.
const (
	// maxUnchargedResultBytes limits an account in rejectionQueue, and maxFullDiskResultBytes does so on full disks.
	maxUnchargedResultBytes = 16 << 20
	maxFullDiskResultBytes  = 512 << 10
	// An account in callerQueue may always have 1/minResultShareDivisor of the storage quota.
	minResultShareDivisor = 16
)

// No principal or path contains a zero byte.
const (
	// exemptAccount has no limit. It holds the uncharged results of the requests that a full cell does not refuse.
	exemptAccount = "\x00e"
	// allowanceAccount holds the results of all users while growth is refused.
	allowanceAccount = "\x00a"
)

// These limit allowanceAccount in each queue. They differ so that no class of requests blocks a more important one.
const (
	refusalAllowanceBytes    = 128 << 10
	generalAllowanceBytes    = 256 << 10
	withdrawalAllowanceBytes = 384 << 10
	removalAllowanceBytes    = 512 << 10
)

// selectResultAccount returns the principal or, without one, the path of the outermost quota that covers request.
func (t *Table) selectResultAccount(request *wire.Request, caller *logwire.Caller) string {
	if caller.GetPrincipal() != "" || !t.quotas.HasPathQuotas() {
		return caller.GetPrincipal()
	}
	path := request.Describe().Path
	if operations := request.GetTransaction().GetOperations(); len(operations) > 0 {
		path = operations[0].Path
	}
	for q := range t.quotas.FindCoveringQuotas(path) {
		return q.Path
	}
	return ""
}

// readAccountBytes leaves the key of the account in t.key.
func (t *Table) readAccountBytes(queueIndex uint64, account string) uint64 {
	t.key = append(codec.BuildNumberKey(t.key, codec.KindResultAccount, queueIndex), account...)
	value, _ := t.tx.Writes.Get(t.key)
	record := codec.NewDecoder(value)
	return record.ReadNumber()
}

// chargeAccount adds changeBytes, which may be negative.
func (t *Table) chargeAccount(queueIndex uint64, account string, changeBytes int64) {
	if usedBytes := t.readAccountBytes(queueIndex, account) + uint64(changeBytes); usedBytes == 0 {
		t.tx.Writes.Delete(t.key)
	} else {
		t.value = codec.AppendNumbers(t.value[:0], usedBytes)
		t.tx.Writes.Set(t.key, t.value)
	}
}

// checkResultShare returns an error if the cell has scoped quotas, and the results of account have taken half of
// what the quotas of the subtrees leave free.
func (t *Table) checkResultShare(account string) *wire.Error {
	if !t.tx.HasFormat5() || t.quotas.GetCount() == 0 {
		return nil
	}
	usedBytes, maxBytes := t.readAccountBytes(callerQueue, account), t.tx.Header.Limits.MaxStoredBytes
	if usedBytes <= maxBytes/minResultShareDivisor {
		return nil
	}
	freeBytes := t.quotas.SubtractReservedBytes(maxBytes - min(maxBytes, t.tx.Header.StoredBytes))
	return txn.CheckQuota("the caller's share of max_stored_bytes for the results of keyed requests", usedBytes,
		max(freeBytes, maxBytes/minResultShareDivisor))
}

// checkResultSpace returns OVERLOADED if account may store no further result outside the storage quota. hasPriority
// doubles the limit, so that refusals do not block the request.
func (t *Table) checkResultSpace(id *wire.RequestId, account string, areDisksFull, hasPriority bool) *wire.Error {
	if !t.tx.HasFormat5() {
		return nil
	}
	factor := 1 + codec.EncodeBool(hasPriority)
	switch usedBytes := t.readUnchargedBytes(id, account); {
	case areDisksFull && usedBytes >= factor*maxFullDiskResultBytes:
		return newResultSpaceError()
	case usedBytes >= factor*maxUnchargedResultBytes:
		return wire.NewError(wire.Code_OVERLOADED,
			"the result of the request cannot be stored: the caller has %d bytes of results that were denied or "+
				"exceed a quota", maxUnchargedResultBytes)
	default:
		return nil
	}
}

// checkAllowance returns OVERLOADED if allowanceAccount has limitBytes.
func (t *Table) checkAllowance(id *wire.RequestId, limitBytes uint64) *wire.Error {
	if t.readUnchargedBytes(id, allowanceAccount) >= limitBytes {
		return newResultSpaceError()
	}
	return nil
}

// readUnchargedBytes reads account in the queue that would take an uncharged result of id.
func (t *Table) readUnchargedBytes(id *wire.RequestId, account string) uint64 {
	if id.Key == "" {
		return t.readAccountBytes(gatewayQueue, account)
	}
	return t.readAccountBytes(rejectionQueue, account)
}

// isExemptFromResultLimits reports whether request is executed however many results there are, until growth is
// refused. Where the limits apply, a transaction that grows the state fails by itself.
func isExemptFromResultLimits(request *wire.Request) bool {
	operation := request.Describe()
	return len(request.GetTransaction().GetOperations()) > 0 || request.GetCreateSession() != nil ||
		request.GetChangeGroup() != nil ||
		operation.Lane == wire.LaneReleases || operation.Permission == wire.PermissionAdmin
}

// isAcceptedCancellation reports whether request, which ended with err, tells a lock wait whether it was granted.
func isAcceptedCancellation(request *wire.Request, err *wire.Error) bool {
	return request.GetCancelAcquire().GetWaiterId() != nil && (err == nil || err.Code == wire.Code_CANCELLED)
}
