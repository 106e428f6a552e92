package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func hasStateChecksum(message *peerwire.PeerMessage) bool {
	return message.ChecksumReport != nil || message.HeartbeatReply.GetApplied() != nil
}

// After its restart the diverged replica has no checksum as old as the witness's state. Only its log gives them a common index.
func TestUnconfirmedEntriesStayInTheLogForAWitness(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		diverged, witness, stopped := hosts[0], hosts[1], hosts[2]
		s.dropMessages(hasStateChecksum, nil, diverged)
		diverged.divergeAtNextEntry()
		s.writeFile(witness)
		witness.kill()
		for range 40 { // The primary keeps entries for a silent member for 5 s.
			s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
			s.runFor(200 * time.Millisecond)
		}
		s.runFor(time.Second)
		stopped.kill()
		diverged.kill()
		s.network.rules = nil
		startHosts(diverged, witness)
		s.waitUntil("the witness disputes the state", func() bool { return witness.getEngine() != nil && witness.hasCondition("state_disputed") })
		s.requireSnapshotCount(0)
	})
}

// runDivergenceOfTheOnlyCopy reports whether a receiver has installed the diverged state.
func runDivergenceOfTheOnlyCopy(t *testing.T, logRetentionBytes uint64, beforeSnapshot func(diverged *host)) (hasSpread bool) {
	t.Helper()
	result := runScenario(1, nil, func(s *simulation) {
		s.startCell(newSettingsWithoutRetention(3))
		s.waitUntilHealthy()
		diverged := s.findPrimary()
		backups := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == diverged })
		allowSnapshots := s.requireSnapshot(diverged, backups[0])
		s.logRetentionBytes = logRetentionBytes
		s.dropMessages(hasStateChecksum, backups[1], diverged)
		diverged.divergeAtNextEntry()
		s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
		s.stopWhen("the primary diverges", func() bool { return diverged.disk.divergedIndex != 0 })
		backups[1].kill()
		beforeSnapshot(diverged)
		allowSnapshots()
		s.runFor(10 * time.Second)
	})
	require.Nil(t, result.Violation)
	return result.Coverage[outsideFaultModelPrefix+"the only running copy of the state has diverged"] > 0
}

func TestOnlyRunningCopyDoesNotSpreadItsDivergence(t *testing.T) {
	require.False(t, runDivergenceOfTheOnlyCopy(t, 1<<20, func(*host) {}))
	require.False(t, runDivergenceOfTheOnlyCopy(t, 1<<20, func(diverged *host) {
		diverged.simulation.runFor(11 * time.Second)
		diverged.killWithoutSync() // The next test covers a flush.
		diverged.start()
	}))
}

// A stop, a full buffer or a lack of space forces that flush. The receiver then sees the same messages as if the primary
// were correct, and P7 requires the installation.
func TestOnlyRunningCopyDoesNotSpreadAFlushedDivergence(t *testing.T) {
	knownissue.ExpectFailure(t, "known-13", !runDivergenceOfTheOnlyCopy(t, 0, func(*host) {}))
}

func TestReceiverOfTheLastConfirmedStateDecidesADispute(t *testing.T) {
	for _, divergedIndex := range []int{0, 1} {
		runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
			allowSnapshots := s.requireSnapshot(hosts[0], hosts[2])
			s.logRetentionBytes = 1 << 20
			hosts[divergedIndex].divergeAtNextEntry()
			s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
			s.waitUntil("the primary disputes the state", func() bool { return hosts[0].hasCondition("state_disputed") })
			allowSnapshots()
			s.waitUntil("the diverged state is set aside", func() bool { return hosts[divergedIndex].disk.divergedIndex == 0 })
			s.waitUntilHealthy()
		})
	}
}
