package sim

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	groupPath     = "/group"
	maxShardCount = 8
)

// modelGroup is the group at groupPath, which is absent while shardCount is 0. model.history shares its slices, so
// a change copies them. Which worker gets which shard is the cell's choice, so the model checks only that it is allowed.
type modelGroup struct {
	shardCount, maxShardsPerWorker uint32
	workers                        []modelWorker
	// cordons holds names and labels.
	cordons    []string
	pins       [maxShardCount]string
	isDisabled [maxShardCount]bool
	// revocations holds the last SHARD_REVOKED of each shard.
	revocations  [maxShardCount]*wire.Event
	preparations [maxShardCount]modelPreparation
}

type modelWorker struct {
	*wire.JoinGroup
	isLeaving bool
}

// findWorker returns the index -1 if the session is not a worker.
func (g *modelGroup) findWorker(sessionID uint64) (int, modelWorker) {
	index := slices.IndexFunc(g.workers, func(w modelWorker) bool { return w.SessionId == sessionID })
	if index < 0 {
		return index, modelWorker{}
	}
	return index, g.workers[index]
}

// findShardIndex returns maxShardCount unless path is the lock of a shard.
func findShardIndex(path string) (index uint32) {
	for index < maxShardCount && shardPaths[index] != path {
		index++
	}
	return index
}

var shardPaths = func() (paths [maxShardCount]string) {
	for index := range paths {
		paths[index] = wire.GetShardPath(groupPath, uint32(index))
	}
	return paths
}()

func (ms *modelState) countShardClaims(sessionID uint64) (claimCount uint32) {
	for _, path := range &shardPaths {
		if index, _ := ms.locks[path].findClaim(sessionID); index >= 0 {
			claimCount++
		}
	}
	return claimCount
}

func (m *model) executeGroupCommand(c *command) *wire.Response {
	r := c.request
	switch {
	case r.GetChangeGroup() != nil:
		return m.changeGroup(c, r.GetChangeGroup())
	case r.GetAssignShards() != nil:
		return m.assignShards(c, r.GetAssignShards())
	}
	sessionID := cmp.Or(r.GetJoinGroup().GetSessionId(), r.GetLeaveGroup().GetSessionId(),
		r.GetReleaseShards().GetSessionId(), r.GetReportShardFailure().GetSessionId(), r.GetReportPreparations().GetSessionId())
	if sessionID == 0 {
		m.simulation.failf("unexpected error", "the model does not implement %v", r)
	}
	if rejection := m.checkSessionUse(sessionID, c.operation); rejection != nil {
		return rejection
	}
	switch index, w := m.group.findWorker(sessionID); {
	case r.GetReleaseShards() != nil:
		m.releaseShards(c, r.GetReleaseShards())
	case r.GetReportPreparations() != nil:
		m.reportPreparations(c, r.GetReportPreparations())
	case m.group.shardCount == 0 || index < 0 && r.GetJoinGroup() == nil:
		return newRejection(wire.Code_NOT_FOUND)
	case index < 0:
		m.group.workers = append(slices.Clip(m.group.workers), modelWorker{JoinGroup: r.GetJoinGroup()})
		event := m.newWorkerEvent(wire.Event_WORKER_JOINED, sessionID, m.revision+1)
		event.Group.WorkerName, event.Group.Value = r.GetJoinGroup().Name, r.GetJoinGroup().Value
		m.expectEvent(c, event)
	case r.GetJoinGroup() != nil && w.isLeaving:
		return newRejection(wire.Code_FAILED_PRECONDITION)
	case r.GetLeaveGroup() != nil:
		m.group.workers = slices.Clone(m.group.workers)
		m.group.workers[index].isLeaving = true
	case r.GetReportShardFailure() != nil:
		report := r.GetReportShardFailure()
		if _, claim := m.locks[shardPaths[report.Index]].findClaim(sessionID); claim.sequencer != report.Sequencer {
			return newRejection(wire.Code_STALE_SEQUENCER)
		}
	}
	return &wire.Response{}
}

func (m *model) newWorkerEvent(eventType wire.Event_Type, sessionID, revision uint64) *wire.Event {
	return &wire.Event{
		Type: eventType, Path: wire.GetWorkerPath(groupPath, sessionID), Revision: revision, SessionId: sessionID,
		Group: &wire.GroupEvent{ShardCount: m.group.shardCount},
	}
}

func (m *model) changeGroup(c *command, request *wire.ChangeGroup) *wire.Response {
	g, action := &m.group, request.Action
	switch {
	case g.shardCount == 0 && action != wire.ChangeGroup_CREATE:
		return newRejection(wire.Code_NOT_FOUND)
	case g.shardCount != 0 && action == wire.ChangeGroup_CREATE, len(g.workers) > 0 && action == wire.ChangeGroup_DELETE:
		return newRejection(wire.Code_FAILED_PRECONDITION)
	case (action == wire.ChangeGroup_PIN || action >= wire.ChangeGroup_DISABLE) && request.Index >= g.shardCount,
		slices.ContainsFunc(request.Costs, func(cost *wire.ShardCost) bool { return cost.Index >= g.shardCount }):
		return newRejection(wire.Code_INVALID_ARGUMENT)
	}
	g.applyChange(request)
	m.expectEvent(c, &wire.Event{
		Type: wire.Event_GROUP_CHANGED, Path: groupPath + wire.ShardsDirectory, Revision: m.revision + 1, Group: &wire.GroupEvent{ShardCount: g.shardCount},
	})
	return &wire.Response{}
}

func (g *modelGroup) applyChange(request *wire.ChangeGroup) {
	switch request.Action {
	case wire.ChangeGroup_CREATE, wire.ChangeGroup_CONFIGURE:
		g.shardCount, g.maxShardsPerWorker = request.Settings.GetShardCount(), request.Settings.GetMaxShardsPerWorker()
		clear(g.pins[g.shardCount:])
	case wire.ChangeGroup_CORDON:
		g.cordons = append(slices.Clip(g.cordons), request.WorkerName+request.Label)
	case wire.ChangeGroup_UNCORDON:
		g.cordons = slices.DeleteFunc(slices.Clone(g.cordons), func(cordon string) bool { return cordon == request.WorkerName+request.Label })
	case wire.ChangeGroup_PIN, wire.ChangeGroup_UNPIN:
		g.pins[request.Index] = request.WorkerName
	case wire.ChangeGroup_DISABLE, wire.ChangeGroup_ENABLE:
		g.isDisabled[request.Index] = request.Action == wire.ChangeGroup_DISABLE
	case wire.ChangeGroup_SET_COSTS: // Costs change only the cell's choice.
	default:
		*g = modelGroup{}
	}
}

func (m *model) releaseShards(c *command, request *wire.ReleaseShards) {
	revision := m.revision + 1
	for _, grant := range request.Grants {
		path := shardPaths[grant.Index]
		index, claim := m.locks[path].findClaim(request.SessionId)
		if claim.sequencer != grant.Sequencer {
			continue
		}
		m.replaceClaims(path, index, index+1)
		m.expectEvent(c, claim.newRemovalEvent(m.group.findRevocation(grant.Index, grant.Sequencer).GetCause(), revision))
		waiters := m.locks[path].claims
		for ; len(c.events) > 0 && c.events[0].Type != wire.Event_LOCK_RELEASED; c.events = c.events[1:] {
			m.applyDerivedEvents(c.events[:1])
		}
		if len(waiters) > 0 && m.findSession(waiters[0].SessionId) != nil && m.locks[path].delayedUntil == 0 {
			if m.simulation.countState("handed a shard over at one revision"); m.locks[path].claims[0].sequencer == 0 {
				m.simulation.failf("waiter not granted", "%v left %s without an owner", c.request, path)
			}
		}
	}
}

// assignShards checks that an assignment of request allows each event of c.
func (m *model) assignShards(c *command, request *wire.AssignShards) *wire.Response {
	if len(c.events) == 0 {
		m.simulation.countState("refused an outdated plan")
		if m.group.shardCount == 0 {
			return newRejection(wire.Code_NOT_FOUND)
		}
		return newRejection(wire.Code_FAILED_PRECONDITION)
	}
	for revision := m.revision + 1; len(c.events) > 0; {
		event := c.events[0]
		if !isAssignmentEvent(event) {
			m.applyDerivedEvents(c.events[:1])
			c.events = c.events[1:]
			continue
		}
		index := slices.IndexFunc(request.Assignments, func(assignment *wire.ShardAssignment) bool {
			return shardPaths[assignment.Index] == event.Path || event.Type == wire.Event_SHARD_REVOKED && assignment.Index == event.Group.Index
		})
		if index < 0 {
			m.simulation.failf("incorrect event", "no assignment of %v caused %v", request, event)
		}
		m.expectEvent(c, m.applyAssignmentEvent(request.Assignments[index], event, revision))
	}
	return &wire.Response{}
}

// isAssignmentEvent reports whether event is the direct effect of an assignment, and not derived from another event.
func isAssignmentEvent(event *wire.Event) bool {
	if event.Type >= wire.Event_WORKER_JOINED {
		return event.Type == wire.Event_SHARD_REVOKED
	}
	return event.Cause == wire.Event_REQUESTED || event.Cause == wire.Event_ACQUIRE_CANCELLED || event.Cause.IsMoveReason()
}

// findRevocation returns nil unless the grant of a shard with sequencer is revoked.
func (g *modelGroup) findRevocation(index uint32, sequencer uint64) *wire.Event {
	if revocation := g.revocations[index]; revocation.GetSequencer() == sequencer {
		return revocation
	}
	return nil
}

// applyAssignmentEvent returns the expected form of event.
func (m *model) applyAssignmentEvent(assignment *wire.ShardAssignment, event *wire.Event, revision uint64) *wire.Event {
	s, path := m.simulation, shardPaths[assignment.Index]
	index, claim := m.locks[path].findClaim(event.SessionId)
	switch _, w := m.group.findWorker(event.SessionId); {
	case w.JoinGroup == nil:
	case index < 0:
		return m.addShardClaim(assignment, w, event.Sequencer, revision)
	case claim.sequencer == 0:
		s.countState("replaced the successor of a shard")
		m.replaceClaims(path, index, index+1)
		return claim.newRemovalEvent(wire.Event_ACQUIRE_CANCELLED, revision)
	case event.Type == wire.Event_LOCK_RELEASED:
		s.failf("shard taken from a live session", "%v follows %v", event, assignment)
	case claim.sequencer == assignment.Sequencer && m.group.findRevocation(assignment.Index, claim.sequencer) == nil:
		expected := m.newWorkerEvent(wire.Event_SHARD_REVOKED, w.SessionId, revision)
		expected.Sequencer, expected.Group.Index = claim.sequencer, assignment.Index
		expected.Cause = m.checkRevocation(assignment)
		m.group.revocations[assignment.Index] = expected
		return expected
	}
	s.failf("incorrect event", "%v does not allow %v", assignment, event)
	return nil
}

func (m *model) addShardClaim(assignment *wire.ShardAssignment, w modelWorker, sequencer, revision uint64) *wire.Event {
	s, g, path := m.simulation, &m.group, shardPaths[assignment.Index]
	isFull := m.countShardClaims(w.SessionId) >= cmp.Or(g.maxShardsPerWorker, maxShardCount) && g.pins[assignment.Index] != w.Name
	isCordoned := slices.ContainsFunc(g.cordons, func(cordon string) bool { return cordon == w.Name || slices.Contains(w.Labels, cordon) })
	if w.SessionId != assignment.SessionId || assignment.Index >= g.shardCount || m.findSession(w.SessionId) == nil ||
		w.isLeaving || isCordoned || isFull || g.isDisabled[assignment.Index] {
		s.failf("incorrect grant", "%v took effect for the worker %v of %+v", assignment, w, *g)
	}
	lock, claim := m.locks[path], modelClaim{Acquire: &wire.Acquire{Path: path, SessionId: w.SessionId, Value: w.Value}}
	m.replaceClaims(path, len(lock.claims), len(lock.claims), claim)
	if assignment.Action == wire.ShardAssignment_PREPARE {
		m.beginPreparation(assignment, w, revision)
	}
	if sequencer == 0 || assignment.Action == wire.ShardAssignment_PREPARE {
		return claim.newEvent(wire.Event_WAITER_ADDED, wire.Event_REQUESTED, revision)
	}
	if len(lock.claims) > 0 || m.leaseClock < lock.delayedUntil {
		s.failf("two lock holders", "%v was granted despite %v", assignment, lock)
	}
	return m.grantClaim(path, 0, sequencer).newEvent(wire.Event_LOCK_ACQUIRED, assignment.Reason, revision)
}

// applyWorkerEvent takes the derived events of workers. checkGroupFields checks the one that follows a grant.
func (m *model) applyWorkerEvent(event *wire.Event) {
	if event.Type == wire.Event_SHARD_REVOKED && m.expectedWorkerEvent == nil {
		m.simulation.failf("incorrect event", "%v follows no assignment or grant", event)
	}
	if event.Type != wire.Event_WORKER_LEFT {
		return
	}
	index, w := m.group.findWorker(event.SessionId)
	if index < 0 || m.countShardClaims(event.SessionId) > 0 {
		m.simulation.failf("incorrect event", "%v, but the session is no worker without claims", event)
	}
	if !w.isLeaving {
		m.requireEndedSession(event.SessionId, event)
	}
	m.group.workers = slices.Concat(m.group.workers[:index], m.group.workers[index+1:])
}

// checkGroupFields takes every event. It checks what routers and workers learn of the grants of shards.
func (m *model) checkGroupFields(event *wire.Event) {
	s, expected := m.simulation, m.expectedWorkerEvent
	followsLockEvent := event.Type == wire.Event_SHARD_GRANTED || event.Type >= wire.Event_SHARD_PREPARE
	if (expected != nil || followsLockEvent) && !proto.Equal(event, expected) {
		s.failf("incorrect event", "%v, expected %v", event, expected)
	}
	m.expectedWorkerEvent = m.trackPreparation(event)
	if event.Type != wire.Event_LOCK_ACQUIRED && event.Type != wire.Event_LOCK_RELEASED {
		return
	}
	var fields *wire.GroupEvent
	if index := findShardIndex(event.Path); index < maxShardCount && m.group.shardCount != 0 {
		fields = &wire.GroupEvent{Index: index, ShardCount: m.group.shardCount}
	}
	if fields != nil && event.Type == wire.Event_LOCK_ACQUIRED {
		s.checkShardIsUnused(fields.Index)
		_, claim := m.locks[event.Path].findClaim(event.SessionId)
		_, w := m.group.findWorker(event.SessionId)
		if fields.WorkerName, fields.Value = w.GetName(), claim.Value; w.JoinGroup != nil {
			grant := m.newWorkerEvent(wire.Event_SHARD_GRANTED, w.SessionId, event.Revision)
			grant.Cause, grant.Sequencer, grant.Group.Index, m.expectedWorkerEvent = event.Cause, event.Sequencer, fields.Index, grant
			if fields.Index >= fields.ShardCount {
				grant.Type, grant.Cause = wire.Event_SHARD_REVOKED, wire.Event_GROUP_RESIZED
				m.group.revocations[fields.Index] = grant
			} else if m.group.isDisabled[fields.Index] {
				grant.Type, grant.Cause = wire.Event_SHARD_REVOKED, wire.Event_SHARD_DISABLED
				m.group.revocations[fields.Index] = grant
			}
		}
	}
	if !proto.Equal(event.Group, fields) {
		s.failf("incorrect event", "%v, expected the group fields %v", event, fields)
	}
}

func (ms *modelState) getWorkerShards(sessionID uint64) *wire.Response {
	if ms.findSession(sessionID) == nil {
		return newRejection(wire.Code_SESSION_EXPIRED)
	}
	index, w := ms.group.findWorker(sessionID)
	if index < 0 {
		return newRejection(wire.Code_NOT_FOUND)
	}
	result := &wire.WorkerShards{ShardCount: ms.group.shardCount, Leaving: w.isLeaving, PrepareTimeoutMs: prepareTimeoutMs}
	for index, path := range &shardPaths {
		if _, claim := ms.locks[path].findClaim(sessionID); claim.sequencer != 0 {
			isRevoked := ms.group.findRevocation(uint32(index), claim.sequencer) != nil
			result.Grants = append(result.Grants, &wire.ShardGrant{Index: uint32(index), Sequencer: claim.sequencer, Revoked: isRevoked})
		}
		if p := ms.group.preparations[index]; p.sessionID == sessionID && w.Prepares {
			result.Preparations = append(result.Preparations, &wire.ShardPreparation{Index: uint32(index), Revision: p.revision})
		}
	}
	return &wire.Response{Result: &wire.Response_WorkerShards{WorkerShards: result}}
}
