package sim

import "github.com/rookline/lockcell/internal/protocol/wire"

// modelPreparation is zero unless a worker waits for the shard because of the action PREPARE.
type modelPreparation struct {
	sessionID, revision uint64
	reason              wire.Event_Cause
	isPrepared          bool
}

func (m *model) beginPreparation(assignment *wire.ShardAssignment, w modelWorker, revision uint64) {
	m.group.preparations[assignment.Index] = modelPreparation{w.SessionId, revision, assignment.Reason, !w.Prepares}
}

// trackPreparation takes every event. It returns the event with which a worker must next learn of the start or the
// cancellation of its preparation, or nil.
func (m *model) trackPreparation(event *wire.Event) *wire.Event {
	if !event.IsLockEvent() || m.group.shardCount == 0 {
		return nil
	}
	index := findShardIndex(event.Path)
	if index == maxShardCount || m.group.preparations[index].sessionID != event.SessionId {
		return nil
	}
	next := m.newWorkerEvent(wire.Event_SHARD_PREPARE, event.SessionId, event.Revision)
	next.Cause, next.Group.Index = m.group.preparations[index].reason, index
	if event.Type != wire.Event_WAITER_ADDED {
		next.Type, next.Cause = wire.Event_SHARD_PREPARE_CANCELLED, event.Cause
		m.group.preparations[index] = modelPreparation{}
	}
	_, w := m.group.findWorker(event.SessionId)
	if !w.Prepares || event.Type == wire.Event_LOCK_ACQUIRED {
		return nil
	}
	return next
}

func (m *model) reportPreparations(c *command, request *wire.ReportPreparations) {
	revision := m.revision + 1
	for _, report := range request.Preparations {
		p := &m.group.preparations[report.Index]
		switch {
		case p.sessionID != request.SessionId || p.revision != report.Revision || p.isPrepared:
			m.simulation.countState("ignored the report of a preparation")
		case report.Failure == "":
			p.isPrepared = true
		default:
			path := shardPaths[report.Index]
			index, claim := m.locks[path].findClaim(request.SessionId)
			m.replaceClaims(path, index, index+1)
			m.expectEvent(c, claim.newRemovalEvent(wire.Event_ACQUIRE_CANCELLED, revision))
			for len(c.events) > 0 && !isAssignmentEvent(c.events[0]) {
				m.applyDerivedEvents(c.events[:1])
				c.events = c.events[1:]
			}
		}
	}
}

// checkRevocation returns the reason with which assignment may revoke the owner of its shard.
func (m *model) checkRevocation(assignment *wire.ShardAssignment) wire.Event_Cause {
	if assignment.Action == wire.ShardAssignment_MOVE {
		return assignment.Reason
	}
	p := m.group.preparations[assignment.Index]
	if assignment.Action != wire.ShardAssignment_REVOKE || p.sessionID != assignment.SessionId || !p.isPrepared {
		m.simulation.failf("shard revoked before its preparation", "%v revoked the owner during %+v", assignment, p)
	}
	m.simulation.countState("revoked a shard after its preparation")
	return p.reason
}
