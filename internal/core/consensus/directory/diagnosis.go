package directory

import (
	"fmt"
	"strings"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// HasLostData reports whether another member runs under a Raft ID that the membership lacks, as on an empty disk.
func (d *Directory[S]) HasLostData(member *peerwire.Member) bool {
	source := d.peerByName[member.Name]
	if other := d.FindUnaddressedMessage(member); other != nil && !d.HasRecentStatus(source) {
		return !raftconfig.HasRaftID(member, other.FromId)
	}
	return d.HasRecentStatus(source) && !raftconfig.HasRaftID(member, source.statusRaftID)
}

// FindUnaddressedMessage returns a recent status from a process that has the name of member and gets none of its
// messages, or nil.
func (d *Directory[S]) FindUnaddressedMessage(member *peerwire.Member) *peerwire.PeerMessage {
	source := d.peerByName[member.Name]
	if source == nil || source.unaddressed == nil || !d.isRecent(source.unaddressedAt) ||
		source.unaddressed.Status.Nonce == source.Status.GetNonce() ||
		source.unaddressed.Status.PeerAddress == member.PeerAddress {
		return nil
	}
	return source.unaddressed
}

// FindNewAddress returns the address that member reports, if it differs from the one at which member receives nothing.
func (d *Directory[S]) FindNewAddress(member *peerwire.Member) string {
	source := d.peerByName[member.Name]
	if other := d.FindUnaddressedMessage(member); other != nil && !d.HasRecentStatus(source) {
		return other.Status.PeerAddress
	}
	if !d.HasRecentStatus(source) || source.Status.EchoNonce != 0 || source.Status.PeerAddress == member.PeerAddress {
		return ""
	}
	return source.Status.PeerAddress
}

// HasPeerThatExcludesSelf reports whether a peer is a member of a cell that has no member with this replica's name.
func (d *Directory[S]) HasPeerThatExcludesSelf() bool {
	for _, source := range d.peers {
		membership := d.GetCurrentStatus(source).GetMembership()
		if raftconfig.FindMember(membership, source.Name) != nil &&
			raftconfig.FindMember(membership, d.ownName) == nil {
			return true
		}
	}
	return false
}

// DescribeSilentPeers names the peers that do not answer this replica's status, except gateway-only members.
func (d *Directory[S]) DescribeSilentPeers() string {
	var description strings.Builder
	for _, known := range d.peers {
		if known.foreignCellID != 0 {
			fmt.Fprintf(&description, "; %s (%s) belongs to another cell", known.Name, known.Address)
		} else if d.GetCurrentStatus(known) == nil && !known.IsGatewayOnly {
			fmt.Fprintf(&description, "; %s (%s) %s", known.Name, known.Address, wire.SilentPeerText)
		}
	}
	return description.String()
}
