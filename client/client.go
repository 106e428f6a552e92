// Package client is the Go client of lockcell, a replicated lock and small-file service.
//
// A [Client] reads and writes files and creates sessions; a [Session] acquires locks. Every call
// retries across failovers until it has an answer or its context ends, and a mutation takes effect at
// most once however often it is sent. Errors are classified as described at [Error].
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client/internal/driver"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

const maxConcurrentSessionCloses = 256

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints lists the client addresses of the cell's replicas as HOST:PORT. List all voters. The client
	// learns the addresses of the other members from the cell, and prefers gateway-only members.
	Endpoints []string
	// Credentials enables mutual TLS.
	Credentials *Credentials
	// Insecure lets a client without Credentials use replicas that another user of this machine runs. By default it
	// uses only those of its own user and of root, because any user can listen on the port of a stopped replica.
	Insecure bool
	// Name is the default name of the client's sessions, which operators see beside its locks.
	Name string
	// Zone is the zone of the client's machine, as the members have it in "serve --zone". The client prefers the members
	// of that zone, and keeps its standby connection in another one. Without it, the client prefers the members with a
	// much shorter round trip than the others. The default is the environment variable LOCKCELL_ZONE.
	Zone string
	// FailFast makes New fail once every endpoint has failed, instead of retrying until its context ends.
	FailFast bool
	// DisableHedging sends a request again only after its connection closed or its gateway returned an
	// error. That saves at most 10% of the requests during a fault, but a silent gateway then delays
	// requests for up to 3 s instead of 50 ms. Set it only to measure hedging; see journal/decisions/client-hedging.md.
	DisableHedging bool
	// DisableDiscovery limits the client to Endpoints. It then uses no gateway-only member that is not listed there.
	// Set it if all requests must pass a proxy although the members are reachable; see journal/decisions/discovery.md.
	DisableDiscovery bool
	// PinnedEndpoint replaces Endpoints with one address, whose connection is kept even while it is
	// silent. It is for diagnosing one replica: the client does not survive that replica's failure.
	PinnedEndpoint string
	// Dialer opens the TCP connections, below TLS. It must return when ctx ends, after at most 3.5 s, and it resolves
	// host names itself. With nil, the client keeps the last addresses of each name, and reconnects without the
	// resolver.
	Dialer func(ctx context.Context, address string) (net.Conn, error)
	// Observer, if not nil, sees every change of a connection or session.
	Observer Observer
}

// Client is a connection to one cell. It is safe for concurrent use and pipelines concurrent calls,
// so a process needs only one.
type Client struct {
	name     string
	observer Observer
	pool     *driver.Driver
	// secret is that of all the client's sessions, so that one request can renew them.
	secret []byte
	// readClock is clock.Now, except in tests.
	readClock func() time.Duration

	// internalSession numbers the mutations that have no other request ID. It is created on first use,
	// by the goroutine that holds internalSessionSemaphore.
	internalSession          atomic.Pointer[Session]
	internalSessionSemaphore chan struct{}

	// workingSessions has a *Session key for each session, open or ended, whose workCount is not 0.
	workingSessions sync.Map
	// hasCloseBegun is set before isClosed, while Close waits for work that may still create sessions.
	hasCloseBegun atomic.Bool

	// mutex guards the fields below. It is acquired before Session.mutex.
	mutex      sync.Mutex
	isClosed   bool
	sessions   map[uint64]*Session
	leases     clientcore.Leases
	leaseTimer *time.Timer
}

// New connects to a cell. It returns when one replica has accepted a connection, even if the cell has
// no primary. ctx limits only that wait. New fails if the endpoints belong to different cells.
func New(ctx context.Context, config Config) (*Client, error) {
	poolConfig, err := newPoolConfig(config)
	if err != nil {
		return nil, err
	}
	readClock := clock.GetReader(ctx)
	if config.Observer != nil {
		messages, _ := config.Observer.(rawclient.Observer)
		poolConfig.Observer = poolObserver{config.Observer, messages, readClock}
	}
	c := &Client{
		name:                     config.Name,
		observer:                 config.Observer,
		pool:                     driver.New(poolConfig),
		secret:                   []byte(rand.Text()),
		readClock:                readClock,
		internalSessionSemaphore: make(chan struct{}, 1),
		sessions:                 make(map[uint64]*Session),
	}
	c.leaseTimer = time.AfterFunc(clientcore.Never, c.advanceLeases)
	if _, failure := c.pool.WaitUntilConnected(ctx, config.FailFast); failure != nil {
		c.Abort()
		return nil, convertFailure(failure)
	}
	return c, nil
}

func newPoolConfig(config Config) (driver.Config, error) {
	poolConfig := driver.Config{Dial: config.Dialer, Insecure: config.Insecure, PoolConfig: clientcore.PoolConfig{
		Endpoints:        slices.Compact(slices.Sorted(slices.Values(config.Endpoints))),
		DisableHedging:   config.DisableHedging,
		DisableDiscovery: config.DisableDiscovery || config.PinnedEndpoint != "",
		UsesTLS:          config.Credentials != nil,
		Zone:             cmp.Or(config.Zone, strings.TrimSpace(os.Getenv("LOCKCELL_ZONE"))),
	}}
	if config.PinnedEndpoint != "" {
		poolConfig.Endpoints, poolConfig.DisableProbes = []string{config.PinnedEndpoint}, true
	}
	if config.Credentials != nil {
		poolConfig.TLS, poolConfig.OptionalTLS = config.Credentials.config, config.Credentials.optionalConfig
		poolConfig.GetReloadProblem = config.Credentials.source.GetReloadProblem
	}
	if len(poolConfig.Endpoints) == 0 {
		return poolConfig, newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT, "Config.Endpoints is empty"))
	}
	if invalid := wire.ValidateName("zone", poolConfig.Zone); invalid != nil {
		return poolConfig, newRejection(invalid)
	}
	for _, address := range poolConfig.Endpoints {
		if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
			return poolConfig, newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT, "endpoint %q is not HOST:PORT", address))
		}
	}
	return poolConfig, nil
}

// Close closes every session as [Session.Close] does, and then the connections. Shard handlers and
// other work under [Lock.RunWhileValid] can use the client until they have returned. If ctx ends
// first, the remaining sessions expire after their lease.
func (c *Client) Close(ctx context.Context) error {
	defer c.Abort()
	c.hasCloseBegun.Store(true)
	sessions := c.getOpenSessions()
	for session := range c.workingSessions.Range {
		sessions = append(sessions, session.(*Session))
	}
	for _, session := range sessions {
		session.endWork(ErrSessionClosed)
	}
	for _, session := range sessions {
		if err := session.waitForWork(ctx); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSessionCloses)
	for _, session := range c.refuseNewSessions() {
		group.Go(func() error { return session.Close(ctx) })
	}
	return group.Wait()
}

// Abort stops the client as a crash would: it tells the cell nothing, so its locks are released only
// when their sessions expire. Calls in progress fail with [ErrClosed].
func (c *Client) Abort() {
	// The connections close first, so that no reaction to the end of a session reaches the cell.
	c.pool.Close()
	for _, session := range c.refuseNewSessions() {
		c.endSession(session, ErrClosed)
	}
	c.leaseTimer.Stop()
}

// refuseNewSessions returns the open sessions, to which no other is added afterwards.
func (c *Client) refuseNewSessions() []*Session {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	return c.getOpenSessions()
}

func (c *Client) getOpenSessions() []*Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.sessions))
}

func init() {
	rawclient.Execute = func(ctx context.Context, sender any, request *wire.Request) (*wire.Response, error) {
		return sender.(*Client).execute(ctx, request)
	}
	rawclient.CheckNotClosing = func(sender any) error {
		if sender.(*Client).hasCloseBegun.Load() {
			return newStopError(ErrClosed)
		}
		return nil
	}
	rawclient.ConvertFailure = convertFailure
	rawclient.GetCellContext = func(sender any) context.Context { return sender.(*Client).pool.CellContext() }
}

// execute sends a request that has one response, and takes ownership of it. A mutation that needs a request ID and
// has none is given one.
func (c *Client) execute(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	if invalid := wire.ValidateRequest(request); invalid != nil {
		return nil, newRejection(invalid)
	}
	if request.GetWatch() != nil {
		return nil, newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT, "a watch has more than one response"))
	}
	isIdempotent := request.GetRenewSessions() != nil || request.GetCloseSession() != nil ||
		len(request.GetCreateSession().GetNonce()) > 0
	if request.Class() == wire.ClassMutation && request.GetId() == nil && !isIdempotent {
		return c.mutateInInternalSession(ctx, request)
	}
	return c.send(ctx, request)
}

// send executes a request that is independent of every session's lifetime.
func (c *Client) send(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	response, failure := c.pool.Execute(ctx, c.pool.CellContext(), request)
	return response, convertFailure(failure)
}

func (c *Client) mutateInInternalSession(ctx context.Context, request *wire.Request) (*wire.Response, error) {
	cell := c.pool.CellContext()
	for {
		session, err := c.getInternalSession(ctx)
		if cause := context.Cause(cell); cause != nil {
			return nil, newStopError(cause)
		}
		if errors.Is(err, ErrQuotaExceeded) || errors.Is(err, ErrPermissionDenied) {
			// Deletes and quota changes must work in a cell that refuses new sessions.
			request.Id = &wire.RequestId{Key: NewRequestID()}
			response, failure := c.pool.Execute(rawclient.WithOptionalKey(ctx), cell, request)
			return response, convertFailure(failure)
		}
		if err != nil {
			return nil, markNotSent(err)
		}
		response, err := session.mutate(ctx, request)
		hasExpired := errors.Is(err, ErrSessionExpired) && session.Err() != nil && !errors.Is(err, ErrCellReplaced)
		if !hasExpired || !errors.Is(err, ErrRejected) {
			return response, err
		}
		// No copy was executed, so the request may take an ID from the next internal session.
		request = &wire.Request{FileGuard: request.GetFileGuard(), Operation: request.GetOperation()}
	}
}

// getInternalSession returns a valid internal session. A mutation is not sent in a session in
// jeopardy, because the session's expiry would make its outcome unknown.
func (c *Client) getInternalSession(ctx context.Context) (*Session, error) {
	for {
		session := c.internalSession.Load()
		if session != nil {
			if err := session.WaitUntilValid(ctx); session.Err() == nil {
				return session, err
			}
		}
		if err := c.replaceInternalSession(ctx, session); err != nil {
			return nil, err
		}
	}
}

func (c *Client) replaceInternalSession(ctx context.Context, ended *Session) error {
	select {
	case c.internalSessionSemaphore <- struct{}{}:
		defer func() { <-c.internalSessionSemaphore }()
	case <-ctx.Done():
		return newStopError(ctx.Err())
	}
	if c.internalSession.Load() != ended {
		return nil
	}
	session, err := c.createSession(ctx, sessionOptions{name: c.name, isInternal: true})
	if err == nil {
		c.internalSession.Store(session)
	}
	return err
}
