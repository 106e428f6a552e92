// Package frontend connects the clients of a replica to its gateway.Gateway. A few socket loops serve the framed and
// HTTP/2 connections, and Execute and Stream serve the HTTP adapter. Each exchanges batches with the loop that owns the
// Gateway. The package touches the clients' sockets, and no file of the data directory.
package frontend

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/coroutine"
	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/transport"
)

const (
	maxSocketLoopCount = 4
	drainTimeout       = time.Second
	sweepInterval      = time.Second
	// pollInterval is for the waits that no event ends, such as for a held response or for a Gateway that is behind.
	pollInterval = time.Millisecond
	// maxEvictionsPerSweep spreads the handshakes that follow the removal of a CA.
	maxEvictionsPerSweep = 500
)

// Service serves the clients of one replica. Poll, Collect, Deliver, Flush, FinishRound and the methods of gateway.Effects
// belong to the loop that owns the Gateway. All other methods are safe for concurrent use.
type Service struct {
	config    Config
	startedAt time.Time
	loops     []*socketLoop
	// isPaced is the argument of the latest Poll.
	isPaced atomic.Bool
	// inputs holds the inputs that are not from a socket loop.
	inputs mailbox.Mailbox[input]

	// httpHandshakes is separate from handshakes, so that a reconnect storm delays no health check.
	handshakes, httpHandshakes handshakeLimiter
	http1Requests              *http1Limiter
	// coroutines run the handlers of HTTP/2 requests.
	coroutines coroutine.Pool
	// verifications maps each connection with a client certificate to its verification.
	verifications sync.Map
	// unsentHTTPCalls has a key for each httpCall whose handler is writing a charged response.
	unsentHTTPCalls sync.Map
	httpDrain       httpDrain

	// ctx ends when Close has drained the requests.
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	warnings rate.Sometimes

	socketCount                                                                         atomic.Int64
	acceptedCount, refusedConnectionCount, evictedConnectionCount, failedHandshakeCount atomic.Uint64
	refusals                                                                            refusalTimes

	// meanQueueDelay is the smoothed time.Duration for which the first request of a round has waited.
	meanQueueDelay atomic.Int64

	snapshotMutex sync.Mutex
	snapshot      snapshot
	// These belong to the Gateway's loop.
	collected, spareInputs []input
	isClosing              bool
}

// NewService returns a Service, which the caller passes to gateway.New.
func NewService(config Config) *Service {
	config.applyDefaults()
	s := &Service{
		config: config, startedAt: time.Now(), warnings: rate.Sometimes{Interval: transport.WarningInterval}, snapshot: newSnapshot(),
		handshakes: newHandshakeLimiter(), httpHandshakes: newHandshakeLimiter(),
		http1Requests: newHTTP1Limiter(int64(runtime.GOMAXPROCS(0) * maxHTTP1RequestsPerCore)),
	}
	s.inputs.Wake = config.Poller.Wake
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for range min((runtime.GOMAXPROCS(0)+1)/2, maxSocketLoopCount) {
		s.loops = append(s.loops, newSocketLoop(s))
	}
	s.tasks.Add(len(s.loops))
	s.tasks.Go(func() {
		for clock.Sleep(s.ctx, sweepInterval) == nil {
			s.evictUntrusted()
			s.evictStalledHTTPCalls()
		}
	})
	return s
}

// logWarning logs at a bounded rate, since clients decide how often the cause occurs.
func (s *Service) logWarning(message string, arguments ...any) {
	s.warnings.Do(func() { s.config.Logger.Warn(message, arguments...) })
}

// Close rejects new requests, ends open reads, waits up to a second for the requests in flight,
// and then closes the listeners given to Serve and all framed connections.
func (s *Service) Close() {
	s.httpDrain.isClosing.Store(true)
	s.Post(func(core *gateway.Gateway) {
		s.isClosing = true
		core.Close()
	})
	for start := time.Now(); time.Since(start) < drainTimeout && s.ctx.Err() == nil; time.Sleep(pollInterval) {
		if current := s.getSnapshot(); current.isClosing && current.Load == (gateway.Load{}) && !s.HasHTTPRequests() {
			break
		}
		s.config.Poller.Wake()
	}
	s.cancel()
	for _, loop := range s.loops {
		loop.outputs.Put(output{run: func() { loop.isClosing = true }})
	}
	s.tasks.Wait()
	s.coroutines.Close()
}
