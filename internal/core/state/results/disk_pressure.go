package results

import (
	"cmp"
	"math"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// These bound the results of a session while growth is refused.
const (
	// exhaustedDiskSessionResultCount is enough for an acquire and its cancellation.
	exhaustedDiskSessionResultCount = 2
	exhaustedDiskErrorTextBytes     = 128
)

// shortenError bounds the size of a result that replaces an acknowledged one. err may be nil.
func shortenError(err *wire.Error) *wire.Error {
	if len(err.GetMessage()) <= exhaustedDiskErrorTextBytes {
		return err
	}
	shortened := wire.NewError(err.Code, "%s...", strings.ToValidUTF8(err.Message[:exhaustedDiskErrorTextBytes], ""))
	shortened.Sequencer, shortened.SupersedingIndex = err.Sequencer, err.SupersedingIndex
	return shortened
}

func newResultSpaceError() *wire.Error {
	return wire.NewError(wire.Code_OVERLOADED, wire.ResultSpaceMessage)
}

// applyWithinAllowance is the end of applyRetainedRequest while growth is refused. err is the result of
// checkResultQuota.
func (t *Table) applyWithinAllowance(
	request *wire.Request, caller *logwire.Caller, fingerprint uint64, err *wire.Error,
) *wire.Error {
	id, account, limitBytes := request.Id, allowanceAccount, uint64(refusalAllowanceBytes)
	switch isRemoval := t.executor.IsRemoval(request); {
	// The result of a gateway-assigned ID expires within a minute, and fits the space for deletions.
	case isRemoval && (id.Key == "" || t.freesMoreThanItsResult(request, caller, storedKeyCopyCount)):
		account, limitBytes = exemptAccount, math.MaxUint64
	case isRemoval:
		limitBytes = removalAllowanceBytes
	case isExemptFromResultLimits(request) && request.GetTransaction() == nil:
		limitBytes = generalAllowanceBytes
	}
	if err := t.checkAllowance(id, limitBytes); err != nil {
		return err
	}
	hashBefore := t.tx.Writes.GetEffectHash()
	if err == nil {
		err = t.executor.Execute(request, caller)
	}
	if t.tx.Writes.GetEffectHash() == hashBefore {
		account, limitBytes = allowanceAccount, generalAllowanceBytes
		if isAcceptedCancellation(request, err) {
			limitBytes = withdrawalAllowanceBytes
		}
		err = cmp.Or(t.checkAllowance(id, limitBytes), err)
	}
	if err.GetCode().IsRetryable() {
		t.tx.Reply.Reset()
		return err
	}
	t.tx.CompleteReply(shortenError(err))
	t.retainResult(id, caller, t.getReplyAsResult(fingerprint), account, false)
	return nil
}

// executeWithoutGrowth returns OVERLOADED unless request has a result slot or removes something.
func (t *Table) executeWithoutGrowth(request *wire.Request, caller *logwire.Caller, hasResultSlot bool) *wire.Error {
	if hasResultSlot {
		return t.executor.Execute(request, caller)
	}
	if hashBefore := t.tx.Writes.GetEffectHash(); t.executor.IsRemoval(request) {
		if err := t.executor.Execute(request, caller); t.tx.Writes.GetEffectHash() != hashBefore {
			return err
		}
		t.tx.Reply.Reset()
	}
	return newResultSpaceError()
}
