package node

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Administer drops request if the replica stops first. The originating router then resends it.
func (n routerEffects) Administer(request *wire.Administer, done func(*wire.Response)) {
	n.internal = append(n.internal, CoreFunc{Run: func(core *replica.Core) {
		if failure := n.checkSubscriberChange(request); failure != nil {
			done(&wire.Response{Error: failure})
			return
		}
		if request.Action == wire.Administer_CHECK_STOP && n.isSubscriberName(request.Name) {
			request = &wire.Administer{Action: wire.Administer_LIST_MEMBERS} // No majority depends on it.
		}
		core.Administer(request, func(response *wire.Response) {
			if status := response.GetStatus(); status != nil {
				n.effects.AddConditions(status, Func(func(*Node) { done(response) }))
			} else {
				done(response)
			}
		})
	}})
}

// isSubscriberName reports whether name is that of a process with --role gateway, and not also that of a member. It requires a voter.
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
	return wire.NewError(wire.Code_FAILED_PRECONDITION,
		"%q runs with --role gateway, so it joins and leaves by itself; its name is free %v after it has stopped",
		request.Name, registry.Lease)
}
