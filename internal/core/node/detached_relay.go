package node

import (
	"time"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// detachedPrimaryTimeout is the silence after which a node without a replica forgets the primary.
const detachedPrimaryTimeout = time.Second

// StoredCell lets a node relay requests although no replica could be attached yet.
type StoredCell struct{ replica.StoredCell }

func (s StoredCell) applyTo(n *Node) {
	n.setGenesis(s.Genesis)
	n.effects.SetPeers(s.Peers)
	n.gateway.RaiseStateFormat(s.StateFormat)
}

// followHeartbeat lets a node whose storage has failed relay its requests. A deposed primary answers none of them.
func (n *Node) followHeartbeat(peer string, message *peerwire.PeerMessage) {
	heartbeat := message.Heartbeat
	if heartbeat == nil || message.CellId != n.cellID || heartbeat.Term < n.view.Term {
		return
	}
	n.detachedHeartbeatAt = n.now
	n.setView(router.View{
		Primary: peer, Term: heartbeat.Term, Lagging: true, Stale: true,
		LeaseClock: time.Duration(heartbeat.LeaseClockNs), CreditBytes: int(heartbeat.CreditBytes),
	})
}

func (n *Node) expireDetachedPrimary() {
	if n.view.Primary != "" && n.now-n.detachedHeartbeatAt > detachedPrimaryTimeout {
		n.setView(router.View{Lagging: true, Stale: true})
	}
}
