package wire

import (
	"cmp"
	"time"
)

// ValidateRequest returns nil if a client's request is well formed and within the limits of one
// request. It does not check the tag. The state machine relies on it for every request.
func ValidateRequest(r *Request) *Error {
	class := r.Class()
	if class == ClassUnknown {
		return newInvalidError(UnknownOperationText)
	}
	if err := cmp.Or(rejectUnknownFields("request", r.unknownFields), validateSecret(r.SessionSecret), validateFileGuard(r)); err != nil {
		return err
	}
	if err := validateAcquireAttempt(r); err != nil {
		return err
	}
	if r.Id != nil {
		if class != ClassMutation || r.GetRenewSessions() != nil {
			return newInvalidError("only a mutation other than a renewal can have a request ID")
		}
		if err := r.Id.validate(); err != nil {
			return err
		}
	}
	switch class {
	case ClassMutation:
		return validateMutation(r)
	case ClassRead, ClassOpenRead:
		return validateRead(r)
	default:
		return validateControl(r)
	}
}

func validateAcquireAttempt(r *Request) *Error {
	switch {
	case r.AcquireAttempt == nil:
		return nil
	case r.GetAcquire() == nil && r.GetCancelAcquire() == nil || r.GetId().GetSessionId() != 0:
		return newInvalidError("only an unnumbered acquire or its cancellation can have acquire_attempt")
	default:
		return rejectUnknownFields("acquire attempt", r.AcquireAttempt.unknownFields)
	}
}

func validateMutation(r *Request) *Error {
	if o := r.GetTransaction(); o != nil {
		return o.validate()
	}
	if o := r.GetAcquire(); o != nil {
		return o.validate()
	}
	if o := r.GetRelease(); o != nil {
		return cmp.Or(rejectUnknownFields("release", o.unknownFields), validateClaim(o.Path, o.SessionId),
			requireNonzero("sequencer", o.Sequencer))
	}
	if o := r.GetRenewSessions(); o != nil {
		return o.validate()
	}
	if o := r.GetCancelAcquire(); o != nil {
		return o.validate(r.Id)
	}
	if o := r.GetCreateSession(); o != nil {
		return o.validate()
	}
	if o := r.GetCloseSession(); o != nil {
		return cmp.Or(rejectUnknownFields("close_session", o.unknownFields), requireNonzero("session_id", o.SessionId))
	}
	if o := r.GetRevokeSession(); o != nil {
		return cmp.Or(rejectUnknownFields("revoke_session", o.unknownFields), requireNonzero("session_id", o.SessionId))
	}
	if o := r.GetSetAcl(); o.GetRule() != nil {
		return cmp.Or(rejectUnknownFields("set_acl", o.unknownFields), o.Rule.validate())
	}
	if o := r.GetSetLimits(); o.GetLimits() != nil {
		return cmp.Or(rejectUnknownFields("set_limits", o.unknownFields),
			rejectUnknownFields("limits", o.Limits.unknownFields),
			validateResultRetention(o.Limits.ResultRetentionSeconds))
	}
	if o := r.GetSetQuota(); o != nil {
		return o.validate()
	}
	if r.IsHistoryChange() {
		return validateHistoryChange(r)
	}
	return validateGroupMutation(r)
}

func validateRead(r *Request) *Error {
	if o := r.GetGetFile(); o != nil {
		return cmp.Or(rejectUnknownFields("get_file", o.unknownFields), validateLeafPath(o.Path), o.At.validate())
	}
	if o := r.GetCheckSequencer(); o != nil {
		return cmp.Or(rejectUnknownFields("check_sequencer", o.unknownFields), validateLeafPath(o.Path),
			requireNonzero("sequencer", o.Sequencer))
	}
	if o := r.GetGetLock(); o != nil {
		return cmp.Or(rejectUnknownFields("get_lock", o.unknownFields), validateLeafPath(o.Path))
	}
	if o := r.GetWaitLock(); o != nil {
		return cmp.Or(rejectUnknownFields("wait_lock", o.unknownFields), validateClaim(o.Path, o.SessionId))
	}
	if o := r.GetWatch(); o != nil {
		return o.validate()
	}
	if o := r.GetGetSession(); o != nil {
		return cmp.Or(rejectUnknownFields("get_session", o.unknownFields), requireNonzero("session_id", o.SessionId))
	}
	if o := r.GetGetUsage(); o != nil {
		return rejectUnknownFields("get_usage", o.unknownFields)
	}
	if o := r.GetGetFiles(); o != nil {
		return o.validate()
	}
	if o := r.GetReadTree(); o != nil {
		return cmp.Or(rejectUnknownFields("read_tree", o.unknownFields), ValidatePath(o.Path), o.Cursor.validate(o.Path))
	}
	return validateListing(r)
}

func validateListing(r *Request) *Error {
	if o := r.GetListDirectory(); o != nil {
		return cmp.Or(rejectUnknownFields("list_directory", o.unknownFields), ValidatePath(o.Path),
			validatePage(o.PageToken, o.PageSize), o.At.validate())
	}
	if o := r.GetListLocks(); o != nil {
		return cmp.Or(rejectUnknownFields("list_locks", o.unknownFields), ValidatePath(o.Path),
			validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetGetLockHistory(); o != nil {
		return cmp.Or(rejectUnknownFields("get_lock_history", o.unknownFields), validateLeafPath(o.Path),
			validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetListSessions(); o != nil {
		return cmp.Or(rejectUnknownFields("list_sessions", o.unknownFields), validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetListAcls(); o != nil {
		return rejectUnknownFields("list_acls", o.unknownFields)
	}
	if o := r.GetListQuotas(); o != nil {
		return rejectUnknownFields("list_quotas", o.unknownFields)
	}
	return validateHistoryListing(r)
}

// The bounds of BatchBoundary.MaxHoldMs at the start of a batch.
const (
	MinBatchHoldMs = 10
	MaxBatchHoldMs = 1000
)

func validateControl(r *Request) *Error {
	if o := r.GetPing(); o != nil {
		return rejectUnknownFields("ping", o.unknownFields)
	}
	if o := r.GetBatchBoundary(); o != nil {
		if o.MaxHoldMs != 0 && (o.MaxHoldMs < MinBatchHoldMs || o.MaxHoldMs > MaxBatchHoldMs) {
			return NewError(Code_INVALID_ARGUMENT, "max_hold_ms is %d, expected 0 or %d to %d", o.MaxHoldMs, MinBatchHoldMs, MaxBatchHoldMs)
		}
		return rejectUnknownFields("batch_boundary", o.unknownFields)
	}
	if o := r.GetCancelCall(); o != nil {
		return cmp.Or(rejectUnknownFields("cancel_call", o.unknownFields), requireNonzero("tag", o.Tag))
	}
	if o := r.GetGetStatus(); o != nil {
		return rejectUnknownFields("get_status", o.unknownFields)
	}
	if o := r.GetInitializeCell(); o != nil {
		return cmp.Or(rejectUnknownFields("initialize_cell", o.unknownFields), requireAtMost("floor", o.Floor, MaxFloor))
	}
	if o := r.GetAdminister(); o != nil {
		return o.validate()
	}
	if o := r.GetGetTraffic(); o != nil {
		return o.validate()
	}
	if o := r.GetPromote(); o != nil {
		return o.validate()
	}
	if o := r.GetConfirmDisk(); o != nil {
		return rejectUnknownFields("confirm_disk", o.unknownFields)
	}
	if o := r.GetSaveBackup(); o != nil {
		return rejectUnknownFields("save_backup", o.unknownFields)
	}
	return newMissingArgumentsError()
}

func validateResultRetention(seconds uint64) *Error {
	if minimum := uint64(MinResultRetention / time.Second); seconds != 0 && seconds < minimum {
		return newInvalidError("result_retention_seconds is %d; the minimum is %d", seconds, minimum)
	}
	return requireAtMost("result_retention_seconds", seconds, uint64(MaxResultRetention/time.Second))
}

func validateClaim(path string, sessionID uint64) *Error {
	return cmp.Or(validateLeafPath(path), requireNonzero("session_id", sessionID))
}

func validatePage(token string, size uint32) *Error {
	return cmp.Or(validateText("page_token", token, MaxPathBytes), requireAtMost("page_size", uint64(size), MaxPageSize))
}

// rejectUnknownFields keeps a newer client's condition or option from being silently ignored.
func rejectUnknownFields(message string, unknownFields []byte) *Error {
	if len(unknownFields) > 0 {
		return newInvalidError("%s has a field that protocol version %d does not define", message, ProtocolVersion)
	}
	return nil
}

func requireNonzero(field string, value uint64) *Error {
	if value == 0 {
		return newInvalidError("%s is required and cannot be 0", field)
	}
	return nil
}

func requireAtMost(field string, value, limit uint64) *Error {
	if value > limit {
		return newInvalidError("%s is %d; the limit is %d", field, value, limit)
	}
	return nil
}

func requireSizeAtMost(quantity string, size, limit int) *Error {
	if size > limit {
		return NewError(Code_TOO_LARGE, "%s is %d; the limit is %d", quantity, size, limit)
	}
	return nil
}

func newMissingArgumentsError() *Error {
	return newInvalidError("the request's operation has no arguments")
}

func newInvalidError(format string, arguments ...any) *Error {
	return NewError(Code_INVALID_ARGUMENT, format, arguments...)
}
