package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/consensus/logcache"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// VoterWorkers does the blocking work of a voter.
type VoterWorkers interface {
	Workers
	// Persist takes the log writes of one round. The log writer passes them to replica.Persist in order, and reports
	// Persisted.
	Persist(messages []*raftpb.Message)
	// SendSnapshot, RequestScrub and SaveIdentity have the contracts of replica.Effects.
	SendSnapshot(peer string, header *peerwire.PeerMessage)
	RequestScrub(number uint64)
	SaveIdentity(identity []byte)
}

// OpenVoter starts a voter on disk, and returns the input that attaches it to a Node. It blocks, so it runs outside the
// rounds.
func OpenVoter(
	disk replica.MarkedDisk, options replica.Options, workers VoterWorkers, getTime func() time.Duration,
) (Attach, error) {
	r := &Replica{workers: workers}
	effects := &voterEffects{memberEffects: memberEffects{r}, workers: workers}
	core, machine, err := replica.Open(disk, options, effects, getTime)
	if err != nil {
		return Attach{}, err
	}
	r.Core, r.dispatchWrites = core, effects.dispatchWrites
	position := machine.Position()
	log := logstream.NewLog(core.Log(), logposition.Position{Term: position.Term, Index: position.Index},
		func(request logcache.Request) { r.startLogRead(request, r.log.FinishRead) })
	log.SetConfiguration(&peerwire.StreamConfiguration{Index: position.Index, Encoded: position.Metadata})
	return r.finishOpen(core, log, machine, options.Timing), nil
}

// restartVoterLog makes log continue after the snapshot at position.
func restartVoterLog(log *logstream.Log, position state.Position) {
	log.Restart(logposition.Position{Term: position.Term, Index: position.Index})
	log.SetConfiguration(&peerwire.StreamConfiguration{Index: position.Index, Encoded: position.Metadata})
}

// Persisted completes one or more calls of VoterWorkers.Persist.
type Persisted struct {
	Replica  *Replica
	Messages []*raftpb.Message
}

func (p Persisted) applyTo(n *Node) {
	if n.replica == p.Replica {
		n.Core().FinishPersist(p.Messages)
	}
}

// voterEffects implements replica.Effects. It copies the committed entries and the confirmed checksums to the log of
// the voter's children.
type voterEffects struct {
	memberEffects
	workers   VoterWorkers
	logWrites []*raftpb.Message
}

func (e *voterEffects) Apply(batch *logwire.CommittedBatch) {
	e.log.Append(batch.Entries)
	e.memberEffects.Apply(batch)
}

func (e *voterEffects) Publish(publication apply.Publication) {
	position := &publication.Position
	e.log.SetConfirmed(
		&peerwire.ConfirmedState{Index: position.Index, Term: position.Term, Checksum: position.Checksum},
	)
	e.memberEffects.Publish(publication)
}

func (e *voterEffects) Persist(message *raftpb.Message) { e.logWrites = append(e.logWrites, message) }

func (e *voterEffects) dispatchWrites() {
	if len(e.logWrites) > 0 {
		e.workers.Persist(e.logWrites)
	}
	e.logWrites = nil
}

func (e *voterEffects) ReadLog(request logcache.Request) {
	e.startLogRead(request, e.Core.FinishLogRead)
}
func (e *voterEffects) RequestScrub(number uint64)   { e.workers.RequestScrub(number) }
func (e *voterEffects) SaveIdentity(identity []byte) { e.workers.SaveIdentity(identity) }

func (e *voterEffects) SendSnapshot(peer string, header *peerwire.PeerMessage) {
	e.workers.SendSnapshot(peer, header)
}
