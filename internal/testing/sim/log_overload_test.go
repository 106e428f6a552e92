package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// logOverload describes writes that exceed what a cell of five voters can replicate or apply.
type logOverload struct {
	// The clients use only the gateways, or the voters if gatewayCount is 0.
	gatewayCount int
	usesLearners bool
	linkMbit     int
	// writeLatency and linkLatency are 1 ms if they are 0.
	writeLatency, linkLatency, requestTime time.Duration
	// Each write has fileCount files of fileBytes.
	fileCount, fileBytes int
	// writerCount callers each repeat one write at a time. writesPerSecond further writes arrive in an open loop.
	writerCount, writesPerSecond int
	duration                     time.Duration
	// Unless they are 0, every process, and the appliers of all but two voters, stall for a third of the time,
	// in stalls of these mean durations.
	processStallTime, applierStallTime time.Duration
	// primaryStallTime, unless it is 0, is the argument of slowPrimary for the second half of the load.
	primaryStallTime time.Duration
}

type overloadResult struct {
	// bytesPerSecond counts the content of the writes that have succeeded.
	bytesPerSecond float64
	// The latencies are those of a probe's small writes and releases.
	maxWriteLatency, maxReleaseLatency, medianWriteLatency time.Duration
	// loadP99 is that of the writes of the load.
	loadP99 time.Duration
	// backlogTime is from the end of the load to its last result, and recoveredLatency that of a write 2 s later.
	backlogTime, recoveredLatency              time.Duration
	unknownCount, jeopardyCount, electionCount int
	parentChangeCount                          int
}

// writeLoad sends single copies of writes to endpoints in turn, as HTTP callers do.
type writeLoad struct {
	logOverload
	simulation                                            *simulation
	endpoints                                             []*host
	endsAt                                                time.Duration
	sentCount, pendingCount, succeededCount, unknownCount int
	latencies                                             []time.Duration
}

func (l *writeLoad) sendWrite(endpoint *host, done func()) {
	s := l.simulation
	if s.now >= l.endsAt {
		return
	}
	var operations []*wire.FileOperation
	for index := range l.fileCount {
		put := s.newPutOperation(fmt.Sprint("/bulk/", index))
		put.Content = append(put.Content, make([]byte, l.fileBytes-len(put.Content))...)
		operations = append(operations, put)
	}
	op := s.model.beginOperation(newTransactionRequest(operations...))
	l.pendingCount++
	endpoint.process.submit(op.request, func(response *wire.Response) {
		outcome, delay := clientcore.Succeeded, s.linkLatency
		switch {
		case response.Error.GetCode() == wire.Code_OUTCOME_UNKNOWN:
			outcome = clientcore.Unknown
			l.unknownCount++
		case response.Error != nil:
			outcome, delay = clientcore.NotExecuted, 100*time.Millisecond
		case s.now < l.endsAt:
			l.succeededCount++
		}
		l.pendingCount, l.latencies = l.pendingCount-1, append(l.latencies, s.now-op.invokedAt)
		s.schedule(nil, delay, func() {
			s.model.finishOperation(op, outcome, response)
			done()
		})
	})
}

func (l *writeLoad) chooseEndpoint() *host {
	l.sentCount++
	return l.endpoints[l.sentCount%len(l.endpoints)]
}

func (l *writeLoad) start() {
	s := l.simulation
	l.endsAt = s.now + l.duration
	for range l.writerCount {
		endpoint := l.chooseEndpoint()
		var repeat func()
		repeat = func() { l.sendWrite(endpoint, repeat) }
		repeat()
	}
	for range l.writesPerSecond * int(l.duration/time.Millisecond) / 1000 {
		s.schedule(nil, s.drawDuration(0, l.duration), func() { l.sendWrite(l.chooseEndpoint(), func() {}) })
	}
}

// repeatStalls pauses tasks for a third of the time until endsAt.
func (s *simulation) repeatStalls(tasks *taskGroup, meanStallTime, endsAt time.Duration) {
	if meanStallTime == 0 || s.now >= endsAt {
		return
	}
	s.schedule(nil, s.drawDuration(0, 4*meanStallTime), func() {
		resume := s.pause(tasks)
		s.schedule(nil, s.drawDuration(0, 2*meanStallTime), func() {
			resume()
			s.repeatStalls(tasks, meanStallTime, endsAt)
		})
	})
}

// slowPrimary delays every sync and stalls the primary's process until endsAt, as a host that loses half its time does.
func (s *simulation) slowPrimary(stallTime, endsAt time.Duration) {
	if stallTime == 0 {
		return
	}
	writeLatency := s.writeLatency
	s.writeLatency = 4 * stallTime
	s.schedule(nil, endsAt-s.now, func() { s.writeLatency = writeLatency })
	s.repeatStalls(&s.findPrimary().process.tasks, stallTime, endsAt)
}

func (s *simulation) startOverloadCell(load logOverload) (endpoints []*host) {
	chosen := newTreeSettings(5)
	chosen.linkLatency = max(load.linkLatency, time.Millisecond)
	chosen.writeLatency, chosen.requestTime = max(load.writeLatency, time.Millisecond), load.requestTime
	chosen.cachesWholeLog, chosen.keepsMessageOrder, chosen.zoneCount = true, true, 3
	chosen.replicaLink = linkLimit{
		packetsPerSecond: load.linkMbit * 1_000_000 / 8 / packetBytes, limitsBytes: true,
		maxQueueDelay: 100 * time.Millisecond,
	}
	s.startHealthyCell(chosen)
	switch {
	case load.gatewayCount == 0:
		primary := s.findPrimary()
		s.clientEndpoints = slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == primary })
	case load.usesLearners:
		s.clientEndpoints = s.addGatewayOnlyMembers(load.gatewayCount)
	default:
		s.clientEndpoints = s.addGateways(load.gatewayCount)
		s.waitUntilHealthy()
	}
	return s.clientEndpoints
}

func (s *simulation) measureLogOverload(load logOverload) (result overloadResult) {
	const probeCount, probeInterval = 6, 50 * time.Millisecond
	writes := &writeLoad{logOverload: load, simulation: s, endpoints: s.startOverloadCell(load)}
	var probes []*client
	for range probeCount {
		probes = append(probes, s.addClientWithSession(wire.DefaultSessionLease))
	}
	s.runFor(time.Second)
	electionCount, parentChangeCount := s.result.Coverage["became primary"], s.result.Coverage[stateParentChanged]

	writes.start()
	s.schedule(nil, load.duration/2, func() { s.slowPrimary(load.primaryStallTime, writes.endsAt) })
	for index, h := range slices.Concat(s.hosts, s.gateways) {
		s.repeatStalls(&h.process.tasks, load.processStallTime, writes.endsAt)
		if index < 3 || h.isGateway {
			s.repeatStalls(&h.applier, load.applierStallTime, writes.endsAt)
		}
	}
	var smallLatencies []time.Duration
	for number := 0; s.now < writes.endsAt; number++ {
		c := probes[number%probeCount]
		if c.session != nil && s.now > writes.endsAt-load.duration*3/4 {
			c.startSessionCall(s.newPutRequest(filePaths[0]), unlimitedTimeout, func(op *operation) {
				smallLatencies = append(smallLatencies, s.now-op.invokedAt)
			})
			c.startSessionCall(newReleaseRequest(c.session.id, lockPaths[0], 1), unlimitedTimeout, func(op *operation) {
				result.maxReleaseLatency = max(result.maxReleaseLatency, s.now-op.invokedAt)
			})
		}
		s.runFor(probeInterval)
	}
	s.stopWhen("the backlog ends", func() bool { return writes.pendingCount == 0 })
	result.backlogTime = s.now - writes.endsAt
	s.runFor(2 * time.Second)
	write := s.sendOnce(writes.endpoints[0], s.newPutRequest(filePaths[0]))
	s.stopWhen("a write completes", func() bool { return write.outcome != clientcore.Pending })
	result.recoveredLatency = s.now - write.invokedAt

	slices.Sort(writes.latencies)
	result.loadP99 = writes.latencies[len(writes.latencies)*99/100]
	slices.Sort(smallLatencies)
	if count := len(smallLatencies); count > 0 {
		result.medianWriteLatency, result.maxWriteLatency = smallLatencies[count/2], smallLatencies[count-1]
	}
	result.bytesPerSecond = float64(writes.succeededCount*load.fileCount*load.fileBytes) / load.duration.Seconds()
	result.unknownCount, result.jeopardyCount = writes.unknownCount, s.result.Coverage[stateJeopardy]
	result.electionCount = s.result.Coverage["became primary"] - electionCount
	result.parentChangeCount = s.result.Coverage[stateParentChanged] - parentChangeCount
	return result
}

var (
	largeTransactions = logOverload{
		linkMbit: 100, fileCount: 4, fileBytes: 250_000, writerCount: 16, duration: 20 * time.Second,
	}
	// contendedWrites have the bytes of ten times the reference load, and machines that lose time to other tenants.
	contendedWrites = logOverload{
		fileCount: 1, fileBytes: 8000, writesPerSecond: 3000, duration: 6 * time.Second,
		processStallTime: 40 * time.Millisecond, applierStallTime: 150 * time.Millisecond,
	}
	slowPrimaryWrites = logOverload{
		fileCount: 1, fileBytes: 8000, writesPerSecond: 2000, duration: 5 * time.Second,
		primaryStallTime: 15 * time.Millisecond,
	}
	// smallWrites are twice what the primary's link carries.
	smallWrites = logOverload{
		linkMbit: 24, fileCount: 1, fileBytes: 1000, writesPerSecond: 1400, duration: 20 * time.Second,
	}
)

// runLogOverload expects load to keep the primary's link busy with writes that succeed, and to harm nothing else.
func runLogOverload(load logOverload, gatewayCount int) func(*simulation) {
	load.gatewayCount = gatewayCount
	return func(s *simulation) {
		const backupCount = 4
		result, limit := s.measureLogOverload(load), float64(load.linkMbit)*1_000_000/8/backupCount
		s.requireNever(stateJeopardy)
		s.requireTrue(result.electionCount == 0, "there is no election")
		s.requireTrue(result.bytesPerSecond >= 0.7*limit,
			fmt.Sprintf("70%% of %.0f bytes a second are written, not %.0f", limit, result.bytesPerSecond))
		s.requireWithin(wire.DefaultSessionLease/3, result.maxReleaseLatency, "the latency of a release")
		s.requireWithin(200*time.Millisecond, result.recoveredLatency, "the latency 2 s after the backlog")
	}
}

// The links of the relays are three quarters full, so they collapse if the children gather on a few parents.
func TestLargeWritesThroughRelaysKeepHalfOfTheCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario is long, and runs on one goroutine")
	}
	t.Parallel()
	const capacityBytesPerSecond = 50_000_000 / 8 / 4
	require.Nil(t, runScenario(*firstSeed, nil, func(s *simulation) {
		result := s.measureLogOverload(logOverload{
			gatewayCount: 24, linkMbit: 50, fileCount: 1, fileBytes: 250_000, writerCount: 16, duration: 10 * time.Second,
		})
		s.requireNever(stateJeopardy)
		s.requireTrue(result.bytesPerSecond >= capacityBytesPerSecond/2, fmt.Sprintf("half is written: %+v", result))
	}).Violation)
}

// The latency of the log exceeds its target at any load, so a smaller budget would only build a backlog.
func TestSlowPrimaryKeepsItsBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario is long, and runs on one goroutine")
	}
	t.Parallel()
	load := slowPrimaryWrites
	load.gatewayCount = 6
	require.Nil(t, runScenario(*firstSeed, nil, func(s *simulation) {
		s.requireWithin(300*time.Millisecond, s.measureLogOverload(load).medianWriteLatency, "the median latency")
	}).Violation)
}

// BenchmarkLogOverload reports simulated values, which one iteration gives exactly.
// See journal/decisions/log-budget.md.
func BenchmarkLogOverload(b *testing.B) {
	const duration = 5 * time.Second
	for _, base := range []struct {
		name string
		logOverload
	}{
		{"transactions", largeTransactions},
		{"small", smallWrites},
		{"contended", contendedWrites},
		{"slow-primary", slowPrimaryWrites},
		{"files", logOverload{linkMbit: 1000, fileCount: 1, fileBytes: 256 << 10, writerCount: 100, duration: duration}},
		{"apply", logOverload{
			requestTime: 500 * time.Microsecond, fileCount: 1, fileBytes: 100, writesPerSecond: 4000, duration: duration,
		}},
		{"far", logOverload{
			linkLatency: 40 * time.Millisecond, linkMbit: 1000, fileCount: 1, fileBytes: 4000, writerCount: 500,
			duration: duration,
		}},
		{"disk", logOverload{
			writeLatency: 100 * time.Millisecond, fileCount: 1, fileBytes: 4000, writerCount: 500, duration: duration,
		}},
	} {
		for _, shape := range []struct {
			name         string
			gatewayCount int
			usesLearners bool
		}{{"voters", 0, false}, {"learners", 8, true}, {"tree", 6, false}, {"relays", 24, false}} {
			b.Run(base.name+"/"+shape.name, func(b *testing.B) {
				load := base.logOverload
				load.gatewayCount, load.usesLearners = shape.gatewayCount, shape.usesLearners
				var result overloadResult
				for b.Loop() {
					run := func(s *simulation) { result = s.measureLogOverload(load) }
					require.Nil(b, runScenario(*firstSeed, nil, run).Violation)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(result.bytesPerSecond/1000, "kB/s")
				for unit, value := range map[string]time.Duration{
					"load-p99": result.loadP99, "write-p50": result.medianWriteLatency, "write-max": result.maxWriteLatency,
					"release-max": result.maxReleaseLatency, "backlog": result.backlogTime, "after": result.recoveredLatency,
				} {
					b.ReportMetric(float64(value.Milliseconds()), unit+"-ms")
				}
				b.ReportMetric(float64(result.unknownCount), "unknown")
				b.ReportMetric(float64(result.jeopardyCount), "jeopardies")
				b.ReportMetric(float64(result.electionCount), "elections")
				b.ReportMetric(float64(result.parentChangeCount), "parent-changes")
			})
		}
	}
}
