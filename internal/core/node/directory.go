package node

import (
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// directories holds the inputs and the result of a node's directory. A voter builds it, and a subscriber takes it
// from its parent, so that an empty one knows the other gateways too.
type directories struct {
	members, usedMembers *wire.MemberDirectory
	usedRegistryVersion  uint64
	current              *peerwire.TreeDirectory
}

// SetMemberDirectory gives a voter the addresses and zones of the Raft members. members must be immutable.
func (n *Node) SetMemberDirectory(members *wire.MemberDirectory) { n.directories.members = members }

// Directory returns an immutable directory of all members, or nil.
func (n *Node) Directory() *peerwire.TreeDirectory { return n.directories.current }

// updateDirectory requires an attached replica.
func (n *Node) updateDirectory() {
	d, log := &n.directories, n.replica.log
	if listing := n.machine.GetSubscribers(); n.Core() != nil &&
		(log.Directory() == nil || d.members != d.usedMembers || listing.Version != d.usedRegistryVersion) {
		d.usedMembers, d.usedRegistryVersion = d.members, listing.Version
		log.SetDirectory(topology.BuildDirectory(d.members, listing))
	}
	next := log.Directory()
	if next == nil || next == d.current || n.isStandby {
		return
	}
	if next.Clients != nil && next.Clients.Checksum != d.current.GetClients().GetChecksum() {
		n.gateway.SetDirectory(next.Clients)
	}
	d.current = next
}
