package client

import (
	"context"
	"errors"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Transaction is a list of conditions and file operations for Commit. The zero value is empty, and
// each method returns its receiver. It may have 128 conditions and 128 operations on different paths,
// with 1 MiB in total.
type Transaction struct {
	conditions []*wire.Condition
	operations []*wire.FileOperation
}

// TransactionResult is the result of a committed transaction.
type TransactionResult struct {
	// Revision is the revision of all its changes.
	Revision Revision
	// Files has one element for each operation, which is zero for a delete.
	Files []FileInfo
}

// RequireRevision requires that the file exists with this modify revision, else [ErrRevisionMismatch].
func (t *Transaction) RequireRevision(path string, revision Revision) *Transaction {
	return t.addCondition(wire.Condition_MODIFY_REVISION, path, uint64(revision))
}

// RequireAbsent requires that the file does not exist, else [ErrRevisionMismatch].
func (t *Transaction) RequireAbsent(path string) *Transaction {
	return t.addCondition(wire.Condition_ABSENT, path, 0)
}

// RequireExists requires that the file exists, else [ErrRevisionMismatch].
func (t *Transaction) RequireExists(path string) *Transaction {
	return t.addCondition(wire.Condition_EXISTS, path, 0)
}

// RequireSequencer requires that sequencer is a current grant of the lock, else [ErrStaleSequencer].
func (t *Transaction) RequireSequencer(lockPath string, sequencer Sequencer) *Transaction {
	return t.addCondition(wire.Condition_SEQUENCER, lockPath, uint64(sequencer))
}

// Put creates or overwrites a file. content must not change until Commit returns.
func (t *Transaction) Put(path string, content []byte) *Transaction {
	return t.addOperation(&wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path, Content: content})
}

// PutEphemeral is like Put, but the cell deletes the file when session ends.
func (t *Transaction) PutEphemeral(path string, content []byte, session *Session) *Transaction {
	return t.addOperation(&wire.FileOperation{
		Kind: wire.FileOperation_PUT, Path: path, Content: content,
		EphemeralSessionId: session.id, EphemeralSessionSecret: session.client.secret,
	})
}

// Delete deletes a file. The transaction fails with [ErrNotFound] if the file does not exist.
func (t *Transaction) Delete(path string) *Transaction {
	return t.addOperation(&wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path})
}

func (t *Transaction) addCondition(kind wire.Condition_Kind, path string, value uint64) *Transaction {
	t.conditions = append(t.conditions, &wire.Condition{Kind: kind, Path: path, Value: value})
	return t
}

func (t *Transaction) addOperation(operation *wire.FileOperation) *Transaction {
	t.operations = append(t.operations, operation)
	return t
}

// Commit applies all operations of transaction at one revision if all its conditions hold, and none
// otherwise. It does not modify transaction. An option that describes a file applies to every operation.
func (c *Client) Commit(ctx context.Context, transaction *Transaction, options ...WriteOption) (TransactionResult, error) {
	w := &write{Transaction: Transaction{conditions: slices.Clip(transaction.conditions), operations: transaction.operations}}
	for _, option := range options {
		option(w)
	}
	response, err := c.executeWrite(ctx, w)
	if err != nil {
		return TransactionResult{}, err
	}
	files := convertSlice(response.GetTransaction().GetFiles(), convertFileInfo)
	return TransactionResult{Revision: Revision(response.GetRevision()), Files: files}, nil
}

func (c *Client) executeWrite(ctx context.Context, w *write) (*wire.Response, error) {
	request := &wire.Request{Id: w.requestID, Operation: &wire.Request_Transaction{
		Transaction: &wire.Transaction{Conditions: w.conditions, Operations: w.operations},
	}}
	if w.requestID != nil {
		response, err := c.execute(ctx, request)
		return response, markPossiblyRepeated(err)
	}
	if w.session == nil {
		return c.execute(ctx, request)
	}
	if invalid := wire.ValidateRequest(request); invalid != nil {
		return nil, newRejection(invalid)
	}
	return w.session.mutate(ctx, request)
}

// markPossiblyRepeated makes the outcome of a keyed write unknown if it failed before the cell could look up the
// result of an earlier call.
func markPossiblyRepeated(err error) error {
	e, isError := errors.AsType[*Error](err)
	if !isError || !errors.Is(e, ErrNotExecuted) && !errors.Is(e, ErrUnauthenticated) && !errors.Is(e, ErrClosed) {
		return err
	}
	unknown := &Error{
		Code: wire.Code_OUTCOME_UNKNOWN.Name(), class: ErrOutcomeUnknown, cause: e.cause,
		Message: "an earlier call with this request ID may have taken effect: " + e.Message,
	}
	if errors.Is(e, ErrUnauthenticated) {
		unknown.reason = ErrUnauthenticated
	}
	return unknown
}

// WriteOption configures Put, Delete and Commit.
type WriteOption func(*write)

type write struct {
	Transaction
	requestID *wire.RequestId
	session   *Session
}

// IfRevision requires that the file exists with this modify revision, else [ErrRevisionMismatch].
func IfRevision(revision Revision) WriteOption {
	return newFileCondition(wire.Condition_MODIFY_REVISION, uint64(revision))
}

// IfAbsent requires that the file does not exist, else [ErrRevisionMismatch].
func IfAbsent() WriteOption { return newFileCondition(wire.Condition_ABSENT, 0) }

// IfExists requires that the file exists, else [ErrRevisionMismatch].
func IfExists() WriteOption { return newFileCondition(wire.Condition_EXISTS, 0) }

func newFileCondition(kind wire.Condition_Kind, value uint64) WriteOption {
	return func(w *write) {
		for _, operation := range w.operations {
			w.addCondition(kind, operation.GetPath(), value)
		}
	}
}

// IfSequencer requires that sequencer is a current grant of the lock, else [ErrStaleSequencer].
func IfSequencer(lockPath string, sequencer Sequencer) WriteOption {
	return func(w *write) { w.RequireSequencer(lockPath, sequencer) }
}

// FencedBy requires that lock is still held when the cell applies the write, else [ErrStaleSequencer].
func FencedBy(lock *Lock) WriteOption { return IfSequencer(lock.Path(), lock.Sequencer()) }

// Ephemeral makes the cell delete the written file when session ends. It implies [InSession].
func Ephemeral(session *Session) WriteOption {
	return func(w *write) {
		operations := w.operations
		w.session, w.operations = session, nil
		for _, operation := range operations {
			if operation.GetKind() == wire.FileOperation_PUT {
				w.PutEphemeral(operation.GetPath(), operation.GetContent(), session)
			} else {
				w.addOperation(operation)
			}
		}
	}
}

// InSession takes the write's request ID from session, so the write is not executed once session has
// ended. Without it the client creates one session of its own for that purpose.
func InSession(session *Session) WriteOption {
	return func(w *write) { w.session = session }
}

// WithRequestID identifies the write by id, such as a stored [NewRequestID]. For 24 hours, the same
// write with the same id returns the original result, even from another process with the same
// principal. A different write with that id fails with [ErrRequestIDReused]. A call that does not reach
// the cell fails with [ErrOutcomeUnknown], because an earlier one may have taken effect.
func WithRequestID(id string) WriteOption {
	return func(w *write) { w.requestID = &wire.RequestId{Key: id} }
}
