package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestEmptyReplicaRelaysRequestsOfTheCellsFormat(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		emptied := hosts[1]
		s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.Raft != nil }, nil, emptied)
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

func TestNewCellStartsWithTheNewestFormat(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.startHealthyCell(newSettings(3))
		s.requireTrue(s.findPrimary().getEngine().core.Genesis().StateFormat == wire.StateFormatVersion, "the genesis has the newest format")
	})
}

func TestUpgradeAwaitsTheEndOfAnEarlierReleasesRemoval(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.dropMessages(reportFormat5, nil)
		s.startHealthyCell(newSettings(2))
		hosts := s.listHostsFromPrimary()
		primary, removed := hosts[0].getEngine(), hosts[1].getEngine()
		s.sendOnce(hosts[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, hosts[1].name, ""))
		for range 200 {
			s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
			s.runFor(200 * time.Microsecond)
		}
		s.stopWhen("the remaining voter upgrades", func() bool { return primary.machine.Position().Format >= wire.StateFormat6 })
		s.runFor(time.Second)
		s.requireTrue(removed.machine.Position().Format < wire.StateFormat6, "the removed voter applies no upgrade")
	})
}

func TestStatusNamesAMemberThatCannotReadTheCellsFormat(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.dropMessages(reportFormat5, hosts[1])
		s.runFor(3 * time.Second)
		conditions := s.findPrimary().getEngine().core.Status().Conditions
		s.requireTrue(strings.Contains(fmt.Sprint(conditions), "this release: "+hosts[1].name), "the status names it")
	})
}
