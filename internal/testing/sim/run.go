package sim

import (
	"io"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// RunSeed runs one random schedule: a new cell under load and faults, then the checks of liveness
// without faults. It writes every step to trace, unless that is nil.
func RunSeed(seed uint64, trace io.Writer) Result {
	return runScenario(seed, trace, func(s *simulation) {
		s.startCell(s.drawSettings())
		s.runRandomSchedule(seed)
	})
}

// RunTreeSeed is RunSeed for a cell with gateways that subscribe to its log.
func RunTreeSeed(seed uint64, trace io.Writer) Result {
	return runScenario(seed, trace, func(s *simulation) {
		chosen := s.drawSettings()
		chosen.zoneCount = drawElement(s.random, 1, 1, 2, 3)
		chosen.zoneLatency = drawElement(s.random, 0, time.Millisecond, 10*time.Millisecond)
		chosen.maxSpoolBytes = drawElement[uint64](s.random, 0, 0, 1<<10)
		s.startCell(chosen)
		s.addGateways(drawElement(s.random, 1, 2, 3, 3, 4, 4, 7, 7, 9))
		s.runRandomSchedule(seed)
	})
}

func (s *simulation) runRandomSchedule(seed uint64) {
	if s.drawBool(0.2) { // As during a rolling change of the settings, from each replica's next start on.
		for _, h := range s.hosts {
			h.timing.MasterLease = s.drawMasterLease()
		}
	}
	workloads := make([]*workload, 2+s.random.IntN(3))
	thinkTime := drawElement(s.random, 50*time.Millisecond, 150*time.Millisecond, 400*time.Millisecond)
	for i := range workloads {
		workloads[i] = s.startWorkload(thinkTime)
	}
	if seed%groupSeedInterval == 0 {
		s.startGroup()
	}
	if s.drawBool(0.8) {
		s.waitUntilHealthy()
	}
	s.startInjector(workloads)
	s.runFor(s.drawSkewedDuration(16*time.Second, 3))
	s.stopInjector()
	s.hasOperator = true
	s.checkRecovery()
	s.checkTree()
	s.checkOpenReads()
	if len(s.shardWorkers) > 0 {
		s.checkGroupLiveness()
	}
	if s.drawBool(0.2) {
		s.checkSessionLiveness()
	}
	s.checkGatewaysAreIdle()
}

func (s *simulation) drawMasterLease() time.Duration {
	return drawElement(s.random, 0, 0, 20*time.Millisecond, 50*time.Millisecond, consensus.MaxMasterLease)
}

func (s *simulation) drawSettings() settings {
	timing := consensus.DefaultTiming()
	if s.drawBool(0.85) {
		timing.HeartbeatInterval = drawElement(s.random, 10*time.Millisecond, 25*time.Millisecond, 50*time.Millisecond, 50*time.Millisecond)
		timing.MasterLease = s.drawMasterLease()
		timing.SilenceTimeout = drawElement(s.random, 3*timing.HeartbeatInterval, 150*time.Millisecond, 150*time.Millisecond, 700*time.Millisecond)
		timing.MaxSilenceTimeout = drawElement(s.random, 0, time.Second)
	}
	s.requireNoError(timing.Validate())
	chosen := settings{
		replicaCount: drawElement(s.random, 1, 2, 3, 3, 3, 3, 5, 5, 5, 5), timing: timing,
		linkLatency:       drawElement(s.random, 100*time.Microsecond, time.Millisecond, 8*time.Millisecond),
		writeLatency:      drawElement(s.random, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond),
		applyLatency:      drawElement(s.random, 50*time.Microsecond, 3*time.Millisecond),
		flushInterval:     drawElement(s.random, 100*time.Millisecond, 500*time.Millisecond, 5*time.Second),
		logRetentionBytes: drawElement[uint64](s.random, 0, 2<<10, 1<<30),
		stateBytes:        drawElement[uint64](s.random, 0, 0, 0, 1<<10),
		floor:             drawElement[uint64](s.random, 1, 1, 1, 1<<31-20, 1<<32-20, 1<<53-20),
		bounds: state.SimulationBounds{
			ExpiryWorkPerEntry: drawElement(s.random, 0, 1, 1, 3), WatchSegmentBytes: drawElement[uint64](s.random, 0, 256),
			WorkPerStep: drawElement(s.random, 0, 1, 6),
		},
		hasAccessRules: s.drawBool(0.3), sharedLockProbability: drawElement(s.random, 0, 0.3, 0.7),
		gatewayLimits: drawElement(s.random, gateway.Limits{}, gateway.Limits{},
			gateway.Limits{MaxWatches: 3, MaxLockWaits: 3, MaxBytesInFlight: 32 << 10, MaxBufferedBytes: 4 << 10}),
		usesFiles: s.drawBool(0.05), firstHostPriority: drawElement[int32](s.random, 0, 0, 0, 1, -1),
	}
	chosen.bounds.FileHistoryBytes = 16 * chosen.bounds.WatchSegmentBytes
	return chosen
}

// checkRecovery checks that every member catches up, serves requests and has the reference's state.
func (s *simulation) checkRecovery() {
	s.waitUntilHealthy()
	for _, h := range s.listMembers() {
		// An operator's request from the time of the faults can still remove h.
		isRemoved := func() bool { return !slices.Contains(s.listMembers(), h) }
		if h.isSubscriber() {
			s.checkGatewayRecovery(h)
			continue
		}
		write, read := s.sendOnce(h, s.newPutRequest(filePaths[0])), s.sendOnce(h, newGetRequest(filePaths[0]))
		s.waitUntil("every member serves requests", func() bool {
			return isRemoved() || write.outcome == clientcore.Succeeded && read.response.GetRevision() != 0
		})
		s.waitUntil("every member applies the whole log", func() bool {
			return isRemoved() || h.getEngine() != nil && h.getEngine().machine.Position().Index == s.log.getLastIndex()
		})
		if h.isSubscriber() { // It has become one meanwhile.
			s.checkGatewayRecovery(h)
		} else if !isRemoved() {
			s.log.checkDigest(h.getEngine())
		}
	}
	for _, h := range s.gateways {
		s.checkGatewayRecovery(h)
	}
	s.checkRestoredFileHistory()
}

// checkSessionLiveness checks that a crashed client's session expires and a healthy client's does not,
// while the primary is restarted more often than once per lease.
func (s *simulation) checkSessionLiveness() {
	const lease = 3 * time.Second
	for _, c := range s.clients {
		c.crash()
	}
	startedAt := s.now
	healthy := s.addClientWithSession(lease)
	if len(s.removalTargets) > 0 && s.now-startedAt > lease/2 {
		// A gateway that has just been removed gets no result. The client can learn of its session too late to renew it.
		healthy.crash()
		healthy = s.addClientWithSession(lease)
	}
	healthyID := healthy.session.id
	s.addClientWithSession(lease).crash()
	extensionCount := s.result.Coverage[stateLeasesExtended]
	s.waitUntil("the crashed clients' sessions expire", func() bool {
		s.waitUntilHealthy()
		primary := s.findPrimary()
		s.runFor(lease / 3)
		primary.kill()
		primary.start()
		return !slices.ContainsFunc(s.model.sessions, func(session *sessionRecord) bool { return session.id != healthyID })
	})
	s.waitUntil("the ended sessions are removed", func() bool { return !s.log.reference.Position().HasDueWork })
	if s.model.findSession(healthyID) == nil {
		s.failf("healthy session expired", "session %d of %s", healthyID, healthy.name)
	}
	// A cell with fewer voters has no majority during a restart, so its outages are real.
	voters := slices.DeleteFunc(slices.Clone(s.log.getMembership().Members), (*peerwire.Member).GetGatewayOnly)
	if len(voters) >= 3 && s.result.Coverage[stateLeasesExtended] != extensionCount {
		s.failf("late expiry", "an ordinary failover extended the session leases")
	}
}

func (s *simulation) addClientWithSession(lease time.Duration) *client {
	c := s.addClient()
	c.createSession(lease, func() {})
	s.waitUntil("a session is created", func() bool { return c.session != nil })
	return c
}
