package consensus

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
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

// EncodeRestoredConfiguration returns StoredState.Configuration for the state that is restored from a backup file with
// voterIDs and lineageIDs.
func EncodeRestoredConfiguration(voterIDs, lineageIDs []uint64) []byte {
	ancestorIDs := appendMissingIDs(slices.Clone(voterIDs), lineageIDs)
	return wire.AppendMessage(nil, &peerwire.Configuration{AncestorIds: ancestorIDs[:min(len(ancestorIDs), maxAncestorCount)]})
}

func listStoredAncestorIDs(data []byte) []uint64 {
	var stored peerwire.Configuration
	_ = stored.UnmarshalVT(data) // restoreConfiguration reports the error.
	return stored.AncestorIds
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
