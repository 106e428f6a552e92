package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	sheddingAdaptationTime = 5 * time.Second
	sheddingRecoveryTime   = 15 * time.Second
)

// startSheddingFleet returns a fleet that loads each member that has clients, and the members that clients may use.
func (s *simulation) startSheddingFleet(gatewayCount int) (*fleet, []*host) {
	s.startHealthyCell(newFleetSettings(0, 200))
	members := s.hosts
	if gatewayCount > 0 {
		s.clientEndpoints = s.addGateways(gatewayCount)
		s.waitUntilHealthy()
		members = s.clientEndpoints
	}
	f := s.startFleet(workerInterval / 4)
	f.measure(2 * time.Second)
	return f, members
}

// halveCPU stops the process of h for half of each 100 ms, like a CPU quota, until the returned function is called.
func (h *host) halveCPU() (repair func()) {
	const stopDuration = 50 * time.Millisecond
	s, isRepaired := h.simulation, false
	var stop func()
	stop = func() {
		if !isRepaired {
			s.schedule(nil, stopDuration, s.pause(&h.process.tasks))
			s.schedule(nil, 2*stopDuration, stop)
		}
	}
	s.schedule(nil, s.drawDuration(0, 2*stopDuration), stop)
	return func() { isRepaired = true }
}

func (h *host) hasMovedClients(reason string) bool {
	return slices.ContainsFunc(h.process.node.ListClientMoves(), func(move *wire.Move) bool {
		return strings.Contains(move.Reason, reason)
	})
}

func (f *fleet) countActiveClients(member *host) (clientCount int) {
	for _, c := range f.clients {
		if c.pool.ActiveAddress() == member.name {
			clientCount++
		}
	}
	return clientCount
}

func (f *fleet) findBusiestMember(members []*host) (busiest *host) {
	for _, member := range members {
		if busiest == nil || f.countActiveClients(member) > f.countActiveClients(busiest) {
			busiest = member
		}
	}
	return busiest
}

// The clients of a slow member leave without a dial, and return after its repair.
func runSlowMember(gatewayCount int) func(*simulation) {
	return func(s *simulation) {
		f, members := s.startSheddingFleet(gatewayCount)
		_, normalP99 := f.measure(2 * time.Second)
		slow := f.findBusiestMember(members)
		clientCount := f.countActiveClients(slow)
		repair := slow.halveCPU()
		f.measure(sheddingAdaptationTime)
		_, p99 := f.measure(2 * time.Second)
		s.requireWithin(2*normalP99, p99, "the p99 beside a slow member")
		s.requireTrue(slow.hasMovedClients("much slower"), "the status of the slow member says why its clients left")

		repair()
		f.measure(sheddingRecoveryTime)
		returnedCount := f.countActiveClients(slow)
		s.requireTrue(4*returnedCount >= 3*clientCount,
			fmt.Sprintf("most of the %d clients return to %s, not %d", clientCount, slow, returnedCount))
	}
}

// The clients of the successor must not move to the former primary.
func runSlowPrimaryWithClients(s *simulation) {
	f, _ := s.startSheddingFleet(0)
	_, normalP99 := f.measure(2 * time.Second)
	slow := s.findPrimary()
	slow.halveCPU()
	s.stopWhen("the role has moved", func() bool { return !slow.isPrimary() })
	f.measure(time.Second / 2)
	_, p99 := f.measure(time.Second)
	s.requireWithin(2*normalP99, p99, "the p99 after the transfer")
}

// Each stall is too short to make the member lag or to raise its delay, but together they affect 4% of the requests.
func runStallsOfOneApplier(s *simulation) {
	const stallDuration, stallInterval, stallCount = 300 * time.Millisecond, 2 * time.Second, 3
	f, members := s.startSheddingFleet(4)
	slow := f.findBusiestMember(members)
	for number := range stallCount {
		s.schedule(nil, time.Duration(number)*stallInterval, func() {
			s.schedule(nil, stallDuration, s.pause(&slow.applier))
		})
	}
	_, p99 := f.measure(stallCount * stallInterval)
	s.requireWithin(stallDuration/6, p99, "the p99 beside an applier that stalls")
}

// Failovers delay all members alike, and so does a lack of CPU everywhere.
func runUniformlySlowMembers(s *simulation) {
	f, members := s.startSheddingFleet(4)
	requireNoShedding := func(duration time.Duration) {
		for range duration / (100 * time.Millisecond) {
			s.runFor(100 * time.Millisecond)
			for _, member := range members {
				fraction := member.process.node.Gateway().GetLoad().ShedFraction
				s.requireTrue(fraction == 0, fmt.Sprintf("%s sheds no client, not %.2f of them", member, fraction))
			}
		}
	}
	primary := s.findPrimary()
	primary.kill()
	s.schedule(nil, time.Second, primary.start)
	requireNoShedding(killInterval)
	for _, member := range members {
		member.halveCPU()
	}
	requireNoShedding(sheddingAdaptationTime)
	_, p99 := f.measure(time.Second)
	s.requireTrue(p99 > 40*time.Millisecond, "the members are slow")
}
