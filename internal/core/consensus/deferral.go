package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// IsDeferrable reports whether message, which this replica sends, can be a few milliseconds late without delaying a
// request.
func (n *Node) IsDeferrable(message *peerwire.PeerMessage) bool {
	if message.Heartbeat != nil || message.HeartbeatReply != nil {
		return true
	}
	response := message.Raft
	if response == nil || raftpb.MessageType(response.Type) != raftpb.MsgAppResp || response.Reject {
		return false
	}
	// An acknowledgement commits nothing if its entry is committed, or its sender has no vote. But it paces a catch-up.
	commitsNothing := response.Index <= n.progress.commitIndex || n.configuration.IsGatewayOnly(n.identity.RaftId)
	return commitsNothing && n.IsCaughtUp() && !n.IsLagging()
}
