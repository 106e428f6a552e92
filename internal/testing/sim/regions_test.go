package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// measureRegions returns the p99 of a fleet in the first of three regions, while stopPrimary runs every 3 s.
func (s *simulation) measureRegions(masterLease time.Duration, faultCount int, stopPrimary func(*host)) time.Duration {
	chosen := newFleetSettings(0, 150)
	chosen.linkLatency, chosen.timing.MasterLease = 250*time.Microsecond, masterLease
	chosen.zoneCount, chosen.zoneLatency, chosen.keepsMessageOrder = 3, 10*time.Millisecond, true
	chosen.clientZone = "zone0"
	s.startHealthyCell(chosen)
	s.hosts[2].link.extraDelay = 25 * time.Millisecond
	f := s.startFleet(workerInterval)
	f.measure(8 * time.Second)
	for index := range faultCount {
		s.schedule(nil, time.Duration(index)*killInterval, func() { stopPrimary(s.findPrimary()) })
	}
	_, p99 := f.measure(time.Duration(faultCount) * killInterval)
	return p99
}

func TestRequestsAcrossRegionsTakeOneRoundTripToTheNearestRegion(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.requireWithin(35*time.Millisecond, s.measureRegions(0, 1, func(*host) {}), "the p99")
	})
}

// BenchmarkRegions reports simulated values, which one iteration gives exactly.
// See journal/decisions/primary-placement.md.
func BenchmarkRegions(b *testing.B) {
	for name, stopPrimary := range map[string]func(*host){
		"none": func(*host) {},
		"kill": func(h *host) {
			h.kill()
			h.simulation.schedule(nil, time.Second, h.start)
		},
		"pause": func(h *host) { h.simulation.schedule(nil, time.Second, h.simulation.pause(&h.process.tasks)) },
	} {
		for _, masterLease := range []time.Duration{0, 50 * time.Millisecond} {
			b.Run(fmt.Sprint(name, "/lease=", masterLease), func(b *testing.B) {
				for b.Loop() {
					require.Nil(b, runScenario(*firstSeed, nil, func(s *simulation) {
						b.ReportMetric(1000*s.measureRegions(masterLease, 6, stopPrimary).Seconds(), "p99-ms")
					}).Violation)
				}
			})
		}
	}
}

func TestOnlyDistantBackupsPadTheirFirstProbes(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		bytesByLink := map[string]int{}
		s.network.observe = func(from, to *host, message *peerwire.PeerMessage, _ int) {
			if sizeBytes := len(message.LinkProbe.GetPadding()); sizeBytes > 0 {
				s.requireTrue(from.link.zone != to.link.zone, "a near link needs no padding")
				s.requireTrue(!from.isPrimary() && !to.isPrimary(), "the primary's links carry no padding")
				bytesByLink[from.name+to.name] += sizeBytes
			}
		}
		s.startRegions()
		s.requireTrue(len(bytesByLink) >= 8, "the links between the backups of different regions have had padding")
		for name, sizeBytes := range bytesByLink {
			s.requireTrue(sizeBytes <= 240<<10, "the padding of "+name+" has ended")
		}
	})
}

// The voters of the second region are much faster too, and have fewer clients.
func TestDistantPrimaryTransfersDirectlyToTheClients(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		local := s.startRegions()
		s.requireSuccess(s.sendOnce(local[0], newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, "C", "")))
		s.requirePrimaryChanges(1, func() { s.runFor(adaptationTime) })
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary is beside the clients")
	})
}

func TestShorterLogsCostTheFirstCommitNoRoundTrip(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	chosen := newSettings(3)
	chosen.linkLatency, chosen.keepsMessageOrder = 100*time.Microsecond, true
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		successor, shorter := hosts[1], hosts[2]
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), hosts[0], shorter)
		s.writeFile(hosts[0])
		shorter.link.extraDelay = roundTrip / 2
		hosts[0].kill()
		s.runFor(time.Second)
		s.requireTrue(successor.isPrimary(), "the voter with the longer log has won")
		times := successor.getEngine().core.ElectionTimes()
		s.requireWithin(roundTrip*3/2, times.FirstCommit-times.Elected, "the first commit")
	})
}

// The first transfer precedes the clients. It has helped, so it does not delay the second.
func TestPrimaryMovesTwiceIfTheClientsArriveLater(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		local := s.startRegions()
		moveClients := func(source, destination []*host) {
			for index := range source {
				source[index].extraConnectionCount, destination[index].extraConnectionCount = 0, 1000
			}
		}
		second := []*host{s.hosts[1], s.hosts[4]}
		moveClients(local, second)
		s.requireSuccess(s.sendOnce(local[0], newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, "C", "")))
		s.requirePrimaryChanges(1, func() { s.runFor(adaptationTime) })
		moveClients(second, local)
		s.requirePrimaryChanges(1, func() { s.runFor(2 * adaptationTime) })
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary is beside the clients")
	})
}

// The first transfer has not halved the latency, but the distances have changed since.
func TestBackoffOfATransferEndsWhenTheRoutesLengthen(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		chosen := newSettings(5)
		chosen.zoneCount, chosen.keepsMessageOrder = 3, true
		s.startHealthyCell(chosen)
		local := []*host{s.hosts[0], s.hosts[3]}
		for _, h := range local {
			h.extraConnectionCount = 1000
		}
		s.startWrites(local[0])
		first := s.findPrimary()
		first.cpuSlowdown = 2
		s.requirePrimaryChanges(1, func() { s.runFor(adaptationTime) })
		first.cpuSlowdown = 1
		s.requireTrue(!slices.Contains(local, s.findPrimary()), "a voter without clients has the role")
		s.zoneLatency = 10 * time.Millisecond
		s.requirePrimaryChanges(1, func() { s.runFor(2 * adaptationTime) })
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary is beside the clients")
	})
}
