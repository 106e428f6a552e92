package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Permissions is a set of permission bits.
type Permissions uint32

// The permission bits.
const (
	PermissionRead  = Permissions(wire.PermissionRead)
	PermissionWrite = Permissions(wire.PermissionWrite)
	PermissionLock  = Permissions(wire.PermissionLock)
	PermissionAdmin = Permissions(wire.PermissionAdmin)
)

// ACLRule gives a principal permissions on a path and everything below it.
type ACLRule struct {
	Path string
	// Principal is the name in a client certificate, or "*" for every principal.
	Principal   string
	Permissions Permissions
}

// Limits holds the quotas of a cell.
type Limits struct {
	MaxStoredBytes uint64
	MaxSessions    uint64
	// MaxLockClaims limits the sum of holders and waiters.
	MaxLockClaims uint64
	// ResultRetention is how long the cell keeps the result of a write with [WithRequestID].
	ResultRetention time.Duration
}

// Usage is what a cell stores, with its limits.
type Usage struct {
	Limits                                               Limits
	StoredBytes, FileCount, SessionCount, LockClaimCount uint64
}

// SetACL replaces the rule for rule.Path and rule.Principal. A rule without permissions removes it.
func (c *Client) SetACL(ctx context.Context, rule ACLRule) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{
		Rule: &wire.AclRule{Path: rule.Path, Principal: rule.Principal, Permissions: uint32(rule.Permissions)},
	}}})
	return err
}

// ListACLs reads all rules.
func (c *Client) ListACLs(ctx context.Context) ([]ACLRule, error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListAcls{ListAcls: &wire.ListAcls{}}})
	return convertSlice(response.GetAcls().GetRules(), func(rule *wire.AclRule) ACLRule {
		return ACLRule{Path: rule.GetPath(), Principal: rule.GetPrincipal(), Permissions: Permissions(rule.GetPermissions())}
	}), err
}

// SetLimits changes each limit that is not 0 in limits.
func (c *Client) SetLimits(ctx context.Context, limits Limits) error {
	if limits.ResultRetention < 0 || limits.ResultRetention%time.Second != 0 {
		return newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT,
			"ResultRetention is %v, expected a nonnegative whole number of seconds", limits.ResultRetention))
	}
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_SetLimits{SetLimits: &wire.SetLimits{Limits: &wire.Limits{
		MaxStoredBytes:         limits.MaxStoredBytes,
		MaxSessions:            limits.MaxSessions,
		MaxLockClaims:          limits.MaxLockClaims,
		ResultRetentionSeconds: uint64(limits.ResultRetention / time.Second),
	}}}})
	return err
}

// GetUsage reads the cell's usage and limits.
func (c *Client) GetUsage(ctx context.Context) (Usage, error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}})
	usage, limits := response.GetUsage(), response.GetUsage().GetLimits()
	return Usage{
		Limits: Limits{
			MaxStoredBytes:  limits.GetMaxStoredBytes(),
			MaxSessions:     limits.GetMaxSessions(),
			MaxLockClaims:   limits.GetMaxLockClaims(),
			ResultRetention: time.Duration(limits.GetResultRetentionSeconds()) * time.Second,
		},
		StoredBytes:    usage.GetStoredBytes(),
		FileCount:      usage.GetFileCount(),
		SessionCount:   usage.GetSessionCount(),
		LockClaimCount: usage.GetLockClaimCount(),
	}, err
}
