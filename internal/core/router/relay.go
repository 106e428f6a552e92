package router

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// receiveRelayRequest executes another gateway's requests as if its own clients had sent them. The windows of
// that gateway bound their number.
func (r *Router) receiveRelayRequest(peer string, message *peerwire.PeerMessage) {
	batch := message.RelayRequest
	for _, command := range batch.Commands {
		done := func(response *wire.Response) {
			reply := &peerwire.RelayReply{GatewayNonce: batch.GatewayNonce, Token: command.Token, Response: response}
			r.effects.Send(peer, &peerwire.PeerMessage{RelayReply: reply, IsForChild: message.IsForParent})
		}
		if request := command.Request.GetAdminister(); request != nil && r.target.Primary == r.name {
			r.effects.Administer(request, done)
		} else {
			r.Submit(&Call{Request: command.Request, Caller: command.Caller, Done: done, relayingPeer: peer})
		}
	}
}

// abandonRelayedCalls runs on a deposed primary. The originating gateways resend the calls to its successor.
func (r *Router) abandonRelayedCalls() {
	for index := range r.forwarder.lanes {
		lane := &r.forwarder.lanes[index]
		for _, call := range slices.Concat(lane.sent, lane.queue) {
			if call.relayingPeer != "" && !call.finished {
				r.finish(call, r.newUnavailableResponse())
			}
		}
	}
}

func (r *Router) receiveRelayReply(peer string, reply *peerwire.RelayReply) {
	call := r.forwarder.callByToken[reply.Token]
	if call == nil || reply.Response == nil {
		return
	}
	// A deposed primary answers UNAVAILABLE, and the call then waits for the next one. A read can also get that
	// from a primary that stays, so its client must repeat it.
	if reply.Response.GetError().GetCode() != wire.Code_UNAVAILABLE || (isRead(call) && peer == r.view.getUpstream()) {
		r.Complete(reply.Token, reply.Response)
	}
}
