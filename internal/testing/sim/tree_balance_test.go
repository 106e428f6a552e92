package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func (s *simulation) countChildrenByParent() map[*host]int {
	childCountByParent := map[*host]int{}
	for _, h := range s.gateways {
		childCountByParent[h.findParent()]++
	}
	return childCountByParent
}

func (s *simulation) requireChildCounts(expected ...int) {
	actual := slices.Sorted(maps.Values(s.countChildrenByParent()))
	s.requireTrue(slices.Equal(actual, expected), fmt.Sprintf("the parents have %v children, not %v", expected, actual))
}

// killPrimaries kills the primary every 3 s, and restarts it 1 s later.
func (s *simulation) killPrimaries(killCount int) {
	for range killCount {
		primary := s.findPrimary()
		primary.kill()
		s.runFor(time.Second)
		primary.start()
		s.runFor(2 * time.Second)
	}
}

func runBalanceDuringKills(s *simulation) {
	s.startHealthyCell(newTreeSettings(5))
	s.addGateways(10)
	s.waitUntilHealthy()
	s.runFor(3 * time.Second)
	s.requireChildCounts(2, 2, 3, 3)
	s.killPrimaries(2)
	s.requireChildCounts(3, 3, 4)
	changeCount := s.result.Coverage[stateParentChanged]
	s.killPrimaries(4)
	s.requireTrue(s.result.Coverage[stateParentChanged] == changeCount, "later kills move no child")
}

// Each zone has two relays with three children each, and they take the log from a voter of their zone.
func runBalanceInZones(s *simulation) {
	chosen := newTreeSettings(5)
	chosen.zoneCount = 3
	s.startTree(chosen, 24)
	s.killPrimaries(4)
	changeCount := s.result.Coverage[stateParentChanged]
	s.killPrimaries(2)
	s.requireTrue(s.result.Coverage[stateParentChanged] == changeCount, "later kills move no child")
	s.requireChildCounts(2, 2, 2, 3, 3, 3, 3, 3, 3)
	for _, h := range s.gateways {
		s.requireTrue(h.findParent().link.zone == h.link.zone, "the parent of "+h.name+" is in its zone")
	}
}

// stealProcessor stops the process of h for half of the time, in slices that are shorter than a parent's timeouts.
func (s *simulation) stealProcessor(h *host) {
	slice := s.drawDuration(15*time.Millisecond, 28*time.Millisecond)
	s.schedule(nil, slice, s.pause(&h.process.tasks))
	s.schedule(nil, 2*slice, func() { s.stealProcessor(h) })
}

// delayMessages adds 20 ms to each message from h.
func (s *simulation) delayMessages(h *host) {
	s.network.addRule(&linkRule{
		matches: func(from, _ *host, _ *peerwire.PeerMessage) bool { return from == h },
		delay:   20 * time.Millisecond,
	})
}

func (s *simulation) measureMaxLatency(through *host) (maxLatency time.Duration) {
	for range 50 {
		maxLatency = max(maxLatency, s.measureWriteAndRead(through))
		s.runFor(7 * time.Millisecond)
	}
	return maxLatency
}

// runSlowParent slows the voter above a leaf, and then the leaf's relay.
func runSlowParent(slow func(*simulation, *host)) func(*simulation) {
	return func(s *simulation) {
		leaf := s.startTree(newTreeSettings(3), 7)
		s.startSteadyWrites(s.findPrimary())
		findVoter := func() *host { return leaf.findParent().findParent() }
		for _, findTarget := range []func() *host{findVoter, leaf.findParent} {
			s.runFor(time.Second)
			target := findTarget()
			slow(s, target)
			s.runFor(5 * time.Second)
			s.requireTrue(s.countChildrenByParent()[target] == 0, target.name+" has no children")
			s.requireWithin(12*time.Millisecond, s.measureMaxLatency(leaf), "the latency beside "+target.name)
		}
	}
}

func runEquallySlowParents(s *simulation) {
	s.startTree(newTreeSettings(3), 7)
	s.startSteadyWrites(s.findPrimary())
	s.runFor(2 * time.Second)
	for _, h := range slices.Concat(s.hosts, s.gateways) {
		if h != s.findPrimary() {
			s.stealProcessor(h)
		}
	}
	s.runFor(4 * time.Second)
	changeCount := s.result.Coverage[stateParentChanged]
	s.runFor(6 * time.Second)
	changeCount = s.result.Coverage[stateParentChanged] - changeCount
	s.requireTrue(changeCount == 0, fmt.Sprintf("no child moves, not %d", changeCount))
}
