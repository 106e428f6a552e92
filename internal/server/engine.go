package server

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

const (
	// maintenanceInterval is the period of log truncation.
	maintenanceInterval   = 500 * time.Millisecond
	stallWarningThreshold = 30 * time.Millisecond
)

// engine is one start of the replica on an open data directory. Three goroutines form a pipeline,
// so that heartbeats never wait for the disk: the core, the log writer and the applier.
type engine struct {
	server    *server
	directory *datadir.Directory
	// ctx ends when the engine stops; its cause says why.
	ctx  context.Context
	stop context.CancelCauseFunc

	core      *replica.Core
	coreInbox *mailbox[func(*replica.Core)]
	logInbox  *mailbox[*raftpb.Message]
	// maintenance carries the core's view to the log writer.
	maintenance chan maintenance
	space       spaceMonitor
	// machine belongs to the applier.
	machine    *state.Machine
	applyInbox *mailbox[*consensus.ApplyBatch]
	snapshots  snapshotTransfers
	scrubs     scrubRequests

	workers sync.WaitGroup
}

func openEngine(ctx context.Context, s *server, directory *datadir.Directory, record continuity.Store) (*engine, error) {
	e := &engine{
		server: s, directory: directory, coreInbox: newMailbox[func(*replica.Core)](),
		logInbox: newMailbox[*raftpb.Message](), maintenance: make(chan maintenance, 1),
		applyInbox: newMailbox[*consensus.ApplyBatch](), snapshots: newSnapshotTransfers(),
		scrubs: scrubRequests{wakeups: make(chan struct{}, 1)},
	}
	options := replica.Options{
		Options: consensus.Options{
			Name: s.config.Name, Peers: s.config.Peers, Timing: s.config.Timing, Random: newRandom(), Logger: s.logger,
			GetWallTime: func(reading time.Duration) time.Time {
				return time.Now().Add(reading - s.config.Environment.ReadClock())
			},
		},
		Continuity: record, Confirmations: s.config.Confirmations,
	}
	var err error
	if e.core, e.machine, err = replica.Open(directory, options, e, s.config.Environment.ReadClock); err != nil {
		return nil, err
	}
	e.ctx, e.stop = context.WithCancelCause(ctx)
	return e, nil
}

// run returns why the engine stopped, after its last use of the data directory.
func (e *engine) run() error {
	s := e.server
	s.cellID.Store(e.core.CellID())
	s.publishMachine(e.machine)
	e.startSpaceMonitor()
	s.engine.Store(e)
	e.workers.Go(func() { e.stop(e.runLogWriter()) })
	e.workers.Go(func() { e.stop(e.runApplier()) })
	e.workers.Go(e.runPeriodicScrubs)
	e.workers.Go(e.runRequestedScrubs)
	e.workers.Go(e.runViewExpiry)
	e.stop(e.runCore())

	s.engine.Store(nil)
	e.SetView(router.View{Lagging: true, Stale: true})
	e.workers.Wait()
	s.machine.Load().ClosePinnedViews()
	e.snapshots.close()
	return context.Cause(e.ctx)
}

func (e *engine) runCore() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var wakeup, nextMaintenance time.Duration
	for e.core.StopReason() == nil {
		select {
		case <-e.coreInbox.ready:
		case <-timer.C:
		case <-e.ctx.Done():
			return nil
		}
		events := e.coreInbox.takeAll()
		// A read index is valid only if the lease is checked at a time after the request arrived.
		now := e.server.config.Environment.ReadClock()
		if delay := now - wakeup; wakeup != 0 && delay > stallWarningThreshold {
			e.server.logger.Warn("consensus was stalled: the process was paused or short of CPU", "delay", delay)
		}
		e.core.Advance(now)
		e.core.SetDamage(e.server.machine.Load().Damage())
		for _, event := range events {
			event(e.core)
		}
		e.core.Flush()
		if now >= nextMaintenance {
			nextMaintenance = now + maintenanceInterval
			e.requestMaintenance()
			e.core.SetConnectionCount(uint32(e.server.service.Statistics().Connections))
		}
		wakeup = e.core.NextWakeup()
		timer.Reset(wakeup - now)
	}
	return e.core.StopReason()
}

// callCore runs query on the core of e and waits for its result. It returns false if e is nil or stops first.
func callCore[T any](e *engine, query func(*replica.Core) T) (result T, ok bool) {
	if e == nil {
		return result, false
	}
	reply := make(chan T, 1)
	e.coreInbox.put(func(core *replica.Core) { reply <- query(core) })
	select {
	case result = <-reply:
		return result, true
	case <-e.ctx.Done():
		return result, false
	}
}

// Send implements replica.Effects.
func (e *engine) Send(peer string, message *wire.PeerMessage) { e.server.sendToPeer(peer, message) }

// SetPeers implements replica.Effects.
func (e *engine) SetPeers(addressByName map[string]string) { e.server.mesh.SetPeers(addressByName) }

// Persist implements replica.Effects.
func (e *engine) Persist(message *raftpb.Message) { e.logInbox.put(message) }

// Apply implements replica.Effects.
func (e *engine) Apply(batch *consensus.ApplyBatch) { e.applyInbox.put(batch) }

// SetView implements replica.Effects.
func (e *engine) SetView(view router.View) { e.server.routerInbox.put(routerEvent{view: &view}) }
