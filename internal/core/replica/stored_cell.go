package replica

import (
	"fmt"
	"maps"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// StoredCell is what a process needs from its data directory to relay requests.
type StoredCell struct {
	// Genesis is nil unless the replica belongs to a cell.
	Genesis     *peerwire.Genesis
	Peers       map[string]string
	StateFormat uint32
}

// DecodeStoredCell takes the configured name and peers of a replica, and its stored identity and position.
func DecodeStoredCell(
	name string,
	peers map[string]string,
	storedIdentity []byte,
	position state.Position,
) (StoredCell, error) {
	identity, err := decodeIdentity(storedIdentity)
	if err != nil {
		return StoredCell{}, err
	}
	if identity.Name != name {
		return StoredCell{}, ErrWrongName
	}
	if identity.Successor != nil {
		return StoredCell{}, nil
	}
	var configuration peerwire.Configuration
	if err := configuration.UnmarshalVT(position.Metadata); err != nil {
		return StoredCell{}, fmt.Errorf("decode the configuration: %w", err)
	}
	cell := StoredCell{Genesis: identity.Genesis, Peers: maps.Clone(peers), StateFormat: position.Format}
	for _, member := range configuration.GetMembership().GetMembers() {
		cell.Peers[member.Name] = member.PeerAddress
	}
	delete(cell.Peers, name)
	return cell, nil
}
