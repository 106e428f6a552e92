package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The lineage of a cell lets a running client tell a restored copy of its cell from an unrelated cell. It passes from
// the Genesis of a cell through a backup file and the restored state to the Genesis of the successor.

// maxAncestorCount bounds the size of a GatewayStatus. It holds the IDs of at least ten cells with five voters.
const maxAncestorCount = 128

// ListAliasIDs returns GatewayStatus.AliasIds of the cell of genesis. membership may be nil.
func ListAliasIDs(genesis *peerwire.Genesis, membership *peerwire.Membership) []uint64 {
	return appendMissingIDs(raftconfig.ListVoterIDs(genesis.GetMembership()), raftconfig.ListVoterIDs(membership))
}

// ListLineageIDs returns the IDs of the cell of genesis and of its ancestors, or none if genesis is nil.
func ListLineageIDs(genesis *peerwire.Genesis) []uint64 {
	if genesis == nil {
		return nil
	}
	return slices.Concat([]uint64{genesis.CellId}, raftconfig.ListVoterIDs(genesis.Membership), genesis.AncestorIds)
}

// IsSuccessor reports whether genesis is a later restore of the cell own, or of one of its ancestors.
func IsSuccessor(genesis, own *peerwire.Genesis) bool {
	return own != nil && genesis.Generation > own.Generation &&
		slices.ContainsFunc(genesis.AncestorIds, func(id uint64) bool {
			return id == own.CellId || slices.Contains(own.AncestorIds, id)
		})
}

// Restore describes the cell that a restored state will form.
type Restore struct {
	// VoterIDs and LineageIDs are those of the backup file.
	VoterIDs, LineageIDs []uint64
	// MinGeneration and IsCopy are as in generation.Proposal.
	MinGeneration uint64
	IsCopy        bool
	// Promotion is nil unless the state is that of a standby member.
	Promotion *wire.Promotion
}

// EncodeConfiguration returns StoredState.Configuration of the restored state.
func (r Restore) EncodeConfiguration() []byte {
	configuration := &peerwire.Configuration{MinGeneration: r.MinGeneration, IsCopy: r.IsCopy, Promotion: r.Promotion}
	if !r.IsCopy {
		ancestorIDs := appendMissingIDs(slices.Clone(r.VoterIDs), r.LineageIDs)
		configuration.AncestorIds = ancestorIDs[:min(len(ancestorIDs), maxAncestorCount)]
	}
	return wire.AppendMessage(nil, configuration)
}

// decodeRestoredConfiguration returns nil unless the state comes from a backup file and belongs to no cell yet.
func decodeRestoredConfiguration(stored StoredState) *peerwire.Configuration {
	if !stored.IsRestored {
		return nil
	}
	configuration := &peerwire.Configuration{}
	_ = configuration.UnmarshalVT(stored.Configuration) // restoreConfiguration reports the error.
	return configuration
}

// getMaxGeneration returns the highest generation that this replica has evidence of.
func (n *Node) getMaxGeneration() uint64 { return max(n.storedGeneration, n.Genesis().GetGeneration()) }

// unverifiedGeneration is the highest that a running gateway with a gateway certificate reports. A false report could
// use up all generations, so only an operator may act on it.
type unverifiedGeneration struct {
	gatewayName string
	generation  uint64
	expiresAt   time.Duration
}

func (n *Node) recordUnverifiedGeneration(gatewayName string, reported uint64) {
	if reported >= n.unverified.generation || n.now >= n.unverified.expiresAt {
		n.unverified = unverifiedGeneration{gatewayName, reported, n.now + memberReportLifetime}
	}
}

// chooseGeneration sets the generation and the floor of genesis. It considers every peer that has sent a status, which
// includes the surviving members of an earlier cell.
func (n *Node) chooseGeneration(genesis, request *peerwire.Genesis) *wire.Error {
	proposal := generation.Proposal{
		TimeUnixUs: cmp.Or(request.TimeUnixUs, request.Floor), EarlierGeneration: n.getMaxGeneration(),
		MinGeneration: n.restored.GetMinGeneration(), IsRestored: n.restored != nil, IsCopy: n.restored.GetIsCopy(),
	}
	if request.Floor != proposal.TimeUnixUs {
		proposal.Floor = request.Floor
	}
	for _, source := range n.directory.Peers() {
		reported := source.Status.GetMaxCounterOffset() / generation.Step
		proposal.EarlierGeneration = max(proposal.EarlierGeneration, reported)
	}
	var err error
	genesis.Generation, genesis.Floor, err = generation.Choose(proposal)
	if err != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "%v", err)
	}
	if reported := n.unverified; proposal.IsRestored && !proposal.IsCopy && n.now < reported.expiresAt &&
		genesis.Generation <= reported.generation {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"gateway %s belongs to a cell of generation %d, which could outrank this one; restore again with "+
				"--after-generation %[2]d, or stop that gateway if it is wrong", reported.gatewayName, reported.generation)
	}
	if genesis.Generation > 0 && genesis.StateFormat < wire.StateFormat6 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"a cell of generation %d needs state format %d; start every replica in --peers with this release",
			genesis.Generation, wire.StateFormat6)
	}
	return nil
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

func appendMissingIDs(ids, addedIDs []uint64) []uint64 {
	for _, id := range addedIDs {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Genesis returns nil until the replica belongs to a cell. The result is never modified.
func (n *Node) Genesis() *peerwire.Genesis { return n.identity.GetGenesis() }
