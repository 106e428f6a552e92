package sim

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// idleClientCount clients stand for 2,000.
	idleClientCount = 500
	cellOutage      = 20 * time.Second
	// graceAfterOutage is the time from the end of the outage until every grace period has ended.
	graceAfterOutage = wire.DefaultSessionLease + wire.GracePeriod - cellOutage
	maxRecoveryTime  = 2 * wire.DefaultSessionLease
)

// startIdleFleetWithLittleCPU gives each replica 1.25 times the CPU that it needs for the renewals of idle clients.
func (s *simulation) startIdleFleetWithLittleCPU(usesTLS bool) {
	const measurementTime = 10 * time.Second
	chosen := newSettings(5)
	chosen.cachesWholeLog, chosen.clientWeight, chosen.usesTLS = true, 2000/idleClientCount, usesTLS
	s.startHealthyCell(chosen)
	for range idleClientCount {
		c := s.addClient()
		s.schedule(nil, s.drawDuration(0, 4*time.Second), func() { c.createSession(wire.DefaultSessionLease, func() {}) })
	}
	s.runFor(15 * time.Second)
	for _, h := range s.hosts {
		h.cpu.usedTime = 0
	}
	s.runFor(measurementTime)
	for _, h := range s.hosts {
		h.cpu.coreCount = 1.25 * float64(h.cpu.usedTime) / float64(measurementTime)
		s.tracef("measure", "%s has %.3f cores", h, h.cpu.coreCount)
	}
}

func (s *simulation) requireAllSessionsAreSafe() {
	safeCount := 0
	for _, c := range s.clients {
		if c.session != nil && c.isValid(c.session.id) {
			safeCount++
		}
	}
	s.tracef("measure", "%d dials, %d primaries", s.result.Coverage[stateDialed], s.result.Coverage["became primary"])
	s.requireTrue(safeCount == idleClientCount, fmt.Sprintf("%d sessions are safe, not %d", idleClientCount, safeCount))
}

// requireRecoveryAfterOutage runs from the start of the outage until every grace period has ended.
func (s *simulation) requireRecoveryAfterOutage() {
	s.runFor(cellOutage + maxRecoveryTime)
	s.requireAllSessionsAreSafe()
	s.runFor(graceAfterOutage - maxRecoveryTime)
	s.requireAllSessionsAreSafe()
}

func runPauseWithLittleCPU(usesTLS bool) func(*simulation) {
	return func(s *simulation) {
		s.startIdleFleetWithLittleCPU(usesTLS)
		for _, h := range s.hosts {
			s.schedule(nil, cellOutage, s.pause(&h.process.tasks))
		}
		s.requireRecoveryAfterOutage()
	}
}

func runRestartWithLittleCPU(s *simulation) {
	s.startIdleFleetWithLittleCPU(true)
	for _, h := range s.hosts {
		h.kill()
		s.schedule(nil, cellOutage, h.start)
	}
	s.requireRecoveryAfterOutage()
}
