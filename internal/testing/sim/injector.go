package sim

import (
	"slices"
	"time"
)

const (
	// maxFaultDuration exceeds the longest wait of a cold start.
	maxFaultDuration  = 5 * time.Second
	diskImageInterval = 300 * time.Millisecond
)

// injector injects random faults. Each run enables a random subset of the kinds, because a run with
// all of them rarely gets far enough to reach the states that need several of one kind.
type injector struct {
	simulation *simulation
	tasks      taskGroup
	faults     []fault
	// meanInterval is the time between two faults that no transition has triggered.
	meanInterval, maxDuration time.Duration
	// triggerProbability is that of a fault right after the first transition of a kind.
	triggerProbability float64
	// stallProbability is that of a long delay whenever a goroutine wakes or the core has read the clock.
	stallProbability float64

	// repairs end the faults. Each may be called more than once.
	repairs      []func()
	imagesByHost map[*host][]*disk
	workloads    []*workload
}

func (s *simulation) startInjector(workloads []*workload) {
	in := &injector{
		simulation: s, workloads: workloads, imagesByHost: map[*host][]*disk{},
		meanInterval:       drawElement(s.random, 200*time.Millisecond, 500*time.Millisecond, time.Second),
		maxDuration:        drawElement(s.random, time.Second, maxFaultDuration, maxFaultDuration),
		triggerProbability: drawElement(s.random, 0, 0.1, 0.3, 0.6),
		stallProbability:   drawElement(s.random, 0, 0, 0.0005, 0.005),
	}
	for share := drawElement(s.random, 0.15, 0.3, 0.6); len(in.faults) < 2; {
		in.faults = slices.DeleteFunc(s.listFaults(), func(fault) bool { return !s.drawBool(share) })
	}
	s.injector = in
	s.network.noise = linkNoise{
		loss:        drawElement(s.random, 0, 0, 0.01, 0.1),
		duplication: drawElement(s.random, 0, 0.01, 0.1),
		longDelay:   drawElement(s.random, 0, 0.005, 0.05),
	}
	s.tracef("fault", "noise %+v, stall probability %v", s.network.noise, in.stallProbability)
	in.repeat(in.meanInterval, func() { in.inject(in.drawTarget()) })
	in.repeat(diskImageInterval, func() { in.saveDiskImage(in.drawTarget()) })
}

func (s *simulation) stopInjector() {
	in := s.injector
	s.tracef("fault", "all faults end")
	s.injector, s.network.noise, in.tasks.hasEnded = nil, linkNoise{}, true
	for _, h := range s.listAllHosts() {
		h.disk.writesUntilFailure = 0
		if e := h.getEngine(); e != nil {
			e.divergesNext = false // An idle cell may never apply the entry that this fault waits for.
		}
	}
	for _, repair := range in.repairs {
		repair()
	}
	for _, w := range in.workloads {
		w.generators.hasEnded = true
	}
}

func (in *injector) repeat(meanInterval time.Duration, run func()) {
	in.simulation.schedule(&in.tasks, in.simulation.drawDuration(0, 2*meanInterval), func() {
		run()
		in.repeat(meanInterval, run)
	})
}

// drawTarget prefers the primary.
func (in *injector) drawTarget() *host {
	s := in.simulation
	if primary := s.findPrimary(); primary != nil && s.drawBool(0.35) {
		return primary
	}
	return drawElement(s.random, s.listAllHosts()...)
}

// drawGroup returns target and a random subset of the other hosts.
func (in *injector) drawGroup(target *host, share float64) []*host {
	return slices.DeleteFunc(in.simulation.listAllHosts(), func(h *host) bool { return h != target && !in.simulation.drawBool(share) })
}

func (in *injector) inject(target *host) {
	s := in.simulation
	chosen := drawElement(s.random, in.faults...)
	if chosen.inject(in, target) {
		s.tracef("fault", "%s: %s", chosen.name, target)
		s.countState("fault: " + chosen.name)
		if s.log.cellID == 0 {
			s.countState("fault during initialization")
		}
	}
}

// maybeInjectAfterTransition aims a fault at the short time in which a transition is incomplete. The
// more often a run has seen that kind of transition, the less likely it is.
func (in *injector) maybeInjectAfterTransition(h *host, name string) {
	s := in.simulation
	if name == "installing a snapshot" && s.drawBool(in.triggerProbability) {
		h.disk.writesUntilFailure = 1 + s.random.IntN(6)
	}
	if !s.drawBool(in.triggerProbability / float64(s.result.Coverage[name])) {
		return
	}
	in.saveDiskImage(h)
	s.schedule(&in.tasks, s.drawSkewedDuration(4*s.getCommitLatency(), 7), func() {
		in.inject(drawElement(s.random, h, in.drawTarget()))
	})
}

func (in *injector) saveDiskImage(h *host) {
	in.imagesByHost[h] = append(in.imagesByHost[h], h.disk.cloneDurable())
}

func (in *injector) scheduleRepair(repair func()) {
	in.scheduleRepairAfter(in.simulation.drawSkewedDuration(in.maxDuration, drawElement(in.simulation.random, 4, 10)), repair)
}

// scheduleRepairAfter calls repair once: after duration, or when the injector stops.
func (in *injector) scheduleRepairAfter(duration time.Duration, repair func()) {
	isRepaired := false
	repairOnce := func() {
		if !isRepaired {
			isRepaired = true
			repair()
		}
	}
	in.simulation.tracef("fault", "until %v", in.simulation.now+duration)
	in.repairs = append(in.repairs, repairOnce)
	in.simulation.schedule(&in.tasks, duration, repairOnce)
}
