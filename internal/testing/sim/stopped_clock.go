package sim

import "slices"

// pauseWithClock pauses a running replica as a hypervisor can: its clock does not count the pause.
func (h *host) pauseWithClock() (resume func()) {
	s, paused := h.simulation, h.process
	pausedAt, resumeTasks := s.now, s.pause(&paused.tasks)
	return func() {
		if h.process == paused { // A later process has already read the clock.
			h.clock.bootedAt += s.now - pausedAt
		}
		resumeTasks()
	}
}

// pauseMachine applies only if no replica has a master lease, which assumes that clocks run.
func (in *injector) pauseMachine(target *host) bool {
	s := in.simulation
	usesLease := s.timing.MasterLease > 0 || slices.ContainsFunc(s.hosts, func(h *host) bool { return h.timing.MasterLease > 0 })
	if target.process == nil || target.process.tasks.pauseCount > 0 || usesLease {
		return false
	}
	in.scheduleRepair(target.pauseWithClock())
	return true
}
