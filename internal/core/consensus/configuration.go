package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// EncodeInitialConfiguration returns StoredState.Configuration for the first entry of a cell.
func EncodeInitialConfiguration(genesis *peerwire.Genesis) []byte {
	initial := raftconfig.New(genesis.Membership,
		&raftpb.ConfState{Voters: raftconfig.ListVoterIDs(genesis.Membership)})
	return initial.Encode()
}

// ListStoredVoterIDs returns the Raft IDs of the voters in StoredState.Configuration, or none if it is not valid.
func ListStoredVoterIDs(data []byte) []uint64 {
	stored, _ := raftconfig.Decode(data)
	return raftconfig.ListVoterIDs(stored.Membership)
}

func (n *Node) restoreConfiguration(data []byte) error {
	decoded, err := raftconfig.Decode(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDataLoss, err)
	}
	n.configuration = decoded
	n.learnMembership(decoded.Membership)
	return nil
}

// applyConfigurationChange takes a committed change into effect and returns the new configuration.
func (n *Node) applyConfigurationChange(entry *raftpb.Entry) []byte {
	change, membership := &raftpb.ConfChangeV2{}, &peerwire.Membership{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = membership.UnmarshalVT(change.Context)
	}
	if err != nil {
		n.ReportDataLoss("decode the configuration change at index %d: %v", entry.GetIndex(), err)
		return nil
	}
	membership.LogIndex, membership.LogTerm = entry.GetIndex(), entry.GetTerm()
	n.configuration.ChangeMembership(membership, n.raft.ApplyChange(change))
	n.learnMembership(membership)
	if l := n.leadership; l != nil {
		l.changingConfiguration, l.needsCommitRecord, l.lease.voidRound = false, true, l.lease.latestRound
		l.subscribers.nextProbeAt = 0 // A converted learner gets no further heartbeat.
		for _, single := range change.Changes {
			if single.GetType() == raftpb.ConfChangeRemoveNode {
				delete(l.followers, single.GetNodeId())
			}
		}
	}
	return n.configuration.Encode()
}

// maybeCommitReportedMembership commits the entry of the newest membership, which a peer in peerTerm
// has reported, if the log holds it. The primary that committed it may be gone, and the previous
// configuration may be unable to elect another: a removed voter with a longer log neither votes nor campaigns.
func (n *Node) maybeCommitReportedMembership(peerTerm uint64) {
	index := n.directory.Membership().GetLogIndex()
	if n.hasPrimary() || index <= n.progress.commitIndex {
		return
	}
	n.drainRaft() // The stored log equals the library's only while no write is pending.
	if term, err := n.log.Term(index); err != nil || term != n.directory.Membership().LogTerm || n.IsWriting() {
		return
	}
	n.options.Logger.Info("committing a membership that a peer reported", "index", index)
	n.raiseTerm(peerTerm) // A primary of an earlier term may lack the entry.
	n.raft.FollowLeader(0, n.progress.term, index)
	n.drainRaft()
}
