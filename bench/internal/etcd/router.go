package etcd

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/rookline/lockcell/bench/internal/monitor"
	"github.com/rookline/lockcell/internal/drill/workload"
)

const (
	adminReconnectDelay = 50 * time.Millisecond
	// workerReconnectDelay is long because a worker reconnects at once when it needs the member.
	workerReconnectDelay = time.Second
	connectTimeout       = 5 * time.Second
	// connectionBufferBytes replaces gRPC's 32 KiB, since a process has thousands of connections.
	connectionBufferBytes = 4 << 10
)

var errRerouted = status.Error(codes.Unavailable, "the member or the leader was replaced")

// dialMember uses the default dialer if dial is nil.
func dialMember(
	address string, dial func(context.Context, string) (net.Conn, error), reconnectDelay time.Duration,
) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(dial),
		grpc.WithReadBufferSize(connectionBufferBytes),
		grpc.WithWriteBufferSize(connectionBufferBytes),
		// Fixed windows turn off the bandwidth probe, a ping after each reply on an idle connection.
		grpc.WithStaticConnWindowSize(1<<20),
		grpc.WithStaticStreamWindowSize(1<<20),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: reconnectDelay, MaxDelay: reconnectDelay, Multiplier: 1, Jitter: 0.5,
			},
			MinConnectTimeout: connectTimeout,
		}))
}

// router is a grpc.ClientConnInterface over one connection to each member. Renewals go to the leader,
// watches to a follower, and other requests to either. A request fails as soon as the monitor sees a new
// leader, because etcd loses the proposals of the old one without telling the client.
type router struct {
	monitor       *monitor.Monitor
	connections   []*grpc.ClientConn
	preferences   []int
	followsLeader bool
}

func newRouter(config *workload.ClientConfig, cluster *monitor.Monitor, followsLeader bool) (*router, error) {
	r := &router{monitor: cluster, preferences: rand.Perm(len(config.Replicas)), followsLeader: followsLeader}
	for _, replica := range config.Replicas {
		connection, err := dialMember(replica.ClientAddress, config.Dial, workerReconnectDelay)
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.connections = append(r.connections, connection)
	}
	r.connectAll()
	return r, nil
}

// connectAll opens the missing connections in the background, so that a failover needs no handshake.
func (r *router) connectAll() {
	for _, connection := range r.connections {
		connection.Connect()
	}
}

func (r *router) Close() error {
	var failures []error
	for _, connection := range r.connections {
		failures = append(failures, connection.Close())
	}
	return errors.Join(failures...)
}

// route is the connection of one attempt, and a context that ends when the attempt should be abandoned.
type route struct {
	connection *grpc.ClientConn
	ctx        context.Context
	release    func()
}

// selectRoute waits until the cluster has a leader.
func (r *router) selectRoute(ctx context.Context, needsLeader, endsWithTerm bool) (route, error) {
	view := r.monitor.GetView()
	for ; view.Leader == monitor.NoLeader; view = r.monitor.GetView() {
		select {
		case <-view.Changed:
		case <-ctx.Done():
			return route{}, status.FromContextError(ctx.Err()).Err()
		}
	}
	index := view.Leader
	if !needsLeader {
		index = view.SelectFollower(r.preferences)
	}
	if r.connections[index].GetState() == connectivity.TransientFailure {
		r.connections[index].ResetConnectBackoff()
	}
	routeContext, cancel := context.WithCancel(ctx)
	stopService := context.AfterFunc(view.Services[index], cancel)
	stopTerm := stopService
	if endsWithTerm {
		stopTerm = context.AfterFunc(view.Term, cancel)
	}
	return route{r.connections[index], routeContext, func() {
		stopService()
		stopTerm()
		cancel()
	}}, nil
}

func (r *router) Invoke(ctx context.Context, method string, request, reply any, callOptions ...grpc.CallOption) error {
	selected, err := r.selectRoute(ctx, r.followsLeader, true)
	if err != nil {
		return err
	}
	defer selected.release()
	return selected.connection.Invoke(selected.ctx, method, request, reply,
		append(callOptions, grpc.WaitForReady(true))...)
}

func (r *router) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, callOptions ...grpc.CallOption,
) (grpc.ClientStream, error) {
	isRenewal := method == etcdserverpb.Lease_LeaseKeepAlive_FullMethodName
	if isRenewal {
		r.connectAll()
	}
	selected, err := r.selectRoute(ctx, isRenewal, isRenewal)
	if err != nil {
		return nil, err
	}
	stream, err := selected.connection.NewStream(selected.ctx, description, method,
		append(callOptions, grpc.WaitForReady(true))...)
	if err != nil {
		selected.release()
		return nil, errRerouted
	}
	context.AfterFunc(stream.Context(), selected.release)
	return routedStream{stream}, nil
}

// routedStream reports every failure as Unavailable, after which the official watcher resumes.
type routedStream struct{ grpc.ClientStream }

func (s routedStream) RecvMsg(message any) error {
	if s.ClientStream.RecvMsg(message) != nil {
		return errRerouted
	}
	return nil
}
