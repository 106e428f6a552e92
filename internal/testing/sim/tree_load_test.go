package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// treeLoad describes a cell of five voters whose clients use only the gateways.
type treeLoad struct {
	gatewayCount, zoneCount int
	// usesLearners makes the gateways gateway-only members of the Raft configuration.
	usesLearners bool
	// killCount kills of the primary follow the measurement of the traffic.
	killCount int
	// hasSlowVoter slows the processor of one parent before the measurement.
	hasSlowVoter bool
}

// treeTraffic holds the rates per second. The primary's count both directions.
type treeTraffic struct {
	primaryBytes, primaryFrames float64
	// logCopiesByZone counts the copies of each entry that cross into a zone, including those for voters.
	logCopiesByZone         map[int]float64
	mean, p99, p99WithKills time.Duration
}

// measureTreeLoad keeps every gateway busy enough to pace its polls.
func (s *simulation) measureTreeLoad(load treeLoad) (traffic treeTraffic) {
	const clientCount, clientInterval, duration = 200, 16 * time.Millisecond, time.Second
	chosen := newTreeSettings(5)
	chosen.linkLatency, chosen.cachesWholeLog = time.Millisecond, true
	chosen.clientWeight = referenceWorkerCount / clientCount
	chosen.zoneCount, chosen.zoneLatency = load.zoneCount, time.Millisecond/2
	chosen.withholdsUpgrade = load.usesLearners
	s.startHealthyCell(chosen)
	if load.usesLearners {
		s.clientEndpoints = s.addGatewayOnlyMembers(load.gatewayCount)
	} else {
		s.clientEndpoints = s.addGateways(load.gatewayCount)
		s.waitUntilHealthy()
	}
	f := s.startFleet(clientInterval)
	if load.hasSlowVoter {
		parent := s.gateways[0].findParent()
		for parent.isGateway {
			parent = parent.findParent()
		}
		parent.cpu.coreCount = 0.001
	}
	s.runFor(duration / 2)

	traffic.logCopiesByZone = map[int]float64{}
	primary, firstIndex := s.findPrimary(), s.log.getLastIndex()
	sentAtByLink := map[[2]*host]time.Duration{}
	s.network.observe = func(from, to *host, message *peerwire.PeerMessage, sizeBytes int) {
		if from.link.zone != to.link.zone {
			traffic.logCopiesByZone[to.link.zone] += float64(
				len(message.LogPage.GetEntries()) + len(message.Raft.GetEntries()),
			)
		}
		if from != primary && to != primary {
			return
		}
		traffic.primaryBytes += float64(sizeBytes)
		if link := [2]*host{from, to}; sentAtByLink[link] != s.now { // The messages of one round share a frame.
			sentAtByLink[link] = s.now
			traffic.primaryFrames++
		}
	}
	_, traffic.p99 = f.measure(duration)
	s.network.observe = nil
	for _, latency := range f.latencies {
		traffic.mean += latency / time.Duration(len(f.latencies))
	}
	for zone := range traffic.logCopiesByZone {
		traffic.logCopiesByZone[zone] /= float64(s.log.getLastIndex() - firstIndex)
	}
	for number := range load.killCount {
		s.schedule(nil, time.Duration(number)*3*time.Second, func() {
			killed := s.findPrimary()
			killed.kill()
			s.schedule(nil, time.Second, killed.start)
		})
	}
	if load.killCount > 0 {
		_, traffic.p99WithKills = f.measure(time.Duration(load.killCount) * 3 * time.Second)
	}
	return traffic
}

func runTreeLoad(tb testing.TB, load treeLoad) (traffic treeTraffic) {
	tb.Helper()
	require.Nil(tb, runScenario(*firstSeed, nil, func(s *simulation) { traffic = s.measureTreeLoad(load) }).Violation)
	return traffic
}

func TestGatewaysAddNoTrafficToThePrimary(t *testing.T) {
	if testing.Short() {
		t.Skip("the scenario is long, and runs on one goroutine")
	}
	t.Parallel()
	few := runTreeLoad(t, treeLoad{gatewayCount: 4, zoneCount: 3})
	many := runTreeLoad(t, treeLoad{gatewayCount: 24, zoneCount: 3})
	require.LessOrEqual(t, many.primaryBytes, 1.25*few.primaryBytes)
	require.LessOrEqual(t, many.primaryFrames, 1.25*few.primaryFrames)
	for zone, copyCount := range many.logCopiesByZone {
		require.InDelta(t, 1, copyCount, 1.05, "copies of the log into zone %d", zone)
	}
}

// BenchmarkTreeDesigns reports simulated values, which one iteration gives exactly.
// See journal/decisions/gateway-tree.md.
func BenchmarkTreeDesigns(b *testing.B) {
	for _, gatewayCount := range []int{4, 10, 24} {
		for _, design := range []struct {
			name string
			treeLoad
		}{
			{"learners", treeLoad{usesLearners: true, killCount: 2}},
			{"tree", treeLoad{killCount: 2}},
			{"tree with a slow parent", treeLoad{hasSlowVoter: true}},
		} {
			b.Run(fmt.Sprintf("%s/%d", design.name, gatewayCount), func(b *testing.B) {
				design.gatewayCount, design.zoneCount = gatewayCount, 3
				var traffic treeTraffic
				for b.Loop() {
					traffic = runTreeLoad(b, design.treeLoad)
				}
				b.ReportMetric(traffic.primaryBytes/1000, "primary-kB/s")
				b.ReportMetric(traffic.primaryFrames, "primary-frames/s")
				b.ReportMetric(traffic.mean.Seconds()*1000, "mean-ms")
				b.ReportMetric(traffic.p99.Seconds()*1000, "p99-ms")
				b.ReportMetric(traffic.p99WithKills.Seconds()*1000, "p99-with-kills-ms")
			})
		}
	}
}
