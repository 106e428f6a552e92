// Package gateway is the client-facing part of a replica. It validates and admits the requests of
// the framed protocol and of the HTTP adapter, passes them to a Backend, and serves the reads that
// stay open: lock waits, watches and backups.
package gateway

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/core/watch"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	drainTimeout      = time.Second
	drainPollInterval = time.Millisecond
	flushTimeout      = 250 * time.Millisecond
	warningInterval   = 10 * time.Second
)

// Service serves the clients of one replica. All methods are safe for concurrent use.
type Service struct {
	backend    Backend
	config     Config
	hub        *watch.Hub
	quotas     [quotaCount]quota
	memory     *transport.MemoryAccount
	largeReads largeReadCache
	handshakes handshakeLimiter
	listings   chan listing
	openReads  openReadTable
	warnings   rate.Sometimes
	// httpVerifications maps the socket of each HTTPS connection to its verification.
	httpVerifications sync.Map
	// httpHandshakes is separate from handshakes, so that a reconnect storm delays no health check.
	httpHandshakes handshakeLimiter
	httpReads      *readPacer
	httpRefusals   refusalPacer
	// unsentResponses has a key for each accountedResponse that is charged to memory.
	unsentResponses sync.Map
	// reservationMutex makes a check of memory and the following reservation atomic.
	reservationMutex sync.Mutex

	// ctx ends when Close has drained the requests; isClosing is set before that.
	ctx       context.Context
	cancel    context.CancelFunc
	isClosing atomic.Bool
	tasks     sync.WaitGroup

	status        atomic.Pointer[wire.GatewayStatus]
	statusChanged chan struct{}

	socketCount            atomic.Int64
	refusedConnectionCount atomic.Uint64
	evictedConnectionCount atomic.Uint64
	failedHandshakeCount   atomic.Uint64
	refusals               refusalTimes

	mutex       sync.Mutex
	connections map[*connection]struct{}
	httpClients map[string]*httpClient
	outageTimer *time.Timer // not nil while the status does not support open reads
}

// NewService returns a Service whose status is "not serving" until the first SetStatus.
func NewService(backend Backend, config Config) *Service {
	config.applyDefaults()
	s := &Service{
		backend:        backend,
		config:         config,
		memory:         transport.NewMemoryAccount(int64(config.MaxBufferedBytes)),
		largeReads:     largeReadCache{seed: maphash.MakeSeed()},
		handshakes:     newHandshakeLimiter(),
		httpHandshakes: newHandshakeLimiter(),
		httpReads:      newReadPacer(),
		httpRefusals:   newRefusalPacer(),
		listings:       make(chan listing, maxQueuedListings),
		openReads:      openReadTable{streams: map[*openRead]struct{}{}, lockWaits: map[claim]*openRead{}},
		warnings:       rate.Sometimes{Interval: warningInterval},
		statusChanged:  make(chan struct{}, 1),
		connections:    map[*connection]struct{}{},
		httpClients:    map[string]*httpClient{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.initializeQuotas()
	s.hub = watch.NewHub(watch.Config{ReadEvents: backend.ReadEvents, HandleEvents: s.notifyLockWaits})
	s.SetStatus(&wire.GatewayStatus{})
	s.tasks.Go(s.runStatusPushes)
	s.tasks.Go(s.runEvictions)
	for range maxConcurrentListings {
		s.tasks.Go(s.runListings)
	}
	return s
}

// PublishEvents takes the events of one Apply and the revision after it. It never blocks.
func (s *Service) PublishEvents(events []*wire.Event, revision uint64) {
	s.hub.Publish(events, revision)
}

// ResetEvents says that the state was opened or replaced and is now at revision.
func (s *Service) ResetEvents(revision uint64) { s.hub.Reset(revision) }

// startTask runs task on a goroutine that Close waits for. It returns false if Close is already waiting.
func (s *Service) startTask(task func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.tasks.Go(task)
	return true
}

// logWarning logs at a bounded rate, since clients decide how often the cause occurs.
func (s *Service) logWarning(message string, arguments ...any) {
	s.warnings.Do(func() { s.config.Logger.Warn(message, arguments...) })
}

// Close rejects new requests, ends open reads, waits up to a second for the requests in flight,
// and then closes the listeners given to Serve and all framed connections.
func (s *Service) Close() error {
	if s.isClosing.Swap(true) {
		return nil
	}
	s.SetStatus(s.status.Load())
	s.endAllOpenReads(newShutdownError())
	for start := time.Now(); s.getBytesInFlight() > 0 && time.Since(start) < drainTimeout; {
		time.Sleep(drainPollInterval)
	}
	flushContext, cancel := context.WithTimeout(s.ctx, flushTimeout)
	defer cancel()
	for _, c := range s.listConnections() {
		_ = c.frames.WaitForQueue(flushContext, 0)
	}
	s.mutex.Lock()
	s.cancel()
	s.outageTimer.Stop()
	s.mutex.Unlock()
	s.tasks.Wait()
	s.hub.Close()
	return nil
}

func newShutdownError() *wire.Error {
	return wire.NewError(wire.Code_UNAVAILABLE, "the replica is shutting down")
}
