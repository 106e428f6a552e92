package groups

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startPeriodCount is the length of a group's start, in units of its StartDelay.
const startPeriodCount = 5

func (t *Table) joinGroup(request *wire.JoinGroup, caller *logwire.Caller) *wire.Error {
	sessionReference, owner, err := t.sessions.Authenticate(request.SessionId, caller, t.tx.Secret)
	if err != nil {
		return err
	}
	w := &worker{
		sessionID: owner.ID, session: sessionReference, value: string(request.Value), weight: cmp.Or(request.Weight, 1),
		name: cmp.Or(strings.Clone(request.Name), string(t.sessions.GetName(owner)),
			strconv.FormatUint(owner.ID, 10)),
		isPrivileged: caller == nil || caller.Operator, joinedAt: t.tx.Header.LeaseClock,
		joinedAtUnixUs: t.tx.TimeUnixUs,
	}
	if t.tx.HasFormat4() {
		w.host = cmp.Or(strings.Clone(request.Host), parseHost(w.name), parseHost(string(t.sessions.GetName(owner))))
		w.prepares = request.Prepares
		for _, label := range slices.Sorted(slices.Values(request.Labels)) {
			w.labels = append(w.labels, strings.Clone(label))
		}
	}
	if g := t.byPath[request.Path]; g != nil {
		if err := g.checkSize(request.Settings); err != nil {
			return err
		}
		if existing := g.findWorker(owner.ID); existing != nil {
			return t.repeatJoin(existing, w)
		}
	}
	if err := t.checkNewWorker(owner, request.Path); err != nil {
		return err
	}
	w.group, err = t.findOrCreateGroup(request, caller)
	if err != nil {
		return err
	}
	t.extendStart(w.group)
	t.insertWorker(w)
	t.writeWorker(w)
	t.recordMembershipChange(w.group)
	t.emitWorkerEvent(wire.Event_WORKER_JOINED, wire.Event_REQUESTED, w, 0, 0)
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
		"the worker has shard_count %d and max_shards_per_worker %d, but shard group %q has %d and %d; change "+
			"the group first",
		expected.ShardCount, expected.MaxShardsPerWorker, g.path, g.ShardCount, g.MaxShardsPerWorker)
}

func (t *Table) repeatJoin(existing, requested *worker) *wire.Error {
	if existing.isLeaving || existing.name != requested.name || existing.value != requested.value ||
		!slices.Equal(existing.labels, requested.labels) {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"session %d is leaving shard group %q, or has joined it with another name, value or label",
			existing.sessionID, existing.group.path)
	}
	if t.tx.HasFormat5() && (existing.prepares != requested.prepares || existing.host != requested.host) {
		existing.prepares, existing.host = requested.prepares, requested.host
		existing.crashKeys = newCrashKeys(existing)
		t.writeWorker(existing)
		t.invalidatePlans(existing.group) // An earlier plan may omit a preparation.
		t.writeGroup(existing.group)
	}
	if existing.weight != requested.weight {
		existing.weight = requested.weight
		t.writeWorker(existing)
		t.finishGroupChange(existing.group)
	}
	return nil
}

func (t *Table) checkNewWorker(owner *sessions.Session, groupPath string) *wire.Error {
	if owner.ClaimCount > MaxClaimsAtJoin {
		return wire.NewError(wire.Code_QUOTA_EXCEEDED,
			"session %d holds or awaits %d locks, and can join a group with at most %d; use another session",
			owner.ID, owner.ClaimCount, MaxClaimsAtJoin)
	}
	prefix := groupPath + wire.ShardsDirectory + "/"
	for c := range t.locks.IterateSessionClaims(owner) {
		if path := t.locks.GetPath(c.Lock); len(path) > len(prefix) && string(path[:len(prefix)]) == prefix {
			return wire.NewError(wire.Code_FAILED_PRECONDITION, "session %d holds or awaits a lock below %q", owner.ID,
				prefix)
		}
	}
	return cmp.Or(txn.CheckQuota("max_sessions, which also limits workers,", uint64(t.workerCount.Load())+1,
		t.tx.Header.Limits.MaxSessions),
		txn.CheckQuota("the limit of groups per session", uint64(len(t.workersBySession[owner.ID]))+1,
			maxGroupsPerSession))
}

func (t *Table) findOrCreateGroup(request *wire.JoinGroup, caller *logwire.Caller) (*group, *wire.Error) {
	if t.byPath[request.Path] == nil && request.Settings.GetShardCount() != 0 {
		if err := t.acl.GetPending().Require(caller, request.Path, wire.PermissionWrite); err != nil {
			return nil, err
		}
		if err := t.createGroup(request.Path, request.Settings, caller.GetPrincipal()); err != nil {
			return nil, err
		}
	}
	return t.findGroup(request.Path)
}

// extendStart precedes the insertion of a worker.
func (t *Table) extendStart(g *group) {
	switch now := t.tx.Header.LeaseClock; {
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

// rescheduleStart precedes the change of g.StartDelay to startDelay. Once grants have begun, it only shortens the
// start.
func (t *Table) rescheduleStart(g *group, startDelay time.Duration) {
	now := t.tx.Header.LeaseClock
	if !t.tx.HasFormat5() || startDelay == g.StartDelay || now >= g.StartEndsAt ||
		now >= g.GrantsBeginAt && startDelay > g.GetStartPeriod() {
		return
	}
	g.StartEndsAt = g.StartedAt + startPeriodCount*startDelay
	if now < g.GrantsBeginAt {
		g.GrantsBeginAt = min(g.MembershipChangedAt+startDelay, g.StartEndsAt)
	}
}

func (t *Table) recordMembershipChange(g *group) {
	g.MembershipChangedAt = t.tx.Header.LeaseClock
	t.writeGroup(g)
}

// CheckAcquire refuses a worker's own acquire of a shard of its group.
func (t *Table) CheckAcquire(request *wire.Acquire) *wire.Error {
	if len(t.workersBySession[request.SessionId]) == 0 {
		return nil
	}
	if g, _ := t.findShard([]byte(request.Path)); g != nil && g.findWorker(request.SessionId) != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"session %d is a worker of shard group %q, so only the cell can give it lock %q",
			request.SessionId, g.path, request.Path)
	}
	return nil
}

func (t *Table) authenticateWorker(path string, sessionID uint64, caller *logwire.Caller) (*worker, *wire.Error) {
	if _, _, err := t.sessions.Authenticate(sessionID, caller, t.tx.Secret); err != nil {
		return nil, err
	}
	return t.findGroupWorker(path, sessionID)
}

func (t *Table) leaveGroup(request *wire.LeaveGroup, caller *logwire.Caller) *wire.Error {
	w, err := t.authenticateWorker(request.Path, request.SessionId, caller)
	switch {
	case err != nil || w.isLeaving:
	case w.claimCount == 0:
		t.deleteWorker(w, wire.Event_REQUESTED)
	default:
		w.isLeaving = true
		t.writeWorker(w)
		t.recordMembershipChange(w.group)
	}
	return err
}

// DeleteSessionWorkers follows the removal of the claims of s.
func (t *Table) DeleteSessionWorkers(s *sessions.Session) {
	t.RecordSessionCrashes(s)
	for len(t.workersBySession[s.ID]) > 0 {
		w := t.workersBySession[s.ID][0]
		t.recordFormat4Crash(w, s)
		t.deleteWorker(w, s.GetEndCause())
		t.tx.Work.AddChange(len(w.group.path))
	}
}

func (t *Table) deleteWorker(w *worker, cause wire.Event_Cause) {
	t.removeWorker(w)
	t.tx.Writes.Remove(t.buildGroupNumberKey(w.group, tagWorker, w.sessionID), w.recordHash)
	t.recordMembershipChange(w.group)
	t.emitWorkerEvent(wire.Event_WORKER_LEFT, cause, w, 0, 0)
	t.eventWorker = nil // It would keep a deleted group in memory.
}

// findWorkerGrant returns the claim with which w holds a shard under sequencer.
func (t *Table) findWorkerGrant(w *worker, index uint32, sequencer uint64) (slab.Reference, *wire.Error) {
	if found, c := t.locks.FindClaim(t.findShardLock(w.group, index), w.session); c != nil && c.Sequencer == sequencer {
		return found, nil
	}
	return slab.None, wire.NewError(wire.Code_STALE_SEQUENCER,
		"session %d does not hold shard %d of group %q with sequencer %d",
		w.sessionID, index, w.group.path, sequencer)
}

func (t *Table) releaseShards(request *wire.ReleaseShards, caller *logwire.Caller) *wire.Error {
	w, err := t.authenticateWorker(request.Path, request.SessionId, caller)
	if err.GetCode() == wire.Code_NOT_FOUND {
		return nil
	} else if err != nil {
		return err
	}
	for _, grant := range request.Grants {
		if holder, stale := t.findWorkerGrant(w, grant.Index, grant.Sequencer); stale == nil {
			// Like a Release of its own, it reaches the next owner whatever work the entry has done.
			t.tx.BeginCommandStep()
			t.locks.RemoveClaim(holder, wire.Event_REQUESTED)
		}
	}
	return nil
}
