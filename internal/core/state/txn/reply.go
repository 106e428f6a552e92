package txn

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// CompleteReply gives the response the current revision, and err, which may be nil.
func (t *Txn) CompleteReply(err *wire.Error) {
	t.Reply.response.Error, t.Reply.response.Revision = err, t.Header.Revision
}

// Reply holds the response to the current command in reused messages. Only the replica whose
// gateway sent the command allocates a copy.
type Reply struct {
	response wire.Response
	// encoded, unless empty, replaces response.
	encoded        []byte
	isDeduplicated bool

	transaction     wire.TransactionResult
	transactionCase wire.Response_Transaction
	acquire         wire.AcquireResult
	acquireCase     wire.Response_Acquire
	renewal         wire.RenewResult
	renewalCase     wire.Response_Renew
}

// Reset empties the response.
func (r *Reply) Reset() {
	r.response.Error, r.response.Result, r.response.Revision, r.response.RemovalDeferred = nil, nil, 0, false
	r.encoded, r.isDeduplicated = r.encoded[:0], false
}

// SetTransaction returns the messages to fill, one for each operation.
func (r *Reply) SetTransaction(operationCount int) []*wire.FileInfo {
	files := slices.Grow(r.transaction.Files[:0], operationCount)[:operationCount]
	for index, file := range files {
		if file == nil {
			files[index] = new(wire.FileInfo)
		}
	}
	r.transaction.Files, r.transactionCase.Transaction, r.response.Result = files, &r.transaction, &r.transactionCase
	return files
}

// SetSequencer sets the result of an acquire. The sequencer of a waiter is 0.
func (r *Reply) SetSequencer(sequencer uint64) {
	r.acquire.Sequencer, r.acquireCase.Acquire, r.response.Result = sequencer, &r.acquire, &r.acquireCase
}

// SetRenewal returns an empty message to fill.
func (r *Reply) SetRenewal() *wire.RenewResult {
	r.renewal.EndedSessionIds, r.renewal.LeaseMs = r.renewal.EndedSessionIds[:0], 0
	r.renewalCase.Renew, r.response.Result = &r.renewal, &r.renewalCase
	return &r.renewal
}

// SetSession sets the result of CreateSession.
func (r *Reply) SetSession(id uint64, lease time.Duration) {
	r.response.Result = &wire.Response_Session{Session: &wire.SessionInfo{
		Id: id, LeaseMs: uint32(lease.Milliseconds()),
	}}
}

// SetDeduplicated marks the response as that of an earlier attempt.
func (r *Reply) SetDeduplicated() { r.isDeduplicated = true }

// SetRemovalDeferred says in the response to a close whether the session still awaits its removal.
func (r *Reply) SetRemovalDeferred(isDeferred bool) { r.response.RemovalDeferred = isDeferred }

// GetError returns the argument of CompleteReply.
func (r *Reply) GetError() *wire.Error { return r.response.Error }

// SetStored replaces the response by a copy of the encoded one of an earlier attempt.
func (r *Reply) SetStored(encoded []byte) {
	r.encoded, r.isDeduplicated = append(r.encoded[:0], encoded...), true
}

// Encode returns the encoded response, which is valid until the next command.
func (r *Reply) Encode() []byte {
	if len(r.encoded) == 0 {
		r.encoded = wire.AppendMessage(r.encoded, &r.response)
	}
	return r.encoded
}

// NewResponse returns a copy that shares no memory with the reply.
func (r *Reply) NewResponse() (*wire.Response, error) {
	if response := r.copyCommonResponse(); response != nil {
		return response, nil
	}
	response := &wire.Response{Deduplicated: r.isDeduplicated}
	if err := response.UnmarshalVT(r.Encode()); err != nil {
		return nil, fmt.Errorf("%w: stored result: %w", kv.ErrCorrupt, err)
	}
	return response, nil
}

// copyCommonResponse copies the success of an acquire or of a single write with one allocation. It returns nil for
// any other response.
func (r *Reply) copyCommonResponse() *wire.Response {
	switch {
	case r.isDeduplicated || r.response.Error != nil:
		return nil
	case r.response.GetAcquire() == &r.acquire:
		copied := new(struct {
			response wire.Response
			result   wire.Response_Acquire
			acquire  wire.AcquireResult
		})
		copied.acquire.Sequencer = r.acquire.Sequencer
		copied.result.Acquire = &copied.acquire
		copied.response.Result, copied.response.Revision = &copied.result, r.response.Revision
		return &copied.response
	case r.response.GetTransaction() == &r.transaction && len(r.transaction.Files) == 1:
		copied := new(struct {
			response    wire.Response
			result      wire.Response_Transaction
			transaction wire.TransactionResult
			files       [1]*wire.FileInfo
			info        wire.FileInfo
		})
		file := r.transaction.Files[0]
		info := &copied.info
		info.Size, info.Checksum, info.EphemeralSessionId = file.Size, file.Checksum, file.EphemeralSessionId
		info.CreateRevision, info.ModifyRevision = file.CreateRevision, file.ModifyRevision
		copied.files[0] = info
		copied.transaction.Files, copied.result.Transaction = copied.files[:], &copied.transaction
		copied.response.Result, copied.response.Revision = &copied.result, r.response.Revision
		return &copied.response
	default:
		return nil
	}
}
