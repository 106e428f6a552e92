package consensus

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// maxPeerCount bounds the directory, which also holds non-members that sent a status.
	maxPeerCount = 256
	// nonMemberLifetime is how long after its last message a non-member stays in the directory. A
	// member that relayed its own removal needs that time to get the reply.
	nonMemberLifetime = 10 * time.Second
)

// peer is what this replica knows about another.
type peer struct {
	name, address string
	isGatewayOnly bool
	// raftID is the sender of the peer's latest message.
	raftID uint64
	// expiresAt applies only to a non-member.
	expiresAt time.Duration
	// status is the peer's latest status, received from statusRaftID at statusAt; nil before the first.
	status       *peerwire.PeerStatus
	statusRaftID uint64
	statusAt     time.Duration
	// unaddressed is the argument of the latest receiveUnaddressedStatus, which was at unaddressedAt.
	unaddressed   *peerwire.PeerMessage
	unaddressedAt time.Duration
	// reportedLog outlives status, which a restart of the peer replaces.
	reportedLog reportedLog
	sentSuffix  sentSuffix
	// pendingSuffix is the latest copy for the peer that waits for a read of the log, or nil.
	pendingSuffix *suffixRequest
	// startSequence is this replica's status sequence when the peer's nonce last changed. Only a start
	// that is still running can echo a later one.
	startSequence uint64
	// awaitedStatus is the value of status when this replica last resigned for lack of commits.
	awaitedStatus *peerwire.PeerStatus
	// foreignCellID is not 0 if the peer's latest status came from another cell.
	foreignCellID uint64
	// downUntil is the end of the time in which heartbeats count as sent before a crash hint.
	downUntil time.Duration
}

// reportedLog is the end of a peer's log, from its latest answer to this start with a working disk.
type reportedLog struct {
	raftID     uint64
	last       logPosition
	receivedAt time.Duration
}

// directory says how to reach the other replicas. Its membership is the newest that any peer has
// reported, and can be ahead of the configuration that decides quorums.
type directory struct {
	membership *peerwire.Membership
	peerByName map[string]*peer
	// peers is sorted by name, so that effects do not depend on map order.
	peers []*peer
	// votingPeerCount is the number of peers that are not gateway-only.
	votingPeerCount int
}

func (n *Node) initializeDirectory() {
	n.directory.peerByName = map[string]*peer{}
	n.setAddresses(maps.Clone(n.options.Peers))
}

func (n *Node) learnMembership(membership *peerwire.Membership) {
	if membership.GetVersion() <= n.directory.membership.GetVersion() || n.isLostMembership(membership) {
		return
	}
	n.directory.membership = membership
	n.rebuildDirectory()
}

// isLostMembership reports whether membership is from a history that the cell has lost. Otherwise, a
// change that the configuration lacks would follow the last delivered entry.
func (n *Node) isLostMembership(membership *peerwire.Membership) bool {
	position, configured := logPosition{membership.GetLogTerm(), membership.GetLogIndex()}, n.configuration.membership
	delivered := n.recovery.delivered
	if delivered.index == 0 { // Nothing was delivered in this start.
		delivered.index = n.progress.deliveredIndex
		delivered.term, _ = n.log.Term(delivered.index)
	}
	return position != logPosition{configured.GetLogTerm(), configured.GetLogIndex()} && position.compare(delivered) < 0
}

// discardLostMembership is called after each delivery.
func (n *Node) discardLostMembership() {
	if n.isLostMembership(n.directory.membership) {
		n.directory.membership = n.configuration.membership
		n.rebuildDirectory()
	}
}

func (n *Node) rebuildDirectory() {
	addressByName := map[string]string{}
	for _, known := range n.directory.peers {
		if !n.hasExpired(known) {
			addressByName[known.name] = known.address
		}
	}
	for _, member := range n.directory.membership.Members {
		addressByName[member.Name] = member.PeerAddress
	}
	n.setAddresses(addressByName)
}

func (n *Node) hasExpired(known *peer) bool {
	return n.now >= known.expiresAt && FindMember(n.directory.membership, known.name) == nil
}

// expireNonMembers stops the dialing of replicas that were removed and have since been stopped.
func (n *Node) expireNonMembers() {
	d := &n.directory
	if d.membership != nil && len(d.peers) >= len(d.membership.Members) && slices.ContainsFunc(d.peers, n.hasExpired) {
		n.rebuildDirectory()
	}
}

// addPeer makes a replica outside the known membership reachable, so that either side can learn
// that its membership is outdated. It returns nil if the directory is full.
func (n *Node) addPeer(name, address string) *peer {
	if len(n.directory.peers) >= maxPeerCount {
		return nil
	}
	addressByName := map[string]string{name: address}
	for _, known := range n.directory.peers {
		addressByName[known.name] = known.address
	}
	n.setAddresses(addressByName)
	return n.directory.peerByName[name]
}

func (n *Node) setAddresses(addressByName map[string]string) {
	delete(addressByName, n.options.Name)
	previous := n.directory.peerByName
	n.directory.peerByName, n.directory.peers, n.directory.votingPeerCount = map[string]*peer{}, nil, 0
	for _, name := range slices.Sorted(maps.Keys(addressByName)) {
		known := previous[name]
		if known == nil {
			known = &peer{name: name}
		}
		known.address, known.isGatewayOnly = addressByName[name], FindMember(n.directory.membership, name).GetGatewayOnly()
		if !known.isGatewayOnly {
			n.directory.votingPeerCount++
		}
		n.directory.peerByName[name] = known
		n.directory.peers = append(n.directory.peers, known)
	}
	n.effects.SetPeers(addressByName)
}

func (d *directory) findPeer(raftID uint64) *peer {
	for _, member := range d.membership.GetMembers() {
		if hasRaftID(member, raftID) {
			return d.peerByName[member.Name]
		}
	}
	for _, known := range d.peers {
		if known.raftID == raftID {
			return known
		}
	}
	return nil
}

func hasRaftID(member *peerwire.Member, raftID uint64) bool {
	return member != nil && (member.VoterId == raftID || member.LearnerId == raftID)
}

// FindMember returns the member called name, or nil.
func FindMember(membership *peerwire.Membership, name string) *peerwire.Member {
	for _, member := range membership.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}
