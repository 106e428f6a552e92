package groups

import (
	"maps"
	"time"
)

// maxItemsPerViewStep keeps Apply waiting for about as many lookups of shards or workers as a page of a listing has.
const maxItemsPerViewStep = 1024

// GroupVersion identifies a state of a group within one Machine.
type GroupVersion struct {
	Path    string
	Version uint64
	// IndexLimit exceeds the index of every shard, and of every claim of a worker.
	IndexLimit uint32
	// Epoch belongs in an AssignShards that is based on this state. SettingsVersion changes with it, unless the cause
	// is an AssignShards.
	Epoch, SettingsVersion uint64
}

// GroupView is what the planner knows of a group, apart from its shards.
type GroupView struct {
	GroupVersion
	GroupSettings
	GroupTimes
	LeaseClock time.Duration
	// ShardLimit is the effective MaxShardsPerWorker.
	ShardLimit int
	// FreeClaimCount is the rest of max_lock_claims, or 0 while the disks have no space for a claim.
	FreeClaimCount int
	// Workers is in order of session ID, and thus of the creation of their sessions. Those after the first
	// maxItemsPerViewStep can be from a later state than the rest of the view.
	Workers []WorkerView
	Pins    map[uint32]string

	blockVersions []uint64
}

// WorkerView is a worker in a GroupView.
type WorkerView struct {
	SessionID uint64
	Name      string
	// NameHash and HostHash are hashes of Name and of the host that differ between groups. HostHash is 0 without a
	// host.
	NameHash, HostHash uint64
	Weight             int
	// ClaimCount counts the shards that the worker holds or waits for. Its session can have FreeClaimCount more.
	ClaimCount, FreeClaimCount int
	JoinedAt, RenewedAt        time.Duration
	// UnresponsiveAt is when IsUnresponsive begins without another renewal.
	UnresponsiveAt time.Duration
	// IsUnresponsive says that half of the lease has passed, and IsEnding that the session cannot be renewed.
	IsUnresponsive, IsEnding bool
	IsLeaving, IsCordoned    bool
	// IsNew says that the worker joined at most half a lease ago, so IsUnresponsive cannot yet show a crash.
	IsNew bool
	// IsFailing follows the worker's own failures, and IsInCrashBackoff the expiries of its name and host.
	IsFailing, IsInCrashBackoff bool
	// FailingUntil is when IsFailing ends or last ended. HasFailedOnlyToPrepare says that none of its own shards caused
	// that.
	FailingUntil           time.Duration
	HasFailedOnlyToPrepare bool
	// Prepares says that the worker answers SHARD_PREPARE.
	Prepares bool
}

// ShardView is the state of one shard.
type ShardView struct {
	// Owner and Successor are the session IDs of the workers that hold and wait for the lock, or 0.
	Owner, Successor uint64
	// Sequencer is that of the holder, also if that is not a worker.
	Sequencer uint64
	grantStatus
	shardSettings
	// Preparation and Failure are zero if the shard has none.
	Preparation preparation
	Failure     failureStatus
	// HasExternalClaim says that a session which is not a worker holds or waits for the lock.
	HasExternalClaim bool
}

// HasWorkers reports whether any group has a worker. It is safe for concurrent use with entries.
func (t *Table) HasWorkers() bool { return t.workerCount.Load() > 0 }

// AppendVersions appends the groups that have a worker, in order of path.
func (t *Table) AppendVersions(versions []GroupVersion) []GroupVersion {
	for _, g := range t.sorted {
		if len(g.workers) > 0 {
			versions = append(versions, g.getVersion())
		}
	}
	return versions
}

func (g *group) getVersion() GroupVersion {
	return GroupVersion{g.path, g.version, g.getIndexLimit(), g.epoch, g.settingsVersion}
}

// ShardChange is the new state of a shard.
type ShardChange struct {
	Index uint32
	ShardView
}

// StepView appends a bounded number of changed shards to changes. If no other has changed, it fills view, apart from
// the workers, which StepWorkerViews then appends.
// isAvailable is false if the group is absent or its locks are still being scanned.
func (t *Table) StepView(view *GroupView, changes *[]ShardChange) (isComplete, isAvailable bool) {
	g := t.byPath[view.Path]
	if g == nil || g.scannedCount < g.ShardCount {
		return false, false
	}
	view.blockVersions = append(view.blockVersions, make([]uint64, max(len(g.blocks)-len(view.blockVersions), 0))...)
	for blockIndex, knownVersion := range view.blockVersions {
		var block shardBlock // A group that was deleted and created again can have fewer blocks.
		if blockIndex < len(g.blocks) {
			block = g.blocks[blockIndex]
		}
		if block.version == knownVersion {
			continue
		}
		if len(*changes) >= maxItemsPerViewStep {
			return false, true
		}
		view.blockVersions[blockIndex] = block.version
		isReplaced := block.version == 0 || block.createdVersion > knownVersion
		for offset := range ShardsPerBlock {
			if isReplaced || block.shardVersions[offset] > knownVersion {
				index := uint32(blockIndex*ShardsPerBlock + offset)
				*changes = append(*changes, ShardChange{index, t.getShardView(g, index, block)})
			}
		}
	}
	t.fillGroupView(g, view)
	return true, true
}

func (t *Table) getShardView(g *group, index uint32, block shardBlock) ShardView {
	if index >= g.getIndexLimit() {
		return ShardView{} // Format 4 can keep a failure of this shard, but no block would show its removal.
	}
	bit, claims := getShardBit(index), g.getClaims(index)
	shard := ShardView{
		grantStatus: g.grants[index], shardSettings: g.shardSettings[index], Preparation: claims.preparation,
		Failure: g.shardFailures[index].failureStatus, HasExternalClaim: block.external&bit != 0,
	}
	if claims.successor != nil {
		shard.Successor = claims.successor.sessionID
	}
	if block.held&bit != 0 {
		var owner *worker
		owner, shard.Sequencer = t.findShardOwner(g, index)
		if owner != nil {
			shard.Owner = owner.sessionID
		}
	}
	return shard
}

func (t *Table) fillGroupView(g *group, view *GroupView) {
	h := &t.tx.Header
	view.GroupVersion, view.GroupSettings, view.GroupTimes = g.getVersion(), g.GroupSettings, g.GroupTimes
	view.LeaseClock, view.ShardLimit, view.Pins = h.LeaseClock, int(t.getShardLimit(g)), maps.Clone(g.pins)
	view.FreeClaimCount = int(min(h.Limits.MaxLockClaims-min(h.ClaimCount, h.Limits.MaxLockClaims),
		uint64(g.ShardCount)))
	if t.tx.IsRefusingAcquires() {
		view.FreeClaimCount = 0
	}
	view.Workers = view.Workers[:0]
}

// StepWorkerViews appends a bounded number of the workers after the last one of view.
func (t *Table) StepWorkerViews(view *GroupView) (isComplete, isAvailable bool) {
	g := t.byPath[view.Path]
	if g == nil {
		return false, false
	}
	start, h, isCordoned := 0, &t.tx.Header, t.newCordonCheck(g, t.acl.GetCurrent())
	if len(view.Workers) > 0 {
		start, _ = g.searchWorker(view.Workers[len(view.Workers)-1].SessionID + 1)
	}
	end := min(start+maxItemsPerViewStep, len(g.workers))
	for _, w := range g.workers[start:end] {
		s := t.sessions.Get(w.session)
		view.Workers = append(view.Workers, WorkerView{
			SessionID: w.sessionID, Name: w.name, NameHash: w.crashKeys[0], Weight: int(w.weight), JoinedAt: w.joinedAt,
			HostHash: w.crashKeys[1], RenewedAt: s.GetLastRenewalTime(), UnresponsiveAt: getUnresponsiveTime(s),
			ClaimCount: int(w.claimCount), FreeClaimCount: t.locks.GetFreeClaimCount(s),
			IsLeaving: w.isLeaving, IsCordoned: isCordoned(w), Prepares: w.prepares,
			IsUnresponsive: t.isUnresponsive(w.session), IsEnding: s.IsRevoked || s.Deadline <= h.LeaseClock,
			IsNew:     h.LeaseClock <= w.joinedAt+s.GetLease()/2,
			IsFailing: h.LeaseClock < w.failingUntil, IsInCrashBackoff: t.isInCrashBackoff(w),
			FailingUntil: w.failingUntil, HasFailedOnlyToPrepare: w.hasFailedOnlyToPrepare,
		})
	}
	return end == len(g.workers), true
}

// IsStuck reports whether the grant was revoked at least releaseTimeout before now.
func (s grantStatus) IsStuck(now, releaseTimeout time.Duration) bool {
	return s.IsRevoked && now >= s.RevokedAt+releaseTimeout
}
