package sim

import (
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestBackupThatReachesOnlyThePrimaryRelaysItsReads(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		backup, other, c := hosts[1], hosts[2], s.addClient()
		c.endpoints = []*host{backup}
		s.writeFile(backup)
		killHosts(hosts[3:]...)
		restoreLink := s.dropMessages(isAnyMessage, other, backup)
		watch := c.startCall(newWatchRequest(&wire.Watch{Path: filePaths[0]}), unlimitedTimeout, func(*operation) {})
		s.stopWhen("the watch starts", func() bool { return watch.watchCursor != 0 })
		s.requireService(backup)
		s.requireService(backup)
		s.checkOpenReads()

		restoreLink()
		s.runFor(time.Second)
		s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.RelayRequest != nil }, backup)
		s.requireService(backup)
	})
}
