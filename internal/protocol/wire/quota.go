package wire

import (
	"cmp"
	"slices"
)

// QuotaUse is one limit of a Quota.
type QuotaUse struct {
	// Resource is stored_bytes, sessions, lock_claims or shards.
	Resource    string
	Used, Limit uint64
}

// ListUses returns the limits that q has.
func (q *Quota) ListUses() []QuotaUse {
	return slices.DeleteFunc([]QuotaUse{
		{"stored_bytes", q.StoredBytes, q.MaxStoredBytes},
		{"sessions", q.SessionCount, q.MaxSessions},
		{"lock_claims", q.LockClaimCount, q.MaxLockClaims},
		{"shards", q.ShardCount, q.MaxShards},
	}, func(use QuotaUse) bool { return use.Limit == 0 })
}

// NewQuotaRemoval returns the request that removes the quota of path or, if that is empty, of principal.
func NewQuotaRemoval(path, principal string) *SetQuota {
	removal := &SetQuota{Path: path, Principal: principal}
	if path != "" {
		removal.MaxStoredBytes = new(uint64)
	} else {
		removal.MaxSessions, removal.MaxLockClaims = new(uint64), new(uint64)
	}
	return removal
}

func isQuotaChange(r *Request) bool { return r.GetSetQuota() != nil }

func (q *SetQuota) validate() *Error {
	hasPathLimit, hasPrincipalLimit := q.MaxStoredBytes != nil, q.MaxSessions != nil || q.MaxLockClaims != nil
	unknownFields := rejectUnknownFields("set_quota", q.unknownFields)
	switch {
	case (q.Path == "") == (q.Principal == ""):
		return newInvalidError("a quota has either a path or a principal")
	case q.Path != "" && (!hasPathLimit || hasPrincipalLimit):
		return newInvalidError("the quota of a path has max_stored_bytes, and no other limit")
	case q.Principal != "" && (hasPathLimit || !hasPrincipalLimit):
		return newInvalidError("the quota of a principal has max_sessions or max_lock_claims, and no other limit")
	case q.Path == "/" || q.Principal == "*":
		return newInvalidError("%q would cover the whole cell, which has its own limits", q.Path+q.Principal)
	case q.Path != "":
		return cmp.Or(unknownFields, ValidatePath(q.Path))
	default:
		return cmp.Or(unknownFields, validateText("principal", q.Principal, MaxNameBytes))
	}
}
