package sim

import (
	"testing"
	"time"
)

// runWithFullLink makes the round trip grow to 300 ms, and lets each backup wait 500 ms for a retransmission.
func (s *simulation) runWithFullLink(primary *host, backups []*host) {
	initialLatency := s.linkLatency
	for ; s.linkLatency < 150*time.Millisecond; s.linkLatency += 10 * time.Millisecond {
		s.runFor(100 * time.Millisecond)
	}
	for _, backup := range backups {
		s.runFor(time.Second)
		s.schedule(nil, 500*time.Millisecond, s.dropMessages(isAnyMessage, primary, backup))
	}
	s.runFor(time.Second)
	s.linkLatency = initialLatency
	s.runFor(2 * time.Second)
}

func TestGapsOfADrainedQueueDelayNoFailover(t *testing.T) {
	chosen := newSettings(5)
	chosen.keepsMessageOrder = true
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		s.writeFile(hosts[0])
		s.runWithFullLink(hosts[0], hosts[1:])
		s.requireTrue(hosts[0].isPrimary(), "the full link has caused no election")
		s.requireWithin(4*s.timing.SilenceTimeout, s.measureSilentFailover(), "the failover")
	})
}

func TestStallsStillRaiseTheSilenceTimeoutAfterAQueueHasDrained(t *testing.T) {
	chosen := newSettings(5)
	chosen.keepsMessageOrder = true
	runScriptWithoutTransfers(t, chosen, func(s *simulation, hosts []*host) {
		primary, term := hosts[0], hosts[0].getEngine().core.Term()
		stallPrimary := func(duration time.Duration) {
			s.schedule(nil, duration, s.pause(&primary.process.tasks))
			s.runFor(duration + time.Second)
		}
		for duration := 150 * time.Millisecond; duration < 600*time.Millisecond; duration += duration / 10 {
			stallPrimary(duration)
		}
		s.runWithFullLink(primary, hosts[1:])
		stallPrimary(400 * time.Millisecond)
		s.requireTrue(primary.getEngine().core.Term() == term, "the term is unchanged")
	})
}
