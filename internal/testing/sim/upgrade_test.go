package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestEmptyReplicaRelaysRequestsOfTheCellsFormat(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		emptied := hosts[1]
		s.dropMessages(func(message *wire.PeerMessage) bool { return message.Raft != nil }, nil, emptied)
		emptied.restartOnEmptyDisk()
		s.stopWhen("the replica follows the primary", func() bool {
			return emptied.getEngine() != nil && emptied.getEngine().core.Primary() != ""
		})
		change := &wire.ChangeGroup{Path: "/absent", Action: wire.ChangeGroup_DISABLE}
		op := s.sendOnce(emptied, &wire.Request{Operation: &wire.Request_ChangeGroup{ChangeGroup: change}})
		s.runFor(time.Second)
		s.requireTrue(op.response.GetError().GetCode() == wire.Code_NOT_FOUND, "the primary answers")
	})
}
