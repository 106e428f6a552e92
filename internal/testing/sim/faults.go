package sim

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const maxAddedHostCount = 2

// fault is one kind of fault. inject returns false if it does not apply to target now.
type fault struct {
	name   string
	inject func(in *injector, target *host) bool
}

func (s *simulation) listFaults() []fault {
	faults := []fault{
		{"kill", (*injector).killProcess},
		{"power loss", func(in *injector, target *host) bool { return in.cutPower(in.drawGroup(target, 0.3)) }},
		{"power loss on all replicas", func(in *injector, _ *host) bool { return in.cutPower(s.listAllHosts()) }},
		{"planned stop", (*injector).retireProcess},
		{"pause", (*injector).pauseProcess},
		{"pause that stops the clock", (*injector).pauseMachine},
		{"partition", (*injector).partitionNetwork},
		{"one-way partition", (*injector).partitionOneWay},
		{"one kind of message blocked", (*injector).blockMessageKind},
		{"false crash hint", (*injector).sendFalseCrashHints},
		{"slow disk", (*injector).slowDisk},
		{"stalled disk", (*injector).stallDisk},
		{"write failure", (*injector).failWrite},
		{"empty disk", (*injector).eraseDisk},
		{"copied disk", func(in *injector, target *host) bool { return in.rollBackDisk(target, true) }},
		{"undetectable rollback", func(in *injector, target *host) bool { return in.rollBackDisk(target, false) }},
		{"data loss in a bare majority", (*injector).loseDataInBareMajority},
		{"partition with crash hints", (*injector).partitionWithCrashHints},
		{"diverged state", (*injector).divergeState},
		{"damaged record", (*injector).damageRecord},
		{"transfer", (*injector).transferPrimary},
		{"membership change", (*injector).changeMembership},
		{"client crash or pause", (*injector).interruptClient},
	}
	if len(s.gateways) > 0 {
		return append(faults, listTreeFaults()...)
	}
	return faults
}

func (in *injector) killProcess(target *host) bool {
	target.kill()
	in.scheduleRepair(target.start)
	return true
}

func (in *injector) cutPower(targets []*host) bool {
	for _, target := range targets {
		target.cutPower()
		if in.simulation.drawBool(0.5) {
			target.start()
		} else {
			in.scheduleRepair(target.start)
		}
	}
	return true
}

func (in *injector) retireProcess(target *host) bool {
	s := in.simulation
	if target.process == nil {
		return false
	}
	retiring := target.process
	target.retire(func() { s.schedule(nil, s.drawSkewedDuration(time.Second, 6), target.start) })
	in.repairs = append(in.repairs, func() {
		if target.process == retiring {
			target.kill()
		}
		target.start()
	})
	return true
}

func (in *injector) pauseProcess(target *host) bool {
	if target.process == nil {
		return false
	}
	in.scheduleRepair(in.simulation.pause(&target.process.tasks))
	return true
}

func (in *injector) addLinkRule(rule *linkRule) bool {
	rule.holdsMessages = in.simulation.drawBool(0.3)
	in.scheduleRepair(in.simulation.network.addRule(rule))
	return true
}

func (in *injector) partitionNetwork(target *host) bool {
	side := in.drawGroup(target, 0.2)
	in.simulation.tracef("fault", "side %v", side)
	return in.addLinkRule(newPartition(side...))
}

// partitionWithCrashHints acts as a firewall that resets connections, which starts an election before the primary's timeout
// or master lease ends. If the messages of reads pass, the deposed primary gets replies from its successor's voters.
func (in *injector) partitionWithCrashHints(target *host) bool {
	partition, passesReads := newPartition(target), in.simulation.drawBool(0.7)
	return in.addLinkRule(&linkRule{matches: func(from, to *host, message *peerwire.PeerMessage) bool {
		return partition.matches(from, to, message) && (!passesReads || message.ReadIndexRequest == nil && message.ReadIndexReply == nil)
	}}) && in.sendFalseCrashHints(target)
}

func (in *injector) partitionOneWay(target *host) bool {
	senders, receivers := in.drawGroup(target, 0.2), in.drawGroup(target, 0.7)
	if in.simulation.drawBool(0.5) {
		senders, receivers = receivers, senders
	}
	in.simulation.tracef("fault", "from %v to %v", senders, receivers)
	return in.addLinkRule(&linkRule{matches: func(from, to *host, _ *peerwire.PeerMessage) bool {
		return slices.Contains(senders, from) && slices.Contains(receivers, to)
	}})
}

func (in *injector) blockMessageKind(target *host) bool {
	isBlocked := drawElement(in.simulation.random,
		func(m *peerwire.PeerMessage) bool { return hasRaftType(m, raftpb.MsgApp) },
		func(m *peerwire.PeerMessage) bool { return hasRaftType(m, raftpb.MsgAppResp) },
		func(m *peerwire.PeerMessage) bool { return hasRaftType(m, raftpb.MsgVote, raftpb.MsgTimeoutNow) },
		func(m *peerwire.PeerMessage) bool { return hasRaftType(m, raftpb.MsgVoteResp) },
		func(m *peerwire.PeerMessage) bool { return hasRaftType(m, raftpb.MsgPreVoteResp) },
		func(m *peerwire.PeerMessage) bool { return m.Heartbeat != nil },
		func(m *peerwire.PeerMessage) bool { return m.HeartbeatReply != nil },
		func(m *peerwire.PeerMessage) bool { return m.Status != nil },
		func(m *peerwire.PeerMessage) bool { return m.CommandBatch != nil || m.RelayRequest != nil },
		func(m *peerwire.PeerMessage) bool { return m.ReadIndexReply != nil || m.RelayReply != nil },
	)
	receivers := in.drawGroup(target, 0.6)
	return in.addLinkRule(&linkRule{matches: func(_, to *host, message *peerwire.PeerMessage) bool {
		return isBlocked(message) && slices.Contains(receivers, to)
	}})
}

func (in *injector) sendFalseCrashHints(target *host) bool {
	for _, peer := range in.drawGroup(target, 0.9) {
		peer.reportPeerDown(target)
		if p := peer.process; p != nil {
			p.post(node.Reconnect{Peer: target.name})
		}
	}
	return true
}

func newAdministerRequest(action wire.Administer_Action, name, peerAddress string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{Action: action, Name: name, PeerAddress: peerAddress}}}
}

func newAddRequest(added *host, isGatewayOnly bool) *wire.Request {
	request := newAdministerRequest(wire.Administer_ADD_MEMBER, added.name, added.peers[added.name])
	request.GetAdminister().GatewayOnly = isGatewayOnly
	return request
}

func (in *injector) transferPrimary(target *host) bool {
	s := in.simulation
	if target.process == nil {
		return false
	}
	successor := drawElement(s.random, "", drawElement(s.random, s.hosts...).name)
	s.sendOnce(target, newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, successor, ""))
	return true
}

func (in *injector) changeMembership(target *host) bool {
	s, gateway := in.simulation, in.drawTarget()
	if gateway.process == nil || s.log.cellID == 0 || target.isGateway {
		return false
	}
	switch choice := s.random.IntN(5); {
	case choice < 2 && len(s.hosts) < s.replicaCount+maxAddedHostCount:
		s.addHosts(1)
		target = s.hosts[len(s.hosts)-1]
		target.start()
		fallthrough
	case choice < 4 && slices.Contains(s.removalTargets, target):
		s.sendOnce(gateway, newAddRequest(target, s.drawBool(0.5)))
	case choice < 4 && s.hasIntactMajority(nil, target):
		s.removalTargets = append(s.removalTargets, target)
		s.sendOnce(gateway, newAdministerRequest(wire.Administer_REMOVE_MEMBER, target.name, ""))
	default: // A host answers on every port.
		address := fmt.Sprintf("%s:%d", target.name, 7602+s.random.IntN(100))
		s.sendOnce(gateway, newAdministerRequest(wire.Administer_REPLACE_MEMBER, target.name, address))
	}
	return true
}

func (in *injector) interruptClient(*host) bool {
	s := in.simulation
	index := s.random.IntN(len(in.workloads))
	if target := in.workloads[index]; s.drawBool(0.5) {
		in.scheduleRepair(s.pause(&target.tasks))
	} else {
		target.crash()
		in.workloads[index] = s.startWorkload(target.thinkTime)
	}
	return true
}
