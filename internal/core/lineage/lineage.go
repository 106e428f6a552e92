// Package lineage lets a running client or subscriber tell a restored copy of its cell from an unrelated cell. The
// lineage passes from the Genesis of a cell through a backup file and the restored state to the Genesis of the
// successor. The package has no state, and computes only on the values that it is given.
package lineage

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxAncestorCount bounds the size of a GatewayStatus. It holds the IDs of at least ten cells with five voters.
const maxAncestorCount = 128

// ListAliasIDs returns GatewayStatus.AliasIds of the cell of genesis. membership may be nil.
func ListAliasIDs(genesis *peerwire.Genesis, membership *peerwire.Membership) []uint64 {
	return appendMissingIDs(raftconfig.ListVoterIDs(genesis.GetMembership()), raftconfig.ListVoterIDs(membership))
}

// ListIDs returns the IDs of the cell of genesis and of its ancestors, or none if genesis is nil.
func ListIDs(genesis *peerwire.Genesis) []uint64 {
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

// EncodeConfiguration returns consensus.StoredState.Configuration of the restored state.
func (r Restore) EncodeConfiguration() []byte {
	configuration := &peerwire.Configuration{MinGeneration: r.MinGeneration, IsCopy: r.IsCopy, Promotion: r.Promotion}
	if !r.IsCopy {
		ancestorIDs := appendMissingIDs(slices.Clone(r.VoterIDs), r.LineageIDs)
		configuration.AncestorIds = ancestorIDs[:min(len(ancestorIDs), maxAncestorCount)]
	}
	return wire.AppendMessage(nil, configuration)
}

func appendMissingIDs(ids, addedIDs []uint64) []uint64 {
	for _, id := range addedIDs {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}
