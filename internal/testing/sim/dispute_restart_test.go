package sim

import (
	"fmt"
	"testing"
	"time"
)

// startDispute makes diverged apply a write incorrectly, while hosts[0] is the primary and hosts[1] the only other
// replica that applies it. Snapshots are blocked until the link rules are removed.
func (s *simulation) startDispute(hosts []*host, diverged *host) {
	primary, majority := hosts[0], len(hosts)/2+1
	for _, receiver := range hosts[majority:] {
		s.requireSnapshot(primary, receiver)
	}
	s.runFor(100 * time.Millisecond)
	for _, stopped := range hosts[2:majority] {
		defer s.pause(&stopped.applier)()
		defer stopped.kill()
	}
	diverged.divergeAtNextEntry()
	s.sendOnce(primary, s.newPutRequest(filePaths[0]))
	s.runFor(time.Second)
	s.requireTrue(primary.hasCondition("state_disputed") && hosts[1].hasCondition("state_disputed"), "both report the dispute")
}

// requireNoSnapshot removes all link rules first.
func (s *simulation) requireNoSnapshot() {
	s.network.rules = nil
	s.runFor(10 * time.Second)
	s.requireTrue(s.result.Coverage["installing a snapshot"] == 0, "no snapshot is installed")
}

func TestDisputeOutlastsARestartOfTheDivergedReplica(t *testing.T) {
	for _, divergedIndex := range []int{0, 1} {
		t.Run(fmt.Sprintf("divergedIndex=%d", divergedIndex), func(t *testing.T) {
			runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
				diverged, correct := hosts[divergedIndex], hosts[1-divergedIndex]
				s.startDispute(hosts, diverged)
				correct.kill()
				diverged.kill()
				diverged.start()
				s.requireNoSnapshot()
				s.requireTrue(diverged.hasCondition("state_disputed"), "the diverged replica still reports the dispute")
				s.hasOperator = true
			})
		})
	}
}

// In a cell of five, an erased disk and a diverged primary are within the fault model together.
func TestDisputeOutlastsTheDiskOfTheCorrectReplica(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		s.startDispute(hosts, hosts[0])
		hosts[1].restartOnEmptyDisk()
		s.requireNoSnapshot()
		s.hasOperator = true
	})
}

func TestOperatorEndsADisputeWithAStoppedReplica(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, diverged := hosts[0], hosts[1]
		s.startDispute(hosts, diverged)
		diverged.kill()
		s.network.rules = nil
		correct.restartWithConfirmedState()
		s.stopAtNextTransition("installing a snapshot")
		s.requireService(correct)
		s.requireTrue(!correct.disk.hasDispute(), "the next start needs no flag")
	})
}

// The diverged state was never flushed, so the replay reaches the stored checksum of the stopped replica.
func TestReplayEndsADispute(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		diverged, correct := hosts[0], hosts[1]
		allowSnapshots := s.requireSnapshot(diverged, hosts[2])
		diverged.getEngine().nextFlush = s.now + time.Hour
		diverged.divergeAtNextEntry()
		for range 2 { // The second entry syncs the commit index of the first.
			s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
			s.runFor(100 * time.Millisecond)
		}
		correct.kill()
		diverged.endProcess()
		s.requireTrue(diverged.disk.hasDispute(), "the dispute is stored")
		diverged.start()
		allowSnapshots()
		s.stopAtNextTransition("installing a snapshot")
		s.requireService(diverged)
	})
}
