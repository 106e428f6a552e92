// Package founding decides whether an uninitialized replica may form a cell or join one, and computes the genesis of a
// new cell. It only reads the directory, and sends nothing.
package founding

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus/directory"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Options describe one start of a replica.
type Options struct {
	Name          string
	RaftID, Nonce uint64
	// Peers maps the name of each founding member to its peer address.
	Peers map[string]string
	// StateDigest, MaxGeneration and ReplacesMember are as in consensus.StoredState.
	StateDigest, MaxGeneration uint64
	ReplacesMember             bool
	// Restored is the configuration of a restored state that belongs to no cell yet, or nil.
	Restored *peerwire.Configuration
	Logger   *slog.Logger
}

// Founder holds a replica's evidence of earlier cells. S is the type parameter of the directory.
type Founder[S any] struct {
	options       Options
	directory     *directory.Directory[S]
	checksum      uint64
	maxGeneration uint64
	unverified    unverifiedGeneration
}

// New returns a Founder that reads the statuses of the other replicas from peers.
func New[S any](options Options, peers *directory.Directory[S]) Founder[S] {
	checksum := xxhash.Sum64String(fmt.Sprintf("%q %d", slices.Sorted(maps.Keys(options.Peers)), options.StateDigest))
	return Founder[S]{options: options, directory: peers, checksum: checksum, maxGeneration: options.MaxGeneration}
}

// These replace the bootstrap checksum, so that no peer forms a cell with that replica.
const (
	setAsideDataChecksum = 1
	// existingCellChecksum is that of an empty replica that has declined a genesis in ReviewGenesis.
	existingCellChecksum = 2
)

// Checksum returns peerwire.PeerStatus.BootstrapChecksum, on which all founding members must agree.
func (f *Founder[S]) Checksum() uint64 { return f.checksum }

// ReplacesMember returns Options.ReplacesMember.
func (f *Founder[S]) ReplacesMember() bool { return f.options.ReplacesMember }

// RecordSetAsideData keeps this start from founding a cell.
func (f *Founder[S]) RecordSetAsideData() { f.checksum = setAsideDataChecksum }

// DescribeRefusal returns why no cell may be formed, or "". A peer counts even if it has stopped since
// its status.
func (f *Founder[S]) DescribeRefusal() string {
	for _, name := range slices.Sorted(maps.Keys(f.options.Peers)) {
		var checksum uint64
		if name == f.options.Name {
			checksum = f.checksum
		} else if source := f.directory.GetPeer(name); source != nil &&
			source.Status.GetPhase() == peerwire.Phase_PHASE_UNINITIALIZED {
			checksum = source.Status.GetBootstrapChecksum()
		}
		switch checksum {
		case existingCellChecksum:
			return fmt.Sprintf("%s %s, according to a peer that its log names. "+
				"Start that cell's voters with their data, or restore a backup file. "+
				"To form an empty cell instead, stop that peer and restart %[1]s", name, wire.ExistingCellText)
		case setAsideDataChecksum:
			return fmt.Sprintf("%s %s, in `replica-data.set-aside*` or `conflict-*` of its data directory. "+
				"Start that cell's other replicas, or recover the data with `lockcell backup extract`. "+
				"To form an empty cell instead, remove that data and restart %[1]s", name, wire.SetAsideDataText)
		}
	}
	return ""
}

// NewGenesis returns the genesis, without a CellId, of a cell with the floor and first log index of proposal. Its
// members are in the order of their names. An UNAVAILABLE error is temporary.
func (f *Founder[S]) NewGenesis(proposal *peerwire.Genesis, now time.Duration) (*peerwire.Genesis, *wire.Error) {
	if problem := f.DescribeRefusal(); problem != "" {
		return nil, wire.NewError(wire.Code_FAILED_PRECONDITION, "%s", problem)
	}
	membership, failure := f.collectFoundingMembers()
	if failure != nil {
		return nil, failure
	}
	genesis := &peerwire.Genesis{
		Membership: membership, AncestorIds: f.options.Restored.GetAncestorIds(), ReplacesCell: f.replacesCell(),
		TimeUnixUs: proposal.TimeUnixUs, FirstLogIndex: max(proposal.FirstLogIndex, 1),
		StateFormat: f.chooseFirstStateFormat(), Promotion: f.options.Restored.GetPromotion(),
	}
	if genesis.Promotion.GetIsPlanned() && !proposal.Promotion.GetIsPlanned() {
		genesis.Promotion = proto.CloneOf(genesis.Promotion)
		genesis.Promotion.IsPlanned = false // The move may have been cancelled since the restore.
	}
	if failure := f.chooseGeneration(genesis, proposal, now); failure != nil {
		return nil, failure
	}
	return genesis, nil
}

func (f *Founder[S]) getCurrentStatus(name string) *peerwire.PeerStatus {
	return f.directory.GetCurrentStatus(f.directory.GetPeer(name))
}

// replacesCell reports whether the data directory of any founding member has belonged to an earlier cell.
func (f *Founder[S]) replacesCell() bool {
	for name := range f.options.Peers {
		if name != f.options.Name && f.getCurrentStatus(name).GetReplacesMember() {
			return true
		}
	}
	return f.options.ReplacesMember
}

// chooseFirstStateFormat returns the newest format that all founding members support.
func (f *Founder[S]) chooseFirstStateFormat() uint32 {
	format := uint32(wire.StateFormatVersion)
	for name := range f.options.Peers {
		if name != f.options.Name {
			format = min(format, f.getCurrentStatus(name).GetSupportedStateFormat())
		}
	}
	return max(format, wire.CommonStateFormat)
}

func (f *Founder[S]) collectFoundingMembers() (*peerwire.Membership, *wire.Error) {
	membership := &peerwire.Membership{Version: 1}
	var silent []string
	for _, name := range slices.Sorted(maps.Keys(f.options.Peers)) {
		member := &peerwire.Member{Name: name, PeerAddress: f.options.Peers[name], VoterId: f.options.RaftID}
		membership.Members = append(membership.Members, member)
		if name == f.options.Name {
			continue
		}
		source := f.directory.GetPeer(name)
		switch status := f.directory.GetCurrentStatus(source); {
		case status == nil:
			silent = append(silent, fmt.Sprintf("%s (%s)", name, member.PeerAddress))
		case status.Phase != peerwire.Phase_PHASE_UNINITIALIZED:
			return nil, wire.NewError(wire.Code_FAILED_PRECONDITION, "peer %q already belongs to a cell", name)
		case status.BootstrapChecksum != f.checksum:
			return nil, wire.NewError(wire.Code_FAILED_PRECONDITION,
				"peers %q and %q differ in the names in --peers, or were not restored from the same backup "+
					"with the same options", name, f.options.Name)
		default:
			member.VoterId = source.RaftID
		}
	}
	if len(silent) > 0 {
		return nil, wire.NewError(wire.Code_UNAVAILABLE, "no answer from peers %s", strings.Join(silent, ", "))
	}
	return membership, nil
}

// ReviewGenesis reports whether to join the cell of sender, whose membership must have this replica's name. Any member
// can outlive its cell, so a replica that has not founded the cell requires a primary, unless it is empty and sender is
// a voter in Options.Peers. Those are the replicas that a restore replaces. Without a primary, an empty replica is of
// no use to the cell anyway, and records that the cell exists.
func (f *Founder[S]) ReviewGenesis(sender *directory.Peer[S]) (shouldJoin bool) {
	status := sender.Status
	if status.Genesis == nil || status.EchoNonce != f.options.Nonce ||
		raftconfig.FindMember(status.Membership, f.options.Name) == nil {
		return false
	}
	hasPrimary := status.Phase == peerwire.Phase_PHASE_CAUGHT_UP && !status.Electing && !status.DiskStalled
	isListedVoter := f.options.Peers[sender.Name] != "" &&
		!raftconfig.FindMember(status.Membership, sender.Name).GetGatewayOnly()
	switch {
	case hasPrimary, isListedVoter && f.options.Restored == nil,
		raftconfig.HasMember(status.Genesis.Membership, f.options.Name, f.options.RaftID):
		return true
	default:
		f.recordExistingCell(sender.Name)
		return false
	}
}

// recordExistingCell keeps an empty replica from forming a cell while memberName belongs to one, because the volumes of
// the voters may merely be missing.
func (f *Founder[S]) recordExistingCell(memberName string) {
	if f.options.Restored == nil && f.checksum != setAsideDataChecksum && f.checksum != existingCellChecksum {
		f.checksum = existingCellChecksum
		f.options.Logger.Warn("not joining the cell of a peer that has no primary", "peer", memberName)
	}
}
