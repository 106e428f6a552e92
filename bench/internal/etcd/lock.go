package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rookline/lockcell/internal/drill/workload"
)

// lock follows the recipe of etcd's concurrency.Mutex: each claim is a leased key below the lock's path,
// and the oldest one holds the lock. An uncontended acquire is one transaction. A handoff is one watch
// event, without the two reads that the library adds.
type lock struct {
	client *client
	key    []byte
	// createRevision is the fencing token.
	createRevision int64
}

func (s *session) Acquire(ctx context.Context, path string, onQueued func()) (workload.Lock, error) {
	c := s.client
	l := &lock{client: c, key: fmt.Appendf(nil, "%s/%x", path, s.leaseID)}
	listClaims := wrapRange(
		&pb.RangeRequest{Key: []byte(path + "/"), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(path + "/"))})
	reply, err := callWithRetries(ctx, c, c.keys.Txn, &pb.TxnRequest{
		Compare: compareCreateRevision(l.key, 0),
		Success: []*pb.RequestOp{wrapPut(&pb.PutRequest{Key: l.key, Lease: s.leaseID}), listClaims},
		Failure: []*pb.RequestOp{listClaims},
	})
	if status.Code(err) == codes.NotFound {
		return nil, workload.ErrSessionExpired
	}
	if err == nil {
		claims := reply.GetResponses()[len(reply.GetResponses())-1].GetResponseRange().GetKvs()
		err = l.waitForPredecessors(ctx, claims, reply.GetHeader().GetRevision(), onQueued)
	}
	if err != nil {
		go func() { _ = l.Release(c.lifetime) }() // If this fails too, the claim ends with its lease.
		return nil, err
	}
	return l, nil
}

// waitForPredecessors takes the claims that existed at revision, the lock's own included.
func (l *lock) waitForPredecessors(
	ctx context.Context, claims []*mvccpb.KeyValue, revision int64, onQueued func(),
) error {
	slices.SortFunc(claims, func(a, b *mvccpb.KeyValue) int {
		return cmp.Compare(a.GetCreateRevision(), b.GetCreateRevision())
	})
	position := slices.IndexFunc(claims, func(claim *mvccpb.KeyValue) bool {
		return string(claim.GetKey()) == string(l.key)
	})
	l.createRevision = claims[position].GetCreateRevision()
	if position > 0 {
		onQueued()
	}
	for _, predecessor := range claims[:position] {
		if err := l.client.waitForDeletion(ctx, string(predecessor.GetKey()), revision); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) waitForDeletion(ctx context.Context, key string, afterRevision int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for batch := range c.watcher.Watch(ctx, key, clientv3.WithRev(afterRevision+1), clientv3.WithFilterPut()) {
		if err := batch.Err(); err != nil || len(batch.Events) > 0 {
			return err
		}
	}
	return errors.Join(fmt.Errorf("the watch of %q ended", key), ctx.Err())
}

func (l *lock) Check(ctx context.Context) error {
	reply, err := callWithRetries(ctx, l.client, l.client.keys.Range, &pb.RangeRequest{Key: l.key})
	if err == nil && (len(reply.GetKvs()) == 0 || reply.GetKvs()[0].GetCreateRevision() != l.createRevision) {
		return workload.ErrStaleLock
	}
	return err
}

func (l *lock) Release(ctx context.Context) error { return l.client.Delete(ctx, string(l.key)) }
