package sim

import (
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

const (
	maxTakeoverTime   = wire.DefaultSessionLease + 2*time.Second
	fullLinksScenario = "kills on full links"
)

var flowSeedCount = flag.Uint64("sim.flow-count", 1, "number of seeds of each scenario of TestFlowControl")

// flowScenario is a load that collapses with any one of defects.
type flowScenario struct {
	name    string
	run     func(*simulation)
	defects []defect.Name
}

var flowScenarios = []flowScenario{
	{"paused primaries", runPausesBehindAPacketLimit, []defect.Name{defect.OmitSendInterval}},
	{"killed primaries", runKillsBehindAPacketLimit, nil},
	{fullLinksScenario, runKillsOnFullLinks, nil},
	{"election of a voter with a short log", runElectionOfAVoterWithAShortLog, nil},
	{"election of a busy voter", runElectionOfABusyVoter, nil},
	{"clients gathered on two voters", runKillsWithGatheredClients, []defect.Name{defect.OmitReferrals}},
	{"stalled links", runStallOfAllLinks, nil},
	{"clients with bad links", runClientsWithBadLinks, nil},
	{"repeated stalls of a link", runRepeatedStallsOfALink, nil},
	{"steady fleet", runSteadyFleet, nil},
	{"tenfold load", runTenfoldLoad, []defect.Name{defect.SplitReplyBatch}},
	{"overload through gateways", runOverloadThroughGateways, nil},
	{"write backlog of a fleet", runWriteBacklogOfAFleet, nil},
	{"stalls of all appliers", runStallsOfAllAppliers, nil},
	{"large transactions", runLogOverload(largeTransactions, 0), nil},
	{"slow links", runLogOverload(smallWrites, 0), []defect.Name{defect.OmitLogBudget}},
	{"large transactions in a tree", runLogOverload(largeTransactions, 6), []defect.Name{defect.AdmitResentCommands}},
	{"slow links in a tree", runLogOverload(smallWrites, 6), nil},
	{"slow backup", runSlowMember(0), nil},
	{"slow primary with clients", runSlowPrimaryWithClients, nil},
	{"slow gateway", runSlowMember(4), []defect.Name{defect.OmitShedding}},
	{"stalls of one applier", runStallsOfOneApplier, []defect.Name{defect.OmitEarlyHedges}},
	{"uniformly slow gateways", runUniformlySlowMembers, nil},
	{"mass release", runMassRelease, []defect.Name{defect.IgnoreCredit, defect.QueueRenewalsWithReleases}},
	{"mass expiry with slow gateways", runMassExpiryWithSlowGateways, []defect.Name{defect.OmitBulkPause}},
	{"mass expiry with slow voters", runMassExpiryWithSlowVoters, nil},
	{"slow uplink", runSlowUplink, []defect.Name{defect.OmitClientWindow}},
	{"write flood of one principal", runFloodOfOnePrincipal(wire.ClassMutation), []defect.Name{defect.OmitPrincipalShares}},
	{"read flood of one principal", runFloodOfOnePrincipal(wire.ClassRead), nil},
	{"large reads", runLargeReads, []defect.Name{defect.QueueWritesBehindReads}},
	{"large relayed reads", runLargeRelayedReads, nil},
	{"reads after an outage", runReadsAfterAnOutage, []defect.Name{defect.PaceAfterLateReply}},
	{"pause with little CPU", runPauseWithLittleCPU(false), nil},
	{"pause with little CPU and TLS", runPauseWithLittleCPU(true), []defect.Name{defect.AdmitAllConnections}},
	{"restart with little CPU and TLS", runRestartWithLittleCPU, []defect.Name{defect.IgnoreConnectionBacklog}},
}

func TestFlowControl(t *testing.T) {
	if testing.Short() || flag.Lookup("test.run").Value.String() == "" {
		t.Skip("it needs -run TestFlowControl, because the package would exceed the default timeout on two cores")
	}
	for _, scenario := range flowScenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			run := func(seed uint64, trace io.Writer) Result { return runScenario(seed, trace, scenario.run) }
			highP99Count := 0
			runSeeds(*flowSeedCount, run, func(seed uint64, result Result) bool {
				if result.Violation != nil {
					t.Errorf("seed %d: %v", seed, result.Violation)
				}
				highP99Count += result.Coverage[stateHighP99]
				return true
			})
			// Some seeds meet the p99, so one seed cannot show that the issue is fixed.
			if scenario.name == fullLinksScenario && *flowSeedCount > 1 {
				knownissue.ExpectFailure(t, "known-4", highP99Count == 0)
			}
		})
	}
}

func (s *simulation) startHealthyCell(chosen settings) {
	s.startCell(chosen)
	s.waitUntilHealthy()
}

func (s *simulation) requireNever(state string) {
	s.requireTrue(s.result.Coverage[state] == 0, fmt.Sprintf("%q never occurs", state))
}

func (s *simulation) requireWithin(limit, actual time.Duration, subject string) {
	s.tracef("measure", "%s is %v", subject, actual)
	s.requireTrue(actual <= limit, fmt.Sprintf("%s is at most %v, not %v", subject, limit, actual))
}

// startTakeover crashes the holder of a lock for which waiter is queued, and checks the grant after maxTakeoverTime.
func (s *simulation) startTakeover(waiter *client) {
	holder := s.addClientWithSession(wire.DefaultSessionLease)
	for _, c := range []*client{holder, waiter} {
		s.requireSuccess(c.startSessionCall(newAcquireRequest(c.session.id, lockPaths[0], true), progressTimeout, func(*operation) {}))
	}
	wait := waiter.startCall(newWaitRequest(waiter.session.id, lockPaths[0]), unlimitedTimeout, func(op *operation) {
		s.tracef("measure", "the takeover took %v", s.now-op.invokedAt)
	})
	holder.crash()
	s.schedule(nil, maxTakeoverTime, func() { s.requireTrue(wait.response.GetAcquire() != nil, "the waiter has taken the lock over") })
}

// The pauses leave two gateways, whose links are too slow for the clients even without a fault.
func runPausesBehindAPacketLimit(s *simulation) {
	s.startHealthyCell(newFleetSettings(9000, 300))
	f := s.startFleet(workerInterval)
	s.startTakeover(f.clients[0])
	for range 2 {
		s.runFor(time.Second)
		s.schedule(nil, 10*time.Second, s.pause(&s.findPrimary().process.tasks))
		f.measure(5 * time.Second)
	}
	f.measure(7 * time.Second)
	for _, h := range s.hosts {
		h.link.packetsPerSecond *= 5
	}
	f.measure(4 * time.Second)
	_, p99 := f.measure(time.Second / 2)
	s.requireWithin(100*time.Millisecond, p99, "the p99 once the links are fast enough")
	s.requireNever(stateJeopardy)
}

func runTenfoldLoad(s *simulation) {
	s.startHealthyCell(newFleetSettings(14000, 200))
	f := s.startFleet(workerInterval)
	s.startTakeover(f.clients[0])
	f.meanInterval /= 10
	completedCount, _ := f.measure(maxTakeoverTime)
	offeredCount := len(f.clients) * int(maxTakeoverTime/f.meanInterval)
	s.requireTrue(10*completedCount >= 9*offeredCount, fmt.Sprintf("90%% of %d operations complete, not %d", offeredCount, completedCount))
	f.meanInterval = workerInterval
	f.measure(5 * time.Second)
	_, p99 := f.measure(time.Second)
	s.requireWithin(100*time.Millisecond, p99, "the p99 after the overload")
}

// Each client has a backlog of releases and writes that takes longer than a lease.
func runMassRelease(s *simulation) {
	chosen := newFleetSettings(9000, referenceWorkerCount)
	chosen.writeLatency, chosen.gatewayLimits.MaxBytesInFlight = 20*time.Millisecond, 128<<10
	s.startHealthyCell(chosen)
	clients := []*client{s.addClientWithSession(wire.DefaultSessionLease), s.addClientWithSession(wire.DefaultSessionLease)}
	s.startTakeover(clients[0])
	var last *operation
	for _, c := range clients {
		for range 1000 {
			c.startSessionCall(s.newPutRequest(filePaths[0]), unlimitedTimeout, func(*operation) {})
			last = c.startSessionCall(newReleaseRequest(c.session.id, lockPaths[1], 1), unlimitedTimeout, func(*operation) {})
		}
	}
	s.runFor(maxTakeoverTime)
	s.requireNever(stateOverloaded)
	s.requireNever(stateJeopardy)
	s.requireTrue(last.response == nil, "the backlog has lasted")
}

// The backlog is in the client's socket, where no gateway can see it.
func runSlowUplink(s *simulation) {
	s.startHealthyCell(newFleetSettings(9000, referenceWorkerCount))
	c := s.addClientWithSession(wire.DefaultSessionLease)
	c.link.linkLimit = linkLimit{packetsPerSecond: 100, maxQueueDelay: 200 * time.Millisecond}
	for range 10_000 {
		request := s.newPutRequest(filePaths[0])
		request.GetTransaction().Operations[0].Content = make([]byte, packetBytes)
		c.startSessionCall(request, unlimitedTimeout, func(*operation) {})
		s.runFor(2 * time.Millisecond)
		s.requireNever(stateJeopardy)
	}
}

func runLargeReads(s *simulation) {
	const packetsPerSecond, duration = 9000, 3 * time.Second
	s.startHealthyCell(newFleetSettings(packetsPerSecond, referenceWorkerCount))
	c, put, readCount := s.addClientWithSession(wire.DefaultSessionLease), s.newPutRequest(filePaths[1]), 0
	put.GetTransaction().Operations[0].Content = make([]byte, wire.MaxFileSizeBytes)
	s.requireSuccess(c.startSessionCall(put, progressTimeout, func(*operation) {}))
	var startRead func(*operation)
	startRead = func(*operation) {
		readCount++
		c.startCall(newGetRequest(filePaths[1]), unlimitedTimeout, startRead)
	}
	for range 100 {
		startRead(nil)
	}
	s.runFor(duration) // The first reads precede the credit that has their size.
	startedAt, startCount := s.now, readCount
	for s.now < startedAt+duration {
		write := c.startSessionCall(s.newPutRequest(filePaths[0]), progressTimeout, func(*operation) {})
		s.requireSuccess(write)
		s.requireWithin(400*time.Millisecond, s.now-write.invokedAt, "the latency of a small write")
	}
	linkCapacity := int((s.now - startedAt).Seconds() * packetsPerSecond * packetBytes / wire.MaxFileSizeBytes)
	s.tracef("measure", "%d reads of %d", readCount-startCount, linkCapacity)
	s.requireTrue(10*(readCount-startCount) >= 8*linkCapacity, fmt.Sprintf("80%% of %d reads complete, not %d", linkCapacity, readCount-startCount))
}

func runReadsAfterAnOutage(s *simulation) {
	s.startHealthyCell(newFleetSettings(9000, referenceWorkerCount))
	c := s.addClient()
	measureRead := func() time.Duration {
		read := c.startCall(newGetRequest(filePaths[0]), progressTimeout, func(*operation) {})
		s.stopWhen("the read completes", func() bool { return read.response != nil })
		return s.now - read.invokedAt
	}
	measureRead()
	for _, h := range s.hosts {
		s.schedule(nil, 4*time.Second, s.pause(&h.process.tasks))
	}
	measureRead()
	s.runFor(10 * time.Second)
	for range 5 {
		s.requireWithin(8*s.linkLatency, measureRead(), "the latency of a read")
	}
}
