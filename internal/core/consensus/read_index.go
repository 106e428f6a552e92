package consensus

import (
	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// AnswerRead returns the reply to a gateway's request, which has arrived before the latest Advance. It returns nil
// on a primary that has not committed an entry of its term, and on a replica that is not admitted, whose disk may have
// lost a later term.
func (n *Node) AnswerRead(request *peerwire.ReadIndex) *peerwire.ReadIndex {
	reply := &peerwire.ReadIndex{GatewayNonce: request.GatewayNonce, Sequence: request.Sequence, RaftId: n.identity.RaftId, Term: n.progress.term}
	reply.Incarnation = n.getOwnIncarnation()
	switch l := n.leadership; {
	case n.stopReason != nil, !n.rejoin.IsAdmitted():
		return nil
	case l == nil:
		return reply
	case !l.hasCommitted && !defect.IsEnabled(defect.ReadBeforeFirstCommit):
		return nil
	}
	reply.Index, reply.Leased = n.progress.commitIndex, n.holdsLease() || defect.IsEnabled(defect.ReadWithoutLease)
	reply.VoterIds, reply.OutgoingVoterIds = n.configuration.Raft.Voters, n.configuration.Raft.VotersOutgoing
	reply.VoterIncarnations = n.listCountedIncarnations()
	return reply
}
