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
		n.load.recordRound(n.now)
	}
	switch {
	case m.Body.DelayReport != nil || m.Body.DelayMedian != nil:
		n.stepShedder(m.Peer, m.Body)
	case m.Body.IsForParent:
		n.childRequests = append(n.childRequests, m)
	case router.Accepts(m.Body):
		n.stepRouter(m)
	case n.replica == nil:
		n.followHeartbeat(m.Peer, m.Body)
	case m.Body.Subscription != nil:
		n.replica.publisher.Subscribe(m.Peer, m.Body.CellId, m.Body.Subscription)
		if core := n.Core(); core != nil {
			core.ReportSubscription(m.Peer, m.Body.Subscription)
		}
	default:
		n.replica.Member.Step(m.Peer, m.Body)
	}
}

func (n *Node) stepRouter(message Message) {
	if message.Body.CellId == n.cellID {
		n.router.Step(message.Peer, message.Body)
	}
}

// PeerDown reports that the process of Peer has ended.
type PeerDown struct{ Peer string }

func (d PeerDown) applyTo(n *Node) {
	if n.replica != nil {
		n.replica.Member.ReportPeerDown(d.Peer)
		n.replica.publisher.RemoveChild(d.Peer)
	}
}

// Reconnect reports that messages to or from Peer may have been lost.
type Reconnect struct{ Peer string }

func (r Reconnect) applyTo(n *Node) {
	n.router.ReportReconnect(r.Peer)
	if core := n.Subscriber(); core != nil {
		core.ReportReconnect(r.Peer)
	}
	if core := n.Core(); core != nil {
		core.ReportReconnect(r.Peer)
	}
}

// Request is a client's request. Call.Done runs during a round.
type Request struct{ Call *router.Call }

func (r Request) applyTo(n *Node) {
	n.load.recordRound(n.now)
	n.clientLoad.recordRequest(n.now)
	n.router.Submit(r.Call)
}

// Func runs once, during a round. It is for infrequent operations, such as a status query.
type Func func(*Node)

func (f Func) applyTo(n *Node) { f(n) }

// PartialAppend says that more of a message with log entries has arrived from Peer.
type PartialAppend struct{ Peer string }

func (p PartialAppend) applyTo(n *Node) {
	if n.replica != nil {
		n.replica.Member.ReportPartialAppend(p.Peer)
	}
}

// CoreFunc is a Func for the voter Replica, or for any voter if that is nil. It is dropped unless that is attached.
type CoreFunc struct {
	Replica *Replica
	Run     func(*replica.Core)
}

func (f CoreFunc) applyTo(n *Node) {
	if n.Core() != nil && (f.Replica == nil || f.Replica == n.replica) {
		f.Run(n.Core())
	}
}

// ReplicaFunc is a Func that is dropped unless Replica is attached.
type ReplicaFunc struct {
	Replica *Replica
	Run     func()
}

func (f ReplicaFunc) applyTo(n *Node) {
	if f.Replica == n.replica {
		f.Run()
	}
}

// Wait runs at the end of every round until it returns true. It must not change the Node.
type Wait func(*Node) (isDone bool)

func (w Wait) applyTo(n *Node) { n.waits = append(n.waits, w) }
