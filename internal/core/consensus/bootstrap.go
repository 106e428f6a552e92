package consensus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// AdoptionError stops an uninitialized node that has found its cell, or a node that becomes a subscriber. The caller
// must save Identity durably and start the replica again.
type AdoptionError struct{ Identity *peerwire.Identity }

func (e *AdoptionError) Error() string {
	return fmt.Sprintf("the replica now belongs to cell %016x", e.Identity.Genesis.CellId)
}

func computeBootstrapChecksum(peers map[string]string, stateDigest uint64) uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%q %d", slices.Sorted(maps.Keys(peers)), stateDigest))
}

// These replace the bootstrap checksum, so that no peer forms a cell with that replica.
const (
	setAsideDataChecksum = 1
	// existingCellChecksum is that of an empty replica that has declined a genesis in maybeAdoptGenesis.
	existingCellChecksum = 2
)

// ReportSetAsideData keeps this start from founding a cell, because the replica holds data of an earlier one.
// It must precede the first Flush. The replica still joins an existing cell.
func (n *Node) ReportSetAsideData() { n.bootstrapChecksum = setAsideDataChecksum }

// describeInitializationRefusal returns why no cell may be formed, or "". A peer counts even if it has stopped since
// its status.
func (n *Node) describeInitializationRefusal() string {
	for _, name := range slices.Sorted(maps.Keys(n.options.Peers)) {
		var checksum uint64
		if name == n.options.Name {
			checksum = n.bootstrapChecksum
		} else if source := n.directory.GetPeer(name); source != nil &&
			source.Status.GetPhase() == peerwire.Phase_PHASE_UNINITIALIZED {
			checksum = source.Status.GetBootstrapChecksum()
		}
		switch checksum {
		case existingCellChecksum:
			return fmt.Sprintf("%s %s, according to a peer that its log names. Start that cell's voters with their data, or restore a backup file. "+
				"To form an empty cell instead, stop that peer and restart %[1]s", name, wire.ExistingCellText)
		case setAsideDataChecksum:
			return fmt.Sprintf("%s %s, in `replica-data.set-aside*` or `conflict-*` of its data directory. Start that cell's other replicas, "+
				"or recover the data with `lockcell backup extract`. To form an empty cell instead, remove that data and restart %[1]s", name, wire.SetAsideDataText)
		}
	}
	return ""
}

// Initialize takes one step toward forming a cell with the floor and first log index of proposal.
// The caller repeats it until the replica belongs to a cell. An UNAVAILABLE error is temporary.
//
// Only the replica with the lowest name creates the genesis, so that concurrent requests to several
// replicas form one cell.
func (n *Node) Initialize(proposal *peerwire.Genesis) *wire.Error {
	if !n.rejoin.IsUninitialized() || n.stopReason != nil {
		return nil
	}
	if problem := n.describeInitializationRefusal(); problem != "" {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "%s", problem)
	}
	membership, failure := n.collectFoundingMembers()
	if failure != nil {
		return failure
	}
	genesis := &peerwire.Genesis{
		Membership: membership, AncestorIds: n.restored.GetAncestorIds(), ReplacesCell: n.replacesCell(),
		TimeUnixUs: proposal.TimeUnixUs, FirstLogIndex: max(proposal.FirstLogIndex, 1),
		StateFormat: n.chooseFirstStateFormat(), Promotion: n.restored.GetPromotion(),
	}
	if genesis.Promotion.GetIsPlanned() && !proposal.Promotion.GetIsPlanned() {
		genesis.Promotion = proto.CloneOf(genesis.Promotion)
		genesis.Promotion.IsPlanned = false // The move may have been cancelled since the restore.
	}
	if failure := n.chooseGeneration(genesis, proposal); failure != nil {
		return failure
	}
	if coordinator := membership.Members[0].Name; coordinator != n.options.Name {
		n.send(n.directory.GetPeer(coordinator), &peerwire.PeerMessage{Initialize: proposal})
		return nil
	}
	genesis.CellId = NewRandomID(n.options.Random)
	n.adoptGenesis(genesis)
	return nil
}

// replacesCell reports whether the data directory of any founding member has belonged to an earlier cell.
func (n *Node) replacesCell() bool {
	for name := range n.options.Peers {
		if name != n.options.Name && n.directory.GetCurrentStatus(n.directory.GetPeer(name)).GetReplacesMember() {
			return true
		}
	}
	return n.replacesMember
}

// chooseFirstStateFormat returns the newest format that all founding members support.
func (n *Node) chooseFirstStateFormat() uint32 {
	format := uint32(wire.StateFormatVersion)
	for name := range n.options.Peers {
		if name != n.options.Name {
			format = min(format, n.directory.GetCurrentStatus(n.directory.GetPeer(name)).GetSupportedStateFormat())
		}
	}
	return max(format, wire.CommonStateFormat)
}

func (n *Node) collectFoundingMembers() (*peerwire.Membership, *wire.Error) {
	membership := &peerwire.Membership{Version: 1}
	var silent []string
	for _, name := range slices.Sorted(maps.Keys(n.options.Peers)) {
		member := &peerwire.Member{Name: name, PeerAddress: n.options.Peers[name], VoterId: n.identity.RaftId}
		membership.Members = append(membership.Members, member)
		if name == n.options.Name {
			continue
		}
		source := n.directory.GetPeer(name)
		switch status := n.directory.GetCurrentStatus(source); {
		case status == nil:
			silent = append(silent, fmt.Sprintf("%s (%s)", name, member.PeerAddress))
		case status.Phase != peerwire.Phase_PHASE_UNINITIALIZED:
			return nil, wire.NewError(wire.Code_FAILED_PRECONDITION, "peer %q already belongs to a cell", name)
		case status.BootstrapChecksum != n.bootstrapChecksum:
			return nil, wire.NewError(wire.Code_FAILED_PRECONDITION,
				"peers %q and %q differ in the names in --peers, or were not restored from the same backup "+
					"with the same options", name, n.options.Name)
		default:
			member.VoterId = source.RaftID
		}
	}
	if len(silent) > 0 {
		return nil, wire.NewError(wire.Code_UNAVAILABLE, "no answer from peers %s", strings.Join(silent, ", "))
	}
	return membership, nil
}

// maybeAdoptGenesis joins the cell of sender if its membership has this replica's name. Any member can outlive its
// cell, so a replica that has not founded the cell requires a primary, unless it is empty and sender is a voter in
// Options.Peers. Those are the replicas that a restore replaces. Without a primary, an empty replica is of no use to
// the cell anyway.
func (n *Node) maybeAdoptGenesis(sender *peer) {
	status := sender.Status
	if status.Genesis == nil || status.EchoNonce != n.nonce || FindMember(status.Membership, n.options.Name) == nil {
		return
	}
	hasPrimary := status.Phase == peerwire.Phase_PHASE_CAUGHT_UP && !status.Electing && !status.DiskStalled
	isListedVoter := n.options.Peers[sender.Name] != "" && !FindMember(status.Membership, sender.Name).GetGatewayOnly()
	switch {
	case hasPrimary, isListedVoter && n.restored == nil,
		raftconfig.HasMember(status.Genesis.Membership, n.options.Name, n.identity.RaftId):
		n.adoptGenesis(status.Genesis)
	default:
		n.recordExistingCell(sender.Name)
	}
}

// recordExistingCell keeps an empty replica from forming a cell while memberName belongs to one, because the volumes of
// the voters may merely be missing.
func (n *Node) recordExistingCell(memberName string) {
	if n.restored == nil && n.bootstrapChecksum != setAsideDataChecksum && n.bootstrapChecksum != existingCellChecksum {
		n.bootstrapChecksum = existingCellChecksum
		n.options.Logger.Warn("not joining the cell of a peer that has no primary", "peer", memberName)
	}
}

func (n *Node) adoptGenesis(genesis *peerwire.Genesis) {
	identity := &peerwire.Identity{Name: n.identity.Name, RaftId: n.identity.RaftId, Genesis: genesis}
	if founder := FindMember(genesis.Membership, identity.Name); founder != nil && defect.IsEnabled(defect.VoteFromEmptyDisk) {
		identity.RaftId = founder.VoterId
	}
	n.stopReason = &AdoptionError{identity}
}
