package consensus

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// noIncarnation equals no nonce.
const noIncarnation = math.MaxUint64

// ErrSuperseded reports that the cell has admitted another copy of the replica's data directory. The caller must
// mark the data as outdated and start the replica again.
var ErrSuperseded = errors.New("another copy of the data directory has run as this member")

// incarnations ensures that at most one process counts as a Raft ID.
//
// A verified disk proves that the previous start has ended. Any other disk may be the clone of one that is still in
// use, so its start is a new incarnation, which is named by its nonce and which later verified starts inherit.
// Its admission entry replaces the previous incarnation in two steps, like a removal and an addition: a candidate
// or primary ignores the previous one once its log holds the entry, and counts the new one once that has committed.
// A quorum with the previous incarnation intersects the quorum that committed the entry, so its primary holds the entry.
type incarnations struct {
	// undelivered are the incarnations in the log that follow configuration.incarnations, in log order.
	undelivered []*peerwire.Admission
	// addedAtSequence is this replica's status sequence when an entry or a snapshot last added an incarnation to the log.
	addedAtSequence uint64
	stateFormat     uint32
	// areRecordedByPeer is set once a peer has said so to this start before it caught up.
	areRecordedByPeer bool
}

// DecodeIncarnation returns the admission in entry, with its position, if it begins an incarnation. Otherwise it returns nil.
func DecodeIncarnation(entry *raftpb.Entry) *peerwire.Admission {
	data := getEntryData(entry, entryKindAdmission)
	if data == nil {
		return nil
	}
	decoded := &peerwire.Admission{}
	if decoded.UnmarshalVT(data) != nil || decoded.RaftId == 0 {
		return nil
	}
	decoded.Position = &peerwire.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	return decoded
}

func getAdmissionPosition(incarnation *peerwire.Admission) logPosition {
	return logPosition{incarnation.GetPosition().GetTerm(), incarnation.GetPosition().GetIndex()}
}

// SetStateFormat reports the format of the applied state.
func (n *Node) SetStateFormat(format uint32) { n.incarnations.stateFormat = format }

// recordsIncarnations is false while a member may run a release that would not store them.
func (n *Node) recordsIncarnations() bool {
	return n.incarnations.stateFormat >= wire.StateFormat5 || n.incarnations.areRecordedByPeer ||
		len(n.incarnations.undelivered)+len(n.configuration.incarnations) > 0
}

// findIncarnation returns the latest incarnation of raftID in the log, committed or not, or nil.
func (n *Node) findIncarnation(raftID uint64) *peerwire.Admission {
	return n.findOtherIncarnation(raftID, noIncarnation)
}

// findOtherIncarnation is findIncarnation without the incarnations that have excludedNonce.
func (n *Node) findOtherIncarnation(raftID, excludedNonce uint64) *peerwire.Admission {
	for _, list := range [][]*peerwire.Admission{n.incarnations.undelivered, n.configuration.incarnations} {
		for _, incarnation := range slices.Backward(list) {
			if incarnation.RaftId == raftID && incarnation.Nonce != excludedNonce {
				return incarnation
			}
		}
	}
	return nil
}

// getOwnIncarnation relies on detectSupersession, which keeps the admission of a successor out of a verified log.
func (n *Node) getOwnIncarnation() uint64 {
	if n.getDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		return n.nonce
	}
	return n.findIncarnation(n.identity.RaftId).GetNonce()
}

// isOwnIncarnationDelivered reports whether the disk may count as verified once it has caught up.
func (n *Node) isOwnIncarnationDelivered() bool {
	if n.getDiskTrust() == peerwire.DiskTrust_DISK_VERIFIED || !n.recordsIncarnations() {
		return true
	}
	latest := n.findIncarnation(n.identity.RaftId)
	return latest.GetNonce() == n.nonce && latest.Position.GetIndex() <= n.progress.deliveredIndex
}

// getCountedIncarnation returns, on the primary, the incarnation whose answers count for raftID.
func (n *Node) getCountedIncarnation(raftID uint64) uint64 {
	latest := n.findIncarnation(raftID)
	if position := getAdmissionPosition(latest); position.term == n.progress.term &&
		position.index > n.progress.commitIndex && position.index > n.raft.CommitIndex() {
		return noIncarnation
	}
	return latest.GetNonce()
}

// isCounted reports whether the primary may count message toward a quorum. It is true on a backup.
func (n *Node) isCounted(message *peerwire.PeerMessage) bool {
	return n.leadership == nil || !n.recordsIncarnations() || message.Incarnation == n.getCountedIncarnation(message.FromId)
}

// AcceptsHeartbeatReply reports whether message is from the process that counts as its sender. The voters of a cold
// start do so until the commit of their incarnations, before which the primary answers no request.
func (n *Node) AcceptsHeartbeatReply(message *peerwire.PeerMessage) bool {
	return n.isCounted(message) || n.leadership.firstCommit != nil && !message.HeartbeatReply.CaughtUp
}

// listCountedIncarnations returns peerwire.ReadIndex.VoterIncarnations.
func (n *Node) listCountedIncarnations() []uint64 {
	if !n.recordsIncarnations() {
		return nil
	}
	counted := slices.Concat(n.configuration.raft.Voters, n.configuration.raft.VotersOutgoing)
	for i, raftID := range counted {
		counted[i] = n.getCountedIncarnation(raftID)
	}
	return counted
}

// isNewIncarnation reports whether the start of raftID with nonce and trust needs an entry that the log lacks.
func (n *Node) isNewIncarnation(raftID, nonce uint64, trust peerwire.DiskTrust) bool {
	return n.recordsIncarnations() && trust != peerwire.DiskTrust_DISK_VERIFIED && n.findIncarnation(raftID).GetNonce() != nonce
}

// proposeVoterIncarnations appends the incarnations of the voters of a cold start, which no other entry admits.
func (n *Node) proposeVoterIncarnations(votes tally) {
	for _, vote := range votes {
		if raftID := vote.message.GetFrom(); n.isNewIncarnation(raftID, vote.incarnation, vote.trust) {
			n.raft.Propose(encodeAdmission(&peerwire.Admission{RaftId: raftID, Nonce: vote.incarnation}))
		}
	}
}

// maybeProposeOwnIncarnation is for the winner of a cold start that applied the upgrade to format 5 only afterwards.
func (n *Node) maybeProposeOwnIncarnation() {
	if n.isNewIncarnation(n.identity.RaftId, n.nonce, n.getDiskTrust()) {
		n.Propose(encodeAdmission(&peerwire.Admission{RaftId: n.identity.RaftId, Nonce: n.nonce}))
	}
}

// recordAppendedIncarnations is called with the entries of each log write, which replace those from their first index on.
func (n *Node) recordAppendedIncarnations(entries []*raftpb.Entry) {
	undelivered := slices.DeleteFunc(n.incarnations.undelivered, func(incarnation *peerwire.Admission) bool {
		return incarnation.Position.Index >= entries[0].GetIndex()
	})
	for _, entry := range entries {
		if incarnation := DecodeIncarnation(entry); incarnation != nil {
			undelivered, n.incarnations.addedAtSequence = append(undelivered, incarnation), n.exchange.sequence
		}
	}
	n.incarnations.undelivered = undelivered
}

// applyIncarnation is called when the admission at index is delivered. It returns the new configuration, or nil.
func (n *Node) applyIncarnation(index uint64) []byte {
	undelivered, c := n.incarnations.undelivered, &n.configuration
	if len(undelivered) == 0 || undelivered[0].Position.Index != index {
		return nil
	}
	isSuperseded := func(earlier *peerwire.Admission) bool { return earlier.RaftId == undelivered[0].RaftId }
	c.incarnations, n.incarnations.undelivered = append(slices.DeleteFunc(c.incarnations, isSuperseded), undelivered[0]), undelivered[1:]
	return c.encode()
}

// detectSupersession stops the node, and returns true, if incarnation succeeds that of its verified disk.
// incarnation can be nil, and is from a log that is more current than this replica's.
func (n *Node) detectSupersession(incarnation *peerwire.Admission) bool {
	if incarnation.GetRaftId() != n.identity.RaftId || n.getDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED {
		return false
	}
	own := n.findIncarnation(n.identity.RaftId)
	if incarnation.Nonce == own.GetNonce() || incarnation.Nonce == n.nonce ||
		getAdmissionPosition(incarnation).compare(getAdmissionPosition(own)) <= 0 {
		return false
	}
	if n.stopReason == nil {
		n.options.Logger.Error(ErrSuperseded.Error()+"; if two processes have this --name, stop one", "admission_index", incarnation.Position.GetIndex())
		n.stopReason = ErrSuperseded
	}
	return true
}

// detectSupersedingEntry calls detectSupersession for entries that are about to be stored.
func (n *Node) detectSupersedingEntry(entries []*raftpb.Entry) bool {
	return slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return n.detectSupersession(DecodeIncarnation(entry)) })
}
