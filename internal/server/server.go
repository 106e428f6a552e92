// Package server runs one replica: it connects the deterministic cores of packages replica and
// router to the disk, the network and the clock, and owns their goroutines.
package server

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/consensus"
	"github.com/rookline/lockcell/internal/gateway"
	"github.com/rookline/lockcell/internal/httpapi"
	"github.com/rookline/lockcell/internal/replica"
	"github.com/rookline/lockcell/internal/router"
	"github.com/rookline/lockcell/internal/state"
	"github.com/rookline/lockcell/internal/transport"
)

const (
	// retireTimeout bounds the leadership transfer of a planned stop, and drainTimeout the wait for
	// clients to move their requests elsewhere.
	retireTimeout = 2 * time.Second
	drainTimeout  = 2 * time.Second
	// drainQuietPeriod is how long after the status push no request may be pending.
	drainQuietPeriod = 50 * time.Millisecond
	pollInterval     = 5 * time.Millisecond

	httpHeaderTimeout  = 10 * time.Second
	httpIdleTimeout    = time.Minute
	maxHTTPHeaderBytes = 32 << 10
)

// server is the part of a replica that lives as long as the process. The engine, which holds the
// data directory and consensus, is replaced after a disk error or data loss while clients stay connected.
type server struct {
	config  Config
	logger  *slog.Logger
	mesh    *transport.Mesh
	service *gateway.Service
	metrics *metrics

	gatewayNonce uint64
	routerInbox  *mailbox[routerEvent]
	// retiring is set at the start of a planned stop.
	retiring atomic.Bool

	// engine is nil while none runs; engineProblem then says why.
	engine        atomic.Pointer[engine]
	engineProblem atomic.Value
	cellID        atomic.Uint64

	// machine is nil until the first engine runs. It outlives its store, whose reads then fail.
	machine atomic.Pointer[state.Machine]
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Run serves until ctx ends, then hands over leadership and drains. It returns early only for an
// error that a retry cannot cure.
func Run(ctx context.Context, config Config) error {
	ports, err := openListeners(ctx, &config)
	if err != nil {
		return err
	}
	defer ports.close()

	s := &server{
		config: config, logger: config.Logger,
		gatewayNonce: consensus.NewRandomID(newRandom()), routerInbox: newMailbox[routerEvent](),
	}
	s.engineProblem.Store("the replica is starting")
	s.metrics = newMetrics(s)
	config.Gateway.Logger, config.Gateway.Observe = s.logger, s.metrics.observeRequest
	s.service = gateway.NewService(s, config.Gateway)
	s.mesh = transport.NewMesh(transport.MeshConfig{
		Name: config.Name, Listener: ports.peer, Credentials: config.Credentials, Handler: s, Logger: s.logger,
		CrashNotifier: config.CrashNotifier,
	})
	s.logger.Info("serving", "peer_address", ports.peer.Addr().String(), "client_address", ports.client.Addr().String(),
		"http_address", ports.http.Addr().String(), "tls", config.Credentials != nil)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return s.superviseEngine(running) })
	group.Go(func() error { s.runRouter(running); return nil })
	group.Go(func() error { return s.service.Serve(ports.client, config.Credentials) })
	group.Go(func() error { return s.serveAPI(running, ports.http) })
	if ports.debug != nil {
		group.Go(func() error { return s.serveHTTP(running, ports.debug, newDebugHandler()) })
	}
	select {
	case <-ctx.Done():
		s.retire(running)
	case <-running.Done():
	}
	closeErr := s.service.Close()
	stop()
	return errors.Join(group.Wait(), closeErr, s.mesh.Close())
}

// retire sends clients elsewhere, hands over leadership and lets pending requests finish.
func (s *server) retire(ctx context.Context) {
	s.logger.Info("stopping")
	s.retiring.Store(true)
	s.postToRouter(func(*router.Router) {})
	pollUntil(ctx, retireTimeout, func() bool {
		canTransfer, _ := callCore(s.engine.Load(), func(core *replica.Core) bool {
			core.Retire()
			return core.CanTransfer()
		})
		return !canTransfer
	})
	quietSince := time.Now()
	pollUntil(ctx, drainTimeout, func() bool {
		if load := s.service.Statistics(); load.BytesInFlight+load.LockWaits+load.Watches > 0 {
			quietSince = time.Now()
		}
		return time.Since(quietSince) >= drainQuietPeriod
	})
}

func pollUntil(ctx context.Context, timeout time.Duration, isDone func() bool) {
	for deadline := time.Now().Add(timeout); !isDone() && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

func (s *server) serveAPI(ctx context.Context, listener net.Listener) error {
	handler := httpapi.NewHandler(httpapi.Config{
		Service: s.service, Metrics: s.metrics.handler, Logger: s.logger, Loopback: isLoopback(listener.Addr()),
	})
	return s.serveHTTP(ctx, s.service.LimitListener(listener, s.config.Credentials), s.service.LimitResponses(handler))
}

func (s *server) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	httpServer := &http.Server{
		Handler: handler, ReadHeaderTimeout: httpHeaderTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHTTPHeaderBytes,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug), ConnContext: gateway.WithConnection,
		ConnState: s.service.NewConnStateHook(s.config.Credentials),
	}
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) && !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func newDebugHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}
