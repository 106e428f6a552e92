package server

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/mailbox"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/server/latency"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

// maintenanceInterval is the period of log truncation.
const maintenanceInterval = 500 * time.Millisecond

// engine is one start of the replica on an open data directory. It implements the workers of both roles. The
// log writer runs beside the loop, and so does an applier that is slow, so that heartbeats do not wait for the disk.
type engine struct {
	server    *server
	directory *datadir.Directory
	// ctx ends when the engine stops; its cause says why.
	ctx  context.Context
	stop context.CancelCauseFunc

	replica            *node.Replica
	logInbox           mailbox.Mailbox[*raftpb.Message]
	identityInbox      mailbox.Mailbox[[]byte]
	subscriberLogInbox mailbox.Mailbox[subscriber.LogWrite]
	logWakeup          logWakeup
	space              spaceMonitor
	// machine belongs to the applier.
	machine   *state.Machine
	applier   applier
	snapshots snapshotTransfers
	scrubs    scrubRequests
	// readFailures holds at most one that awaits classifyReadFailures.
	readFailures chan readFailure

	workers sync.WaitGroup
}

func openEngine(ctx context.Context, s *server, directory *datadir.Directory, record continuity.Store, confirmations replica.Confirmations) (*engine, error) {
	if err := directory.LoadDurableIndex(readAppliedIndex); err != nil {
		return nil, err
	}
	e := &engine{
		server: s, directory: directory,
		logInbox:           mailbox.Mailbox[*raftpb.Message]{Ready: make(chan struct{}, 1)},
		identityInbox:      mailbox.Mailbox[[]byte]{Ready: make(chan struct{}, 1)},
		subscriberLogInbox: mailbox.Mailbox[subscriber.LogWrite]{Ready: make(chan struct{}, 1)},
		snapshots:          newSnapshotTransfers(),
		scrubs:             scrubRequests{wakeups: make(chan struct{}, 1)},
		readFailures:       make(chan readFailure, 1),
	}
	e.applier.task.Run, e.applier.semaphore = e.runApplyTask, make(chan struct{}, 1)
	identity := replica.ReadIdentity(directory)
	if identity.GetIsFormerMember() && !s.config.startsAsSubscriber() {
		s.isFormerMember.Store(true)
	}
	peers := s.config.Peers
	open := func() (node.Attach, error) { return e.openVoter(peers, record, confirmations) }
	if promotedPeers := s.config.findPromotedPeers(identity); promotedPeers != nil {
		peers = promotedPeers
	} else if s.isSelfRegistered() || identity.GetMembership() != nil {
		open = e.openSubscriber
	}
	opened, err := open()
	if err != nil {
		return nil, err
	}
	e.replica, e.machine = opened.Replica, opened.Machine
	e.machine.RecordDamage(directory.Damage())
	e.ctx, e.stop = context.WithCancelCause(ctx)
	return e, nil
}

func (e *engine) openVoter(
	peers map[string]string, record continuity.Store, confirmations replica.Confirmations,
) (node.Attach, error) {
	s := e.server
	options := replica.Options{
		Options: consensus.Options{
			Name: s.config.Name, Peers: peers, Timing: s.config.Timing, Random: newRandom(), Logger: s.logger,
			Zone: s.config.Zone, PrimaryPriority: s.config.PrimaryPriority,
			GetWallTime: func(reading time.Duration) time.Time {
				return time.Now().Add(reading - s.config.Environment.ReadClock())
			},
		},
		Continuity: record, Confirmations: confirmations,
	}
	hasSetAsideData, err := e.directory.HasSetAsideData()
	if err != nil {
		return node.Attach{}, err
	}
	opened, err := node.OpenVoter(e.directory, options, e, s.config.Environment.ReadClock)
	if err == nil && hasSetAsideData && replica.ReadIdentity(e.directory).GetPromotion().GetIndex() == 0 {
		opened.Replica.Core.ReportSetAsideData()
	}
	return opened, err
}

// run returns why the engine stopped, after its last use of the data directory.
func (e *engine) run() error {
	s := e.server
	e.stepNode(node.Attach{Replica: e.replica, Machine: e.machine})
	e.startSpaceMonitor()
	s.engine.Store(e)
	runLogWriter := e.runLogWriter
	if e.replica.Subscriber != nil {
		runLogWriter = e.runSubscriberLogWriter
	}
	e.workers.Go(func() { e.stop(runLogWriter()) })
	e.workers.Go(e.runSnapshotInstaller)
	e.startAnnouncements()
	e.workers.Go(e.runPeriodicScrubs)
	e.workers.Go(e.runRequestedScrubs)
	e.workers.Go(e.classifyReadFailures)
	<-e.ctx.Done()

	s.engine.Store(nil)
	e.stepNode(node.Detach{Replica: e.replica})
	e.workers.Wait()
	e.machine.ClosePinnedViews()
	e.snapshots.close()
	if err := e.directory.SaveDamage(e.machine.Damage()); err != nil {
		s.logger.Warn("saving the damage of the state failed", "error", err)
	}
	return context.Cause(e.ctx)
}

// stepNode returns once the node has processed input.
func (e *engine) stepNode(input node.Input) {
	callNode(e.server, func(n *node.Node) bool { n.Step(input); return true })
}

func (e *engine) postToCore(run func(*replica.Core)) {
	e.server.inbox.Put(node.CoreFunc{Replica: e.replica, Run: run})
}

// callCore is callReplica for the core of a voter. It also returns false on a subscriber.
func callCore[T any](e *engine, query func(*replica.Core) T) (result T, ok bool) {
	if e == nil || e.replica.Core == nil {
		return result, false
	}
	return callReplica(e, func() T { return query(e.replica.Core) })
}

// callReplica runs query during a round and waits for its result. It returns false if e is nil or stops first.
func callReplica[T any](e *engine, query func() T) (result T, ok bool) {
	if e == nil {
		return result, false
	}
	reply := make(chan T, 1)
	e.server.inbox.Put(node.ReplicaFunc{Replica: e.replica, Run: func() { reply <- query() }})
	select {
	case result = <-reply:
		return result, true
	case <-e.ctx.Done():
		return result, false
	}
}

// getTruncationLimits returns limits that permit no truncation once the engine has stopped.
func (e *engine) getTruncationLimits() consensus.TruncationLimits {
	limits, _ := callReplica(e, func() consensus.TruncationLimits { return e.replica.Member.TruncationLimits() })
	return limits
}

// Persist implements node.Workers.
func (e *engine) Persist(messages []*raftpb.Message) {
	e.server.recordLogStep(messages, (*latency.EntryLog).RecordWrite)
	e.logInbox.Put(messages...)
}

// SaveIdentity implements node.Workers.
func (e *engine) SaveIdentity(identity []byte) { e.identityInbox.Put(identity) }

// Stop implements node.Workers.
func (e *engine) Stop(cause error) { e.stop(cause) }

// ReadLog implements node.Workers. The core bounds the number of concurrent reads.
func (e *engine) ReadLog(request consensus.LogRead, finish func([]*raftpb.Entry) node.Input) {
	e.workers.Go(func() {
		if entries, err := replica.ReadLog(e.directory.Log(), request); err != nil {
			e.stop(err)
		} else {
			e.server.inbox.Put(finish(entries))
		}
	})
}
