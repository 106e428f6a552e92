package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/core/primary"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

// ErrWrongName reports a data directory that belongs to another replica.
var ErrWrongName = errors.New("the data directory belongs to another replica")

// Disk is an open data directory.
type Disk interface {
	Identity() []byte
	SaveIdentity(identity []byte) error
	Store() kv.Store
	Log() raftlog.Log
}

// IsDataLoss reports whether err, from any function of this package or Core.StopReason, means that
// the caller must set the data directory aside and open an empty one.
func IsDataLoss(err error) bool {
	return errors.Is(err, consensus.ErrDataLoss) || errors.Is(err, kv.ErrCorrupt)
}

// Open starts a replica on disk. getTime reads the clock, after the I/O.
func Open(
	disk MarkedDisk,
	options Options,
	effects Effects,
	getTime func() time.Duration,
) (*Core, *state.Machine, error) {
	log, isNew := newRecordedLog(disk.Log(), options.Continuity), disk.Identity() == nil
	initial := &peerwire.Identity{Name: options.Name}
	if isNew {
		initial.RaftId = consensus.NewRandomID(options.Random)
	}
	identity, err := LoadIdentity(disk, initial)
	if err != nil {
		return nil, nil, err
	}
	if identity.Promotion != nil && identity.RaftId == 0 {
		isNew, identity.RaftId = true, consensus.NewRandomID(options.Random)
		if err := saveIdentity(disk, identity); err != nil {
			return nil, nil, err
		}
	}
	trust, err := verifyDisk(disk, log, identity.RaftId, isNew, options)
	if err != nil {
		return nil, nil, err
	}
	machine, err := state.Open(disk.Store())
	if err != nil {
		return nil, nil, fmt.Errorf("open the state: %w", err)
	}
	if err := applyGenesis(machine, identity); err != nil {
		return nil, nil, fmt.Errorf("apply the first entry of the cell: %w", err)
	}
	position := machine.Position()
	if err := alignLog(log, position.Index, position.Term); err != nil {
		return nil, nil, err
	}
	stored := consensus.StoredState{
		Identity:      identity,
		Log:           log,
		AppliedIndex:  position.Index,
		Configuration: position.Metadata,
		DiskTrust:     trust,
	}
	stored.Incarnations, err = readIncarnations(log, position.Index)
	if err != nil {
		return nil, nil, err
	}
	stored.MaxGeneration = max(log.record.CounterOffset, position.CounterOffset) / generation.Step
	if identity.Genesis == nil {
		stored.ReplacesMember, stored.IsRestored = log.record.ReplacesMember, position.Revision > 0
		timeUnixUs := uint64(max(options.GetWallTime(getTime()).UnixMicro(), 0))
		stored.MaxGeneration = max(stored.MaxGeneration, position.InferGeneration(timeUnixUs))
		stored.StateDigest, err = computeRestoredDigest(disk, identity, position)
		if err != nil {
			return nil, nil, fmt.Errorf("read the restored state: %w", err)
		}
	}
	core := &Core{options: options, effects: effects, now: getTime(), identity: identity, log: log}
	core.isDiskCopied = disk.IsCopied
	core.ResetState(position)
	core.restoreDisputes()
	core.Node, err = consensus.NewNode(options.Options, stored, nodeEffects{effects, core}, core.now)
	if err != nil {
		return nil, nil, err
	}
	core.proposer = primary.New(core.Node, options.Options, log, core.position, core.now)
	return core, machine, nil
}

// SaveAdoption stores the identity with which a core stopped, if it did because it found its cell, and marks the disk
// of a superseded core. It returns nil in those cases, after which the caller opens the replica again, and otherwise
// stopReason. It also stores the identity of a consensus.ConflictError.
func SaveAdoption(disk MarkedDisk, stopReason error) error {
	if errors.Is(stopReason, consensus.ErrSuperseded) {
		return disk.MarkOutdated()
	}
	if conflict, ok := errors.AsType[*consensus.ConflictError](stopReason); ok {
		return errors.Join(stopReason, saveIdentity(disk, conflict.Identity))
	}
	if adoption, ok := errors.AsType[*consensus.AdoptionError](stopReason); ok {
		return saveIdentity(disk, adoption.Identity)
	}
	return stopReason
}

func saveIdentity(disk Disk, identity *peerwire.Identity) error {
	if err := disk.SaveIdentity(wire.AppendMessage(nil, identity)); err != nil {
		return fmt.Errorf("save the identity: %w", err)
	}
	return nil
}

// LoadIdentity returns the stored identity, which must have the name and the role of initial. It stores initial in an
// empty data directory.
func LoadIdentity(disk Disk, initial *peerwire.Identity) (*peerwire.Identity, error) {
	stored := disk.Identity()
	if stored == nil {
		return initial, saveIdentity(disk, initial)
	}
	identity, err := decodeIdentity(stored)
	switch {
	case err != nil:
		return nil, err
	case identity.Name != initial.Name:
		return nil, fmt.Errorf("%w: it was created by %q, and --name is %q", ErrWrongName, identity.Name, initial.Name)
	case identity.IsSubscriber && !initial.IsSubscriber:
		return nil, errors.New(
			"the data directory was created with --role gateway or standby: set that, or use an empty one")
	case initial.IsSubscriber && !identity.IsSubscriber:
		return nil, errors.New(
			"the data directory was created without --role gateway or standby: omit that, or use an empty one")
	}
	return identity, nil
}

// ReadIdentity returns the stored identity. It is empty in a new data directory, and nil if Open would fail on it.
func ReadIdentity(disk Disk) *peerwire.Identity {
	identity, _ := decodeIdentity(disk.Identity())
	return identity
}

func decodeIdentity(stored []byte) (*peerwire.Identity, error) {
	identity := &peerwire.Identity{}
	if err := identity.UnmarshalVT(stored); err != nil {
		return nil, fmt.Errorf("decode the identity: %w: %w", kv.ErrCorrupt, err)
	}
	return identity, nil
}

// applyGenesis gives a founding member the first entry of the cell. Later members get it in a snapshot.
func applyGenesis(machine *state.Machine, identity *peerwire.Identity) error {
	genesis := identity.Genesis
	if genesis == nil || machine.Position().Index != 0 ||
		consensus.FindMember(genesis.GetMembership(), identity.Name).GetVoterId() != identity.RaftId {
		return nil
	}
	_, err := machine.Apply([]state.Entry{{
		Index: genesis.FirstLogIndex, Term: 1, Metadata: consensus.EncodeInitialConfiguration(genesis),
		Body: &logwire.Entry{Initialize: consensus.NewInitialize(genesis)},
	}}, 0)
	return err
}

// alignLog makes the log continue from the state. They differ after the first entry of a cell, after a crash between
// the installation of a snapshot and the reset of the log, and if the state was flushed before the log had synced its
// entries.
func alignLog(log raftlog.Log, appliedIndex, appliedTerm uint64) error {
	term, err := log.Term(appliedIndex)
	switch {
	case errors.Is(err, raft.ErrCompacted):
		return fmt.Errorf(
			"%w: the state ends at index %d and the log starts at %d",
			consensus.ErrDataLoss,
			appliedIndex,
			log.FirstIndex(),
		)
	case err == nil && term == appliedTerm:
		return nil
	}
	if err := log.Reset(appliedIndex, appliedTerm); err != nil {
		return fmt.Errorf("reset the log to index %d: %w", appliedIndex, err)
	}
	return nil
}

// Persist writes messages from Effects.Persist to log, with at most one fsync unless one of them has
// a snapshot. installSnapshot must wait for all earlier apply.Batches, durably replace the state with
// the one that Core.OfferSnapshot accepted, and report it to Core.ResetState and the router.
func Persist(log *RecordedLog, messages []*raftpb.Message, installSnapshot func() error) error {
	needsSync := false
	for _, message := range mergeAppends(messages) {
		var hardState *raftpb.HardState
		if message.Term != nil {
			hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
			needsSync = needsSync || raft.MustSync(hardState, log.HardState(), 0)
		}
		if message.Snapshot != nil {
			if err := persistSnapshot(log, message, installSnapshot); err != nil {
				return fmt.Errorf(
					"install the snapshot at index %d: %w",
					message.Snapshot.GetMetadata().GetIndex(),
					err,
				)
			}
		}
		if hardState == nil && len(message.Entries) == 0 {
			continue
		}
		needsSync = needsSync || len(message.Entries) > 0
		if err := log.Append(hardState, message.Entries); err != nil {
			return fmt.Errorf("append to the log: %w", err)
		}
	}
	// Fences end with the entries or the snapshot that replace them, so those are written first.
	for _, message := range messages {
		if message.Context != nil {
			needsSync = true
			if err := log.SetVoteMetadata(message.Context); err != nil {
				return fmt.Errorf("store the fences: %w", err)
			}
		}
	}
	if needsSync && !defect.IsEnabled(defect.AcknowledgeBeforeSync) {
		if err := log.Sync(); err != nil {
			return fmt.Errorf("sync the log: %w", err)
		}
	}
	return nil
}

// mergeAppends joins each message to the previous one if it only continues that, so that they take one write.
func mergeAppends(messages []*raftpb.Message) (merged []*raftpb.Message) {
	var last *raftpb.Message
	for _, message := range messages {
		if last == nil || last.Snapshot != nil || message.Snapshot != nil ||
			len(last.Entries) > 0 && len(message.Entries) > 0 &&
				message.Entries[0].GetIndex() != last.Entries[len(last.Entries)-1].GetIndex()+1 {
			last = &raftpb.Message{Snapshot: message.Snapshot}
			merged = append(merged, last)
		}
		last.Entries = append(last.Entries, message.Entries...)
		if message.Term != nil {
			last.Term, last.Vote, last.Commit = message.Term, message.Vote, message.Commit
		}
	}
	return merged
}

func persistSnapshot(log raftlog.Log, message *raftpb.Message, installSnapshot func() error) error {
	// The new commit index must wait: until the reset, the log may hold other entries below it.
	if err := log.Append(
		&raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: new(log.HardState().GetCommit())},
		nil,
	); err != nil {
		return err
	}
	if err := log.Sync(); err != nil {
		return err
	}
	if err := installSnapshot(); err != nil {
		return err
	}
	metadata := message.Snapshot.GetMetadata()
	return log.Reset(metadata.GetIndex(), metadata.GetTerm())
}
