package replica

import (
	"maps"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// dispute records that a voter reported other checksums for the unconfirmed entries in [firstIndex, lastIndex]. It
// keeps this replica from sending its state unconfirmed. It is stored with the identity, because the voter may never
// return.
type dispute struct {
	firstIndex, lastIndex uint64
	// peerChecksum is the voter's checksum at lastIndex.
	peerChecksum uint64
	// statusSequence is the sequence of this start's last status before the dispute.
	statusSequence uint64
}

// restoreDisputes continues the disputes of the previous start. A replay that reaches a peer's checksum confirms the
// state.
func (c *Core) restoreDisputes() {
	c.savedDisputeByPeer = map[string]dispute{}
	for _, stored := range c.identity.Disputes {
		c.savedDisputeByPeer[stored.Peer] = dispute{
			firstIndex:   stored.FirstIndex,
			lastIndex:    stored.LastIndex,
			peerChecksum: stored.PeerChecksum,
		}
		if c.options.Confirmations.DisputedState {
			c.options.Logger.Warn("an operator has ended a dispute", "peer", stored.Peer, "index", stored.LastIndex)
			continue
		}
		f := &c.confirmation
		f.disputeByPeer[stored.Peer] = c.savedDisputeByPeer[stored.Peer]
		f.pendingReports = append(
			f.pendingReports,
			peerReport{
				stored.Peer,
				&peerwire.ChecksumReport{LastIndex: stored.LastIndex, Checksums: []uint64{stored.PeerChecksum}},
			},
		)
	}
}

func (c *Core) maybeSaveDisputes() {
	current := c.confirmation.disputeByPeer
	if maps.Equal(current, c.savedDisputeByPeer) {
		return
	}
	c.savedDisputeByPeer = maps.Clone(current)
	identity := &peerwire.Identity{Name: c.identity.Name, RaftId: c.identity.RaftId, Genesis: c.identity.Genesis}
	for _, peer := range slices.Sorted(maps.Keys(current)) {
		disputed := current[peer]
		identity.Disputes = append(identity.Disputes, &peerwire.Dispute{
			Peer:         peer,
			FirstIndex:   disputed.firstIndex,
			LastIndex:    disputed.lastIndex,
			PeerChecksum: disputed.peerChecksum,
		})
	}
	c.effects.SaveIdentity(wire.AppendMessage(nil, identity))
}

// maybeEndDispute forgets the dispute with a peer that has restarted on a disk without the disputed entry. A delayed
// report can arrive after that peer's admission, so a status that postdates the dispute counts in any phase.
//
// An outdated peer that has the entry only above its commit index cannot apply it before the next commit, which the
// dispute can block. A loss of the peer's data ends the dispute only if a divergence here would mean that no majority
// has kept its data.
func (c *Core) maybeEndDispute(peer string, status *peerwire.PeerStatus) {
	f := &c.confirmation
	disputed, found := f.disputeByPeer[peer]
	if !found {
		return
	}
	postdatesReport := status.Phase == peerwire.Phase_PHASE_RECOVERING || c.IsSentAfter(status, disputed.statusSequence)
	lacksEntry := postdatesReport && status.LastIndex < disputed.lastIndex
	cannotApplyEntry := status.DiskTrust == peerwire.DiskTrust_DISK_OUTDATED &&
		status.CommitIndex < disputed.firstIndex &&
		c.IsSentAfter(status, disputed.statusSequence)
	voterID := consensus.FindMember(c.Membership(), peer).GetVoterId()
	if (status.LastIndex == 0 || lacksEntry || cannotApplyEntry) && c.IsInEveryQuorumWithout(voterID) {
		delete(f.disputeByPeer, peer)
	}
}

func (c *Core) addDisputeCondition(status *wire.ReplicaStatus) {
	if peers := slices.Sorted(maps.Keys(c.confirmation.disputeByPeer)); len(peers) > 0 {
		status.AddCondition(
			wire.ConditionSeverity_REFUSING,
			"state_disputed",
			"the state checksum differs from that of %s, and no replica "+
				"confirms it: start the stopped voters, or else empty the data directory of the faulty replica and "+
				"restart the other with --confirm-disputed-state",
			strings.Join(peers, ", "),
		)
	}
}
