package etcd

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/workload"
)

const (
	retryDelay    = 10 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
)

type driver struct {
	route          string
	attemptTimeout time.Duration
	monitors       monitor.Registry
}

// client retries mutations although etcd cannot deduplicate them, so an overwrite may be applied twice.
type client struct {
	config           workload.ClientConfig
	attemptTimeout   time.Duration
	connections      io.Closer
	keys             pb.KVClient
	leases           pb.LeaseClient
	watcher          clientv3.Watcher
	requestsProgress bool
	hasWatch         atomic.Bool

	lifetime    context.Context
	endLifetime context.CancelFunc
	background  sync.WaitGroup

	mutex    sync.Mutex
	leaseIDs []int64
}

func (d *driver) Connect(_ context.Context, config workload.ClientConfig) (workload.Client, error) {
	c := &client{config: config, attemptTimeout: d.attemptTimeout, requestsProgress: d.route != routeStandard}
	var channel grpc.ClientConnInterface
	if d.route == routeStandard {
		standard, err := newStandardClient(&config)
		if err != nil {
			return nil, err
		}
		channel, c.connections, c.watcher = standard.ActiveConnection(), standard, standard.Watcher
	} else {
		router, err := newRouter(&config, d.monitors.GetMonitor(config.Replicas), d.route == routeLeader)
		if err != nil {
			return nil, err
		}
		channel, c.connections = router, router
		c.watcher = clientv3.NewWatchFromWatchClient(pb.NewWatchClient(router),
			clientv3.NewCtxClient(context.Background()))
	}
	c.keys, c.leases = pb.NewKVClient(channel), pb.NewLeaseClient(channel)
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.background.Go(c.runRenewals)
	return c, nil
}

func newStandardClient(config *workload.ClientConfig) (*clientv3.Client, error) {
	standardConfig := clientv3.Config{Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(config.Dial),
		grpc.WithReadBufferSize(connectionBufferBytes),
		grpc.WithWriteBufferSize(connectionBufferBytes),
	}}
	for _, replica := range config.Replicas {
		standardConfig.Endpoints = append(standardConfig.Endpoints, replica.ClientAddress)
	}
	return clientv3.New(standardConfig)
}

// callWithRetries repeats a request until it succeeds, etcd rejects it, or ctx or the client ends.
func callWithRetries[Request, Reply any](
	ctx context.Context, c *client, method func(context.Context, Request, ...grpc.CallOption) (Reply, error),
	request Request,
) (Reply, error) {
	for attempt := 0; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, c.attemptTimeout)
		reply, err := method(attemptContext, request)
		cancel()
		switch status.Code(err) {
		case codes.OK, codes.InvalidArgument, codes.NotFound, codes.OutOfRange:
			return reply, err
		}
		if c.lifetime.Err() != nil || clock.Sleep(ctx, min(time.Duration(attempt)*retryDelay, maxRetryDelay)) != nil {
			return reply, err
		}
	}
}

// Get is linearizable, which is the default of a range request.
func (c *client) Get(ctx context.Context, path string) ([]byte, error) {
	reply, err := callWithRetries(ctx, c, c.keys.Range, &pb.RangeRequest{Key: []byte(path)})
	if err != nil {
		return nil, err
	}
	if len(reply.GetKvs()) == 0 {
		return nil, workload.ErrNotFound
	}
	return reply.GetKvs()[0].GetValue(), nil
}

func compareCreateRevision(key []byte, revision int64) []*pb.Compare {
	return []*pb.Compare{
		{Key: key, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}},
	}
}

func wrapPut(put *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
}

func wrapRange(read *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
}

func (c *client) Put(ctx context.Context, write workload.Write) error {
	put := &pb.PutRequest{Key: []byte(write.Path), Value: write.Content}
	switch {
	case write.IsCreate:
		return c.createKey(ctx, put)
	case write.Fence != nil:
		fence := write.Fence.(*lock)
		reply, err := callWithRetries(ctx, c, c.keys.Txn, &pb.TxnRequest{
			Compare: compareCreateRevision(fence.key, fence.createRevision), Success: []*pb.RequestOp{wrapPut(put)},
		})
		if err == nil && !reply.GetSucceeded() {
			return workload.ErrStaleLock
		}
		return err
	default:
		_, err := callWithRetries(ctx, c, c.keys.Put, put)
		return err
	}
}

// createKey recognizes the effect of its own earlier attempt by the value, which is unique.
func (c *client) createKey(ctx context.Context, put *pb.PutRequest) error {
	reply, err := callWithRetries(ctx, c, c.keys.Txn, &pb.TxnRequest{
		Compare: compareCreateRevision(put.GetKey(), 0),
		Success: []*pb.RequestOp{wrapPut(put)},
		Failure: []*pb.RequestOp{wrapRange(&pb.RangeRequest{Key: put.GetKey()})},
	})
	if err == nil && !reply.GetSucceeded() &&
		!bytes.Equal(reply.GetResponses()[0].GetResponseRange().GetKvs()[0].GetValue(), put.GetValue()) {
		return workload.ErrExists
	}
	return err
}

func (c *client) Delete(ctx context.Context, path string) error {
	_, err := callWithRetries(ctx, c, c.keys.DeleteRange, &pb.DeleteRangeRequest{Key: []byte(path)})
	return err
}

func (c *client) CreateFiles(ctx context.Context, files []workload.File) error {
	transaction := new(pb.TxnRequest)
	for _, file := range files {
		transaction.Success = append(transaction.Success,
			wrapPut(&pb.PutRequest{Key: []byte(file.Path), Value: file.Content}))
	}
	_, err := callWithRetries(ctx, c, c.keys.Txn, transaction)
	return err
}

func (c *client) Watch(ctx context.Context, path string) error {
	c.hasWatch.Store(true)
	created := make(chan error, 1)
	c.background.Go(func() {
		events := c.watcher.Watch(c.lifetime, path, clientv3.WithCreatedNotify())
		first := <-events
		created <- first.Err()
		for isOpen := true; isOpen; {
			_, isOpen = <-events
		}
	})
	select {
	case err := <-created:
		return err
	case <-ctx.Done():
		return fmt.Errorf("watch %q: %w", path, ctx.Err())
	}
}

func (c *client) Close(ctx context.Context) error {
	defer c.Abort()
	for _, leaseID := range c.listLeases() {
		c.removeLease(leaseID)
		_, err := callWithRetries(ctx, c, c.leases.LeaseRevoke, &pb.LeaseRevokeRequest{ID: leaseID})
		if err != nil && status.Code(err) != codes.NotFound {
			return err
		}
	}
	return nil
}

func (c *client) Abort() {
	c.endLifetime()
	// Neither error matters to a client that is discarded.
	_ = c.watcher.Close()
	_ = c.connections.Close()
	c.background.Wait()
}
