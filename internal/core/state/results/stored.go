package results

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// anyFingerprint matches every request. It marks the result that a cancellation records for an
// acquire that it has not seen.
const anyFingerprint = 0

// computeFingerprint hashes what must be equal in all attempts of a request.
func (t *Table) computeFingerprint(request *wire.Request) uint64 {
	if cancel := request.GetCancelAcquire(); cancel != nil {
		// The encoded message would include acquire_id.lowest_outstanding.
		t.value = codec.AppendNumbers(t.value[:0], 0, cancel.SessionId, txn.HashRequestID(cancel.AcquireId),
			codec.EncodeBool(cancel.KeepGrant))
		t.value = append(t.value, cancel.Path...)
	} else if operation, isSet := request.Operation.(wire.Message); isSet {
		t.value = wire.AppendMessage(t.value[:0], operation)
	} else {
		t.value = t.value[:0]
	}
	t.value = append(t.value, request.SessionSecret...)
	return max(xxhash.Sum64(t.value), anyFingerprint+1)
}

// computeKeyedFingerprint is computeFingerprint without the sequencers that fence a write. A caller that repeats the
// write after its own restart has a new grant, and must still get the first result.
func (t *Table) computeKeyedFingerprint(request *wire.Request) uint64 {
	transaction := request.GetTransaction()
	if !t.tx.HasFormat5() || request.Id.GetKey() == "" || len(transaction.GetOperations()) == 0 {
		return t.computeFingerprint(request)
	}
	unfenced := &wire.Transaction{Conditions: slices.Clone(transaction.Conditions), Operations: transaction.Operations}
	for index, condition := range transaction.Conditions {
		if condition.Kind == wire.Condition_SEQUENCER {
			unfenced.Conditions[index] = &wire.Condition{Kind: condition.Kind, Path: condition.Path}
		}
	}
	return t.computeFingerprint(&wire.Request{
		SessionSecret: request.SessionSecret, Operation: &wire.Request_Transaction{Transaction: unfenced},
	})
}

// storedResult is a response on its way into the store.
type storedResult struct {
	fingerprint uint64
	code        wire.Code
	encoded     []byte
}

func (t *Table) getReplyAsResult(fingerprint uint64) storedResult {
	return storedResult{fingerprint, t.tx.Reply.GetError().GetCode(), t.tx.Reply.Encode()}
}

// writeResult stores prefix and result under key. The checksum covers the code but not the text of
// an error, so that two versions of the program may word it differently.
func (t *Table) writeResult(key, prefix []byte, result storedResult, previous codec.RecordHash) codec.RecordHash {
	t.value = append(codec.AppendNumbers(prefix, result.fingerprint, uint64(result.code)), result.encoded...)
	return t.tx.Writes.ReplaceWithPayload(key, t.value, len(t.value)-len(result.encoded), previous)
}

// replayResult answers with the result that writeResult stored. record is positioned after the prefix.
func (t *Table) replayResult(record codec.Decoder, fingerprint uint64) *wire.Error {
	storedFingerprint := record.ReadNumber()
	record.ReadNumber()
	t.tx.Writes.RecordError(record.GetError("result"))
	t.hashReplayedResult(storedFingerprint, record.GetRest())
	if storedFingerprint != fingerprint && storedFingerprint != anyFingerprint {
		return wire.NewError(wire.Code_REQUEST_ID_REUSED, "the request ID was already used for a different request")
	}
	t.tx.Reply.SetStored(record.GetRest())
	return nil
}

// hashReplayedResult adds a stored result to the checksum, so that a replica on which it is corrupt diverges
// instead of answering with it. Like writeResult, it omits the text of an error.
func (t *Table) hashReplayedResult(fingerprint uint64, encoded []byte) {
	if !t.tx.HasFormat3() {
		return
	}
	var response wire.Response
	if response.UnmarshalVT(encoded) == nil && response.Error != nil {
		response.Error.Message = ""
		encoded = wire.AppendMessage(nil, &response)
	}
	t.tx.Writes.HashEffect(encoded, fingerprint)
}

// RecordCancellation makes CANCELLED the result of the request with id, unless that request has a
// result or can no longer be executed.
func (t *Table) RecordCancellation(id *wire.RequestId, caller *logwire.Caller) *wire.Error {
	if defect.IsEnabled(defect.ForgetEarlyCancellation) {
		return nil
	}
	response := wire.NewErrorResponse(wire.Code_CANCELLED, "the acquire was cancelled")
	response.Revision = t.tx.Header.Revision
	result := storedResult{anyFingerprint, wire.Code_CANCELLED, wire.AppendMessage(nil, response)}
	if id.SessionId != 0 {
		return t.storeSessionResultIfAbsent(id, caller, result)
	}
	if _, found := t.findRetainedResult(id, caller); !found {
		return t.retainCancellation(id, caller, result)
	}
	return nil
}
