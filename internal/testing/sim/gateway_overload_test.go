package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// The primary's link carries a third of the offered writes, because it sends each entry to ten members.
func runOverloadThroughGateways(s *simulation) {
	const packetsPerSecond, writeBytes, writeCount = 9000, 8 << 10, 1000
	s.startHealthyCell(newFleetSettings(packetsPerSecond, referenceWorkerCount))
	gateways := s.addGatewayOnlyMembers(6)
	var clients []*client
	for range 20 {
		c := s.addClient()
		c.endpoints, clients = gateways, append(clients, c)
		c.createSession(wire.DefaultSessionLease, func() {})
	}
	s.runFor(2 * time.Second)
	completedCount := 0
	countCompletion := func(op *operation) {
		s.requireTrue(op.response != nil && !op.response.Error.GetCode().IsRetryable(), "each operation has a result")
		completedCount++
	}
	for index := range writeCount {
		c, put := clients[index%len(clients)], s.newPutRequest(filePaths[0])
		put.GetTransaction().Operations[0].Content = make([]byte, writeBytes)
		c.startSessionCall(put, unlimitedTimeout, countCompletion)
		c.startCall(newGetRequest(filePaths[0]), unlimitedTimeout, countCompletion)
		s.runFor(2 * time.Millisecond)
	}
	s.stopWhen("the cell has a primary", func() bool { return s.findPrimary() != nil })
	primary := s.findPrimary()
	primary.kill()
	s.schedule(nil, time.Second, primary.start)
	transferTime := time.Duration(len(s.hosts)-1) * writeCount * writeBytes * time.Second / (packetsPerSecond * packetBytes)
	s.runFor(3 * transferTime)
	s.requireTrue(completedCount == 2*writeCount, fmt.Sprintf("%d operations complete, not %d", 2*writeCount, completedCount))
	s.requireNever(stateJeopardy)
}

// The links could carry the renewals of the reference fleet, but not its other requests.
func TestSessionsStaySafeOnLinksThatSuddenlyFill(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario is long, and runs on one goroutine")
	}
	var violation *Violation
	for seed := uint64(1); seed <= 8 && violation == nil; seed++ {
		violation = runScenario(seed, nil, func(s *simulation) {
			s.startHealthyCell(newFleetSettings(45_000, 150))
			f := s.startFleet(workerInterval)
			for _, h := range s.hosts {
				h.link.packetsPerSecond = 3000
			}
			s.schedule(nil, 10*time.Second, s.pause(&s.findPrimary().process.tasks))
			f.measure(20 * time.Second)
		}).Violation
	}
	knownissue.ExpectFailure(t, "known-4", violation == nil)
	require.Contains(t, fmt.Sprint(violation), stateJeopardy)
}

// Many clients send twice the writes that the primary's link carries. Every gateway is equally late, so a hedge would
// only put a second copy into the log.
func runWriteBacklogOfAFleet(s *simulation) {
	const clientCount, duration = 200, 4 * time.Second
	s.startOverloadCell(smallWrites)
	var clients []*client
	for range clientCount {
		c := s.addClient()
		clients = append(clients, c)
		s.schedule(nil, s.drawDuration(0, time.Second), func() { c.createSession(wire.DefaultSessionLease, func() {}) })
	}
	s.runFor(2 * time.Second)
	startedAt, writeCount, completedCount := s.now, smallWrites.writesPerSecond*int(duration/time.Second), 0
	for index := range writeCount {
		s.schedule(nil, s.drawDuration(0, duration), func() {
			put := s.newPutRequest(filePaths[0])
			put.GetTransaction().Operations[0].Content = make([]byte, smallWrites.fileBytes)
			clients[index%clientCount].startSessionCall(put, unlimitedTimeout, func(*operation) { completedCount++ })
		})
	}
	s.stopWhen("the backlog ends", func() bool { return completedCount == writeCount })
	hedgeCount := s.result.Coverage[stateHedged]
	s.tracef("measure", "%d writes took %v, with %d hedges", writeCount, s.now-startedAt, hedgeCount)
	s.requireTrue(20*hedgeCount <= writeCount, fmt.Sprintf("5%% of %d writes are hedged, not %d", writeCount, hedgeCount))
	s.requireNever(stateJeopardy)
}

// Each gateway has a thirtieth of its clients and of its memory at ten times the reference rates. Its applier stalls
// whatever the load, so a smaller window would only add a wait in the clients.
func runStallsOfAllAppliers(s *simulation) {
	const stallTime, runTime, duration = 450 * time.Millisecond, 2 * time.Millisecond, 3 * time.Second
	chosen := newTreeSettings(5)
	chosen.linkLatency, chosen.cachesWholeLog, chosen.keepsMessageOrder = time.Millisecond, true, true
	chosen.clientWeight, chosen.gatewayLimits.MaxBytesInFlight = referenceWorkerCount/60, 128<<20/30
	s.startHealthyCell(chosen)
	s.clientEndpoints = s.addGateways(3)
	s.waitUntilHealthy()
	f := s.startFleet(workerInterval / 10)
	f.measure(time.Second)
	for delay := time.Duration(0); delay < duration; delay += stallTime + runTime {
		for _, h := range s.gateways {
			s.schedule(nil, delay, func() { s.schedule(nil, stallTime, s.pause(&h.applier)) })
		}
	}
	_, p99 := f.measure(duration + time.Second)
	s.requireWithin(stallTime*3/2, p99, "the p99")
}
