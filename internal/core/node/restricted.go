package node

import (
	"github.com/rookline/lockcell/internal/core/trust"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RestrictedMessage is a Message from a restricted gateway to a member with a replica certificate. Peer is only the
// name that the gateway claims.
type RestrictedMessage Message

func (m RestrictedMessage) applyTo(n *Node) {
	filter := trust.Filter{
		StateFormat: n.view.StateFormat,
		IsAdministrator: func(caller *logwire.Caller) bool {
			return n.machine != nil && n.machine.IsPermitted(caller, "/", wire.PermissionAdmin)
		},
		Refuse: func(reply *peerwire.RelayReply) {
			n.sendToPeer(m.Peer, &peerwire.PeerMessage{CellId: n.cellID, IsForChild: true, RelayReply: reply})
		},
	}
	// Replies to the member's own name would become its own inputs.
	if permitted := filter.SelectPermitted(m.Body); permitted != nil && m.Peer != n.name {
		Message{m.Peer, permitted}.applyTo(n)
	}
}
