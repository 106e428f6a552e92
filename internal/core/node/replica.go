package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/subscriber"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Workers does the blocking work of one Replica, in either role. Its methods are called during a round, and must only
// start that work.
type Workers interface {
	// Apply takes the committed entries of one round. The applier passes them to apply.Batches in order, and reports
	// Applied.
	Apply(batches []*logwire.CommittedBatch)
	// ReadLog passes request to replica.ReadLog, and reports the result of finish.
	ReadLog(request logcache.Request, finish func([]*raftpb.Entry) Input)
	// Stop reports that the node has detached the replica, whose core stopped with cause.
	Stop(cause error)
}

// Member is what replica.Core and subscriber.Core have in common.
type Member interface {
	Advance(now time.Duration)
	Step(peer string, message *peerwire.PeerMessage)
	ReportPeerDown(peer string)
	ReportPartialAppend(peer string)
	SetDamage(cause error)
	FinishApply(batches []*logwire.CommittedBatch, output *state.Output)
	ResetState(position state.Position)
	Flush()
	NextWakeup() time.Duration
	StopReason() error
	Genesis() *peerwire.Genesis
	IsCaughtUp() bool
	Status() *wire.ReplicaStatus
	TruncationLimits() consensus.TruncationLimits
	FindChecksum(index uint64) (checksum uint64, found bool)
}

// Replica is one start of a voter or a subscriber on an open data directory.
type Replica struct {
	// One of Core and Subscriber is nil. The other is also Member, and belongs to the node between Attach and Detach,
	// except for Core.Log.
	Core       *replica.Core
	Subscriber *subscriber.Core
	Member     Member
	workers    Workers
	// node is nil until Attach, which passes on initialPeers.
	node         *Node
	initialPeers map[string]string

	log       *logstream.Log
	publisher *logstream.Publisher
	// dispatchTimes has the time at which each unapplied batch was passed to the workers.
	dispatchTimes []time.Duration
	// connectionCount includes ownConnectionCount and the connections of the children.
	connectionCount, ownConnectionCount uint32

	applyBatches []*logwire.CommittedBatch
	// dispatchWrites starts the log writes of a round.
	dispatchWrites func()
}

// finishOpen returns the input that attaches r to a Node.
func (r *Replica) finishOpen(core Member, log *logstream.Log, machine *state.Machine, settings timing.Settings) Attach {
	r.Member, r.log = core, log
	send := memberEffects{r}.Send
	r.publisher = logstream.NewPublisher(log, core.Genesis(), logstream.GetHeartbeatInterval(settings), send)
	return Attach{r, machine}
}

// startLogRead calls finish during a later round, unless r has been detached.
func (r *Replica) startLogRead(request logcache.Request, finish func(logcache.Request, []*raftpb.Entry)) {
	r.workers.ReadLog(request, func(entries []*raftpb.Entry) Input {
		return ReplicaFunc{r, func() { finish(request, entries) }}
	})
}

// dispatchBatches starts with the applier, because the installation of a snapshot waits for all earlier entries.
func (r *Replica) dispatchBatches() {
	if len(r.applyBatches) > 0 {
		r.workers.Apply(r.applyBatches)
		for range r.applyBatches {
			r.dispatchTimes = append(r.dispatchTimes, r.node.now)
		}
	}
	r.applyBatches = nil
	r.dispatchWrites()
}

// getApplyLag returns for how long the oldest unapplied batch has waited.
func (r *Replica) getApplyLag() time.Duration {
	if r == nil || len(r.dispatchTimes) == 0 {
		return 0
	}
	return r.node.now - r.dispatchTimes[0]
}

// Attach makes Replica, with its state in Machine, the node's replica.
type Attach struct {
	Replica *Replica
	Machine *state.Machine
}

func (a Attach) applyTo(n *Node) {
	n.replica, a.Replica.node = a.Replica, n
	n.setGenesis(a.Replica.Member.Genesis())
	if core := n.Subscriber(); core != nil {
		core.SetMinGeneration(n.minGeneration)
		if n.wasRaftMember {
			core.AssumeCaughtUp()
		}
	}
	n.wasRaftMember, n.isStandby = n.Core() != nil, n.Subscriber() != nil && n.Subscriber().IsStandby()
	if core := n.Subscriber(); core != nil && n.genesis == nil && n.promotedCell != nil {
		core.ReceiveGenesis("", n.promotedCell) // The configured voters may be gone.
	}
	n.effects.SetPeers(a.Replica.initialPeers)
	n.replaceMachine(a.Machine)
	n.Advance(n.now)
}

// setGenesis takes nil for a replica that belongs to no cell.
func (n *Node) setGenesis(genesis *peerwire.Genesis) {
	n.genesis, n.cellID = genesis, genesis.GetCellId()
	if n.cellID != 0 {
		if n.lastCellID != 0 && n.lastCellID != n.cellID {
			n.router.ExpireCalls() // Their clients sent them to the previous cell.
		}
		n.lastCellID, n.minGeneration = n.cellID, max(n.minGeneration, genesis.Generation)
	}
}

func (n *Node) setSuccessor(successor *peerwire.Genesis) {
	n.minGeneration, n.promotedCell = successor.Generation, nil
	if successor.Promotion != nil {
		n.promotedCell = successor
	}
}

// Replaced reports that Successor has replaced the cell of the detached voter, so that the node leaves that cell.
type Replaced struct{ Successor *peerwire.Genesis }

func (r Replaced) applyTo(n *Node) {
	n.setSuccessor(r.Successor)
	n.setGenesis(nil)
	n.setView(router.View{Lagging: true, Stale: true})
	n.effects.SetPeers(nil)
	n.gateway.SetDirectory(nil)
	n.directories, n.servingUntil, n.wasRaftMember = directories{}, 0, false
}

// Detach ends the node's use of Replica and its Workers. Later inputs for Replica are dropped.
type Detach struct{ Replica *Replica }

func (d Detach) applyTo(n *Node) {
	if n.replica == d.Replica {
		n.replica = nil
		n.setView(router.View{Lagging: true, Stale: true, IsSubscriber: d.Replica.Subscriber != nil})
	}
}

// Applied completes one or more calls of Workers.Apply.
type Applied struct {
	Replica *Replica
	Batches []*logwire.CommittedBatch
	Output  *state.Output
}

func (a Applied) applyTo(n *Node) {
	if n.replica == a.Replica {
		n.replica.dispatchTimes = slices.Delete(n.replica.dispatchTimes, 0, len(a.Batches))
		n.replica.Member.FinishApply(a.Batches, a.Output)
	}
}

// Installed reports that a snapshot has replaced the state of Replica with Machine.
type Installed struct {
	Replica *Replica
	Machine *state.Machine
}

func (i Installed) applyTo(n *Node) {
	if n.replica == i.Replica {
		n.replaceMachine(i.Machine)
		position := i.Machine.Position()
		n.replica.Member.ResetState(position)
		if n.Core() != nil {
			restartVoterLog(n.replica.log, position)
		}
	}
}

// memberEffects implements the effects that voters and subscribers share.
type memberEffects struct{ *Replica }

func (e memberEffects) Send(peer string, message *peerwire.PeerMessage) { e.node.send(peer, message) }
func (e memberEffects) SetView(view router.View)                        { e.node.setView(view) }
func (e memberEffects) Publish(publication apply.Publication)           { e.node.publish(publication) }

func (e memberEffects) Apply(batch *logwire.CommittedBatch) {
	e.applyBatches = append(e.applyBatches, batch)
}

func (e memberEffects) SetPeers(addressByName map[string]string) {
	if e.node == nil {
		e.initialPeers = addressByName
	} else {
		e.node.effects.SetPeers(addressByName)
	}
}
