package state

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startPeriodCount is the length of a group's start, in units of its StartDelay.
const startPeriodCount = 5

func (m *Machine) joinGroup(request *wire.JoinGroup, caller *logwire.Caller) *wire.Error {
	sessionReference, owner, err := m.authenticateSession(request.SessionId, caller, m.secret)
	if err != nil {
		return err
	}
	w := &worker{
		sessionID: owner.id, session: sessionReference, value: string(request.Value), weight: cmp.Or(request.Weight, 1),
		name:         cmp.Or(strings.Clone(request.Name), string(m.sessions.text.get(owner.name)), strconv.FormatUint(owner.id, 10)),
		isPrivileged: caller == nil || caller.Operator, joinedAt: m.header.LeaseClock, joinedAtUnixUs: m.timeUnixUs,
	}
	if m.hasFormat4() {
		w.host = cmp.Or(strings.Clone(request.Host), parseHost(w.name), parseHost(string(m.sessions.text.get(owner.name))))
		w.prepares = request.Prepares
		for _, label := range slices.Sorted(slices.Values(request.Labels)) {
			w.labels = append(w.labels, strings.Clone(label))
		}
	}
	if g := m.groups.byPath[request.Path]; g != nil {
		if err := g.checkSize(request.Settings); err != nil {
			return err
		}
		if existing := g.findWorker(owner.id); existing != nil {
			return m.repeatJoin(existing, w)
		}
	}
	if err := m.checkNewWorker(owner, request.Path); err != nil {
		return err
	}
	if w.group, err = m.findOrCreateGroup(request, caller); err != nil {
		return err
	}
	m.extendStart(w.group)
	m.groups.insertWorker(w)
	m.writeWorker(w)
	m.recordMembershipChange(w.group)
	m.emitWorkerEvent(wire.Event_WORKER_JOINED, wire.Event_REQUESTED, w, 0, 0)
	return nil
}

// checkSize accepts a former size, so that the workers of a resized group can restart with their configuration.
func (g *group) checkSize(requested *wire.GroupSettings) *wire.Error {
	matches := func(size GroupSize) bool {
		return *cmp.Or(requested.ShardCount, &size.ShardCount) == size.ShardCount &&
			*cmp.Or(requested.MaxShardsPerWorker, &size.MaxShardsPerWorker) == size.MaxShardsPerWorker
	}
	if requested == nil || matches(g.GroupSize) || slices.ContainsFunc(g.formerSizes, matches) {
		return nil
	}
	expected := g.merge(requested)
	return wire.NewError(wire.Code_INVALID_ARGUMENT,
		"the worker has shard_count %d and max_shards_per_worker %d, but shard group %q has %d and %d; change the group first",
		expected.ShardCount, expected.MaxShardsPerWorker, g.path, g.ShardCount, g.MaxShardsPerWorker)
}

func (m *Machine) repeatJoin(existing, requested *worker) *wire.Error {
	if existing.isLeaving || existing.name != requested.name || existing.value != requested.value ||
		!slices.Equal(existing.labels, requested.labels) {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d is leaving shard group %q, or has joined it with another name, value or label",
			existing.sessionID, existing.group.path)
	}
	if m.hasFormat5() && (existing.prepares != requested.prepares || existing.host != requested.host) {
		existing.prepares, existing.host = requested.prepares, requested.host
		existing.crashKeys = newCrashKeys(existing)
		m.writeWorker(existing)
		existing.group.epoch = m.header.Index // An earlier plan may omit a preparation.
		m.writeGroup(existing.group)
	}
	if existing.weight != requested.weight {
		existing.weight = requested.weight
		m.writeWorker(existing)
		m.finishGroupChange(existing.group)
	}
	return nil
}

func (m *Machine) checkNewWorker(owner *session, groupPath string) *wire.Error {
	if owner.claimCount > maxClaimsAtJoin {
		return wire.NewError(wire.Code_QUOTA_EXCEEDED, "session %d holds or awaits %d locks, and can join a group with at most %d; use another session",
			owner.id, owner.claimCount, maxClaimsAtJoin)
	}
	prefix := groupPath + wire.ShardsDirectory + "/"
	for owned := owner.claims.first; owned != none; owned = m.locks.getSessionLinks(owned).next {
		if path := m.locks.getPath(m.locks.claims.get(owned).lock); len(path) > len(prefix) && string(path[:len(prefix)]) == prefix {
			return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d holds or awaits a lock below %q", owner.id, prefix)
		}
	}
	return cmp.Or(checkQuota("max_sessions, which also limits workers,", uint64(m.groups.workerCount.Load())+1, m.header.Limits.MaxSessions),
		checkQuota("the limit of groups per session", uint64(len(m.groups.workersBySession[owner.id]))+1, maxGroupsPerSession))
}

func (m *Machine) findOrCreateGroup(request *wire.JoinGroup, caller *logwire.Caller) (*group, *wire.Error) {
	if m.groups.byPath[request.Path] == nil && request.Settings.GetShardCount() != 0 {
		if err := m.pendingACL.require(caller, request.Path, wire.PermissionWrite); err != nil {
			return nil, err
		}
		if err := m.createGroup(request.Path, request.Settings, caller.GetPrincipal()); err != nil {
			return nil, err
		}
	}
	return m.findGroup(request.Path)
}

// extendStart precedes the insertion of a worker.
func (m *Machine) extendStart(g *group) {
	switch now := m.header.LeaseClock; {
	case len(g.workers) == 0:
		g.StartedAt, g.GrantsBeginAt, g.StartEndsAt = now, now+g.StartDelay, now+startPeriodCount*g.StartDelay
	case now < g.GrantsBeginAt:
		g.GrantsBeginAt = min(now+g.StartDelay, g.StartEndsAt)
	}
}

// GetStartPeriod returns the StartDelay with which the start was scheduled.
func (t GroupTimes) GetStartPeriod() time.Duration {
	return (t.StartEndsAt - t.StartedAt) / startPeriodCount
}

// rescheduleStart precedes the change of g.StartDelay to startDelay. Once grants have begun, it only shortens the start.
func (m *Machine) rescheduleStart(g *group, startDelay time.Duration) {
	now := m.header.LeaseClock
	if !m.hasFormat5() || startDelay == g.StartDelay || now >= g.StartEndsAt || now >= g.GrantsBeginAt && startDelay > g.GetStartPeriod() {
		return
	}
	g.StartEndsAt = g.StartedAt + startPeriodCount*startDelay
	if now < g.GrantsBeginAt {
		g.GrantsBeginAt = min(g.MembershipChangedAt+startDelay, g.StartEndsAt)
	}
}

func (m *Machine) recordMembershipChange(g *group) {
	g.MembershipChangedAt = m.header.LeaseClock
	m.writeGroup(g)
}

// checkWorkerAcquire refuses a worker's own acquire of a shard of its group.
func (m *Machine) checkWorkerAcquire(request *wire.Acquire) *wire.Error {
	if len(m.groups.workersBySession[request.SessionId]) == 0 {
		return nil
	}
	if g, _ := m.groups.findShard([]byte(request.Path)); g != nil && g.findWorker(request.SessionId) != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d is a worker of shard group %q, so only the cell can give it lock %q",
			request.SessionId, g.path, request.Path)
	}
	return nil
}

func (m *Machine) authenticateWorker(path string, sessionID uint64, caller *logwire.Caller) (*worker, *wire.Error) {
	if _, _, err := m.authenticateSession(sessionID, caller, m.secret); err != nil {
		return nil, err
	}
	return m.findGroupWorker(path, sessionID)
}

func (m *Machine) leaveGroup(request *wire.LeaveGroup, caller *logwire.Caller) *wire.Error {
	w, err := m.authenticateWorker(request.Path, request.SessionId, caller)
	switch {
	case err != nil || w.isLeaving:
	case w.claimCount == 0:
		m.deleteWorker(w, wire.Event_REQUESTED)
	default:
		w.isLeaving = true
		m.writeWorker(w)
		m.recordMembershipChange(w.group)
	}
	return err
}

// deleteSessionWorkers follows the removal of the claims of s.
func (m *Machine) deleteSessionWorkers(s *session) {
	m.recordSessionCrashes(s)
	for len(m.groups.workersBySession[s.id]) > 0 {
		w := m.groups.workersBySession[s.id][0]
		if s.getEndCause() == wire.Event_SESSION_EXPIRED && m.header.Format == wire.StateFormat4 {
			m.recordCrash(w, max(w.joinedAt, m.header.LeaseClock-s.getLease()))
		}
		m.deleteWorker(w, s.getEndCause())
		m.work.addChange(len(w.group.path))
	}
}

func (m *Machine) deleteWorker(w *worker, cause wire.Event_Cause) {
	m.groups.removeWorker(w)
	m.writes.delete(m.buildGroupNumberKey(w.group, tagWorker, w.sessionID))
	m.recordMembershipChange(w.group)
	m.emitWorkerEvent(wire.Event_WORKER_LEFT, cause, w, 0, 0)
}

// findWorkerGrant returns the claim with which w holds a shard under sequencer.
func (m *Machine) findWorkerGrant(w *worker, index uint32, sequencer uint64) (reference, *wire.Error) {
	if found, c := m.locks.findClaim(m.findShardLock(w.group, index), w.session); c != nil && c.sequencer == sequencer {
		return found, nil
	}
	return none, wire.NewError(wire.Code_STALE_SEQUENCER, "session %d does not hold shard %d of group %q with sequencer %d",
		w.sessionID, index, w.group.path, sequencer)
}

func (m *Machine) releaseShards(request *wire.ReleaseShards, caller *logwire.Caller) *wire.Error {
	w, err := m.authenticateWorker(request.Path, request.SessionId, caller)
	if err.GetCode() == wire.Code_NOT_FOUND {
		return nil
	} else if err != nil {
		return err
	}
	for _, grant := range request.Grants {
		if holder, stale := m.findWorkerGrant(w, grant.Index, grant.Sequencer); stale == nil {
			m.beginCommandStep() // Like a Release of its own, it reaches the next owner whatever work the entry has done.
			m.removeClaim(holder, wire.Event_REQUESTED)
		}
	}
	return nil
}
