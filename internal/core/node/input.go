package node

import (
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Input is an argument of Node.Step.
type Input interface{ applyTo(n *Node) }

// Message is a message from the replica called Peer.
type Message struct {
	Peer string
	Body *peerwire.PeerMessage
}

func (m Message) applyTo(n *Node) {
	if m.Body.CommandBatch != nil || m.Body.ReadIndexRequest != nil {
		n.load.recordRequest(n.now)
	}
	switch {
	case router.Accepts(m.Body):
		if m.Body.CellId == n.cellID {
			n.router.Step(m.Peer, m.Body)
		}
	case n.replica != nil:
		n.Core().Step(m.Peer, m.Body)
	default:
		n.followHeartbeat(m.Peer, m.Body)
	}
}

// PeerDown reports that the process of Peer has ended.
type PeerDown struct{ Peer string }

func (d PeerDown) applyTo(n *Node) {
	if n.replica != nil {
		n.Core().ReportPeerDown(d.Peer)
	}
}

// Reconnect reports that messages to or from Peer may have been lost.
type Reconnect struct{ Peer string }

func (r Reconnect) applyTo(n *Node) { n.router.ReportReconnect(r.Peer) }

// Request is a client's request. Call.Done runs during a round.
type Request struct{ Call *router.Call }

func (r Request) applyTo(n *Node) {
	n.load.recordRequest(n.now)
	n.router.Submit(r.Call)
}

// Func runs once, during a round. It is for infrequent operations, such as a status query.
type Func func(*Node)

func (f Func) applyTo(n *Node) { f(n) }

// CoreFunc is a Func for the core of Replica, or of any replica if that is nil. It is dropped unless that replica is
// attached.
type CoreFunc struct {
	Replica *Replica
	Run     func(*replica.Core)
}

func (f CoreFunc) applyTo(n *Node) {
	if n.replica != nil && (f.Replica == nil || f.Replica == n.replica) {
		f.Run(n.Core())
	}
}

// Wait runs at the end of every round until it returns true. It must not change the Node.
type Wait func(*Node) (isDone bool)

func (w Wait) applyTo(n *Node) { n.waits = append(n.waits, w) }
