package node

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Administer drops request if the replica stops first. The originating router then resends it.
func (n routerEffects) Administer(request *wire.Administer, principal string, done func(*wire.Response)) {
	n.internal = append(n.internal, CoreFunc{Run: func(core *replica.Core) {
		if request.Action == wire.Administer_REMOVE_MEMBER && n.isStandbyName(request.Name) {
			n.removeStandby(core, request.Name, principal, done)
			return
		}
		if failure := n.checkSubscriberChange(request); failure != nil {
			done(&wire.Response{Error: failure})
			return
		}
		if request.Action == wire.Administer_CHECK_STOP && n.isSubscriberName(request.Name) {
			request = &wire.Administer{Action: wire.Administer_LIST_MEMBERS} // No majority depends on it.
		}
		core.Administer(request, principal, func(response *wire.Response) {
			if status := response.GetStatus(); status != nil {
				n.effects.AddConditions(status, Func(func(*Node) { done(response) }))
			} else {
				done(response)
			}
		})
	}})
}

func (n *Node) isStandbyName(name string) bool {
	return n.isSubscriberName(name) && n.machine.GetSubscribers().HasStandby(name)
}

// removeStandby answers with the members once the removal is applied. Otherwise the originating router times out, or
// resends the request to the next primary.
func (n *Node) removeStandby(core *replica.Core, name, principal string, done func(*wire.Response)) {
	removal := wire.AppendMessage(nil, &logwire.Registration{Name: name, IsRemoval: true, RemovedBy: principal})
	batch := wire.AppendMessage(nil, &logwire.CommandBatch{Registration: removal})
	n.send(n.name, &peerwire.PeerMessage{CellId: n.cellID, CommandBatch: batch})
	deadline := n.now + router.CallTimeout
	n.Step(Wait(func(n *Node) bool {
		isRemoved := n.Core() == core && !n.isStandbyName(name)
		if isRemoved {
			routerEffects{n}.Administer(&wire.Administer{Action: wire.Administer_LIST_MEMBERS}, principal, done)
		}
		return isRemoved || n.now > deadline
	}))
}

// isSubscriberName reports whether name is that of a registered subscriber, and not also that of a member. It requires a voter.
func (n *Node) isSubscriberName(name string) bool {
	return consensus.FindMember(n.Core().Membership(), name) == nil &&
		slices.ContainsFunc(n.machine.GetSubscribers().Subscribers, func(s registry.Subscriber) bool {
			return s.Name == name && !s.IsMember
		})
}

func (n *Node) checkSubscriberChange(request *wire.Administer) *wire.Error {
	if request.IsReadOnly() || !n.isSubscriberName(request.Name) {
		return nil
	}
	if n.isStandbyName(request.Name) {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"%q is a standby member; only `lockcell promote` and `lockcell member remove` apply to it", request.Name)
	}
	return wire.NewError(wire.Code_FAILED_PRECONDITION,
		"%q runs with --role gateway, so it joins and leaves by itself; its name is free %v after it has stopped",
		request.Name, registry.Lease)
}
