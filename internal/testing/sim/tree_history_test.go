package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func isStreamMessage(message *peerwire.PeerMessage) bool {
	return message.LogPage != nil || message.ParentStatus != nil
}

// giveLostHistory makes gateway apply and publish entries that the cell lacks, in a term that is termOffset above the
// current one. That is its state after a cold start from old disks. It gets no further entry or status until resume.
func (s *simulation) giveLostHistory(gateway *host, termOffset uint64) (resume func()) {
	const lostCount = 5
	parent := gateway.findParent()
	var captured *peerwire.PeerMessage
	resume = s.dropMessages(func(message *peerwire.PeerMessage) bool {
		return isStreamMessage(message) && captured != nil
	}, nil, gateway)
	s.network.observe = func(from, to *host, message *peerwire.PeerMessage, _ int) {
		if from == parent && to == gateway && message.ParentStatus != nil && captured == nil {
			captured = proto.CloneOf(message)
		}
	}
	s.stopWhen("the parent sends a status", func() bool { return captured != nil })
	s.runFor(time.Millisecond)

	machine, status := gateway.getEngine().machine, captured.ParentStatus
	page := &peerwire.LogPage{
		Previous: &peerwire.LogPosition{Index: status.Confirmed.Index, Term: status.Confirmed.Term},
	}
	for range lostCount {
		payload := wire.AppendMessage(nil, &logwire.Entry{ClockAdvanceNs: 1})
		page.Entries = append(page.Entries, &peerwire.StreamEntry{Term: status.Term + termOffset, Payload: payload})
	}
	gateway.hasLostHistory, gateway.hasLostData = true, true
	gateway.process.post(
		node.Message{Peer: parent.name, Body: &peerwire.PeerMessage{CellId: captured.CellId, LogPage: page}},
	)
	s.stopWhen(
		"the entries are applied",
		func() bool { return machine.Position().Index == page.Previous.Index+lostCount },
	)
	position := machine.Position()
	status.Sequence++
	status.Confirmed = &peerwire.ConfirmedState{Index: position.Index, Term: position.Term, Checksum: position.Checksum}
	gateway.process.post(node.Message{Peer: parent.name, Body: captured})
	s.runFor(time.Millisecond)
	return resume
}

func TestGatewayWithALostHistoryAnswersNothing(t *testing.T) {
	for termOffset := range uint64(2) {
		requireScenario(t, func(s *simulation) {
			leaf := s.startTree(newTreeSettings(3), 8)
			resume := s.giveLostHistory(leaf, termOffset)
			s.requireSuccess(s.sendOnce(s.findPrimary(), s.newPutRequest(filePaths[0])))
			read := s.sendOnce(leaf, newGetRequest(filePaths[0]))
			s.runFor(20 * time.Millisecond)
			s.requireTrue(leaf.isReady() && read.outcome == clientcore.Pending, "the read waits on a ready gateway")
			resume()
			s.checkRecovery()
			s.requireTrue(len(leaf.lostDisks) == 1, "the gateway has set its data aside")
		})
	}
}

func TestRestartedGatewayTakesNoReadIndexOfItsPredecessor(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		leaf := s.startTree(newTreeSettings(3), 8)
		s.writeFile(leaf)
		s.sendOnce(leaf, newGetRequest(filePaths[0]))
		isReply := func(message *peerwire.PeerMessage) bool { return message.ReadIndexReply != nil }
		release := s.holdNextMessage(isReply, nil, leaf)
		leaf.kill()
		leaf.start()
		s.waitUntilHealthy()

		resumeReplies := s.dropMessages(isReply, nil, leaf)
		resumePages := s.dropMessages(
			func(message *peerwire.PeerMessage) bool { return message.LogPage != nil },
			nil,
			leaf,
		)
		s.writeFile(s.findPrimary())
		read := s.sendOnce(leaf, newGetRequest(filePaths[0]))
		s.runFor(5 * time.Millisecond)
		release()
		s.runFor(5 * time.Millisecond)
		resumeReplies()
		resumePages()
		s.requireSuccess(read)
	})
}

func TestParentAnswersWithNoIndexThatItAskedForEarlier(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		leaf := s.startTree(newTreeSettings(3), 8)
		relay := leaf.findParent()
		s.writeFile(leaf)
		release := s.holdMessages(
			func(message *peerwire.PeerMessage) bool { return message.ReadIndexReply != nil },
			nil,
			relay,
		)
		s.sendOnce(relay, newGetRequest(filePaths[0]))
		s.runFor(5 * time.Millisecond)

		resume := s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.LogPage != nil }, nil, leaf)
		s.writeFile(s.findPrimary())
		read := s.sendOnce(leaf, newGetRequest(filePaths[0]))
		s.runFor(5 * time.Millisecond)
		release()
		s.runFor(5 * time.Millisecond)
		resume()
		s.requireSuccess(read)
	})
}

func TestGatewaysThatDivergeEquallyDoNotConfirmEachOther(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		leaf := s.startTree(newTreeSettings(3), 8)
		relay := leaf.findParent()
		// The relay and its children apply the entry before they have a checksum from any other member, and so before
		// they can notice.
		isHeld := func(from, to *host, m *peerwire.PeerMessage) bool {
			return m.ParentStatus != nil && from != relay && (to == relay || to.findParent() == relay)
		}
		release := s.network.addRule(&linkRule{holdsMessages: true, matches: isHeld})
		for _, h := range s.gateways { // An intact child would notice a wrong checksum before any client got an answer.
			if h == relay || h.findParent() == relay {
				h.divergeAtNextEntry()
			}
		}
		write := s.sendOnce(leaf, s.newPutRequest(filePaths[0]))
		s.runFor(20 * time.Millisecond)
		s.requireTrue(leaf.disk.divergedIndex != 0 && leaf.disk.divergedIndex == relay.disk.divergedIndex,
			"both have diverged")
		release()
		s.waitForOutcome(write)
		s.checkRecovery()
		s.requireTrue(len(leaf.lostDisks) == 1 && len(relay.lostDisks) == 1, "both have set their data aside")
	})
}
