package router

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The request of a relayed read is small, and its reply can be large. A read that has its read index is correct at any
// later time, so the primary executes it only once the connection to its gateway has room for the reply.
const (
	// maxQueuedReplyBytes fills the largest send window of a peer connection.
	maxQueuedReplyBytes = 1 << 20
	// maxExecutingBytes bounds the replies of the reads that are executing for one gateway, at their largest possible
	// size.
	maxExecutingBytes = 2 * wire.MaxClientFrameBytes
)

// relayedReads holds the reads of one relaying gateway from their read index until their reply.
type relayedReads struct {
	peer  string
	calls []*Call
	// minIndex covers the read index of every call.
	minIndex       uint64
	executingBytes int
}

// executeReads is Effects.ExecuteReads, except that it leaves relayed reads to executeRelayedReads.
func (r *Router) executeReads(calls []*Call, minIndex uint64) {
	calls = slices.DeleteFunc(calls, func(call *Call) bool {
		if call.relayingPeer == "" || chooseLane(call) != laneRelayedReads {
			return false
		}
		reads := r.getRelayedReads(call.relayingPeer)
		reads.calls, reads.minIndex = append(reads.calls, call), max(reads.minIndex, minIndex)
		return true
	})
	if len(calls) > 0 {
		r.effects.ExecuteReads(calls, minIndex)
	}
}

func (r *Router) getRelayedReads(peer string) *relayedReads {
	for _, reads := range r.relayedReads {
		if reads.peer == peer {
			return reads
		}
	}
	reads := &relayedReads{peer: peer}
	r.relayedReads = append(r.relayedReads, reads)
	return reads
}

// executeRelayedReads runs in every round, because each acknowledgement from a peer and each executed read starts one.
func (r *Router) executeRelayedReads() {
	r.relayedReads = slices.DeleteFunc(r.relayedReads, func(reads *relayedReads) bool {
		for len(reads.calls) > 0 && r.now >= reads.calls[0].deadline {
			reads.takeCall() // Its gateway has timed out too.
		}
		var started []*Call
		hasRoom := r.effects.CountQueuedBytes(reads.peer) < maxQueuedReplyBytes
		for hasRoom && len(reads.calls) > 0 && reads.executingBytes < maxExecutingBytes {
			started = append(started, reads.startCall())
		}
		if len(started) > 0 {
			r.effects.ExecuteReads(started, reads.minIndex)
		}
		return len(reads.calls) == 0 && reads.executingBytes == 0
	})
}

func (reads *relayedReads) takeCall() *Call {
	call := reads.calls[0]
	reads.calls[0], reads.calls = nil, reads.calls[1:]
	return call
}

// startCall takes the oldest call, and counts it in executingBytes until it is answered.
func (reads *relayedReads) startCall() *Call {
	call := reads.takeCall()
	maxReplyBytes := wire.MaxFileSizeBytes
	if call.Request.Describe().Cost == wire.CostScan || call.Request.GetGetLock() != nil {
		maxReplyBytes = wire.MaxClientFrameBytes
	}
	reads.executingBytes += maxReplyBytes
	sendReply := call.Done
	call.Done = func(response *wire.Response) {
		reads.executingBytes -= maxReplyBytes
		sendReply(response)
	}
	return call
}
