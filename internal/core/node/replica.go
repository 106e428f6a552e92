package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Workers does the blocking work of one Replica. Its methods are called during a round, and must only start that work.
type Workers interface {
	// Persist takes the log writes of one round. The log writer passes them to replica.Persist in order, and reports
	// Persisted.
	Persist(messages []*raftpb.Message)
	// Apply takes the committed entries of one round. The applier passes them to apply.Batches in order, and reports
	// Applied.
	Apply(batches []*logwire.CommittedBatch)
	// ReadLog, SendSnapshot, RequestScrub and SaveIdentity have the contracts of replica.Effects.
	ReadLog(request consensus.LogRead)
	SendSnapshot(peer string, header *peerwire.PeerMessage)
	RequestScrub(number uint64)
	SaveIdentity(identity []byte)
	// Stop reports that the node has detached the replica, whose core stopped with cause.
	Stop(cause error)
}

// Replica is one start of the replica on an open data directory.
type Replica struct {
	// Core belongs to the node between Attach and Detach, except for its Log.
	Core    *replica.Core
	workers Workers
	// node is nil until Attach, which passes on initialPeers.
	node         *Node
	initialPeers map[string]string

	logWrites    []*raftpb.Message
	applyBatches []*logwire.CommittedBatch
}

// Open starts a replica on disk, and returns the input that attaches it to a Node. It blocks, so it runs outside the
// rounds.
func Open(
	disk replica.MarkedDisk,
	options replica.Options,
	workers Workers,
	getTime func() time.Duration,
) (Attach, error) {
	r := &Replica{workers: workers}
	core, machine, err := replica.Open(disk, options, coreEffects{workers, r}, getTime)
	r.Core = core
	return Attach{r, machine}, err
}

// dispatchBatches starts with the applier, because the installation of a snapshot waits for all earlier entries.
func (r *Replica) dispatchBatches() {
	if len(r.applyBatches) > 0 {
		r.workers.Apply(r.applyBatches)
	}
	if len(r.logWrites) > 0 {
		r.workers.Persist(r.logWrites)
	}
	r.applyBatches, r.logWrites = nil, nil
}

// Attach makes Replica, with its state in Machine, the node's replica.
type Attach struct {
	Replica *Replica
	Machine *state.Machine
}

func (a Attach) applyTo(n *Node) {
	n.replica, a.Replica.node = a.Replica, n
	n.setGenesis(a.Replica.Core.Genesis())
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
		n.lastCellID = n.cellID
	}
}

// Detach ends the node's use of Replica and its Workers. Later inputs for Replica are dropped.
type Detach struct{ Replica *Replica }

func (d Detach) applyTo(n *Node) {
	if n.replica == d.Replica {
		n.replica = nil
		n.setView(router.View{Lagging: true, Stale: true})
	}
}

// Persisted completes one or more calls of Workers.Persist.
type Persisted struct {
	Replica  *Replica
	Messages []*raftpb.Message
}

func (p Persisted) applyTo(n *Node) {
	if n.replica == p.Replica {
		n.Core().FinishPersist(p.Messages)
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
		n.Core().FinishApply(a.Batches, a.Output)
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
		n.Core().ResetState(i.Machine.Position())
	}
}

// coreEffects implements replica.Effects.
type coreEffects struct {
	Workers
	*Replica
}

func (e coreEffects) Send(peer string, message *peerwire.PeerMessage) { e.node.send(peer, message) }
func (e coreEffects) SetView(view router.View)                        { e.node.setView(view) }
func (e coreEffects) Publish(publication apply.Publication)           { e.node.publish(publication) }
func (e coreEffects) Persist(message *raftpb.Message)                 { e.logWrites = append(e.logWrites, message) }
func (e coreEffects) Apply(batch *logwire.CommittedBatch) {
	e.applyBatches = append(e.applyBatches, batch)
}

func (e coreEffects) SetPeers(addressByName map[string]string) {
	if e.node == nil {
		e.initialPeers = addressByName
	} else {
		e.node.effects.SetPeers(addressByName)
	}
}
