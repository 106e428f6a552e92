package transport

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/network/framing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ChooseLane returns the lane in which message travels.
func ChooseLane(message *peerwire.PeerMessage) Lane {
	switch isAppend := message.Raft != nil && raftpb.MessageType(message.Raft.Type) == raftpb.MsgApp; {
	case isAppend && message.Raft.Commit > message.Raft.Index:
		return LaneCatchUp
	case isAppend, message.LogPage != nil:
		return LaneLog
	case message.CommandRange.GetIsLarge():
		return LaneLog // Commands travel against the log, so that lane is free, and renewals pass large writes.
	case message.CommandBatch != nil || message.RelayRequest != nil || message.RelayReply != nil || message.Traffic != nil:
		return LaneGateway
	default:
		// Read indexes travel here too, so that reads never queue behind large files.
		return LaneControl
	}
}

// Fragments is the content of one frame, by Lane.
type Fragments [laneCount][]byte

// Outbox holds the unsent messages for one peer, and decides which bytes leave next. It performs no I/O and reads no
// clock, so the simulator runs it too. The zero value is empty.
type Outbox struct {
	queues [laneCount]sendQueue
	// isCatchingUp says that the latest message of the log's queue was sent in LaneCatchUp.
	isCatchingUp bool
	// isLogFirst alternates the order in which the bulk lanes fill a frame.
	isLogFirst bool
}

// Append queues message, which has sizeBytes.
func (o *Outbox) Append(lane Lane, message wire.Message, sizeBytes int) {
	if lane >= LaneLog {
		lane, o.isCatchingUp = LaneLog, lane == LaneCatchUp
	}
	framing.Append(&o.queues[lane].Buffer, message, sizeBytes)
}

// HasRoom reports whether sizeBytes more may wait for the peer, beside those in window. The senders of large messages
// have windows of their own, so only a peer that has stopped reading exhausts the room.
func (o *Outbox) HasRoom(window *SendWindow, sizeBytes int) bool {
	for lane := range o.queues {
		sizeBytes += o.queues[lane].Len()
	}
	return sizeBytes+window.unacknowledgedBytes <= maxUnacknowledgedBytes
}

// CountGatewayBytes returns the unsent bytes of LaneGateway.
func (o *Outbox) CountGatewayBytes() int { return o.queues[LaneGateway].Len() }

// IsBacklogged reports whether the unsent part of the log's lane exceeds what window allows.
func (o *Outbox) IsBacklogged(window *SendWindow) bool {
	return o.queues[LaneLog].Len() > window.getAvailableBytes(maxQueueDelay)
}

// SendFrames passes the frames that window allows to send, and records them in window. fragments is valid during the
// call. backloggedCount is the number of the member's connections for which IsBacklogged is true.
func (o *Outbox) SendFrames(
	window *SendWindow, backloggedCount int, now time.Time, send func(fragments Fragments, sizeBytes int),
) {
	queueDelay := min(maxQueueDelay, maxSharedQueueDelay/time.Duration(max(backloggedCount, 1)))
	if o.isCatchingUp && o.queues[LaneLog].Len() > 0 {
		queueDelay = min(queueDelay, MaxCatchUpQueueDelay)
	}
	for sentBytes, availableBytes := 0, window.getAvailableBytes(queueDelay); ; {
		fragments, sizeBytes := o.takeFragments(sentBytes < availableBytes)
		if sizeBytes == 0 {
			return
		}
		send(fragments, sizeBytes)
		window.recordSend(sentFrame{sentAt: now, sizeBytes: sizeBytes, isPaired: sentBytes > 0 && sizeBytes >= FullFrameBytes})
		sentBytes += sizeBytes
	}
}

func (o *Outbox) takeFragments(includesBulkLanes bool) (fragments Fragments, sizeBytes int) {
	lanes := []Lane{LaneControl, LaneGateway, LaneLog}
	if !includesBulkLanes {
		lanes = lanes[:1]
	} else if o.isLogFirst {
		lanes[1], lanes[2] = LaneLog, LaneGateway
	}
	for _, lane := range lanes {
		fragments[lane] = o.queues[lane].takeFragment(FullFrameBytes - sizeBytes)
		sizeBytes += len(fragments[lane])
		if sizeBytes >= FullFrameBytes {
			o.isLogFirst = lane != LaneLog
			break
		}
	}
	return fragments, sizeBytes
}
