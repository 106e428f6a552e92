package node

import (
	"github.com/rookline/lockcell/internal/core/apply"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/trust"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Gateway returns the part that takes the inputs of clients, during a round.
func (n *Node) Gateway() *gateway.Gateway { return n.gateway }

func (n *Node) routeCall(call *router.Call) {
	if n.isRestricted { // The voters would refuse it too, but their error does not pass a relay.
		if failure := trust.CheckAuthority(call.Request, call.Caller); failure != nil {
			n.refuseCall(call, failure)
			return
		}
	}
	switch call.Request.GetOperation().(type) {
	case *wire.Request_GetStatus, *wire.Request_InitializeCell, *wire.Request_ConfirmDisk, *wire.Request_GetTraffic,
		*wire.Request_Promote:
		n.effects.ExecuteLocally(call)
	default:
		if administer := call.Request.GetAdminister(); n.isStandby && (administer == nil || !administer.IsReadOnly()) {
			n.refuseCall(call, wire.NewError(wire.Code_UNAVAILABLE,
				"%q is a standby member, which serves no clients; use another member", n.name))
		} else {
			n.Submit(call)
		}
	}
}

func (n *Node) refuseCall(call *router.Call, failure *wire.Error) {
	n.internal = append(n.internal, Func(func(*Node) { call.Done(&wire.Response{Error: failure}) }))
}

func (n routerEffects) ExecuteReads(calls []*router.Call, minIndex uint64) {
	if n.ObserveReads != nil {
		n.ObserveReads(n.machine, calls, minIndex)
	}
	n.gateway.ExecuteReads(calls, minIndex)
}

func (n *Node) replaceMachine(machine *state.Machine) {
	n.machine = machine
	n.effects.SetMachine(machine)
	n.gateway.SetMachine(machine)
}

func (n *Node) publish(publication apply.Publication) {
	// Events come first: a watch that starts at a revision from a response must find it published.
	n.effects.Publish(publication)
	n.gateway.Publish(publication.Output, publication.IsReset)
	if publication.IsReset {
		n.router.ResetState(publication.Position.Index)
		return
	}
	n.router.SetApplied(publication.Position.Index)
	for _, result := range publication.Results {
		n.router.CompleteApplied(result.Token, result.EntryIndex, result.Response)
	}
}
