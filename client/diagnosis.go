package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// LockInfo is the state of a lock.
type LockInfo struct {
	Path string
	// Holders is empty if the lock is free.
	Holders []LockClaim
	// Waiters has the first 1,000 of WaiterCount waiters, in queue order.
	Waiters     []LockClaim
	WaiterCount int
	// DelayRemaining is the rest of an expired holder's lock-delay.
	DelayRemaining time.Duration
	// Revision is the cell's revision at the read. A lock watch from it reports every later change.
	Revision Revision
}

// LockClaim is a holder or, with Sequencer 0, a waiter.
type LockClaim struct {
	SessionID   SessionID
	SessionName string
	IsShared    bool
	Sequencer   Sequencer
	Value       []byte
	// Since is the primary's wall clock when the session received the grant or joined the queue.
	Since time.Time
}

// SessionInfo is the cell's record of a session.
type SessionInfo struct {
	ID        SessionID
	Name      string
	Principal string
	Lease     time.Duration
	// Remaining is the time to expiry on the lease clock, which stops while the cell has no primary.
	Remaining     time.Duration
	IsRevoked     bool
	CreatedAt     time.Time
	HeldLockCount int
	// Only GetSession sets these lists of paths, each truncated to 1,000, and the last two counts.
	HeldLocks, AwaitedLocks, EphemeralFiles []string
	AwaitedLockCount, EphemeralFileCount    int
}

// CheckSequencer returns nil if sequencer is a current grant of the lock, else [ErrStaleSequencer].
func (c *Client) CheckSequencer(ctx context.Context, lockPath string, sequencer Sequencer) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_CheckSequencer{
		CheckSequencer: &wire.CheckSequencer{Path: lockPath, Sequencer: uint64(sequencer)},
	}})
	return err
}

// GetLock reads the holders and waiters of a lock.
func (c *Client) GetLock(ctx context.Context, path string) (LockInfo, error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: path}}})
	return convertLockInfo(response.GetLock(), Revision(response.GetRevision())), err
}

// ListLocks reads one page of the locks in use at and below path.
func (c *Client) ListLocks(ctx context.Context, path string, options PageOptions) (Page[LockInfo], error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListLocks{
		ListLocks: &wire.ListLocks{Path: path, PageToken: options.PageToken, PageSize: options.PageSize},
	}})
	revision := Revision(response.GetRevision())
	return Page[LockInfo]{
		Entries: convertSlice(response.GetLocks().GetLocks(), func(lock *wire.LockInfo) LockInfo {
			return convertLockInfo(lock, revision)
		}),
		NextPageToken: response.GetLocks().GetNextPageToken(),
		Revision:      revision,
	}, err
}

// GetLockHistory reads one page of the retained events of a lock, newest first.
func (c *Client) GetLockHistory(ctx context.Context, path string, options PageOptions) (Page[Event], error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetLockHistory{
		GetLockHistory: &wire.GetLockHistory{Path: path, PageToken: options.PageToken, PageSize: options.PageSize},
	}})
	return Page[Event]{
		Entries:       convertSlice(response.GetLockHistory().GetEvents(), convertEvent),
		NextPageToken: response.GetLockHistory().GetNextPageToken(),
		Revision:      Revision(response.GetRevision()),
	}, err
}

// GetSession reads a session with its locks and ephemeral files.
func (c *Client) GetSession(ctx context.Context, id SessionID) (SessionInfo, error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_GetSession{
		GetSession: &wire.GetSession{SessionId: uint64(id)},
	}})
	return convertSessionInfo(response.GetSession()), err
}

// ListSessions reads one page of the cell's sessions.
func (c *Client) ListSessions(ctx context.Context, options PageOptions) (Page[SessionInfo], error) {
	response, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_ListSessions{
		ListSessions: &wire.ListSessions{PageToken: options.PageToken, PageSize: options.PageSize},
	}})
	return Page[SessionInfo]{
		Entries:       convertSlice(response.GetSessions().GetSessions(), convertSessionInfo),
		NextPageToken: response.GetSessions().GetNextPageToken(),
		Revision:      Revision(response.GetRevision()),
	}, err
}

// RevokeSession makes the cell refuse the session's renewals. Its locks are released when its lease
// expires and not before, because its client may rely on them until then.
func (c *Client) RevokeSession(ctx context.Context, id SessionID) error {
	_, err := c.execute(ctx, &wire.Request{Operation: &wire.Request_RevokeSession{
		RevokeSession: &wire.RevokeSession{SessionId: uint64(id)},
	}})
	return err
}

func convertLockInfo(lock *wire.LockInfo, revision Revision) LockInfo {
	return LockInfo{
		Path:           lock.GetPath(),
		Holders:        convertSlice(lock.GetHolders(), convertLockClaim),
		Waiters:        convertSlice(lock.GetWaiters(), convertLockClaim),
		WaiterCount:    int(lock.GetWaiterCount()),
		DelayRemaining: time.Duration(lock.GetDelayRemainingMs()) * time.Millisecond,
		Revision:       revision,
	}
}

func convertLockClaim(claim *wire.LockClaim) LockClaim {
	return LockClaim{
		SessionID:   SessionID(claim.GetSessionId()),
		SessionName: claim.GetSessionName(),
		IsShared:    claim.GetMode() == wire.LockMode_SHARED,
		Sequencer:   Sequencer(claim.GetSequencer()),
		Value:       claim.GetValue(),
		Since:       convertUnixMicroseconds(claim.GetSinceUnixUs()),
	}
}

func convertSessionInfo(session *wire.SessionInfo) SessionInfo {
	return SessionInfo{
		ID:                 SessionID(session.GetId()),
		Name:               session.GetName(),
		Principal:          session.GetPrincipal(),
		Lease:              time.Duration(session.GetLeaseMs()) * time.Millisecond,
		Remaining:          time.Duration(session.GetRemainingMs()) * time.Millisecond,
		IsRevoked:          session.GetRevoked(),
		CreatedAt:          convertUnixMicroseconds(session.GetCreatedAtUnixUs()),
		HeldLockCount:      int(session.GetHeldLockCount()),
		HeldLocks:          session.GetHeldLocks(),
		AwaitedLocks:       session.GetAwaitedLocks(),
		EphemeralFiles:     session.GetEphemeralFiles(),
		AwaitedLockCount:   int(session.GetAwaitedLockCount()),
		EphemeralFileCount: int(session.GetEphemeralFileCount()),
	}
}
