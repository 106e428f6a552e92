package client

import (
	"context"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// QuotaScope names either a subtree or a principal.
type QuotaScope struct{ Path, Principal string }

// Quota limits a subtree or a principal, in addition to the [Limits] of the cell.
type Quota struct {
	QuotaScope
	// MaxStoredBytes applies to a subtree: the file at Path and all files below it.
	MaxStoredBytes uint64
	// MaxSessions and MaxLockClaims apply to a principal.
	MaxSessions, MaxLockClaims uint64
}

// QuotaUsage is a quota with its use. A limit of 0 does not apply.
type QuotaUsage struct {
	Quota
	StoredBytes, SessionCount, LockClaimCount uint64
	// IsCounting says that StoredBytes does not yet include all files that preceded the quota.
	IsCounting bool
}

// SetQuota changes each limit that is not 0 in quota. It needs the admin permission on "/".
func (c *Client) SetQuota(ctx context.Context, quota Quota) error {
	omitZero := func(limit uint64) *uint64 {
		if limit == 0 {
			return nil
		}
		return &limit
	}
	return c.changeQuota(ctx, &wire.SetQuota{
		Path: quota.Path, Principal: quota.Principal, MaxStoredBytes: omitZero(quota.MaxStoredBytes),
		MaxSessions: omitZero(quota.MaxSessions), MaxLockClaims: omitZero(quota.MaxLockClaims),
	})
}

// RemoveQuota removes the quota of scope, if there is one.
func (c *Client) RemoveQuota(ctx context.Context, scope QuotaScope) error {
	return c.changeQuota(ctx, wire.NewQuotaRemoval(scope.Path, scope.Principal))
}

func (c *Client) changeQuota(ctx context.Context, change *wire.SetQuota) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_SetQuota{SetQuota: change}})
	return err
}

// ListQuotas reads all quotas for an administrator. Others get their own, and those of the paths that they may use.
func (c *Client) ListQuotas(ctx context.Context) ([]QuotaUsage, error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListQuotas{ListQuotas: &wire.ListQuotas{}}})
	return convertSlice(response.GetQuotas().GetQuotas(), func(quota *wire.Quota) QuotaUsage {
		return QuotaUsage{
			Quota: Quota{
				QuotaScope:     QuotaScope{Path: quota.GetPath(), Principal: quota.GetPrincipal()},
				MaxStoredBytes: quota.GetMaxStoredBytes(), MaxSessions: quota.GetMaxSessions(), MaxLockClaims: quota.GetMaxLockClaims(),
			},
			StoredBytes: quota.GetStoredBytes(), SessionCount: quota.GetSessionCount(), LockClaimCount: quota.GetLockClaimCount(),
			IsCounting: quota.GetCounting(),
		}
	}), err
}
