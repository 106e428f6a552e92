// Package server runs one replica: it connects a node.Node to the disk, the network and the clock. It owns the data
// directory, the listeners and the goroutines, and leaves the decisions of the protocol to the packages of core.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/handoff"
	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/trust"
	"github.com/rookline/lockcell/internal/network/localuser"
	"github.com/rookline/lockcell/internal/network/transport"
	"github.com/rookline/lockcell/internal/server/audit"
	"github.com/rookline/lockcell/internal/server/frontend"
	"github.com/rookline/lockcell/internal/server/latency"
	"github.com/rookline/lockcell/internal/server/traffic"
)

const pollInterval = 5 * time.Millisecond

// server is the part of a replica that lives as long as the process. The engine, which holds the
// data directory and consensus, is replaced after a disk error or data loss while clients stay connected.
type server struct {
	config    Config
	logger    *slog.Logger
	audit     *audit.Log
	mesh      *transport.Mesh
	service   *frontend.Service
	metrics   *metrics
	directory *directoryExchange
	traffic   traffic.Recorder
	entries   latency.EntryLog
	// trafficReplies maps the ID of each running query to its channel of memberTraffic.
	trafficReplies sync.Map
	// statusCalls belongs to the loop. It begins with the calls whose status is being computed.
	statusCalls []*router.Call
	// conditionsMutex limits the member listings, which any client of /v1/health causes, to one core.
	conditionsMutex sync.Mutex
	// users is nil if every local user may connect.
	users *localuser.Checker

	gatewayNonce uint64
	// inbox holds the inputs of the next round.
	inbox     mailbox.Mailbox[node.Input]
	loopEnded chan struct{}
	scheduler *handoff.Scheduler
	// retiring is set at the start of a planned stop.
	retiring atomic.Bool
	// isReplaced is set on a voter that has stopped for good, because a promoted cell has replaced its own.
	isReplaced atomic.Bool
	// isFormerMember is peerwire.Identity.IsFormerMember. It outlasts a data directory that is set aside.
	isFormerMember atomic.Bool

	// engine is nil while none runs; engineProblem then says why.
	engine        atomic.Pointer[engine]
	engineProblem atomic.Value

	// machine is nil until the first engine runs. It outlives its store, whose reads then fail.
	machine atomic.Pointer[state.Machine]
	// cellStateFormat is the gateway's GetStateFormat as of the latest round.
	cellStateFormat atomic.Uint32
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// Run serves until ctx ends, then transfers the primary role and drains. It returns early only for
// a permanent error.
func Run(ctx context.Context, config Config) error {
	if config.Environment == nil {
		config.Environment = SystemEnvironment{}
	}
	ports, err := openListeners(ctx, &config)
	if err != nil {
		return err
	}
	defer ports.close()
	config.listSelf(ports.peer.Addr())

	s := &server{
		config: config, logger: config.Logger,
		gatewayNonce: consensus.NewRandomID(newRandom()), loopEnded: make(chan struct{}),
	}
	if config.Credentials.HasGatewayRole() {
		s.gatewayNonce |= trust.RestrictedNonceBit
	}
	s.engineProblem.Store("the replica is starting")
	s.audit = audit.NewLog(cmp.Or(config.AuditHandlers, audit.ShareHandler(s.logger.Handler())))
	s.metrics = newMetrics(s)
	releaseUsers, err := s.restrictLocalUsers(ports)
	if err != nil {
		return err
	}
	defer releaseUsers()
	s.directory = s.newDirectoryExchange(ports)
	s.startMesh(ports.peer)
	s.startFrontend()
	s.logger.Info("serving", "peer_address", ports.peer.Addr().String(), "client_address", ports.client.Addr().String(),
		"http_address", ports.http.Addr().String(), "tls", config.Credentials != nil)

	stopLoop := s.startLoop()
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	group, running := errgroup.WithContext(running)
	group.Go(func() error { return s.superviseEngine(running) })
	group.Go(func() error { s.runPeriodicChecks(running); return nil })
	group.Go(func() error { s.reportMachineSpeed(running); return nil })
	group.Go(func() error { s.metrics.latency.RunProbes(running, s.service.GetSendInterval); return nil })
	group.Go(func() error { s.runAdvertisements(running); return nil })
	group.Go(func() error { s.runPlanner(running); return nil })
	group.Go(func() error { return s.service.Serve(ports.client, config.Credentials) })
	group.Go(func() error { return s.serveAPI(running, ports.http) })
	if ports.debug != nil {
		group.Go(func() error { return serveDebugHandler(running, ports.debug) })
	}
	select {
	case <-ctx.Done():
		s.retire(running, ports.http)
	case <-running.Done():
	}
	s.service.Close()
	stop()
	err = group.Wait()
	stopLoop()
	return errors.Join(err, s.mesh.Close())
}
