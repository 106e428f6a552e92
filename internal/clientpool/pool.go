// Package clientpool delivers the requests of one Go client to a cell. It keeps an active and a
// standby connection, retries and hedges requests, and moves open reads between gateways.
//
// An idle Pool costs one reader goroutine for each connection and one timer. A request runs on its
// caller's goroutine.
package clientpool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	// ErrClosed is the cause of a Failure after Close.
	ErrClosed = errors.New("client is closed")
	// ErrCellReplaced is the cause of a Failure after the endpoints began to serve another cell ID.
	ErrCellReplaced = errors.New("the cell was restored or initialized again, so its earlier state is invalid")
)

// Config configures a Pool.
type Config struct {
	// Endpoints holds at least one client address, each once.
	Endpoints []string
	// Dial opens a plain connection. It must return when ctx ends.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS is nil for plain connections.
	TLS *tls.Config
	// DisableHedging limits a request to one unanswered copy.
	DisableHedging bool
	// DisableProbes keeps a connection however long it is silent.
	DisableProbes bool
	// Observer may be nil.
	Observer Observer
	// ReadClock gives the times of the Observer's events.
	ReadClock func() time.Duration
}

// Failure explains why a request has no successful response.
type Failure struct {
	// Outcome is Rejected, NotExecuted or Unknown.
	Outcome clientcore.Outcome
	// Reply is the last error that a gateway returned or a dial produced. It may be nil.
	Reply *wire.Error
	// Revision is the revision of the response that ended the request, or 0.
	Revision uint64
	// Cause says why the client stopped retrying. It is nil if Reply ended the request.
	Cause error
}

// Pool is the set of connections of one client. It is safe for concurrent use.
type Pool struct {
	config           Config
	startTime        time.Time
	moveJitterFactor float64
	// lifetime ends with ErrClosed.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup

	// mutex guards the fields below and all mutable fields of endpoint, connection, call and Stream.
	mutex       sync.Mutex
	endpoints   []endpoint
	connections []*connection
	// active has the best rank. It is nil only if connections is empty.
	active *connection
	// changed is closed when active changes or a dial fails. It is nil while nobody waits.
	changed     chan struct{}
	lastTag     uint64
	idleWaiters []waiter
	// lostCount is how many connections are still missing since the last loss.
	lostCount int
	hedging   hedgePolicy
	// renewalNumber is that of the latest renewal, which supersedes the earlier ones.
	renewalNumber uint64
	// minLatency is that of the fastest reply, once hasLatency is set. recordLateReply can raise it.
	minLatency  time.Duration
	hasLatency  bool
	lateReplies lateReplies
	window      callWindow
	pacer       pacer
	schedule    dialSchedule
	timer       *time.Timer

	// cellID is 0 until a gateway is serving.
	cellID      uint64
	cell        context.Context
	replaceCell context.CancelCauseFunc
}

// New returns a Pool that connects in the background.
func New(config Config) *Pool {
	p := &Pool{config: config, startTime: time.Now(), hedging: newHedgePolicy(), moveJitterFactor: 0.5 + rand.Float64()}
	p.window.limit, p.minLatency = wire.MaxOutstandingRequests, initialMinLatency
	p.pacer.minLease = wire.DefaultSessionLease
	p.lifetime, p.endLifetime = context.WithCancelCause(context.Background())
	p.cell, p.replaceCell = context.WithCancelCause(p.lifetime)
	for _, address := range config.Endpoints {
		p.endpoints = append(p.endpoints, endpoint{address: address})
	}
	p.schedule.rebalanceAt = clock.AddJitter(rebalanceInterval)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = time.AfterFunc(0, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.maintainConnections(p.now())
	})
	return p
}

// Close closes all connections, fails all requests and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.endLifetime(ErrClosed)
	p.timer.Stop()
	if p.pacer.timer != nil {
		p.pacer.timer.Stop()
	}
	for len(p.connections) > 0 {
		p.removeConnection(p.connections[0], ConnectionClosed, ErrClosed)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}

// CellContext returns a context that ends with ErrCellReplaced when the current cell is replaced, or
// with ErrClosed. The scope of every request derives from it.
func (p *Pool) CellContext() context.Context {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cell
}

// WaitUntilConnected waits for one connection. With failFast it stops once every endpoint has failed.
func (p *Pool) WaitUntilConnected(ctx context.Context, failFast bool) *Failure {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.active == nil {
		if rejection := p.getDialRejection(); rejection != nil {
			return &Failure{Outcome: clientcore.Rejected, Reply: rejection}
		}
		if cause := getStopCause(ctx, p.lifetime); cause != nil || (failFast && p.haveAllDialsFailed()) {
			return &Failure{Outcome: clientcore.NotExecuted, Reply: p.describeDialErrors(), Cause: cause}
		}
		p.waitUnlocked(ctx, p.lifetime, p.getChangeSignal(), nil)
	}
	return nil
}

// now returns the time on the monotonic clock, which is cheaper to read than clock.Now. No
// decision in this package affects safety through time.
func (p *Pool) now() time.Duration { return time.Since(p.startTime) }

func (p *Pool) allocateTag() uint64 {
	p.lastTag++
	return p.lastTag
}

func (p *Pool) getChangeSignal() <-chan struct{} {
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.changed
}

func (p *Pool) signalChange() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// waitUnlocked releases the mutex until ctx or scope ends, or signal or timeout is ready.
func (p *Pool) waitUnlocked(ctx, scope context.Context, signal <-chan struct{}, timeout <-chan time.Time) {
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-signal:
	case <-timeout:
	case <-ctx.Done():
	case <-scope.Done():
	}
}

// checkCell returns an error if the pool must not use a gateway with this status. It adopts another
// cell only while no gateway of the current one is usable, so one wrong endpoint changes nothing.
func (p *Pool) checkCell(status *wire.GatewayStatus) error {
	cellID := status.GetCellId()
	switch {
	case cellID == 0 || cellID == p.cellID || (p.cellID == 0 && !status.GetServing()):
		return nil
	case p.cellID == 0:
	case !status.GetServing() || p.countUsableConnections(p.now()) > 0:
		return fmt.Errorf("replica %q belongs to cell %016x, expected cell %016x", status.GetName(), cellID, p.cellID)
	default:
		p.replaceCell(ErrCellReplaced)
		p.cell, p.replaceCell = context.WithCancelCause(p.lifetime)
	}
	p.cellID = cellID
	for _, c := range slices.Backward(p.connections) {
		if c.status.GetCellId() != 0 && c.status.GetCellId() != cellID {
			p.removeConnection(c, ConnectionLost, ErrCellReplaced)
		}
	}
	return nil
}

// getStopCause returns why a request must stop, or nil. A caller's own cancellation cause is left
// out, because it could match the error class of another request.
func getStopCause(ctx, scope context.Context) error {
	if scope.Err() != nil {
		return context.Cause(scope)
	}
	return ctx.Err()
}

// getBackoff returns the delay after failureCount consecutive failures, at most maxBackoff.
func getBackoff(initial time.Duration, failureCount int) time.Duration {
	const maxBackoff, maxDoublings = time.Second, 10
	return clock.AddJitter(min(initial<<min(failureCount-1, maxDoublings), maxBackoff*2/3))
}
