package etcd

import (
	"context"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// session is an etcd lease.
type session struct {
	client  *client
	leaseID int64
}

func (c *client) OpenSession(ctx context.Context) (workload.Session, error) {
	reply, err := callWithRetries(ctx, c, c.leases.LeaseGrant,
		&pb.LeaseGrantRequest{TTL: int64(c.config.SessionLease.Seconds())})
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaseIDs = append(c.leaseIDs, reply.GetID())
	return &session{client: c, leaseID: reply.GetID()}, nil
}

func (c *client) listLeases() []int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.leaseIDs)
}

// removeLease reports whether the lease was still being renewed.
func (c *client) removeLease(leaseID int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.leaseIDs, leaseID)
	if index >= 0 {
		c.leaseIDs = slices.Delete(c.leaseIDs, index, index+1)
	}
	return index >= 0
}

// runRenewals renews every third of the lease, as the official client does, at a random phase.
func (c *client) runRenewals() {
	interval := c.config.SessionLease / 3
	for delay := rand.N(interval); clock.Sleep(c.lifetime, delay) == nil; delay = interval {
		if leaseIDs := c.listLeases(); len(leaseIDs) > 0 {
			// It fails only when the client ends.
			expiredIDs, _ := callWithRetries(c.lifetime, c, c.renewLeases, leaseIDs)
			c.recordExpiries(expiredIDs)
		}
		if c.requestsProgress && c.hasWatch.Load() {
			c.requestProgress()
		}
	}
}

// requestProgress advances the cursors of the client's watches. A watch that moves to another member
// would otherwise make it scan every revision since the watch's last event.
func (c *client) requestProgress() {
	ctx, cancel := context.WithTimeout(c.lifetime, maxRetryDelay)
	defer cancel()
	_ = c.watcher.RequestProgress(ctx) // The next renewal repeats it.
}

func (c *client) recordExpiries(leaseIDs []int64) {
	for _, leaseID := range leaseIDs {
		if c.removeLease(leaseID) {
			c.config.History.Write(&history.Record{
				Kind: history.KindSessionExpired, Worker: c.config.WorkerID, Session: uint64(leaseID),
				Completed: clock.Now(),
			})
		}
	}
}

// renewLeases pipelines the renewals on one stream.
func (c *client) renewLeases(
	ctx context.Context, leaseIDs []int64, callOptions ...grpc.CallOption,
) (expiredIDs []int64, err error) {
	stream, err := c.leases.LeaseKeepAlive(ctx, callOptions...)
	if err != nil {
		return nil, err
	}
	for _, leaseID := range leaseIDs {
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}); err != nil {
			return nil, err
		}
	}
	for range leaseIDs {
		reply, err := stream.Recv()
		if err != nil {
			return nil, err
		}
		if reply.GetTTL() <= 0 {
			expiredIDs = append(expiredIDs, reply.GetID())
		}
	}
	return expiredIDs, nil
}
