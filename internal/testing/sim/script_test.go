package sim

import (
	"flag"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// seedsPerScript is the number of times that a script runs, each with other delays and Raft IDs.
var seedsPerScript = flag.Uint64("sim.script-count", 5, "number of seeds of each scripted test")

func newSettings(replicaCount int) settings {
	return settings{
		replicaCount: replicaCount, timing: consensus.DefaultTiming(), linkLatency: 200 * time.Microsecond,
		writeLatency: time.Millisecond, applyLatency: 100 * time.Microsecond, flushInterval: time.Hour, logRetentionBytes: 1 << 30, floor: 1,
	}
}

// runScript calls script on a healthy cell, with the primary first in hosts. Then it removes all link
// rules, starts all replicas and checks that the cell recovers.
func runScript(t *testing.T, chosen settings, script func(s *simulation, hosts []*host)) {
	t.Helper()
	requireScenario(t, func(s *simulation) {
		s.startCell(chosen)
		s.waitUntilHealthy()
		s.runFor(chosen.timing.SilenceTimeout)
		primary := s.findPrimary()
		script(s, append([]*host{primary}, slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return h == primary })...))
		s.network.rules = nil
		startHosts(s.hosts...)
		s.checkRecovery()
	})
}

// runScriptWithoutTransfers is runScript with a primary that has the highest priority. Only an election replaces it,
// however slow it is.
func runScriptWithoutTransfers(t *testing.T, chosen settings, script func(s *simulation, hosts []*host)) {
	t.Helper()
	chosen.firstHostPriority = 1
	runScript(t, chosen, func(s *simulation, _ []*host) {
		s.waitUntil("the voter with the priority is the primary", s.hosts[0].isPrimary)
		s.waitUntilHealthy()
		script(s, s.listHostsFromPrimary())
	})
}

// checkScriptResult is replaced while a script runs with a deliberate defect.
var checkScriptResult = requireNoViolation

func requireNoViolation(t *testing.T, seed uint64, result Result) {
	t.Helper()
	if result.Violation != nil {
		t.Errorf("seed %d: %v", seed, result.Violation)
	}
	for name := range result.Coverage {
		if strings.HasPrefix(name, outsideFaultModelPrefix) {
			t.Errorf("seed %d %s", seed, name)
		}
	}
}

func requireScenario(t *testing.T, scenario func(*simulation)) {
	t.Helper()
	run := func(seed uint64, trace io.Writer) Result { return runScenario(seed, trace, scenario) }
	runSeeds(*seedsPerScript, run, func(seed uint64, result Result) bool {
		checkScriptResult(t, seed, result)
		return !t.Failed()
	})
}

func (s *simulation) requireTrue(condition bool, expectation string) {
	if !condition {
		s.failf("script", "expected that %s%s", expectation, s.describeHosts())
	}
}

// stopWhen is waitUntil with the precision of one task.
func (s *simulation) stopWhen(expectation string, isDone func() bool) {
	s.requireTrue(s.runUntil(progressTimeout, isDone), expectation)
}

func (s *simulation) stopAtNextTransition(name string) {
	previousCount := s.result.Coverage[name]
	s.stopWhen("a replica reports: "+name, func() bool { return s.result.Coverage[name] > previousCount })
}

func (s *simulation) writeFile(gateway *host) {
	s.requireSuccess(s.sendOnce(gateway, s.newPutRequest(filePaths[0])))
}

// messageFilter selects messages by their content.
type messageFilter func(*peerwire.PeerMessage) bool

func isAnyMessage(*peerwire.PeerMessage) bool             { return true }
func isHeartbeat(message *peerwire.PeerMessage) bool      { return message.Heartbeat != nil }
func isHeartbeatReply(message *peerwire.PeerMessage) bool { return message.HeartbeatReply != nil }

func selectRaftTypes(types ...raftpb.MessageType) messageFilter {
	return func(message *peerwire.PeerMessage) bool { return hasRaftType(message, types...) }
}

// newLinkRule matches any sender if sender is nil, and any receiver if there are no receivers.
func newLinkRule(isSelected messageFilter, sender *host, receivers []*host) *linkRule {
	return &linkRule{matches: func(from, to *host, message *peerwire.PeerMessage) bool {
		return (sender == nil || from == sender) && (len(receivers) == 0 || slices.Contains(receivers, to)) && isSelected(message)
	}}
}

func (s *simulation) dropMessages(isSelected messageFilter, sender *host, receivers ...*host) (stop func()) {
	return s.network.addRule(newLinkRule(isSelected, sender, receivers))
}

func (s *simulation) holdMessages(isSelected messageFilter, sender *host, receivers ...*host) (release func()) {
	rule := newLinkRule(isSelected, sender, receivers)
	rule.holdsMessages = true
	return s.network.addRule(rule)
}

// holdNextMessage runs until a selected message is sent, and holds only that one.
func (s *simulation) holdNextMessage(isSelected messageFilter, sender *host, receivers ...*host) (release func()) {
	matchCount := 0
	release = s.holdMessages(func(message *peerwire.PeerMessage) bool {
		if !isSelected(message) {
			return false
		}
		matchCount++
		return matchCount == 1
	}, sender, receivers...)
	s.stopWhen("the message is sent", func() bool { return matchCount > 0 })
	return release
}

func startHosts(hosts ...*host) {
	for _, h := range hosts {
		h.start()
	}
}

func cutPowerOfHosts(hosts ...*host) {
	for _, h := range hosts {
		h.cutPower()
	}
}

func (h *host) restartOnEmptyDisk() {
	h.cutPower()
	h.replaceDisk(newDisk())
	h.start()
}
