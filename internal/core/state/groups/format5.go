package groups

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The rules that format 6 has replaced, for the entries that precede the upgrade. They must never change.

const (
	// A shard is at fault when it has failed on one worker more than maxSuspectCount, or on every worker.
	maxSuspectCount = 2
	// maxSampledShardCount bounds the lookups of haveAllOtherShardsFailed.
	maxSampledShardCount = 64
)

// recordFormat5ShardFailure is recordShardFailure in formats 3 to 5. The workers in failure.workerIDs are the suspects.
func (t *Table) recordFormat5ShardFailure(w *worker, index uint32, message string, isOwner bool) (isShardAtFault bool) {
	g, now := w.group, t.tx.Header.LeaseClock
	failure, isStored := g.shardFailures[index]
	if !t.tx.HasFormat4() || !isStored && t.shardFailureCount >= maxShardFailureCount ||
		t.tx.HasFormat5() && index >= g.ShardCount {
		return false
	}
	hasRecovered := failure.Backoff != 0 && now >= failure.RetryAt+failureReportLifetime
	if now >= failure.ExpiresAt || t.tx.HasFormat5() && hasRecovered {
		failure.failureStatus = failureStatus{startedAt: now}
	}
	switch {
	case t.tx.HasFormat5() && isOwner && t.haveAllOtherShardsFailed(g, index):
		failure.failureStatus = failureStatus{startedAt: failure.startedAt}
		failure.workerIDs[0] = w.sessionID
	case failure.Backoff != 0:
		isShardAtFault = true
	default:
		isShardAtFault = t.addSuspect(&failure, w, index)
	}
	if isShardAtFault && now >= failure.RetryAt {
		failure.Backoff = min(max(2*failure.Backoff, minShardBackoff), maxShardBackoff)
		failure.RetryAt = now + failure.Backoff
	}
	if isShardAtFault && isOwner {
		failure.unservedUntil = failure.RetryAt + shardRetryWindow
	}
	failure.ExpiresAt, failure.message = now+shardFailureRetention, w.name+": "+message
	t.setShardFailure(g, index, failure)
	return isShardAtFault
}

// haveAllOtherShardsFailed reports whether g has enabled shards other than excludedIndex, and each has a current report
// of a failure. In a large group it checks one shard of each of maxSampledShardCount ranges. The result is false if one
// of more than two workers has lost most of those shards, and is their only suspect.
func (t *Table) haveAllOtherShardsFailed(g *group, excludedIndex uint32) bool {
	var badWorkerID uint64
	sampleCount, failedCount, lostCounts := min(g.ShardCount, maxSampledShardCount), 0, map[uint64]int{}
	for sample := range sampleCount {
		startIndex, endIndex := sample*g.ShardCount/sampleCount, (sample+1)*g.ShardCount/sampleCount
		index := startIndex + uint32(xxhash.Sum64([]byte{byte(sample)})%uint64(endIndex-startIndex))
		switch suspects := g.shardFailures[index].workerIDs; {
		case index == excludedIndex || g.shardSettings[index].IsDisabled:
			continue
		case t.isShardFailing(g, index):
		case !t.hasCurrentReport(g, index):
			if owner, _ := t.findShardOwner(g, index); owner != nil {
				return false
			}
			continue // No worker could have reported it.
		case slices.Index(suspects[:], 0) == 1:
			lostCounts[suspects[0]]++
			if lostCounts[suspects[0]] > lostCounts[badWorkerID] {
				badWorkerID = suspects[0]
			}
		}
		failedCount++
	}
	return failedCount > 0 && (2*lostCounts[badWorkerID] <= failedCount+1 || len(g.workers) <= maxSuspectCount)
}

// hasCurrentReport reports whether a shard has a recent failure that counts against itself or a worker that is still in
// g.
func (t *Table) hasCurrentReport(g *group, index uint32) bool {
	failure := g.shardFailures[index]
	isWorker := func(sessionID uint64) bool { return g.findWorker(sessionID) != nil }
	return t.tx.Header.LeaseClock < failure.getReportedAt()+failureReportLifetime &&
		(failure.Backoff != 0 || slices.ContainsFunc(failure.workerIDs[:], isWorker))
}

// addSuspect adds w to failure.workerIDs or, if the shard has now failed on enough workers, withdraws it from them all.
func (t *Table) addSuspect(failure *shardFailure, w *worker, index uint32) (isShardAtFault bool) {
	if slices.Contains(failure.workerIDs[:], w.sessionID) {
		return false
	}
	if t.tx.HasFormat5() {
		// A worker counts once, however many sessions it has had. DeleteFunc sets the rest of the array to zero.
		_ = slices.DeleteFunc(failure.workerIDs[:], func(sessionID uint64) bool {
			suspect := w.group.findWorker(sessionID)
			return suspect == nil || t.mayBeRestartOf(w, suspect)
		})
	}
	suspectCount := slices.Index(failure.workerIDs[:], 0)
	hasFailedOnAllWorkers := suspectCount > 0 && suspectCount+1 >= len(w.group.workers)
	if suspectCount >= 0 && !hasFailedOnAllWorkers {
		failure.workerIDs[suspectCount] = w.sessionID
		return false
	}
	for _, sessionID := range failure.workerIDs {
		if suspect := w.group.findWorker(sessionID); suspect != nil {
			t.withdrawWorkerFailure(suspect, index, 0)
		}
	}
	clear(failure.workerIDs[:])
	return true
}

// mayBeRestartOf reports whether w has the name or the host of earlier, and joined after its last renewal and failure.
func (t *Table) mayBeRestartOf(w, earlier *worker) bool {
	lastActiveAt := max(t.sessions.Get(earlier.session).GetLastRenewalTime(),
		earlier.failingUntil-earlier.failureBackoff)
	return (w.name == earlier.name || w.host != "" && w.host == earlier.host) && w.joinedAt > lastActiveAt
}
