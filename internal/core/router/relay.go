package router

import "github.com/rookline/lockcell/internal/protocol/wire"

// maxRelayBacklog is the number of pending calls at which the primary drops relayed requests. Each
// gateway's own clients are limited by its admission control.
const maxRelayBacklog = 1 << 16

// receiveRelayRequest executes another gateway's requests as if its own clients had sent them.
func (r *Router) receiveRelayRequest(peer string, batch *wire.CommandBatch) {
	if r.view.Primary != r.name || len(r.forwarder.callByToken)+len(r.reader.fresh) > maxRelayBacklog {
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
