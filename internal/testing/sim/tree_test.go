package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const stateParentChanged = "the parent has changed"

// treeScenarios check the delays of the tree. They fail with any one of their defects.
var treeScenarios = []flowScenario{
	{"crashed parent", runParentFault((*host).kill, 10*time.Millisecond), nil},
	{"silent parent", runParentFault((*host).cutPower, 60*time.Millisecond), nil},
	{"parent with a stalled applier", runParentFault(stallApplier, 60*time.Millisecond), nil},
	{"confirmation by another candidate", runConfirmationByAnotherCandidate, nil},
	{"change of parent during a request", runChangeOfParentDuringARequest, nil},
	{"reconnection above the parent", runLossAboveTheParent, []defect.Name{defect.KeepRouteEpoch}},
	{"balance during kills", runBalanceDuringKills, nil},
	{"balance in zones", runBalanceInZones, nil},
	{"parent with half its processor", runSlowParent((*simulation).stealProcessor), nil},
	{"parent with a slow link", runSlowParent((*simulation).delayMessages), nil},
	{"equally slow parents", runEquallySlowParents, nil},
	{"silent primary", runSilentPrimary, nil},
	{"subtree without a route", runCutOffSubtree, []defect.Name{defect.KeepStatusOfSilentParent}},
	{"backlog of a gateway", runGatewayBacklog, []defect.Name{defect.IgnoreChildBacklog}},
	{"vanished gateway during kills", runVanishedGateway, nil},
	{"slow child", runSlowChild, nil},
	{"snapshot during kills", runSnapshotDuringKills, nil},
	{"renewals through an empty gateway", runRenewalsThroughAnEmptyGateway, nil},
}

func TestTree(t *testing.T) {
	for _, scenario := range treeScenarios {
		t.Run(scenario.name, func(t *testing.T) { requireScenario(t, scenario.run) })
	}
}

// newTreeSettings keeps the order of messages, as the transport does.
func newTreeSettings(voterCount int) settings {
	chosen := newSettings(voterCount)
	chosen.keepsMessageOrder = true
	return chosen
}

// startTree returns a gateway whose parent is a relay, once all candidates have recovered from their start.
func (s *simulation) startTree(chosen settings, gatewayCount int) (leaf *host) {
	s.startHealthyCell(chosen)
	s.addGateways(gatewayCount)
	s.waitUntilHealthy()
	s.runFor(2 * time.Second)
	index := slices.IndexFunc(s.gateways, func(h *host) bool { return h.findParent().isGateway })
	s.requireTrue(index >= 0, "a gateway has a relay as its parent")
	return s.gateways[index]
}

// startSteadyWrites makes the log advance every few milliseconds, until the returned function is called.
func (s *simulation) startSteadyWrites(through *host) (stop func()) {
	var tasks taskGroup
	var write func()
	write = func() {
		if through.process != nil {
			s.sendOnce(through, s.newPutRequest(filePaths[1]))
		}
		s.schedule(&tasks, 5*time.Millisecond, write)
	}
	write()
	return func() { tasks.hasEnded = true }
}

// measureWriteAndRead returns the time until both have succeeded.
func (s *simulation) measureWriteAndRead(through *host) time.Duration {
	startedAt := s.now
	write, read := s.sendOnce(through, s.newPutRequest(filePaths[0])), s.sendOnce(through, newGetRequest(filePaths[1]))
	s.stopWhen("the write and the read succeed", func() bool {
		return write.outcome == clientcore.Succeeded && read.response.GetRevision() != 0
	})
	return s.now - startedAt
}

func stallApplier(h *host) { h.simulation.schedule(nil, time.Second, h.simulation.pause(&h.applier)) }

// runParentFault injects a fault into the voter above a leaf, and then into the leaf's relay.
func runParentFault(inject func(*host), maxLatency time.Duration) func(*simulation) {
	return func(s *simulation) {
		leaf := s.startTree(newTreeSettings(5), 14)
		s.addClientWithSession(wire.DefaultSessionLease)
		extensionCount, stopWrites := s.result.Coverage[stateLeasesExtended], s.startSteadyWrites(s.findPrimary())
		findVoter := func() *host { return leaf.findParent().findParent() }
		for _, findTarget := range []func() *host{findVoter, leaf.findParent} {
			s.runFor(2 * time.Second)
			target := findTarget()
			inject(target)
			s.requireWithin(maxLatency, s.measureWriteAndRead(leaf), "the latency after the fault of "+target.name)
			target.start()
			s.waitUntilHealthy()
		}
		stopWrites()
		s.requireTrue(s.result.Coverage[stateLeasesExtended] == extensionCount, "no lease is extended")
		s.checkRecovery()
	}
}

func runConfirmationByAnotherCandidate(s *simulation) {
	relay := s.startTree(newTreeSettings(3), 8).findParent()
	stallApplier(relay.findParent())
	write := s.sendOnce(relay, s.newPutRequest(filePaths[0]))
	s.runFor(25 * time.Millisecond)
	s.requireTrue(write.outcome == clientcore.Succeeded, "the write succeeds before the parent counts as late")
}

// The read index and the entry are still on their way when the gateway changes its parent, and the new one sends none.
func runChangeOfParentDuringARequest(s *simulation) {
	leaf := s.startTree(newTreeSettings(3), 8)
	former := leaf.findParent()
	isAnswer := func(message *peerwire.PeerMessage) bool {
		return message.ReadIndexReply != nil || message.LogPage != nil
	}
	s.network.addRule(&linkRule{matches: func(from, to *host, message *peerwire.PeerMessage) bool {
		return to == leaf && from != former && isAnswer(message)
	}})
	s.network.addRule(&linkRule{delay: 25 * time.Millisecond, matches: func(_, to *host, m *peerwire.PeerMessage) bool {
		return to == leaf && isAnswer(m)
	}})
	s.schedule(nil, 5*time.Millisecond, func() { leaf.process.post(node.PeerDown{Peer: former.name}) })
	s.requireWithin(45*time.Millisecond, s.measureWriteAndRead(leaf), "the latency")
	s.requireTrue(leaf.findParent() != former, "the parent has changed")
}

// The leaf learns only from the route epoch that its command was lost two levels above it.
func runLossAboveTheParent(s *simulation) {
	leaf := s.startTree(newTreeSettings(3), 8)
	s.requireSuccess(s.sendOnce(leaf, s.newPutRequest(filePaths[1])))
	backup := leaf.findParent().findParent()
	stop := s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.CommandBatch != nil }, backup)
	s.schedule(nil, 5*time.Millisecond, func() {
		stop()
		backup.process.post(node.Reconnect{Peer: s.findPrimary().name})
	})
	s.requireWithin(15*time.Millisecond, s.measureWriteAndRead(leaf), "the latency")
}

func runSilentPrimary(s *simulation) {
	s.startTree(newTreeSettings(5), 14)
	s.startSteadyWrites(s.gateways[0])
	s.runFor(time.Second)
	changeCount, childCountByParent := s.result.Coverage[stateParentChanged], s.countChildrenByParent()
	s.findPrimary().cutPower()
	s.runFor(2 * time.Second)
	s.requireTrue(s.findPrimary() != nil, "a primary is elected")
	s.requireTrue(s.result.Coverage[stateParentChanged] == changeCount+childCountByParent[s.findPrimary()],
		"only the children of the new primary have changed their parent")
	s.checkTree()
}

func runCutOffSubtree(s *simulation) {
	leaf := s.startTree(newTreeSettings(3), 8)
	heal := s.network.addRule(newPartition(s.gateways...))
	s.runFor(500 * time.Millisecond)
	s.requireTrue(!leaf.process.node.Gateway().GetHello().Status.Serving, "the leaf reports the outage")
	heal()
	s.checkRecovery()
}

// The paused client stands for one whose connection waits in the backlog of a gateway.
func runGatewayBacklog(s *simulation) {
	s.startTree(newTreeSettings(3), 8)
	runWithBacklog := func(gatewayCount int, duration time.Duration) {
		const reportInterval = 100 * time.Millisecond
		for range duration / reportInterval {
			for _, h := range s.gateways[:gatewayCount] {
				h.process.post(node.Func((*node.Node).ReportConnectionBacklog))
			}
			s.runFor(reportInterval)
		}
	}
	c := s.addClientWithSession(wire.DefaultSessionLease)
	s.pause(&c.tasks)
	runWithBacklog(4, wire.DefaultSessionLease+time.Second)
	s.requireTrue(s.model.findSession(c.session.id) == nil, "a backlog of half the gateways delays no expiry")

	c = s.addClientWithSession(wire.DefaultSessionLease)
	s.pause(&c.tasks)
	runWithBacklog(5, 2*wire.DefaultSessionLease)
	s.requireTrue(s.model.findSession(c.session.id) != nil, "the session has outlasted two leases")
	s.runFor(wire.DefaultSessionLease)
	s.requireTrue(s.model.findSession(c.session.id) == nil, "the session expires after the backlog")
}

// No session keeps the lease clock running, and no primary lasts as long as a registration.
func runVanishedGateway(s *simulation) {
	relay := s.startTree(newTreeSettings(3), 8).findParent()
	version := s.log.reference.GetSubscribers().Version
	relay.cutPower()
	for range 10 {
		s.runFor(3 * time.Second)
		primary := s.findPrimary()
		primary.kill()
		primary.start()
	}
	s.requireTrue(s.log.reference.GetSubscribers().Version == version+1, "one registration has changed")
	for _, h := range s.gateways {
		if h != relay {
			directory := h.process.node.Gateway().GetHello().MemberDirectory
			s.requireTrue(len(directory.Members) == 3+7 && directory.FindMember(relay.name) == nil,
				"the clients of "+h.name+" learn of the other members only")
		}
	}
	relay.start()
	s.checkTree()
}

// A child that stores nothing gets one window of entries, and holds back neither its siblings nor the truncation.
func runSlowChild(s *simulation) {
	const fileBytes, fileCount, maxSentBytes = 64 << 10, 150, 6 << 20
	chosen := newTreeSettings(3)
	chosen.flushInterval, chosen.logRetentionBytes = 100*time.Millisecond, 0
	slow := s.startTree(chosen, 8)
	parent, resume, sentBytes := slow.findParent(), s.pause(&slow.logWriter), 0
	s.network.observe = func(_, to *host, message *peerwire.PeerMessage, sizeBytes int) {
		if to == slow && message.LogPage != nil {
			sentBytes += sizeBytes
		}
	}
	for range fileCount {
		put := s.newPutRequest(filePaths[1])
		put.GetTransaction().Operations[0].Content = make([]byte, fileBytes)
		s.sendOnce(parent, put)
		s.requireWithin(10*time.Millisecond, s.measureWriteAndRead(parent), "the latency of the parent")
	}
	s.requireTrue(sentBytes <= maxSentBytes, fmt.Sprintf("the child gets at most one window, not %d bytes", sentBytes))
	s.runFor(500 * time.Millisecond)
	s.requireTrue(parent.disk.log.FirstIndex() > slow.disk.log.LastIndex()+1, "the parent has truncated its log")
	resume()
	s.checkRecovery()
}

// The transfer outlasts many terms and the whole retained log.
func runSnapshotDuringKills(s *simulation) {
	chosen := newTreeSettings(5)
	chosen.flushInterval, chosen.logRetentionBytes = 100*time.Millisecond, 16<<10
	s.startTree(chosen, 14)
	s.startSteadyWrites(s.gateways[0])
	s.minSnapshotTransferTime = 5 * time.Second
	transferCount, added := s.result.Coverage[stateSnapshotFromGateway], s.addGateways(1)[0]
	for range 6 {
		s.runFor(time.Second)
		primary := s.findPrimary()
		primary.kill()
		primary.start()
	}
	s.runFor(time.Second)
	s.requireTrue(added.isReady(), "the new gateway is ready")
	s.requireTrue(s.result.Coverage[stateSnapshotFromGateway] == transferCount+1, "a gateway has sent one snapshot")
}

func runRenewalsThroughAnEmptyGateway(s *simulation) {
	leaf := s.startTree(newTreeSettings(3), 8)
	c := s.addClient()
	c.endpoints = []*host{leaf}
	c.createSession(2*time.Second, func() {})
	s.waitUntil("a session is created", func() bool { return c.session != nil })
	s.minSnapshotTransferTime = 10 * time.Second
	leaf.kill()
	leaf.replaceDisk(newDisk())
	leaf.start()
	s.runFor(8 * time.Second)
	s.requireNever(stateJeopardy)
	for _, request := range []*wire.Request{newGetRequest(filePaths[0]), s.newPutRequest(filePaths[0])} {
		op := s.sendOnce(leaf, request)
		s.runFor(10 * time.Millisecond)
		s.requireTrue(op.outcome == clientcore.NotExecuted, "the empty gateway refuses a read and a write at once")
	}
	s.requireSuccess(s.sendOnce(leaf, newCloseRequest(c.session.id)))
	s.requireTrue(!leaf.isReady(), "the gateway is still empty")
}
