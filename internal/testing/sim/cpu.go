package sim

import "time"

// The CPU time of a replica's work. Costs of a client are multiplied by settings.clientWeight.
const (
	roundCost  = 60 * time.Microsecond
	packetCost = 25 * time.Microsecond
	// acceptCost is also that of discarding a connection which its client has closed.
	acceptCost     = 30 * time.Microsecond
	plainSetupCost = 150 * time.Microsecond
	tlsSetupCost   = 500 * time.Microsecond
)

// cpu is the processor of a host. It runs work in order of arrival, as Go's scheduler roughly does.
type cpu struct {
	// coreCount is 0 for a processor on which work takes no time.
	coreCount        float64
	idleAt, usedTime time.Duration
}

// useCPU calls run when p has spent cost on it. Without a CPU limit, that is at once, unless work from the time of
// a limit still waits: the frames of a connection must stay in order.
func (p *process) useCPU(cost time.Duration, run func()) {
	s, processor := p.simulation, &p.host.cpu
	processor.usedTime += cost
	var duration time.Duration
	if processor.coreCount > 0 {
		duration = time.Duration(float64(cost) / processor.coreCount)
	} else if processor.idleAt == 0 || processor.idleAt < s.now {
		run()
		return
	}
	s.schedule(&p.tasks, 0, func() {
		processor.idleAt = max(processor.idleAt, s.now) + duration
		s.schedule(&p.tasks, processor.idleAt-s.now, run)
	})
}

// useCPUForClient is useCPU for work that each client causes.
func (p *process) useCPUForClient(cost time.Duration, run func()) {
	p.useCPU(cost*time.Duration(max(p.simulation.clientWeight, 1)), run)
}
