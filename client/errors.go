package client

import (
	"errors"
	"strings"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The error classes. Every [Error] matches exactly one of them with errors.Is.
var (
	// ErrRejected means that the request had no effect and that repeating it does not help.
	ErrRejected = errors.New("rejected")
	// ErrNotExecuted means that the request had no effect and never will, so it is safe to repeat.
	ErrNotExecuted = errors.New("not executed")
	// ErrOutcomeUnknown means that the mutation may have taken effect, or may still. Repeat it only with
	// the same [WithRequestID] or with a condition that excludes a second effect.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// The reasons that the cell gives.
var (
	ErrInvalidArgument    = errors.New("invalid argument")
	ErrTooLarge           = errors.New("too large")
	ErrNotFound           = errors.New("not found")
	ErrRevisionMismatch   = errors.New("revision mismatch")
	ErrStaleSequencer     = errors.New("stale sequencer")
	ErrLockHeld           = errors.New("lock is held")
	ErrAlreadyHeld        = errors.New("session already holds or awaits the lock")
	ErrSessionExpired     = errors.New("session expired")
	ErrRequestIDReused    = errors.New("request ID was used for a different request")
	ErrCancelled          = errors.New("acquire was cancelled")
	ErrHistoryCompacted   = errors.New("history was compacted")
	ErrUnauthenticated    = errors.New("credentials were rejected")
	ErrPermissionDenied   = errors.New("permission denied")
	ErrQuotaExceeded      = errors.New("quota exceeded")
	ErrFailedPrecondition = errors.New("failed precondition")
	ErrUnavailable        = errors.New("cell is unavailable")
	ErrOverloaded         = errors.New("cell is overloaded")
)

// The reasons that the client determines by itself. They are also the causes of its contexts.
var (
	// ErrClosed follows Client.Close or Client.Abort.
	ErrClosed = clientcore.ErrClosed
	// ErrCellReplaced means that the cell was replaced by a restore or a promotion. Sessions,
	// sequencers and watch cursors from before are invalid; new calls use the new cell.
	ErrCellReplaced = clientcore.ErrCellReplaced
	// ErrJeopardy means that the session's local lease deadline has passed.
	ErrJeopardy = errors.New("session is in jeopardy")
	// ErrSessionClosed follows Session.Close.
	ErrSessionClosed = errors.New("session is closed")
	// ErrLockReleased follows Lock.Release.
	ErrLockReleased = errors.New("lock was released")
)

var reasonsByCode = map[wire.Code]error{
	wire.Code_INVALID_ARGUMENT:    ErrInvalidArgument,
	wire.Code_TOO_LARGE:           ErrTooLarge,
	wire.Code_NOT_FOUND:           ErrNotFound,
	wire.Code_REVISION_MISMATCH:   ErrRevisionMismatch,
	wire.Code_STALE_SEQUENCER:     ErrStaleSequencer,
	wire.Code_LOCK_HELD:           ErrLockHeld,
	wire.Code_ALREADY_HELD:        ErrAlreadyHeld,
	wire.Code_SESSION_EXPIRED:     ErrSessionExpired,
	wire.Code_REQUEST_ID_REUSED:   ErrRequestIDReused,
	wire.Code_CANCELLED:           ErrCancelled,
	wire.Code_HISTORY_COMPACTED:   ErrHistoryCompacted,
	wire.Code_UNAUTHENTICATED:     ErrUnauthenticated,
	wire.Code_PERMISSION_DENIED:   ErrPermissionDenied,
	wire.Code_QUOTA_EXCEEDED:      ErrQuotaExceeded,
	wire.Code_FAILED_PRECONDITION: ErrFailedPrecondition,
	wire.Code_UNAVAILABLE:         ErrUnavailable,
	wire.Code_OVERLOADED:          ErrOverloaded,
}

// Error is the error of a call. With errors.Is it matches one class ([ErrRejected], [ErrNotExecuted]
// or [ErrOutcomeUnknown]), its reason (such as [ErrNotFound]), and the context's error if that ended
// the call.
type Error struct {
	// Code is the code that the HTTP API would return, such as "stale_sequencer" or "outcome_unknown".
	Code string
	// Message describes the failure with its values.
	Message string
	// Sequencer is the session's existing grant, with [ErrAlreadyHeld].
	Sequencer Sequencer
	// Revision is the revision at which the cell rejected the request, or 0. After [ErrNotFound], a
	// watch from this revision sees the file's creation.
	Revision Revision
	// OldestRevision is the lowest revision after which a watch can start, with [ErrHistoryCompacted].
	// It is 0 if the watch failed for another reason than the age of its cursor. For a [Point] that is not
	// available, it is the oldest revision that is.
	OldestRevision Revision

	class, reason, cause error
}

func (e *Error) Error() string {
	if errors.Is(e.class, ErrRejected) {
		return e.Message
	}
	return e.class.Error() + ": " + e.Message
}

// Is reports whether target is the class or the reason of e.
func (e *Error) Is(target error) bool { return target == e.class || target == e.reason }

// Unwrap returns why the client stopped retrying, such as the context's error, or nil.
func (e *Error) Unwrap() error { return e.cause }

// convertFailure returns an *Error, or nil if failure is nil.
func convertFailure(failure *clientcore.Failure) error {
	if failure == nil {
		return nil
	}
	code := failure.Reply.GetCode()
	e := &Error{
		Message:        describeFailure(failure),
		Sequencer:      Sequencer(failure.Reply.GetSequencer()),
		Revision:       Revision(failure.Revision),
		OldestRevision: Revision(failure.Reply.GetOldestRevision()),
		class:          ErrRejected,
		cause:          failure.Cause,
	}
	switch {
	case failure.Outcome == clientcore.Rejected:
	case failure.Outcome == clientcore.Unknown:
		e.class, e.Code = ErrOutcomeUnknown, wire.Code_OUTCOME_UNKNOWN.Name()
		// ErrUnavailable and ErrOverloaded would suggest that the request is safe to repeat.
		if !code.IsRetryable() {
			e.reason = reasonsByCode[code]
		}
		return e
	case errors.Is(e.cause, ErrSessionExpired):
		code = wire.Code_SESSION_EXPIRED
	case errors.Is(e.cause, ErrSessionClosed), errors.Is(e.cause, ErrLockReleased), errors.Is(e.cause, ErrClosed):
		code = wire.Code_FAILED_PRECONDITION
	case code == wire.Code_OVERLOADED, code == wire.Code_CANCELLED:
		e.class = ErrNotExecuted
	default:
		e.class, code = ErrNotExecuted, wire.Code_UNAVAILABLE
	}
	e.Code, e.reason = code.Name(), reasonsByCode[code]
	return e
}

func describeFailure(failure *clientcore.Failure) string {
	var parts []string
	if failure.Cause != nil {
		parts = append(parts, failure.Cause.Error())
	}
	if failure.Reply != nil {
		parts = append(parts, failure.Reply.GetMessage())
	}
	return strings.Join(parts, ": ")
}

// newRejection returns the error for a request that the client refuses to send.
func newRejection(reply *wire.Error) error {
	return convertFailure(&clientcore.Failure{Outcome: clientcore.Rejected, Reply: reply})
}

// newStopError returns the error for a call that cause ended before it sent anything.
func newStopError(cause error) error {
	return convertFailure(&clientcore.Failure{Outcome: clientcore.NotExecuted, Cause: cause})
}

// markNotSent converts the error of a preliminary request into the error of a mutation that was
// therefore never sent.
func markNotSent(err error) error {
	if e, isError := errors.AsType[*Error](err); isError && errors.Is(e, ErrOutcomeUnknown) {
		e.class, e.reason, e.Code = ErrNotExecuted, ErrUnavailable, wire.Code_UNAVAILABLE.Name()
	}
	return err
}
