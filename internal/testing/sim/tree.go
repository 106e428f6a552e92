package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stateRelayAsParent = "a gateway was the parent of another"

// addGateways starts count subscribers on empty disks, named g0, g1 and so on, and returns them.
func (s *simulation) addGateways(count int) []*host {
	for range count {
		added := s.newHost(fmt.Sprint("g", len(s.gateways)), len(s.gateways))
		added.isGateway, s.gateways = true, append(s.gateways, added)
	}
	for _, h := range s.hosts {
		h.setMemberDirectory()
	}
	added := s.gateways[len(s.gateways)-count:]
	for _, h := range added {
		h.start()
	}
	return added
}

func (h *host) getZoneName() string { return fmt.Sprint("zone", h.link.zone) }

// setMemberDirectory stands for the exchange of advertisements, by which a running voter learns the zones of the others.
func (h *host) setMemberDirectory() {
	directory := &wire.MemberDirectory{}
	for _, other := range h.simulation.hosts {
		directory.Members = append(directory.Members,
			&wire.MemberAddresses{Name: other.name, ClientAddress: other.name, Zone: other.getZoneName()})
	}
	if h.process != nil {
		h.process.post(node.Func(func(n *node.Node) { n.SetMemberDirectory(directory) }))
	}
}

// findParent returns nil unless h is a running gateway with a parent.
func (h *host) findParent() *host {
	if e := h.getEngine(); e != nil && e.subscriber != nil && e.subscriber.Parent() != "" {
		return h.simulation.findHost(e.subscriber.Parent())
	}
	return nil
}

// checkGatewayRecovery is checkRecovery for a gateway.
func (s *simulation) checkGatewayRecovery(h *host) {
	isRemoved := func() bool { return !slices.Contains(s.listServingHosts(), h) }
	s.waitUntilGatewayIsCurrent(h, isRemoved)
	if isRemoved() {
		return
	}
	write, read := s.sendOnce(h, s.newPutRequest(filePaths[0])), s.sendOnce(h, newGetRequest(filePaths[0]))
	s.waitUntil("a gateway that has caught up serves the first copy of a request", func() bool {
		return isRemoved() || write.outcome == clientcore.Succeeded && read.response.GetRevision() != 0
	})
	s.waitUntilGatewayIsCurrent(h, isRemoved)
	if !isRemoved() {
		s.log.checkDigest(h.getEngine())
	}
}

// waitUntilGatewayIsCurrent repeats its requests. A gateway can be ready and still need a snapshot, during which it
// refuses them. It also stores a new configuration only with the first entry after it has learned of it.
func (s *simulation) waitUntilGatewayIsCurrent(h *host, isRemoved func() bool) {
	var write, read *operation
	s.waitUntil("every gateway serves requests and applies the whole log", func() bool {
		if isRemoved() {
			return true
		}
		if !h.isReady() || write != nil && (write.outcome == clientcore.Pending || read.outcome == clientcore.Pending) {
			return false
		}
		position, expected := h.getEngine().machine.Position(), s.log.reference.Position()
		if write != nil && write.outcome == clientcore.Succeeded && read.response.GetRevision() != 0 &&
			bytes.Equal(position.Metadata, expected.Metadata) {
			return position.Index == expected.Index
		}
		write, read = s.sendOnce(h, s.newPutRequest(filePaths[0])), s.sendOnce(h, newGetRequest(filePaths[0]))
		return false
	})
}

func (s *simulation) countReadyRegistrations() (count int) {
	for _, registered := range s.log.reference.GetSubscribers().Subscribers {
		if registered.IsReady && !registered.IsMember {
			count++
		}
	}
	return count
}

// checkTree requires, of a cell without faults, a tree with two levels in which the primary is a parent only if it is
// the only voter.
func (s *simulation) checkTree() {
	s.waitUntil("every gateway is registered as ready", func() bool { return s.countReadyRegistrations() == len(s.gateways) })
	s.waitUntil("the tree has two levels below the backups", func() bool {
		return !slices.ContainsFunc(s.gateways, func(h *host) bool {
			parent := h.findParent()
			if parent != nil && parent.isGateway {
				s.countState(stateRelayAsParent)
				parent = parent.findParent()
			}
			voters := slices.DeleteFunc(slices.Clone(s.log.getMembership().Members), (*peerwire.Member).GetGatewayOnly)
			return parent == nil || parent.isGateway || parent == s.findPrimary() && len(voters) > 1
		})
	})
}

// listTreeFaults returns the faults that apply only to a cell with gateways.
func listTreeFaults() []fault {
	return []fault{
		{"kill of a parent", func(in *injector, _ *host) bool { return in.injectIntoParent((*injector).killProcess) }},
		{
			"pause of a parent",
			func(in *injector, _ *host) bool { return in.injectIntoParent((*injector).pauseProcess) },
		},
		{"partition of a subtree", (*injector).partitionSubtree},
		{"one kind of a subscriber's messages blocked", (*injector).blockTreeMessageKind},
		{"equal divergence of gateways", (*injector).divergeGateways},
		{"slow member", (*injector).slowProcessor},
		{"quick restart of a gateway", (*injector).restartGateway},
	}
}

func (in *injector) drawGateway() *host {
	return drawElement(in.simulation.random, in.simulation.gateways...)
}

func (in *injector) injectIntoParent(inject func(*injector, *host) bool) bool {
	parent := in.drawGateway().findParent()
	return parent != nil && inject(in, parent)
}

// partitionSubtree cuts off a parent together with its children.
func (in *injector) partitionSubtree(*host) bool {
	parent := in.drawGateway().findParent()
	if parent == nil {
		return false
	}
	children := slices.DeleteFunc(slices.Clone(in.simulation.gateways), func(h *host) bool {
		return h.findParent() != parent
	})
	return in.addLinkRule(newPartition(append(children, parent)...))
}

func (in *injector) blockTreeMessageKind(target *host) bool {
	isBlocked := drawElement(in.simulation.random,
		func(m *peerwire.PeerMessage) bool { return m.Subscription != nil },
		func(m *peerwire.PeerMessage) bool { return m.ParentStatus != nil },
		func(m *peerwire.PeerMessage) bool { return m.LogPage != nil },
		func(m *peerwire.PeerMessage) bool { return m.IsForParent },
		func(m *peerwire.PeerMessage) bool { return m.ChecksumReport != nil },
	)
	receivers := in.drawGroup(target, 0.6)
	return in.addLinkRule(&linkRule{matches: func(_, to *host, message *peerwire.PeerMessage) bool {
		return isBlocked(message) && slices.Contains(receivers, to)
	}})
}

func (in *injector) divergeGateways(*host) bool {
	for _, h := range in.simulation.gateways {
		if in.simulation.drawBool(0.7) {
			in.divergeState(h)
		}
	}
	return true
}

// slowProcessor makes each round of target take milliseconds.
func (in *injector) slowProcessor(target *host) bool {
	target.cpu.coreCount = drawElement(in.simulation.random, 0.002, 0.01, 0.05)
	in.scheduleRepair(func() { target.cpu.coreCount = 0 })
	return true
}

// restartGateway lets the answers to one process reach the next.
func (in *injector) restartGateway(*host) bool {
	target := in.drawGateway()
	target.kill()
	target.start()
	return true
}
