package consensus

import (
	"fmt"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/founding"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// AdoptionError stops an uninitialized node that has found its cell, or a node that becomes a subscriber. The caller
// must save Identity durably and start the replica again.
type AdoptionError struct{ Identity *peerwire.Identity }

func (e *AdoptionError) Error() string {
	return fmt.Sprintf("the replica now belongs to cell %016x", e.Identity.Genesis.CellId)
}

func (n *Node) newFounder(stored StoredState) founding.Founder[peerState] {
	options := founding.Options{
		Name: n.options.Name, RaftID: n.RaftID(), Nonce: n.nonce, Peers: n.options.Peers, Logger: n.options.Logger,
		StateDigest: stored.StateDigest, ReplacesMember: stored.ReplacesMember,
		MaxGeneration: max(stored.MaxGeneration, n.Genesis().GetGeneration()),
	}
	if stored.IsRestored {
		options.Restored = &peerwire.Configuration{}
		_ = options.Restored.UnmarshalVT(stored.Configuration) // restoreConfiguration reports the error.
	}
	return founding.New(options, &n.directory)
}

// Genesis returns nil until the replica belongs to a cell. The result is never modified.
func (n *Node) Genesis() *peerwire.Genesis { return n.identity.GetGenesis() }

// ReportSetAsideData keeps this start from founding a cell, because the replica holds data of an earlier one.
// It must precede the first Flush. The replica still joins an existing cell.
func (n *Node) ReportSetAsideData() { n.founder.RecordSetAsideData() }

// Initialize takes one step toward forming a cell with the floor and first log index of proposal.
// The caller repeats it until the replica belongs to a cell. An UNAVAILABLE error is temporary.
//
// Only the replica with the lowest name creates the genesis, so that concurrent requests to several
// replicas form one cell.
func (n *Node) Initialize(proposal *peerwire.Genesis) *wire.Error {
	if !n.rejoin.IsUninitialized() || n.stopReason != nil {
		return nil
	}
	genesis, failure := n.founder.NewGenesis(proposal, n.now)
	if failure != nil {
		return failure
	}
	if coordinator := genesis.Membership.Members[0].Name; coordinator != n.options.Name {
		n.send(n.directory.GetPeer(coordinator), &peerwire.PeerMessage{Initialize: proposal})
		return nil
	}
	genesis.CellId = NewRandomID(n.options.Random)
	n.adoptGenesis(genesis)
	return nil
}

func (n *Node) maybeAdoptGenesis(sender *peer) {
	shouldJoin := n.founder.ReviewGenesis(sender)
	if shouldJoin {
		n.adoptGenesis(sender.Status.Genesis)
	}
}

func (n *Node) adoptGenesis(genesis *peerwire.Genesis) {
	identity := &peerwire.Identity{Name: n.identity.Name, RaftId: n.identity.RaftId, Genesis: genesis}
	if founder := FindMember(genesis.Membership, identity.Name); founder != nil && defect.IsEnabled(defect.VoteFromEmptyDisk) {
		identity.RaftId = founder.VoterId
	}
	n.stopReason = &AdoptionError{identity}
}

// NewInitialize returns the first entry of the cell of genesis.
func NewInitialize(genesis *peerwire.Genesis) *logwire.Initialize {
	entry := &logwire.Initialize{
		Floor: genesis.Floor, TimeUnixUs: genesis.TimeUnixUs, ReplacesCell: genesis.ReplacesCell,
		Generation: genesis.Generation, StateFormat: max(genesis.StateFormat, wire.OldestStateFormat),
	}
	entry.IsSealed = genesis.Promotion.GetIsPlanned()
	if !entry.IsSealed {
		entry.GrantDelayMs = genesis.Promotion.GetGrantDelayMs()
	}
	return entry
}
