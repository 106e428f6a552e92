package results

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The log index of a session's last attempt without an ID on a lock is stored among the results of gateway-form IDs.
// Its key has the current period of the lease clock, and it expires with the next period. It thus outlives the ID of
// every attempt that it has overtaken.
const attemptPeriod = 30 * time.Second

func (t *Table) isAcquireAttempt(request *wire.Request) bool {
	return request.AcquireAttempt != nil && request.GetAcquire() != nil && t.tx.HasFormat6()
}

// repeatRetainedRequest takes a copy of a request whose stored result is value. Only the disconnect of a keyed acquire
// stores UNAVAILABLE, and the next copy then executes the acquire again.
func (t *Table) repeatRetainedRequest(
	request *wire.Request, caller *logwire.Caller, value []byte, fingerprint uint64,
) *wire.Error {
	if !t.isAcquireAttempt(request) || request.Id.Key == "" {
		return t.replayRetainedResult(request, value, fingerprint)
	}
	record := codec.NewDecoder(value)
	storedFingerprint, code := record.ReadNumber(), wire.Code(record.ReadNumber())
	if storedFingerprint != fingerprint || code != wire.Code_UNAVAILABLE {
		err := t.replayRetainedResult(request, value, fingerprint)
		if err == nil && code == wire.Code_CODE_UNSPECIFIED {
			t.executor.ResumeWait(request, caller)
		}
		return err
	}
	err := t.executor.Execute(request, caller)
	if err.GetCode().IsRetryable() {
		return err
	}
	t.tx.CompleteReply(shortenError(err))
	t.replaceResult(request.Id, caller, t.getReplyAsResult(fingerprint))
	return nil
}

// ReplaceAcquireResult gives the acquire with principal and key its final result: err, or else sequencer.
func (t *Table) ReplaceAcquireResult(principal, key string, sequencer uint64, err *wire.Error) {
	id, caller := &wire.RequestId{Key: key}, &logwire.Caller{Principal: principal}
	value, _ := t.findRetainedResult(id, caller)
	if !isQueuedResult(value) {
		return // The result has expired, and the key may have been used again.
	}
	response := &wire.Response{Revision: t.tx.Header.Revision, Error: err}
	if err == nil {
		response.Result = &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: sequencer}}
	}
	result := storedResult{code: err.GetCode(), encoded: wire.AppendMessage(nil, response)}
	t.replaceResult(id, caller, result)
}

// isQueuedResult reports whether value, which may be empty, is the stored result of an acquire that has left a waiter.
func isQueuedResult(value []byte) bool {
	record := codec.NewDecoder(value)
	record.ReadNumber()
	record.ReadNumber()
	var response wire.Response
	return response.UnmarshalVT(record.GetRest()) == nil && response.GetAcquire() != nil &&
		response.GetAcquire().Sequencer == 0
}

// replaceResult keeps the fingerprint, the expiry and the charge of the stored result.
func (t *Table) replaceResult(id *wire.RequestId, caller *logwire.Caller, result storedResult) {
	value, _ := t.findRetainedResult(id, caller)
	record := codec.NewDecoder(value)
	result.fingerprint = record.ReadNumber()
	t.writeResult(t.key, t.value[:0], result, codec.HashRecord(t.key, value))
}

// checkAttemptOrder refuses an acquire with a gateway-form ID that another attempt has overtaken. The client may have
// given up this copy, and acted on the result of the other.
func (t *Table) checkAttemptOrder(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if !t.isAcquireAttempt(request) {
		return nil
	}
	period := uint64(t.tx.Header.LeaseClock / attemptPeriod)
	value, found := t.findAttempt(request, caller, period)
	if !found {
		value, found = t.findAttempt(request, caller, period-1)
	}
	record := codec.NewDecoder(value)
	if index := record.ReadNumber(); found && index > request.AcquireAttempt.ArrivalIndex {
		err := wire.NewError(wire.Code_FAILED_PRECONDITION, "another request of the session has overtaken the acquire")
		err.SupersedingIndex = index
		return err
	}
	return nil
}

// recordAttempt follows the execution of request, whose result is in the reply of the transaction.
func (t *Table) recordAttempt(request *wire.Request, caller *logwire.Caller) {
	if request.AcquireAttempt == nil || !t.tx.HasFormat6() || request.Id.Key != "" || t.tx.IsRefusingAcquires() ||
		request.GetCancelAcquire().GetWaiterId() != nil || t.tx.Reply.GetError().GetSupersedingIndex() != 0 {
		return
	}
	_, found := t.findAttempt(request, caller, uint64(t.tx.Header.LeaseClock/attemptPeriod))
	t.value = codec.AppendNumbers(t.value[:0], t.tx.Header.Index)
	t.tx.Writes.Set(t.key, t.value)
	if !found {
		expiresAt := t.tx.Header.LeaseClock.Truncate(attemptPeriod) + 2*attemptPeriod
		t.enqueueResult(gatewayQueue, t.key, queueElement{expiresAt: expiresAt})
	}
}

// findAttempt leaves the key of the record in t.key. A collision of the hash only makes a replica resend an acquire.
func (t *Table) findAttempt(request *wire.Request, caller *logwire.Caller, period uint64) ([]byte, bool) {
	sessionID, path := request.GetAcquire().GetSessionId(), request.GetAcquire().GetPath()
	if cancellation := request.GetCancelAcquire(); cancellation != nil {
		sessionID, path = cancellation.SessionId, cancellation.Path
	}
	t.value = codec.AppendBytes(codec.AppendBytes(t.value[:0], caller.GetPrincipal()), request.SessionSecret)
	t.value = append(t.value, path...)
	t.key = codec.BuildNumberKey(t.key, codec.KindGatewayResult, xxhash.Sum64(t.value), sessionID, period)
	return t.tx.Writes.Get(t.key)
}
