package wire

import (
	"cmp"
	"net"
	"slices"
	"strconv"
	"time"
)

func (id *RequestId) validate() *Error {
	switch {
	case len(id.unknownFields) > 0:
		return rejectUnknownFields("request ID", id.unknownFields)
	case id.GatewayNonce != 0 || id.ExpiresAtNs != 0:
		return newInvalidError("a client cannot set gateway_nonce or expires_at_ns in a request ID")
	case id.Key == "":
		return cmp.Or(requireNonzero("request ID session_id", id.SessionId), requireNonzero("request ID number", id.Number),
			requireAtMost("request ID lowest_outstanding", id.LowestOutstanding, id.Number))
	case id.SessionId != 0 || id.Number != 0 || id.LowestOutstanding != 0:
		return newInvalidError("a request ID has either a key or a session_id and a number, not both")
	default:
		return validateText("request ID key", id.Key, MaxNameBytes)
	}
}

func (t *Transaction) validate() *Error {
	if err := cmp.Or(rejectUnknownFields("transaction", t.unknownFields),
		requireSizeAtMost("the number of conditions", len(t.Conditions), MaxTransactionConditions),
		requireSizeAtMost("the number of operations", len(t.Operations), MaxTransactionOperations)); err != nil {
		return err
	}
	if len(t.Conditions) == 0 && len(t.Operations) == 0 {
		return newInvalidError("transaction has no conditions and no operations")
	}
	for _, condition := range t.Conditions {
		if err := condition.validate(); err != nil {
			return err
		}
	}
	contentBytes := 0
	for index, operation := range t.Operations {
		if err := operation.validate(); err != nil {
			return err
		}
		for _, earlier := range t.Operations[:index] {
			if earlier.Path == operation.Path {
				return newInvalidError("transaction has two operations on path %q", operation.Path)
			}
		}
		contentBytes += len(operation.Content)
	}
	return requireSizeAtMost("the transaction's content size in bytes", contentBytes, MaxTransactionBytes)
}

func (c *Condition) validate() *Error {
	var err *Error
	switch c.GetKind() {
	case Condition_MODIFY_REVISION:
		err = requireNonzero("a condition's modify revision", c.Value)
	case Condition_SEQUENCER:
		err = requireNonzero("a condition's sequencer", c.Value)
	case Condition_ABSENT, Condition_EXISTS:
		if c.Value != 0 {
			err = newInvalidError("a condition of kind %s takes no value, but has %d", c.Kind, c.Value)
		}
	default:
		return newInvalidError("condition kind %d is not defined", c.GetKind())
	}
	return cmp.Or(rejectUnknownFields("condition", c.unknownFields), validateLeafPath(c.Path), err)
}

func (o *FileOperation) validate() *Error {
	var err *Error
	switch o.GetKind() {
	case FileOperation_PUT:
		err = requireSizeAtMost("the file size in bytes", len(o.Content), MaxFileSizeBytes)
	case FileOperation_DELETE:
		if len(o.Content) > 0 || o.EphemeralSessionId != 0 {
			err = newInvalidError("a delete takes no content and no ephemeral_session_id")
		}
	default:
		return newInvalidError("file operation kind %d is not defined", o.GetKind())
	}
	return cmp.Or(rejectUnknownFields("file operation", o.unknownFields), validateLeafPath(o.Path), validateSecret(o.EphemeralSessionSecret), err)
}

func (a *Acquire) validate() *Error {
	if a.Mode != LockMode_EXCLUSIVE && a.Mode != LockMode_SHARED {
		return newInvalidError("lock mode %d is not defined", a.Mode)
	}
	return cmp.Or(rejectUnknownFields("acquire", a.unknownFields), validateClaim(a.Path, a.SessionId),
		requireSizeAtMost("the lock value size in bytes", len(a.Value), MaxLockValueBytes),
		requireAtMost("lock_delay_ms", uint64(a.LockDelayMs), uint64(MaxLockDelay/time.Millisecond)))
}

func (c *CancelAcquire) validate(ownID *RequestId) *Error {
	if err := cmp.Or(rejectUnknownFields("cancel_acquire", c.unknownFields), validateClaim(c.Path, c.SessionId)); err != nil {
		return err
	}
	if err := validateWaiterID(c.WaiterId); err != nil {
		return err
	}
	id := c.AcquireId
	switch {
	case id == nil && c.KeepGrant:
		return nil
	case id == nil:
		return newInvalidError("cancel_acquire requires acquire_id unless keep_grant is set")
	case ownID != nil && id.Key == ownID.Key && id.SessionId == ownID.SessionId && id.Number == ownID.Number:
		return newInvalidError("acquire_id equals the cancellation's own request ID")
	default:
		return id.validate()
	}
}

// validateWaiterID accepts nil and every form of ID, because the ID is only compared.
func validateWaiterID(id *RequestId) *Error {
	if id == nil {
		return nil
	}
	return cmp.Or(rejectUnknownFields("waiter_id", id.unknownFields), validateText("waiter_id key", id.Key, MaxNameBytes))
}

func (c *CreateSession) validate() *Error {
	if len(c.Nonce) != 0 && len(c.Nonce) != SessionNonceBytes {
		return newInvalidError("nonce has %d bytes; expected %d", len(c.Nonce), SessionNonceBytes)
	}
	lease := time.Duration(c.LeaseMs) * time.Millisecond
	if lease != 0 && (lease < MinSessionLease || lease > MaxSessionLease) {
		return newInvalidError("lease_ms is %d; expected %d to %d", c.LeaseMs,
			MinSessionLease.Milliseconds(), MaxSessionLease.Milliseconds())
	}
	return cmp.Or(rejectUnknownFields("create_session", c.unknownFields), validateText("session name", c.Name, MaxNameBytes))
}

func (r *RenewSessions) validate() *Error {
	if len(r.SessionIds) == 0 || slices.Contains(r.SessionIds, 0) {
		return newInvalidError("session_ids is required and cannot contain 0")
	}
	return cmp.Or(rejectUnknownFields("renew_sessions", r.unknownFields),
		requireSizeAtMost("the number of session_ids", len(r.SessionIds), MaxRenewedSessions))
}

func (r *AclRule) validate() *Error {
	if r.Principal == "" {
		return newInvalidError("principal is required")
	}
	const allPermissions = PermissionRead | PermissionWrite | PermissionLock | PermissionAdmin
	return cmp.Or(rejectUnknownFields("ACL rule", r.unknownFields), ValidatePath(r.Path),
		validateText("principal", r.Principal, MaxNameBytes),
		requireAtMost("permissions", uint64(r.Permissions), uint64(allPermissions)))
}

func (a *Administer) validate() *Error {
	if err := cmp.Or(rejectUnknownFields("administer", a.unknownFields), validateText("member name", a.Name, MaxNameBytes),
		validateText("peer_address", a.PeerAddress, MaxPathBytes)); err != nil {
		return err
	}
	if _, isDefined := Administer_Action_name[int32(a.Action)]; !isDefined {
		return newInvalidError("administer action %d is not defined", a.Action)
	}
	if a.Name == "" && a.Action != Administer_LIST_MEMBERS && a.Action != Administer_TRANSFER_PRIMARY {
		return newInvalidError("action %s requires a member name", a.Action)
	}
	if a.GatewayOnly && a.Action != Administer_ADD_MEMBER {
		return newInvalidError("action %s takes no gateway_only", a.Action)
	}
	if a.Action == Administer_ADD_MEMBER || a.Action == Administer_REPLACE_MEMBER {
		host, port, _ := net.SplitHostPort(a.PeerAddress)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" {
			return newInvalidError("peer_address %q is not HOST:PORT with a port from 1 to 65535", a.PeerAddress)
		}
	} else if a.PeerAddress != "" {
		return newInvalidError("action %s takes no peer_address", a.Action)
	}
	return nil
}
