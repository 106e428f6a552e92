package router

import "github.com/rookline/lockcell/internal/protocol/wire"

// receiveRelayRequest executes another gateway's requests as if its own clients had sent them. The windows of
// that gateway bound their number.
func (r *Router) receiveRelayRequest(peer string, batch *wire.CommandBatch) {
	if r.target.Primary != r.name {
		return
	}
	for _, command := range batch.Commands {
		done := func(response *wire.Response) {
			reply := &wire.RelayReply{GatewayNonce: batch.GatewayNonce, Token: command.Token, Response: response}
			r.effects.Send(peer, &wire.PeerMessage{RelayReply: reply})
		}
		if request := command.Request.GetAdminister(); request != nil {
			r.effects.Administer(request, done)
		} else {
			r.Submit(&Call{Request: command.Request, Caller: command.Caller, Done: done, fromPeer: true})
		}
	}
}

func (r *Router) receiveRelayReply(reply *wire.RelayReply) {
	// UNAVAILABLE comes from a replica that is no longer the primary; the call waits for the next one.
	if reply.Response != nil && reply.Response.GetError().GetCode() != wire.Code_UNAVAILABLE {
		r.Complete(reply.Token, reply.Response)
	}
}
