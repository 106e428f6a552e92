package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// isConfirmation selects the messages with which a replica confirms a primary.
func isConfirmation(message *peerwire.PeerMessage) bool {
	return message.HeartbeatReply != nil || message.ReadIndexReply != nil
}

// measureReadLatency includes the round trip between the client and gateway.
func (s *simulation) measureReadLatency(gateway *host) time.Duration {
	startedAt, read := s.now, s.sendOnce(gateway, newGetRequest(filePaths[0]))
	s.stopWhen("the read succeeds", func() bool { return read.outcome == clientcore.Succeeded })
	return s.now - startedAt
}

func TestReadTakesOneRoundTripWithinTheCell(t *testing.T) {
	chosen := newSettings(5)
	chosen.linkLatency = 8 * time.Millisecond
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		s.writeFile(hosts[0])
		s.runFor(time.Second)
		for _, gateway := range hosts {
			const readCount = 10
			var total time.Duration
			for range readCount {
				total += s.measureReadLatency(gateway)
			}
			s.requireTrue(total/readCount < 5*s.linkLatency, "a read takes four hops")
		}
	})
}

func TestVoterThatForgotItsTermConfirmsNoRead(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		zombie, successor, rolledBack := hosts[0], hosts[1], hosts[2]
		image := rolledBack.disk.cloneDurable()
		s.restrictCandidates(successor)
		resume := zombie.pauseWithClock()
		heal := s.network.addRule(newPartition(zombie))
		s.writeFile(successor)

		s.network.addRule(newPartition(successor))
		rolledBack.restartOnImage(image, false)
		heal()
		resume()
		s.requireTrue(zombie.isPrimary() && !s.servesReadAlone(zombie), "the zombie serves no read")
	})
}

// deposeUnnoticed leaves hosts[0] as the primary of an old term, separated from the others, which have committed a write.
func (s *simulation) deposeUnnoticed(hosts []*host) (heal func()) {
	resume, heal := hosts[0].pauseWithClock(), s.network.addRule(newPartition(hosts[0]))
	s.writeFile(hosts[1])
	resume()
	return heal
}

func TestReplyToAnEarlierReadConfirmsNoRead(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.writeFile(hosts[0])
		s.measureReadLatency(hosts[0])
		s.deposeUnnoticed(hosts)
		s.requireTrue(hosts[0].isPrimary() && !s.servesReadAlone(hosts[0]), "the deposed primary serves no read")
	})
}

func TestVoterOfALaterTermConfirmsNoRead(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.deposeUnnoticed(hosts)()
		s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.ReadIndexReply == nil }, nil, hosts[0])
		s.dropMessages(isAnyMessage, s.findPrimary(), hosts[0])
		read := s.sendOnce(hosts[0], newGetRequest(filePaths[0]))
		s.runFor(200 * time.Millisecond)
		s.requireTrue(read.outcome != clientcore.Succeeded, "the deposed primary serves no read")
	})
}
