package router

import (
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RouteEpoch returns a value that changes whenever the children must resend their commands.
func (r *Router) RouteEpoch() uint64 { return r.routeEpoch }

// HasReadQuorum returns false while a voter reaches the primary but no majority, and so can answer no child.
func (r *Router) HasReadQuorum() bool { return r.reader.timedOut == nil }

// stepChild processes a request of the subscriber called peer. A parent neither decodes nor keeps a child's commands:
// the child takes their results from its own state, and only it knows which ones to resend.
func (r *Router) stepChild(peer string, message *peerwire.PeerMessage) {
	switch {
	case message.ReadIndexRequest != nil:
		r.enqueueChildRead(peer, message.ReadIndexRequest)
	case message.RelayRequest != nil:
		r.receiveRelayRequest(peer, message)
	case r.view.Primary == "":
		r.routeEpoch++ // The route can return unchanged, and the dropped commands are then still due.
	case message.CommandBatch != nil:
		r.SendUpstream(&peerwire.PeerMessage{
			CommandBatch: message.CommandBatch, CommandsDeferrable: message.CommandsDeferrable,
			CommandRange: message.CommandRange,
		})
	}
}

// enqueueChildRead makes request a read of this router. It thus shares the next request for a read index, and never
// gets an index that was asked for before it arrived. model/tree_reads.pml checks the rule.
func (r *Router) enqueueChildRead(peer string, request *peerwire.ReadIndex) {
	call := &Call{
		relayingPeer: peer, childRequest: request, deadline: r.now + CallTimeout,
		Done: func(*wire.Response) {}, // The child repeats a request that has timed out.
	}
	if groups := r.reader.groups; len(groups) > 0 && defect.IsEnabled(defect.AnswerChildWithOldIndex) {
		groups[0].calls = append(groups[0].calls, call)
		return
	}
	r.reader.fresh = append(r.reader.fresh, call)
}

// forwardReadIndexes passes on the indexes that a parent has given. They need no wait for the local state.
func (r *Router) forwardReadIndexes() {
	for index := range r.reader.groups {
		if group := &r.reader.groups[index]; group.isConfirmed && group.answer.Checksum != nil {
			group.calls = r.answerChildren(*group)
		}
	}
}

// answerChildren sends the index of group to the children in it, and returns its other calls. A voter adds its own
// checksum, so it must have a confirmed state at that index. The child has to wait for that checksum anyway.
func (r *Router) answerChildren(group readGroup) []*Call {
	return slices.DeleteFunc(group.calls, func(call *Call) bool {
		if call.childRequest == nil {
			return false
		}
		reply := &peerwire.ReadIndex{
			GatewayNonce: call.childRequest.GatewayNonce, Sequence: call.childRequest.Sequence,
			Index: group.answer.Index, Term: group.answer.Term, Checksum: group.answer.Checksum, Leased: true,
		}
		if reply.Checksum == nil {
			checksum, found := r.effects.FindChecksum(reply.Index)
			if !found {
				return true // A snapshot has replaced the state. The child repeats its request.
			}
			reply.Checksum = &checksum
		}
		r.effects.Send(call.relayingPeer, &peerwire.PeerMessage{ReadIndexReply: reply, IsForChild: true})
		return true
	})
}

// repeatReads follows a change of the route. A parent's answer is valid on any route, and a parent keeps its children's
// requests through a failover. A subscriber therefore asks again, and takes whichever answer arrives first.
func (r *Router) repeatReads() {
	if !r.view.IsSubscriber {
		r.restartReads()
		return
	}
	r.reader.sentAt, r.reader.minLatency = r.now-readRetryInterval, 0
}
