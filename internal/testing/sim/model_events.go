package sim

import (
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxEventOverheadBytes bounds what the watch history stores for an event besides its path.
const maxEventOverheadBytes = 40

func listSortedKeys[Value any](values map[string]Value) []string {
	return slices.Sorted(maps.Keys(values))
}

// countEventsUpTo returns how many of the ordered events have at most the given revision.
func countEventsUpTo(events []*wire.Event, revision uint64) int {
	return sort.Search(len(events), func(index int) bool { return events[index].Revision > revision })
}

// isSameEvent leaves the group fields that expected lacks to checkGroupFields.
func isSameEvent(actual, expected *wire.Event) bool {
	if actual.Group != nil && expected.Group == nil {
		expected = proto.CloneOf(expected)
		expected.Group = actual.Group
	}
	return proto.Equal(actual, expected)
}

func (m *model) recordEvent(event *wire.Event) {
	m.checkGroupFields(event)
	m.revision, m.events = event.Revision, append(m.events, event)
}

// expectEvent matches the next event of c.
func (m *model) expectEvent(c *command, expected *wire.Event) {
	if len(c.events) == 0 || !isSameEvent(c.events[0], expected) {
		m.simulation.failf("incorrect event", "%v returned %v with the events %v, expected %v", c.request, c.actual, c.events, expected)
	}
	m.recordEvent(c.events[0])
	c.events = c.events[1:]
}

// applyDerivedEvents takes events that no request asks for: grants to waiters, and the removal of what
// ended sessions own.
func (m *model) applyDerivedEvents(events []*wire.Event) {
	s := m.simulation
	for _, event := range events {
		if event.Revision < m.revision || event.Revision <= m.history[len(m.history)-1].revision {
			s.failf("revision reused", "%v follows revision %d", event, m.revision)
		}
		switch event.Type {
		case wire.Event_LOCK_ACQUIRED:
			m.applyGrantToWaiter(event)
		case wire.Event_LOCK_RELEASED, wire.Event_WAITER_REMOVED:
			m.applyClaimRemoval(event)
		case wire.Event_SHARD_GRANTED, wire.Event_SHARD_REVOKED, wire.Event_WORKER_LEFT,
			wire.Event_SHARD_PREPARE, wire.Event_SHARD_PREPARE_CANCELLED:
			m.applyWorkerEvent(event)
		case wire.Event_FILE_DELETED:
			m.requireEndedSession(m.files[event.Path].GetInfo().GetEphemeralSessionId(), event)
			s.countState(stateEphemeralFileDeleted)
			delete(m.files, event.Path)
		default:
			s.failf("incorrect event", "no permitted request caused %v", event)
		}
		m.recordEvent(event)
	}
}

func (m *model) requireEndedSession(id uint64, event *wire.Event) {
	if cause, hasEnded := m.endCauseBySession[id]; !hasEnded || cause != event.Cause {
		m.simulation.failf("incorrect event", "%v, but its session %d has not ended with that cause", event, id)
	}
}

func (m *model) applyGrantToWaiter(event *wire.Event) {
	s, lock := m.simulation, m.locks[event.Path]
	index, claim := lock.findClaim(event.SessionId)
	switch {
	case index < 0 || claim.sequencer != 0 || m.findSession(event.SessionId) == nil:
		s.failf("incorrect grant", "%v, but the session is no live waiter; the lock is %v", event, lock)
	case !isCompatible(lock.claims[:index], claim.Mode):
		s.failf("two lock holders", "%v overtakes or conflicts with %v", event, lock.claims[:index])
	case !m.rules.hasPermission(claim.caller, event.Path, wire.PermissionLock):
		s.failf("incorrect grant", "%v, but the waiter has lost its permission", event)
	case m.leaseClock < lock.delayedUntil:
		s.failf("grant during a lock-delay", "%v comes %v early", event, lock.delayedUntil-m.leaseClock)
	}
	claim = m.grantClaim(event.Path, index, event.Sequencer)
	if expected := claim.newEvent(wire.Event_LOCK_ACQUIRED, wire.Event_QUEUE_ADVANCED, event.Revision); !isSameEvent(event, expected) {
		s.failf("incorrect event", "%v, expected %v", event, expected)
	}
}

func (m *model) applyClaimRemoval(event *wire.Event) {
	s, lock := m.simulation, m.locks[event.Path]
	index, claim := lock.findClaim(event.SessionId)
	if claim.sequencer != 0 || event.Cause != wire.Event_ACQUIRE_CANCELLED || m.rules.hasPermission(claim.caller, event.Path, wire.PermissionLock) {
		m.requireEndedSession(event.SessionId, event)
	}
	if index < 0 || !isSameEvent(event, claim.newRemovalEvent(event.Cause, event.Revision)) {
		s.failf("incorrect event", "%v matches none of the claims %v", event, lock.claims)
	}
	m.replaceClaims(event.Path, index, index+1)
	if claim.sequencer == 0 {
		return
	}
	if paths := m.listEphemeralFiles(event.SessionId); len(paths) > 0 {
		s.failf("ephemeral file outlives a lock", "%v precedes the deletion of %v", event, paths)
	}
	if claim.LockDelayMs > 0 && event.Cause != wire.Event_SESSION_CLOSED {
		m.setLockDelay(event.Path, max(lock.delayedUntil, m.leaseClock+time.Duration(claim.LockDelayMs)*time.Millisecond))
	}
}

// checkQueues checks that no waiter could hold its lock.
func (m *model) checkQueues() {
	for _, path := range listSortedKeys(m.locks) {
		lock := m.locks[path]
		for index, claim := range lock.claims {
			if claim.sequencer == 0 && lock.delayedUntil == 0 && isCompatible(lock.claims[:index], claim.Mode) {
				m.simulation.failf("waiter not granted", "session %d still waits for %s at revision %d", claim.SessionId, path, m.revision)
			}
		}
	}
}

// checkDueWorkIsComplete is called after an entry that leaves no work to the next one.
func (m *model) checkDueWorkIsComplete() {
	s := m.simulation
	for _, path := range listSortedKeys(m.files) {
		if id := m.files[path].Info.EphemeralSessionId; id != 0 && m.findSession(id) == nil {
			s.failf("late expiry", "file %s outlives session %d", path, id)
		}
	}
	for _, path := range listSortedKeys(m.locks) {
		if m.locks[path].delayedUntil <= m.leaseClock {
			m.setLockDelay(path, 0)
		}
		for _, claim := range m.locks[path].claims {
			if m.findSession(claim.SessionId) == nil {
				s.failf("late expiry", "the claim on %s outlives session %d", path, claim.SessionId)
			}
		}
	}
	m.checkQueues()
	if actual := s.log.reference.Usage().SessionCount; actual != uint64(len(m.sessions)) {
		s.failf("incorrect expiry", "the cell has %d sessions, expected %d", actual, len(m.sessions))
	}
}

// checkWatchHistory reads the events after cursor from machine, as a watch that resumes does, and returns
// the next cursor.
func (m *model) checkWatchHistory(machine *state.Machine, cursor uint64, maxEventCount int) uint64 {
	s, revision := m.simulation, max(cursor, machine.Position().Revision)
	available := m.events[countEventsUpTo(m.events, cursor):countEventsUpTo(m.events, revision)]
	records, nextCursor, err := machine.ReadEvents(cursor, maxEventCount)
	if errors.Is(err, state.ErrCompacted) {
		m.checkCompaction(cursor, revision)
		return revision
	}
	s.requireNoError(err)
	actual, expected, expectedCursor := records.NewMessages(), available, revision
	if len(available) > maxEventCount {
		if expected = available[:countEventsUpTo(available, available[maxEventCount-1].Revision)]; len(expected) < len(available) {
			expectedCursor = expected[len(expected)-1].Revision
		}
	}
	if nextCursor != expectedCursor || !slices.EqualFunc(actual, expected, isSameEvent) {
		s.failf("incorrect watch history", "cursor %d gives %v up to %d, expected %v up to %d", cursor, actual, nextCursor, expected, expectedCursor)
	}
	if len(actual) > 0 {
		s.countState(stateWatchResumed)
	}
	return nextCursor
}

// checkCompaction requires that the events from cursor to revision exceed what the history has to retain.
func (m *model) checkCompaction(cursor, revision uint64) {
	s, events := m.simulation, m.events[countEventsUpTo(m.events, cursor):countEventsUpTo(m.events, revision)]
	var maxBytes uint64
	for _, event := range events {
		maxBytes += uint64(len(event.Path)+event.Group.SizeVT()) + maxEventOverheadBytes
	}
	if cursor >= m.historyStartRevision {
		if s.countState(stateCursorCompacted); s.bounds.WatchSegmentBytes == 0 || maxBytes < s.bounds.WatchSegmentBytes {
			s.failf("watch history lost", "cursor %d is compacted, although only %d events follow it", cursor, len(events))
		}
	}
}
