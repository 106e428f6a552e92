package router

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// relayKey identifies a call of another gateway.
type relayKey struct {
	peer                string
	gatewayNonce, token uint64
}

// receiveRelayRequest executes another gateway's requests as if its own clients had sent them. That gateway resends
// them after each change of its route or its lag, so its windows bound the mutations only if the copies are dropped.
func (r *Router) receiveRelayRequest(peer string, message *peerwire.PeerMessage) {
	batch := message.RelayRequest
	for _, command := range batch.Commands {
		key := relayKey{peer, batch.GatewayNonce, command.Token}
		done := func(response *wire.Response) {
			delete(r.pendingRelays, key)
			reply := &peerwire.RelayReply{GatewayNonce: batch.GatewayNonce, Token: command.Token, Response: response}
			r.effects.Send(peer, &peerwire.PeerMessage{RelayReply: reply, IsForChild: message.IsForParent})
		}
		if request := command.Request.GetAdminister(); request != nil && r.target.Primary == r.name {
			r.effects.Administer(request, command.Caller.GetPrincipal(), done)
		} else if !r.pendingRelays[key] {
			call := &Call{Request: command.Request, Caller: command.Caller, Done: done, relayingPeer: peer}
			if !isRead(call) { // A read can time out without a response.
				r.pendingRelays[key] = true
			}
			r.Submit(call)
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
