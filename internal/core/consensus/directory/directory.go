// Package directory records how to reach the other replicas, and what each has last said about itself. It touches only
// its own table: it sends nothing, and its one effect is the call that reports changed addresses.
package directory

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// nonMemberLifetime is how long after its last message a non-member stays in the directory. A
// member that relayed its own removal needs that time to get the reply.
const nonMemberLifetime = 10 * time.Second

// Peer is what this replica knows about another. Only the Directory changes its fields, except State.
type Peer[S any] struct {
	Name, Address string
	// IsGatewayOnly and IsSubscriber are as in peerwire.Member.
	IsGatewayOnly, IsSubscriber bool
	// RaftID is the sender of the peer's latest message.
	RaftID uint64
	// Status is the peer's latest status, received from statusRaftID at statusAt; nil before the first.
	Status *peerwire.PeerStatus
	// ReportedLog outlives Status, which a restart of the peer replaces.
	ReportedLog ReportedLog
	// StartSequence is this replica's status sequence when the peer's nonce last changed. Only a start
	// that is still running can echo a later one.
	StartSequence uint64
	// State belongs to the caller, and lasts as long as the peer is in the directory.
	State S

	// expiresAt applies only to a non-member.
	expiresAt    time.Duration
	statusRaftID uint64
	statusAt     time.Duration
	// unaddressed is the argument of the latest RecordUnaddressedStatus, which was at unaddressedAt.
	unaddressed   *peerwire.PeerMessage
	unaddressedAt time.Duration
	// foreignCellID is not 0 if the peer's latest status came from another cell.
	foreignCellID uint64
}

// Directory holds the other members, and the non-members that have sent a status. Its membership is the newest that any
// peer has reported, and can be ahead of the configuration that decides quorums.
type Directory[S any] struct {
	ownName  string
	ownNonce uint64
	setPeers func(addressByName map[string]string)
	now      time.Duration

	membership *peerwire.Membership
	peerByName map[string]*Peer[S]
	// peers is sorted by name, so that effects do not depend on map order.
	peers []*Peer[S]
	// votingPeerCount is the number of peers that are not gateway-only.
	votingPeerCount int
}

// New returns the empty directory of the start that has ownNonce. setPeers receives the addresses after each change.
func New[S any](ownName string, ownNonce uint64, setPeers func(addressByName map[string]string)) Directory[S] {
	return Directory[S]{ownName: ownName, ownNonce: ownNonce, setPeers: setPeers}
}

// Advance sets the time.
func (d *Directory[S]) Advance(now time.Duration) { d.now = now }

// Membership returns the argument of the latest SetMembership, or nil.
func (d *Directory[S]) Membership() *peerwire.Membership { return d.membership }

// Peers returns all peers in the order of their names.
func (d *Directory[S]) Peers() []*Peer[S] { return d.peers }

// GetPeer returns the peer called name, or nil.
func (d *Directory[S]) GetPeer(name string) *Peer[S] { return d.peerByName[name] }

// FindPeer returns the peer that has raftID, or nil.
func (d *Directory[S]) FindPeer(raftID uint64) *Peer[S] {
	for _, member := range d.membership.GetMembers() {
		if raftconfig.HasRaftID(member, raftID) {
			return d.peerByName[member.Name]
		}
	}
	for _, known := range d.peers {
		if known.RaftID == raftID {
			return known
		}
	}
	return nil
}

// SetMembership replaces the peers by the members, and keeps the non-members that have not expired.
func (d *Directory[S]) SetMembership(membership *peerwire.Membership) {
	d.membership = membership
	addressByName := map[string]string{}
	for _, known := range d.peers {
		if !d.hasExpired(known) {
			addressByName[known.Name] = known.Address
		}
	}
	for _, member := range membership.Members {
		addressByName[member.Name] = member.PeerAddress
	}
	d.SetAddresses(addressByName)
}

// RecordMessage records that sender is running with raftID.
func (d *Directory[S]) RecordMessage(sender *Peer[S], raftID uint64) {
	sender.RaftID, sender.expiresAt = raftID, d.now+nonMemberLifetime
}

func (d *Directory[S]) hasExpired(known *Peer[S]) bool {
	return d.now >= known.expiresAt && raftconfig.FindMember(d.membership, known.Name) == nil
}

// ExpireNonMembers stops the dialing of replicas that were removed and have since been stopped.
func (d *Directory[S]) ExpireNonMembers() {
	if d.membership != nil && len(d.peers) >= len(d.membership.Members) && slices.ContainsFunc(d.peers, d.hasExpired) {
		d.SetMembership(d.membership)
	}
}

// AddPeer makes a replica outside the known membership reachable, so that either side can learn
// that its membership is outdated. It returns nil if the directory is full.
func (d *Directory[S]) AddPeer(name, address string) *Peer[S] {
	if len(d.peers) >= raftconfig.MaxMemberCount {
		return nil
	}
	addressByName := map[string]string{name: address}
	for _, known := range d.peers {
		addressByName[known.Name] = known.Address
	}
	d.SetAddresses(addressByName)
	return d.peerByName[name]
}

// SetAddresses replaces the peers, and takes ownership of addressByName. A peer that stays keeps its records.
func (d *Directory[S]) SetAddresses(addressByName map[string]string) {
	delete(addressByName, d.ownName)
	previous := d.peerByName
	d.peerByName, d.peers, d.votingPeerCount = map[string]*Peer[S]{}, nil, 0
	for _, name := range slices.Sorted(maps.Keys(addressByName)) {
		known := previous[name]
		if known == nil {
			known = &Peer[S]{Name: name}
		}
		known.Address = addressByName[name]
		member := raftconfig.FindMember(d.membership, name)
		known.IsGatewayOnly, known.IsSubscriber = member.GetGatewayOnly(), member.GetIsSubscriber()
		if !known.IsGatewayOnly {
			d.votingPeerCount++
		}
		d.peerByName[name] = known
		d.peers = append(d.peers, known)
	}
	d.setPeers(addressByName)
}
