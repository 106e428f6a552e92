// Package driver runs a clientcore.Pool on sockets and the real clock.
//
// An idle Driver has one timer, and one reader goroutine for each connection. A caller writes its own request
// unless that could block, and the reader wakes it, so a call costs one hand-off.
package driver

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/network/tcpsocket"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// Config configures a Driver.
type Config struct {
	// PoolConfig needs no Host, Random or GetRoundTrip. Its Observer runs with the Driver's mutex held, and finds the
	// caller's context in Call.Label.
	clientcore.PoolConfig
	// Dial, unless it is nil, replaces package tcpsocket. It opens a plain connection, and must return when ctx ends.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS is nil for plain connections.
	TLS *tls.Config
	// OptionalTLS, unless it is nil, replaces TLS for a dial that the pool calls optional.
	OptionalTLS *tls.Config
	// GetReloadProblem, unless it is nil, returns why TLS uses earlier files, or "".
	GetReloadProblem func() string
	// Insecure permits plain connections to the loopback ports of other users.
	Insecure bool
}

// Driver is safe for concurrent use.
type Driver struct {
	config    Config
	startTime time.Time
	// lifetime ends with ErrClosed.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	goroutines  sync.WaitGroup

	// mutex guards the fields below, and the pending frames of the sockets.
	mutex sync.Mutex
	pool  *clientcore.Pool
	// sockets holds the connection to each endpoint, or nil.
	sockets map[int]*socket
	// dials holds the latest dial of each endpoint, by its index.
	dials  map[int]*pendingDial
	timer  *time.Timer
	wakeAt time.Duration
	// While mayCallerWrite is set, a socket that needs a writer becomes callerSocket instead of getting a goroutine.
	mayCallerWrite bool
	callerSocket   *socket
	// dialEnded is closed and replaced after each dial.
	dialEnded   chan struct{}
	cellID      uint64
	cell        context.Context
	replaceCell context.CancelCauseFunc
}

// New returns a Driver that connects in the background.
func New(config Config) *Driver {
	d := &Driver{config: config, startTime: time.Now(), sockets: make(map[int]*socket), dialEnded: make(chan struct{})}
	d.dials, config.GetRoundTrip = make(map[int]*pendingDial), host{d}.getRoundTrip
	d.lifetime, d.endLifetime = context.WithCancelCause(context.Background())
	d.cell, d.replaceCell = context.WithCancelCause(d.lifetime)
	config.Host, config.Random = host{d}, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	if config.Dial == nil {
		for _, address := range config.Endpoints {
			tcpsocket.RefreshAddress(address, nil)
		}
	}
	d.pool = clientcore.NewPool(config.PoolConfig, d.lock())
	defer d.unlock()
	d.timer = time.AfterFunc(0, func() {
		now := d.lock()
		defer d.unlock()
		d.pool.Advance(now)
	})
	return d
}

// lock acquires the mutex and returns the time for an input of the pool.
func (d *Driver) lock() time.Duration {
	d.mutex.Lock()
	return time.Since(d.startTime)
}

// unlock applies the pool's cell ID and wake time, and releases the mutex.
func (d *Driver) unlock() {
	if cellID := d.pool.CellID(); cellID != d.cellID {
		if d.cellID != 0 {
			d.replaceCell(clientcore.ErrCellReplaced)
			d.cell, d.replaceCell = context.WithCancelCause(d.lifetime)
		}
		d.cellID = cellID
		d.signalDialEnd()
	}
	if wakeAt := d.pool.WakeTime(); wakeAt != d.wakeAt {
		d.wakeAt = wakeAt
		d.timer.Reset(wakeAt - time.Since(d.startTime))
	}
	d.mutex.Unlock()
}

func (d *Driver) signalDialEnd() {
	close(d.dialEnded)
	d.dialEnded = make(chan struct{})
}

// Close closes all connections, fails all requests and waits for the Driver's goroutines.
func (d *Driver) Close() {
	now := d.lock()
	d.endLifetime(clientcore.ErrClosed)
	d.pool.Close(now)
	d.unlock()
	d.timer.Stop()
	d.goroutines.Wait()
}

// CellContext returns a context that ends with ErrCellReplaced when the current cell is replaced, or
// with ErrClosed. The scope of every request ends with it.
func (d *Driver) CellContext() context.Context {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.cell
}

// WaitUntilConnected waits for a connection and returns its address. With failFast it stops once every endpoint has failed.
func (d *Driver) WaitUntilConnected(ctx context.Context, failFast bool) (string, *clientcore.Failure) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.pool.ActiveAddress() == "" {
		failure := d.pool.DescribeDialFailure()
		if failure.Outcome == clientcore.Rejected {
			return "", failure
		}
		failure.Cause = getStopCause(ctx, d.lifetime)
		// The pool knows a cell without a connection if a voter has referred it to the gateway-only members.
		if failure.Cause != nil || (failFast && d.pool.HaveAllDialsFailed() && d.pool.CellID() == 0) {
			return "", failure
		}
		dialEnded := d.dialEnded
		d.mutex.Unlock()
		waitForSignal(ctx, d.lifetime, dialEnded)
		d.mutex.Lock()
	}
	return d.pool.ActiveAddress(), nil
}

// Execute sends copies of request until one has a final answer, or ctx or scope ends. It sets request.Tag,
// and request must not be used for another call.
func (d *Driver) Execute(ctx, scope context.Context, request *wire.Request) (*wire.Response, *clientcore.Failure) {
	call, signal := d.startCall(ctx, scope, request)
	if !waitForSignal(ctx, scope, signal) {
		d.cancelCall(call, getStopCause(ctx, scope))
	}
	if call.Timing != nil && call.Timing.IsAnswered {
		rawclient.GetTimingObserver(ctx)(call.Timing)
	}
	return call.Response, call.Failure
}

// startCall returns the call for request, and the channel that Host.Complete signals.
func (d *Driver) startCall(ctx, scope context.Context, request *wire.Request) (*clientcore.Call, <-chan struct{}) {
	signal := make(chan struct{}, 1)
	call := &clientcore.Call{Request: request, Owner: signal, Label: ctx}
	call.HasOptionalKey = request.GetId().GetKey() != "" && rawclient.HasOptionalKey(ctx)
	if rawclient.GetTimingObserver(ctx) != nil && request.Class() != wire.ClassOpenRead {
		call.Timing = new(clientcore.CallTiming)
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		call.Deadline = deadline.Sub(d.startTime)
	}
	cause := ctx.Err()
	now := d.lock()
	// The mutex keeps a request for a replaced cell from reaching its successor.
	if scope.Err() != nil {
		cause = context.Cause(scope)
	} else if d.lifetime.Err() != nil {
		cause = clientcore.ErrClosed
	}
	if cause == nil {
		d.mayCallerWrite = true
		d.pool.Start(call, now)
	} else {
		call.Failure = &clientcore.Failure{Outcome: clientcore.NotExecuted, Cause: cause}
		close(signal)
	}
	target := d.callerSocket
	d.mayCallerWrite, d.callerSocket = false, nil
	if target != nil {
		d.writeWithoutBlocking(target)
	}
	d.unlock()
	return call, signal
}

func (d *Driver) cancelCall(call *clientcore.Call, cause error) {
	now := d.lock()
	defer d.unlock()
	d.pool.Cancel(call, cause, now)
}

// waitForSignal reports whether signal was ready before ctx or scope ended.
func waitForSignal(ctx, scope context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	case <-ctx.Done():
	case <-scope.Done():
	}
	return false
}

// getStopCause returns why a request must stop, or nil. A caller's own cancellation cause is left
// out, because it could match the error class of another request.
func getStopCause(ctx, scope context.Context) error {
	if scope.Err() != nil {
		return context.Cause(scope)
	}
	return ctx.Err()
}
