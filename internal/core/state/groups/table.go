package groups

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/core/state/access"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A shard group stores no assignment. The owner of a shard is the holder of its lock, and its next owner is a
// waiter that AssignShards has queued for a worker. A release, the end of a session, a restore and the quota of
// claims therefore treat shards like all other locks.
//
// Only AssignShards gives a worker a claim on a lock of its group, and at most one worker waits for a lock.

// These limits are part of the state format.
const (
	// MaxGroupCount limits the groups of a cell.
	MaxGroupCount       = 4096
	maxGroupsPerSession = 64
	MaxCordonsPerGroup  = 4096
	maxPinsPerGroup     = 1024
	maxFormerSizeCount  = 16
	ShardsPerBlock      = 64
	// MaxCordonAndPinCount applies to all groups together, because one entry can delete them all.
	MaxCordonAndPinCount = 16384
	// MaxClaimsAtJoin bounds the scan of checkNewWorker, which every command of an entry can repeat.
	MaxClaimsAtJoin = 1024
)

// Table holds the shard groups and their workers.
type Table struct {
	tx       *txn.Txn
	acl      *access.RuleTable
	quotas   *access.QuotaTable
	sessions *sessions.Table
	locks    *locks.Table

	byPath map[string]*group
	// sorted is in order of path.
	sorted           []*group
	workersBySession map[uint64][]*worker
	// These counts are sums over all groups.
	shardCount, cordonAndPinCount         uint64
	shardSettingsCount, shardFailureCount uint64
	workerCount                           atomic.Int64
	// unscanned holds the groups whose scannedCount may be below their shard count.
	unscanned []*group
	// crashes holds the slots of the crash table that are in use.
	crashes map[uint32]crashRecord
	// No backoff of crashes applies to a worker that joined by crashesBeginAt, or to any from crashesEndAt on.
	crashesBeginAt, crashesEndAt time.Duration
	// grantReason is the reason of the assignment that is adding a claim, and otherwise wire.Event_REQUESTED.
	grantReason wire.Event_Cause
	// version counts the changes since Open. It is not replicated.
	version uint64
	// eventPath is the path of eventWorker, which had the last event of a worker and often has the next.
	eventWorker *worker
	eventPath   []byte
	// The remaining fields are scratch space.
	key, value []byte
	prefetch   prefetchState
}

// NewTable returns an empty table. It must become the observer of Table.
func NewTable(
	tx *txn.Txn, acl *access.RuleTable, quotas *access.QuotaTable, sessions *sessions.Table, locks *locks.Table,
) *Table {
	return &Table{
		tx: tx, acl: acl, quotas: quotas, sessions: sessions, locks: locks,
		byPath: map[string]*group{}, workersBySession: map[uint64][]*worker{}, crashes: map[uint32]crashRecord{},
	}
}

// GroupSize holds the settings with which a joining worker must agree.
type GroupSize struct{ ShardCount, MaxShardsPerWorker uint32 }

// GroupSettings is a complete wire.GroupSettings.
type GroupSettings struct {
	GroupSize
	// MaxConcurrentMoves is 0 while it follows ShardCount, which needs format 6.
	MaxConcurrentMoves                         uint32
	StartDelay, RebalanceDelay, ReleaseTimeout time.Duration
	// PrepareTimeout has a record of its own.
	PrepareTimeout time.Duration
}

// GroupTimes holds instants on the lease clock.
type GroupTimes struct {
	// The group is starting from StartedAt until StartEndsAt, and grants nothing before GrantsBeginAt.
	StartedAt, GrantsBeginAt, StartEndsAt time.Duration
	MembershipChangedAt                   time.Duration
}

type group struct {
	path string
	// principal last created or enlarged the group. It is empty before format 5.
	principal string

	// The record of tagGroup.
	GroupSettings
	GroupTimes
	// epoch is the log index of the last ChangeGroup or AssignShards.
	epoch                   uint64
	moveCount, failureCount uint64
	formerSizes             []GroupSize

	// workers is in order of session ID. workerSessions holds their sessions, so that a count need not visit them.
	workers        []*worker
	workerSessions []slab.Reference
	// workerSlots holds each worker at its slot.
	workerSlots slab.Slab[*worker]
	// No worker has joined after maxJoinedAt, or has a later failingUntil than maxFailingUntil.
	maxJoinedAt, maxFailingUntil time.Duration
	workerByID                   map[uint64]*worker
	// cordons holds worker names, and labels after labelCordonPrefix.
	cordons       map[string]bool
	pins          map[uint32]string
	grants        map[uint32]grantStatus
	shardSettings map[uint32]shardSettings
	shardFailures map[uint32]shardFailure

	// The remaining fields are derived. blocks covers every claim of a worker and, between entries, every shard.
	// From scannedCount on it can lack the claims of other sessions that are older than the shard.
	blocks       []shardBlock
	scannedCount uint32
	moveCounts
	// revokedCounts counts the revoked grants by RevokedAt. failedGrants holds the shards whose grant has IsFailed.
	revokedCounts map[time.Duration]uint32
	failedGrants  map[uint32]struct{}
	// version is Table.version at the last change, and settingsVersion at the last invalidatePlans.
	version, settingsVersion uint64
}

// moveCounts counts, for a group or a worker, the revoked grants and the preparations of shards that are not revoked.
type moveCounts struct{ movingCount, preparingCount uint32 }

// shardBlock has one bit for each of ShardsPerBlock shards.
type shardBlock struct {
	held, external uint64
	// workerClaimCount counts the claims of workers on the shards of the block.
	workerClaimCount int
	// claims saves the lookup of a shard's lock. ownerSessions holds the session of each owner in it, or slab.None, for
	// the search for unserved shards. Both are nil until the first claim of a worker.
	claims        *[ShardsPerBlock]packedClaims
	ownerSessions *[ShardsPerBlock]slab.Reference
	// These are Table.version at the block's creation, at its last change, and at that of each shard.
	// shardVersions is nil until the first change.
	createdVersion, version uint64
	shardVersions           *[ShardsPerBlock]uint64
}

// workerClaims holds the worker that holds a shard under sequencer, and the one that waits for it. Each may be nil.
type workerClaims struct {
	owner, successor *worker
	sequencer        uint64
	// preparation is the record of tagPreparation, or zero.
	preparation preparation
}

// packedClaims is workerClaims with references into group.workerSlots. The garbage collector need not scan it.
type packedClaims struct {
	owner, successor slab.Reference
	sequencer        uint64
	preparation      preparation
}

// grantStatus is stored for a worker's grant unless it is zero.
type grantStatus struct {
	IsRevoked, IsFailed bool
	RevokedAt           time.Duration
	// The remaining fields are zero in format 3. FailedUntil is when the last report of a failure becomes outdated.
	RevocationReason wire.Event_Cause
	FailedUntil      time.Duration
}

type worker struct {
	group         *group
	sessionID     uint64
	session, slot slab.Reference

	// The record of tagWorker.
	name, value string
	weight      uint32
	// isPrivileged says that the worker joined without being subject to the access rules.
	isPrivileged, isLeaving bool
	joinedAt                time.Duration
	joinedAtUnixUs          int64
	// The worker is failing for failureBackoff, until failingUntil.
	failingUntil, failureBackoff time.Duration
	failureCount                 uint64
	lastFailure                  string
	// The rest of the record is absent in format 3.
	host     string
	labels   []string
	prepares bool
	// failedShards holds the shards for whose failures the worker is failing.
	failedShards []uint32
	// hasFailedOnlyToPrepare says that no shard of its own has failed since the worker became failing. It needs format
	// 5.
	hasFailedOnlyToPrepare bool

	// recordHash saves the lookup of the record, which a mass crash would read from the disk.
	recordHash codec.RecordHash
	// crashKeys is derived from name and host.
	crashKeys crashKeys
	// Derived from the claims.
	claimCount, heldCount uint32
	moveCounts
}

func newGroup(path string) *group {
	return &group{
		path: path, cordons: map[string]bool{}, pins: map[uint32]string{}, grants: map[uint32]grantStatus{},
		shardSettings: map[uint32]shardSettings{},
		shardFailures: map[uint32]shardFailure{}, workerByID: map[uint64]*worker{},
		revokedCounts: map[time.Duration]uint32{}, failedGrants: map[uint32]struct{}{},
		GroupSettings: GroupSettings{PrepareTimeout: defaultPrepareTimeout},
	}
}

// searchGroup returns the index in t.sorted of the first group at or after path.
func (t *Table) searchGroup(path string) int {
	index, _ := slices.BinarySearchFunc(t.sorted, path,
		func(g *group, path string) int { return cmp.Compare(g.path, path) })
	return index
}

func (t *Table) insertGroup(g *group) {
	t.byPath[g.path], t.sorted = g, slices.Insert(t.sorted, t.searchGroup(g.path), g)
}

func (t *Table) removeGroup(g *group) {
	delete(t.byPath, g.path)
	t.sorted, t.unscanned = deleteElement(t.sorted, g), deleteElement(t.unscanned, g)
}

func (t *Table) insertWorker(w *worker) {
	w.crashKeys = newCrashKeys(w)
	index, _ := w.group.searchWorker(w.sessionID)
	w.group.workers, w.group.workerByID[w.sessionID] = slices.Insert(w.group.workers, index, w), w
	w.group.workerSessions = slices.Insert(w.group.workerSessions, index, w.session)
	w.group.includeWorkerTimes(w)
	w.slot, _ = w.group.workerSlots.Allocate()
	*w.group.workerSlots.Get(w.slot) = w
	memberships := append(t.workersBySession[w.sessionID], w) //nolint:gocritic // It is stored after the sort.
	slices.SortFunc(memberships, func(a, b *worker) int { return cmp.Compare(a.group.path, b.group.path) })
	t.workersBySession[w.sessionID] = memberships
	t.workerCount.Add(1)
}

func (g *group) includeWorkerTimes(w *worker) {
	g.maxJoinedAt, g.maxFailingUntil = max(g.maxJoinedAt, w.joinedAt), max(g.maxFailingUntil, w.failingUntil)
}

func (t *Table) removeWorker(w *worker) {
	index, _ := w.group.searchWorker(w.sessionID)
	w.group.workers = slices.Delete(w.group.workers, index, index+1)
	w.group.workerSessions = slices.Delete(w.group.workerSessions, index, index+1)
	delete(w.group.workerByID, w.sessionID)
	w.group.workerSlots.Release(w.slot)
	t.workersBySession[w.sessionID] = deleteElement(t.workersBySession[w.sessionID], w)
	if len(t.workersBySession[w.sessionID]) == 0 {
		delete(t.workersBySession, w.sessionID)
	}
	t.workerCount.Add(-1)
}

func deleteElement[T comparable](elements []T, deleted T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == deleted })
}

func (t *Table) markChanged(g *group) {
	t.version++
	g.version = t.version
}

// invalidatePlans refuses the assignments that were planned before the current entry.
func (t *Table) invalidatePlans(g *group) {
	t.markChanged(g)
	g.epoch, g.settingsVersion = t.tx.Header.Index, t.version
}

func (t *Table) markShardChanged(g *group, index uint32) {
	t.markChanged(g)
	block := &g.blocks[index/ShardsPerBlock]
	if block.shardVersions == nil {
		block.shardVersions = new([ShardsPerBlock]uint64)
	}
	block.version, slab.RequirePage(block.shardVersions)[index%ShardsPerBlock] = t.version, t.version
}

// reserveBlocks makes g.blocks cover shardCount shards.
func (t *Table) reserveBlocks(g *group, shardCount uint32) {
	for t.markChanged(g); g.getIndexLimit() < shardCount; {
		g.blocks = append(g.blocks, shardBlock{createdVersion: t.version, version: t.version})
	}
}

// trimBlocks removes the last blocks while they cover neither a shard nor a claim of a worker.
func (g *group) trimBlocks() {
	blockCount := len(g.blocks)
	for (blockCount-1)*ShardsPerBlock >= int(g.ShardCount) && g.blocks[blockCount-1].workerClaimCount == 0 {
		blockCount--
	}
	if blockCount == len(g.blocks) {
		return
	}
	g.blocks = slices.Delete(g.blocks, blockCount, len(g.blocks))
	g.scannedCount = min(g.scannedCount, g.getIndexLimit())
	if 2*blockCount < cap(g.blocks) { // Neither a slice nor a map frees memory when it shrinks.
		g.blocks, g.grants = slices.Clone(g.blocks), maps.Collect(maps.All(g.grants))
		g.shardFailures = maps.Collect(maps.All(g.shardFailures))
		g.failedGrants = maps.Collect(maps.All(g.failedGrants))
	}
}

// getIndexLimit returns the number of shards that g.blocks covers.
func (g *group) getIndexLimit() uint32 { return uint32(len(g.blocks) * ShardsPerBlock) }

// findShard returns nil unless path is a result of wire.GetShardPath for an existing group.
func (t *Table) findShard(path []byte) (g *group, index uint32) {
	start, scale := len(path), uint32(1)
	for ; start > 0 && scale < wire.MaxShardCount && '0' <= path[start-1] && path[start-1] <= '9'; start-- {
		index, scale = index+scale*uint32(path[start-1]-'0'), scale*10 //nolint:mnd // The index is decimal.
	}
	groupPath, isShard := bytes.CutSuffix(path[:start], []byte(wire.ShardsDirectory+"/"))
	if digits := path[start:]; !isShard || len(digits) == 0 || len(digits) > 1 && digits[0] == '0' {
		return nil, 0
	}
	return t.byPath[string(groupPath)], index
}

func (g *group) searchWorker(sessionID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(g.workers, sessionID,
		func(w *worker, id uint64) int { return cmp.Compare(w.sessionID, id) })
}

// findWorker returns nil unless the session is a worker of g.
func (g *group) findWorker(sessionID uint64) *worker { return g.workerByID[sessionID] }

func (t *Table) findGroup(path string) (*group, *wire.Error) {
	if g := t.byPath[path]; g != nil {
		return g, nil
	}
	return nil, wire.NewError(wire.Code_NOT_FOUND, "shard group %q does not exist", path)
}

// findGroupWorker also returns a worker whose session has ended but is not yet removed.
func (t *Table) findGroupWorker(path string, sessionID uint64) (*worker, *wire.Error) {
	g, err := t.findGroup(path)
	if err != nil {
		return nil, err
	}
	if w := g.findWorker(sessionID); w != nil {
		return w, nil
	}
	return nil, wire.NewError(wire.Code_NOT_FOUND, "session %d is not a worker of shard group %q", sessionID, path)
}

// newCordonCheck returns a function that reports whether a worker of g is cordoned, or has lost the lock permission
// under acl. It remembers the last principal, which the workers of a fleet usually share.
func (t *Table) newCordonCheck(g *group, acl *access.Rules) func(*worker) bool {
	var previous *sessions.Session
	var isPermitted bool
	return func(w *worker) bool {
		if s := t.sessions.Get(w.session); !w.isPrivileged && (previous == nil || !s.HasPrincipalOf(previous)) {
			previous = s
			isPermitted = acl.IsPermitted(&logwire.Caller{Principal: string(t.sessions.GetPrincipal(s))}, g.path,
				wire.PermissionLock)
		}
		return g.hasCordonOf(w) || !w.isPrivileged && !isPermitted
	}
}

// getShardLimit returns how many claims a worker of g may have, apart from pinned shards.
func (t *Table) getShardLimit(g *group) uint32 {
	return min(cmp.Or(g.MaxShardsPerWorker, t.tx.Bounds.MaxClaimsPerSession), t.tx.Bounds.MaxClaimsPerSession)
}

// isUnresponsive is true once half of the lease of a worker's session has passed, because clients renew after a
// third. The worker has probably crashed.
func (t *Table) isUnresponsive(session slab.Reference) bool {
	s := t.sessions.Get(session)
	return s.IsRevoked || t.tx.Header.LeaseClock >= getUnresponsiveTime(s)
}

func getUnresponsiveTime(s *sessions.Session) time.Duration { return s.Deadline - s.GetLease()/2 + 1 }

// GetReservedShardCount returns for how many shards all groups together have memory.
func (t *Table) GetReservedShardCount() (shardCount int) {
	for _, g := range t.sorted {
		shardCount += cap(g.blocks) * ShardsPerBlock
	}
	return shardCount
}
