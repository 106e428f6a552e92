package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	killCount, killInterval = 6, 3 * time.Second
	maxP99UnderKills        = 100 * time.Millisecond
	busyHostDuration        = 6 * time.Second
	stateHighP99            = "exceeded the p99 under kills"
)

var killPacketRate = flag.Int("sim.packet-rate", 17_000, "packets a second of each replica in the scenario of killed primaries")

// The reference load runs on many small machines, whose delays vary. It takes over half of three links.
// The trace ends with the causes of the packets.
func runKillsBehindAPacketLimit(s *simulation) {
	f := s.startFleetWithKills(*killPacketRate)
	s.requireWithin(maxP99UnderKills, f.measurePackets(killCount*killInterval), "the p99 under kills")
}

// At this rate the bursts after a kill fill the links. That may cost latency, but no operation, session or takeover.
func runKillsOnFullLinks(s *simulation) {
	f := s.startFleetWithKills(13_000)
	s.startTakeover(f.clients[0])
	if f.measurePackets(killCount*killInterval) > maxP99UnderKills {
		s.countState(stateHighP99)
	}
	s.requireNever(stateJeopardy)
}

// killPrimaryBesideAShortLog kills the primary twice. At the second kill the first primary, which it returns, has no
// clients, and lacks the latest entry.
func (s *simulation) killPrimaryBesideAShortLog() (f *fleet, idle *host) {
	s.startHealthyCell(newFleetSettings(60_000, 150))
	f = s.startFleet(workerInterval)
	restartPrimary := func() *host {
		primary := s.findPrimary()
		primary.kill()
		s.schedule(nil, time.Second, primary.start)
		return primary
	}
	idle = restartPrimary()
	f.measure(2 * killInterval)
	s.schedule(nil, 15*time.Millisecond, s.dropMessages(isAnyMessage, s.findPrimary(), idle))
	f.clients[0].startSessionCall(s.newPutRequest(filePaths[0]), unlimitedTimeout, func(*operation) {})
	s.runFor(15 * time.Millisecond)
	restartPrimary()
	return f, idle
}

func runElectionOfAVoterWithAShortLog(s *simulation) {
	f, idle := s.killPrimaryBesideAShortLog()
	f.measure(time.Second)
	s.requireTrue(s.findPrimary() == idle, "the voter without clients has won the election")
}

// The voter without clients gets no copy of the entry, so a voter with clients is elected.
func runElectionOfABusyVoter(s *simulation) {
	f, idle := s.killPrimaryBesideAShortLog()
	for _, h := range s.hosts {
		s.schedule(nil, time.Second, s.dropMessages(isLogSuffix, h, idle))
	}
	f.measure(killInterval)
	s.requireTrue(s.findPrimary() != idle, "the voter without clients has lost the election")
	clientCount := f.countActiveClients(idle)
	s.requireTrue(5*clientCount >= len(f.clients), fmt.Sprintf("a fifth of the clients use %s, not %d", idle, clientCount))
}

func isLogSuffix(message *peerwire.PeerMessage) bool {
	return message.Raft != nil && raftpb.MessageType(message.Raft.Type) == raftpb.MsgProp
}

// After two voters have been down, the other two backups have all clients. One idle voter takes a third of them while
// the primary is killed, and the other takes its share afterwards.
func runKillsWithGatheredClients(s *simulation) {
	s.startHealthyCell(newFleetSettings(30_000, 300))
	stopped := slices.DeleteFunc(slices.Clone(s.hosts), (*host).isPrimary)[:2]
	for _, h := range stopped {
		h.kill()
	}
	f := s.startFleet(workerInterval)
	for _, h := range stopped {
		h.start()
	}
	requireBalance := func(backupCount int) {
		clientCount, limit := f.countActiveClients(f.findBusiestMember(s.hosts)), len(f.clients)*6/5/backupCount
		s.requireTrue(clientCount <= limit, fmt.Sprintf("no voter has over %d clients, not %d", limit, clientCount))
	}
	s.runFor(time.Second)
	s.scheduleKills()
	f.measure(killCount / 2 * killInterval)
	f.measurePackets(killCount / 2 * killInterval)
	requireBalance(3)
	s.requireTrue(slices.ContainsFunc(s.hosts, func(h *host) bool { return h.hasMovedClients("referred") }),
		"a status names the referrals")
	f.measure(12 * time.Second)
	requireBalance(4)
}

// The links carry the load only while replies are prompt, so without pacing they would stay full after the stall.
func runStallOfAllLinks(s *simulation) {
	s.startHealthyCell(newFleetSettings(60_000, 300))
	f := s.startFleet(workerInterval)
	f.measure(time.Second)
	for _, h := range s.hosts {
		h.link.packetsPerSecond, h.link.idleAt = 13_000, s.now+150*time.Millisecond
	}
	s.requireWithin(time.Second, f.measurePackets(3*time.Second), "the p99 after the stall")
	s.requireWithin(maxP99UnderKills, f.measurePackets(time.Second), "the p99 3 s after the stall")
}

// A third of the clients have links that delay and drop their acknowledgements. The links of the replicas have room.
func runClientsWithBadLinks(s *simulation) {
	f := s.startFleetOnBusyHosts()
	for _, c := range f.clients[:len(f.clients)/3] {
		c.link.linkLimit = linkLimit{packetsPerSecond: 12, maxQueueDelay: 200 * time.Millisecond}
	}
	s.requireWithin(200*time.Millisecond, f.measurePackets(busyHostDuration), "the p99 of the other clients")
}

// The host of one backup repeatedly stops its link. Pacing must not make the delays grow from one stall to the next.
func runRepeatedStallsOfALink(s *simulation) {
	const stallDuration, stallInterval = 200 * time.Millisecond, 700 * time.Millisecond
	f := s.startFleetOnBusyHosts()
	backup := s.hosts[slices.IndexFunc(s.hosts, func(h *host) bool { return !h.isPrimary() })]
	for delay := time.Duration(0); delay < busyHostDuration; delay += stallInterval {
		s.schedule(nil, delay, func() { backup.link.idleAt = s.now + stallDuration })
	}
	s.requireWithin(2*stallDuration, f.measurePackets(busyHostDuration), "the p99")
}

// startFleetOnBusyHosts pauses each replica often and briefly for busyHostDuration, so that many replies are late.
func (s *simulation) startFleetOnBusyHosts() *fleet {
	const maxPause = 45 * time.Millisecond
	s.startHealthyCell(newFleetSettings(30_000, 300))
	f := s.startFleet(workerInterval)
	for _, h := range s.hosts {
		for delay := time.Duration(0); delay < busyHostDuration; delay += s.drawDuration(maxPause, 2*maxPause) {
			s.schedule(nil, delay, func() { s.schedule(nil, s.drawDuration(0, maxPause), s.pause(&h.process.tasks)) })
		}
	}
	return f
}

// Renewals cost a packet each. The progress of the watches must share the packets of the replies.
func runSteadyFleet(s *simulation) {
	s.startHealthyCell(newFleetSettings(60_000, 150))
	f := s.startFleet(workerInterval)
	f.measure(time.Second)
	earlierCount := s.result.Coverage[stateSentProgressAlone]
	const periodCount = 3 // The count of one period is too random for the limit.
	f.measurePackets(periodCount * 6 * time.Second)
	packetCount := s.result.Coverage[stateSentProgressAlone] - earlierCount
	s.requireTrue(packetCount <= periodCount*(len(f.clients)/20), fmt.Sprintf("few packets hold only progress, not %d", packetCount))
}

// startFleetWithKills returns at the first of killCount kills of the primary.
func (s *simulation) startFleetWithKills(packetsPerSecond int) *fleet {
	chosen := newFleetSettings(packetsPerSecond, 600)
	chosen.linkJitter = 3 * time.Millisecond
	s.startHealthyCell(chosen)
	f := s.startFleet(workerInterval)
	f.measure(4 * time.Second)
	f.measurePackets(2 * time.Second)
	s.scheduleKills()
	return f
}

func (s *simulation) scheduleKills() {
	for index := range killCount {
		s.schedule(nil, time.Duration(index)*killInterval, func() {
			if primary := s.findPrimary(); primary != nil {
				primary.kill()
				s.schedule(nil, time.Second, primary.start)
			}
		})
	}
}

// measurePackets runs for duration, traces what the replicas have sent meanwhile, and returns the p99.
func (f *fleet) measurePackets(duration time.Duration) time.Duration {
	s := f.simulation
	earlierCounts := maps.Clone(s.result.Coverage)
	for _, h := range s.hosts {
		h.link.sentCount = 0
	}
	completedCount, p99 := f.measure(duration)
	report := fmt.Sprintf("p99 %v; %d operations", p99.Round(time.Millisecond), completedCount*s.clientWeight)
	for _, cause := range []string{stateProbed, stateHedged, stateMovedRead, stateConnected, statePushedStatus, stateAcknowledged} {
		report += fmt.Sprintf("; %s: %d", cause, (s.result.Coverage[cause]-earlierCounts[cause])*s.clientWeight)
	}
	for _, h := range s.hosts {
		report += fmt.Sprintf("; %s: %.0f/s, %d clients", h, float64(h.link.sentCount)/duration.Seconds(),
			f.countActiveClients(h))
	}
	s.tracef("packets", "%s", report)
	return p99
}
