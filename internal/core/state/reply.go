package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// reply holds the response to the current command in reused messages. Only the replica whose
// gateway sent the command allocates a copy.
type reply struct {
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

func (r *reply) reset() {
	r.response.Error, r.response.Result, r.response.Revision, r.response.RemovalDeferred = nil, nil, 0, false
	r.encoded, r.isDeduplicated = r.encoded[:0], false
}

// setTransaction returns the messages to fill, one for each operation.
func (r *reply) setTransaction(operationCount int) []*wire.FileInfo {
	files := slices.Grow(r.transaction.Files[:0], operationCount)[:operationCount]
	for index, file := range files {
		if file == nil {
			files[index] = new(wire.FileInfo)
		}
	}
	r.transaction.Files, r.transactionCase.Transaction, r.response.Result = files, &r.transaction, &r.transactionCase
	return files
}

func (r *reply) setSequencer(sequencer uint64) {
	r.acquire.Sequencer, r.acquireCase.Acquire, r.response.Result = sequencer, &r.acquire, &r.acquireCase
}

// setRenewal returns an empty message to fill.
func (r *reply) setRenewal() *wire.RenewResult {
	r.renewal.EndedSessionIds, r.renewal.LeaseMs = r.renewal.EndedSessionIds[:0], 0
	r.renewalCase.Renew, r.response.Result = &r.renewal, &r.renewalCase
	return &r.renewal
}

func (r *reply) setSession(id uint64, lease time.Duration) {
	r.response.Result = &wire.Response_Session{Session: &wire.SessionInfo{Id: id, LeaseMs: uint32(lease.Milliseconds())}}
}

func (r *reply) setStored(encoded []byte) {
	r.encoded, r.isDeduplicated = append(r.encoded[:0], encoded...), true
}

func (r *reply) encode() []byte {
	if len(r.encoded) == 0 {
		r.encoded = wire.AppendMessage(r.encoded, &r.response)
	}
	return r.encoded
}

// newResponse returns a copy that shares no memory with the reply.
func (r *reply) newResponse() (*wire.Response, error) {
	if response := r.copyCommonResponse(); response != nil {
		return response, nil
	}
	response := &wire.Response{Deduplicated: r.isDeduplicated}
	if err := response.UnmarshalVT(r.encode()); err != nil {
		return nil, fmt.Errorf("%w: stored result: %w", kv.ErrCorrupt, err)
	}
	return response, nil
}

// copyCommonResponse copies the success of an acquire or of a single write with one allocation. It returns nil for
// any other response.
func (r *reply) copyCommonResponse() *wire.Response {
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
		info := fileInfo{file.Size, file.Checksum, file.CreateRevision, file.ModifyRevision, file.EphemeralSessionId}
		copied.files[0] = info.copyTo(&copied.info)
		copied.transaction.Files, copied.result.Transaction = copied.files[:], &copied.transaction
		copied.response.Result, copied.response.Revision = &copied.result, r.response.Revision
		return &copied.response
	default:
		return nil
	}
}
