package node

import (
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/shedding"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// delayProbe is the cheapest linearizable read.
var delayProbe = &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}}

func (n *Node) flushShedder() {
	hasManyClients := n.replica != nil && n.replica.ownConnectionCount >= minPacedConnectionCount
	// The clients of its successor would otherwise move here, until this member has measured its delay.
	wasSlowPrimary := n.Core() != nil && n.Core().WasSlowPrimary()
	if wasSlowPrimary && !n.wasSlowPrimary && hasManyClients {
		n.shedder.ShedAllClients()
	}
	n.wasSlowPrimary = wasSlowPrimary
	n.shedder.Flush(shedding.Conditions{
		Now: n.now, HasPrimary: n.view.Primary != "", IsPrimary: n.view.Primary == n.name,
		IsLoaded:      hasManyClients && n.clientLoad.isLoaded(n.now, loadWindow),
		ApplyLag:      n.replica.getApplyLag(),
		SendsRequests: !n.isPaced || n.hasPolled,
	})
	n.gateway.SetShedFraction(n.shedder.GetFraction())
}

// stepShedder takes a message with a DelayReport or a DelayMedian.
func (n *Node) stepShedder(peer string, message *peerwire.PeerMessage) {
	switch {
	case message.CellId != n.cellID:
	case message.DelayMedian != nil:
		n.shedder.SetMedian(message.DelayMedian, n.now)
	default:
		reply := n.shedder.AddReport(peer, message.DelayReport, n.now)
		if reply != nil {
			body := &peerwire.PeerMessage{CellId: n.cellID, DelayMedian: reply, IsForChild: message.IsForParent}
			n.deferred = append(n.deferred, deferredMessage{peer, body})
		}
	}
}

// shedderEffects implements shedding.Effects.
type shedderEffects struct{ *Node }

func (n shedderEffects) StartProbe() {
	n.router.Submit(&router.Call{Request: delayProbe, Done: func(*wire.Response) { n.shedder.FinishProbe(n.now) }})
}

func (n shedderEffects) SendReport(report *peerwire.DelayReport) {
	n.router.SendUpstream(&peerwire.PeerMessage{DelayReport: report})
}
