package groups

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// One failure does not show whether the worker or the shard is at fault. It counts against the worker, and the shard
// goes to another. If the shard fails on several workers, it is failing itself, and its failures are withdrawn from
// them. That does not apply while all other shards fail too, as in the outage of a service that they all need.

const (
	// failureReportLifetime is twice the interval at which a worker repeats the report of a failure.
	failureReportLifetime = time.Minute
	minFailureBackoff     = failureReportLifetime
	maxFailureBackoff     = time.Hour
	// maxFailedShardsPerWorker bounds worker.failedShards. A worker that reaches it stays failing for its whole
	// backoff.
	maxFailedShardsPerWorker = 64

	// A shard is failing itself when it has failed on one worker more than maxSuspectCount, or on every worker.
	maxSuspectCount = 2
	minShardBackoff = 5 * time.Second
	maxShardBackoff = time.Minute
	// shardRetryWindow is for how long after its backoff a failing shard must not fail again to count as served.
	shardRetryWindow = 10 * time.Second
	// shardFailureRetention is for how long after its last failure a shardFailure has an effect.
	shardFailureRetention = 5 * time.Minute
	// maxShardFailureCount applies to all groups together, because one entry can delete them all. Further failures
	// count only against their workers.
	maxShardFailureCount = 32768
	// maxSampledShardCount bounds the lookups of sampleFailures, which every report of a failure repeats.
	maxSampledShardCount = 64
)

// shardFailure records the recent failures of a shard.
type shardFailure struct {
	failureStatus
	message string
}

// failureStatus has no pointer, so the garbage collector does not scan the planner's copy of a group.
type failureStatus struct {
	// Suspects holds the session IDs of the workers against which the failures count, followed by zeros.
	Suspects [maxSuspectCount]uint64
	// Backoff is not 0 once the shard is failing itself. It gets no new owner before RetryAt.
	Backoff, RetryAt time.Duration
	// The record was created at StartedAt, and has no effect from ExpiresAt on.
	StartedAt, ExpiresAt time.Duration
	// UnservedUntil is set only by the failure of an owner, because an owner can serve a shard that others fail to
	// prepare.
	UnservedUntil time.Duration
}

// GetReportedAt returns the time of the last failure. f must not be zero.
func (f failureStatus) GetReportedAt() time.Duration { return f.ExpiresAt - shardFailureRetention }

// GetReportExpiry returns when the report of the last failure becomes outdated. That is negative if f is zero.
func (f failureStatus) GetReportExpiry() time.Duration {
	return f.GetReportedAt() + failureReportLifetime
}

// HasMaxBackoff reports whether so many retries of the shard have failed that its backoff no longer grows.
func (f failureStatus) HasMaxBackoff() bool { return f.Backoff == maxShardBackoff }

// HasRecovered reports whether the shard was failing itself, and its last retry has not failed within
// failureReportLifetime. From format 5 on, its next failure then counts against the worker.
func (f failureStatus) HasRecovered(now time.Duration) bool {
	return f.Backoff != 0 && now >= f.RetryAt+failureReportLifetime
}

func (f *shardFailure) listDurations() []*time.Duration {
	return []*time.Duration{&f.Backoff, &f.RetryAt, &f.StartedAt, &f.ExpiresAt, &f.UnservedUntil}
}

func (f shardFailure) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendNumbers(buffer, f.Suspects[:]...)
	for _, field := range f.listDurations() {
		buffer = codec.AppendNumbers(buffer, uint64(*field))
	}
	return codec.AppendBytes(buffer, f.message)
}

func decodeShardFailure(record *codec.Decoder) (f shardFailure) {
	for index := range f.Suspects {
		f.Suspects[index] = record.ReadNumber()
	}
	for _, field := range f.listDurations() {
		*field = time.Duration(record.ReadNumber())
	}
	f.message = string(record.ReadBytes())
	return f
}

func (t *Table) setShardFailure(g *group, index uint32, failure shardFailure) {
	t.shardFailureCount += uint64(storeShardRecord(t, g, tagShardFailure, g.shardFailures, index, failure))
}

func (t *Table) reportShardFailure(request *wire.ReportShardFailure, caller *logwire.Caller) *wire.Error {
	w, err := t.authenticateWorker(request.Path, request.SessionId, caller)
	if err != nil {
		return err
	}
	if _, err := t.findWorkerGrant(w, request.Index, request.Sequencer); err != nil {
		return err
	}
	t.attributeFailure(w, request.Index, request.Message, true)
	return nil
}

// attributeFailure takes the failure of a shard on w, which is either its owner or its successor.
func (t *Table) attributeFailure(w *worker, index uint32, message string, isOwner bool) {
	g := w.group
	isShardAtFault := t.recordShardFailure(w, index, message, isOwner)
	if !isShardAtFault {
		t.recordWorkerFailure(w, index, message, isOwner)
	}
	if isOwner {
		status := g.grants[index]
		status.IsFailed = true
		if t.tx.HasFormat4() {
			status.FailedUntil = t.tx.Header.LeaseClock + failureReportLifetime
		}
		t.setGrantStatus(g, index, status)
	}
	g.failureCount++
	t.writeGroup(g)
}

func (t *Table) recordShardFailure(w *worker, index uint32, message string, isOwner bool) (isShardAtFault bool) {
	g, now := w.group, t.tx.Header.LeaseClock
	failure, isStored := g.shardFailures[index]
	if !t.tx.HasFormat4() || !isStored && t.shardFailureCount >= maxShardFailureCount ||
		t.tx.HasFormat5() && index >= g.ShardCount {
		return false
	}
	if now >= failure.ExpiresAt || t.tx.HasFormat5() && failure.HasRecovered(now) {
		failure.failureStatus = failureStatus{StartedAt: now}
	}
	switch {
	case t.tx.HasFormat5() && isOwner && t.haveAllOtherShardsFailed(g, index):
		failure.failureStatus = failureStatus{StartedAt: failure.StartedAt}
		failure.Suspects[0] = w.sessionID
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
		failure.UnservedUntil = failure.RetryAt + shardRetryWindow
	}
	failure.ExpiresAt, failure.message = now+shardFailureRetention, w.name+": "+message
	t.setShardFailure(g, index, failure)
	return isShardAtFault
}

// haveAllOtherShardsFailed reports whether g has further enabled shards, which have all failed, and not because of one
// worker.
func (t *Table) haveAllOtherShardsFailed(g *group, failedIndex uint32) bool {
	haveAllFailed, badWorkerID := t.sampleFailures(g, failedIndex)
	return haveAllFailed && badWorkerID == 0
}

// sampleFailures reports whether g has enabled shards other than excludedIndex, and each has a current report of a
// failure. In a large group it checks one shard of each of maxSampledShardCount ranges. The offsets in the ranges are
// irregular, because the shards that share a dependency often have a stride.
//
// badWorkerID, unless it is 0, has lost most of those shards, and is their only suspect. Two workers have none, because
// in an outage they pass all shards to each other.
func (t *Table) sampleFailures(g *group, excludedIndex uint32) (haveAllFailed bool, badWorkerID uint64) {
	sampleCount, failedCount, lostCounts := min(g.ShardCount, maxSampledShardCount), 0, map[uint64]int{}
	for sample := range sampleCount {
		startIndex, endIndex := sample*g.ShardCount/sampleCount, (sample+1)*g.ShardCount/sampleCount
		index := startIndex + uint32(xxhash.Sum64([]byte{byte(sample)})%uint64(endIndex-startIndex))
		switch suspects := g.shardFailures[index].Suspects; {
		case index == excludedIndex || g.shardSettings[index].IsDisabled:
			continue
		case t.isShardFailing(g, index):
		case !t.hasCurrentReport(g, index):
			if owner, _ := t.findShardOwner(g, index); owner != nil {
				return false, 0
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
	if 2*lostCounts[badWorkerID] <= failedCount+1 || len(g.workers) <= maxSuspectCount {
		badWorkerID = 0
	}
	return failedCount > 0, badWorkerID
}

// hasCurrentReport reports whether a shard has a recent failure that counts against itself or a worker that is still in
// g.
func (t *Table) hasCurrentReport(g *group, index uint32) bool {
	failure := g.shardFailures[index]
	isWorker := func(sessionID uint64) bool { return g.findWorker(sessionID) != nil }
	return t.tx.Header.LeaseClock < failure.GetReportExpiry() &&
		(failure.Backoff != 0 || slices.ContainsFunc(failure.Suspects[:], isWorker))
}

// addSuspect adds w to failure.Suspects or, if the shard has now failed on enough workers, withdraws it from them all.
func (t *Table) addSuspect(failure *shardFailure, w *worker, index uint32) (isShardAtFault bool) {
	if slices.Contains(failure.Suspects[:], w.sessionID) {
		return false
	}
	if t.tx.HasFormat5() {
		// A worker counts once, however many sessions it has had. DeleteFunc sets the rest of the array to zero.
		_ = slices.DeleteFunc(failure.Suspects[:], func(sessionID uint64) bool {
			suspect := w.group.findWorker(sessionID)
			return suspect == nil || t.mayBeRestartOf(w, suspect)
		})
	}
	suspectCount := slices.Index(failure.Suspects[:], 0)
	hasFailedOnAllWorkers := suspectCount > 0 && suspectCount+1 >= len(w.group.workers)
	if suspectCount >= 0 && !hasFailedOnAllWorkers {
		failure.Suspects[suspectCount] = w.sessionID
		return false
	}
	for _, sessionID := range failure.Suspects {
		if suspect := w.group.findWorker(sessionID); suspect != nil {
			t.withdrawWorkerFailure(suspect, index)
		}
	}
	clear(failure.Suspects[:])
	return true
}

func (t *Table) recordWorkerFailure(w *worker, index uint32, message string, isOwner bool) {
	now := t.tx.Header.LeaseClock
	w.hasFailedOnlyToPrepare = t.tx.HasFormat5() && !isOwner && (w.hasFailedOnlyToPrepare || now >= w.failingUntil)
	if now >= w.failingUntil+w.failureBackoff {
		w.failureBackoff, w.failedShards = minFailureBackoff, nil
	} else if now >= w.failingUntil {
		w.failureBackoff, w.failedShards = min(2*w.failureBackoff, maxFailureBackoff), nil
	}
	if t.tx.HasFormat4() && len(w.failedShards) < maxFailedShardsPerWorker && !slices.Contains(w.failedShards, index) {
		w.failedShards = append(w.failedShards, index)
	}
	w.failingUntil, w.lastFailure = now+w.failureBackoff, fmt.Sprintf("shard %d: %s", index, message)
	w.failureCount++
	t.writeWorker(w)
}

func (t *Table) withdrawWorkerFailure(w *worker, index uint32) {
	if len(w.failedShards) == maxFailedShardsPerWorker || !slices.Contains(w.failedShards, index) {
		return
	}
	w.failedShards = deleteElement(w.failedShards, index)
	if len(w.failedShards) == 0 {
		w.failingUntil, w.failureBackoff, w.lastFailure = 0, 0, ""
	}
	t.writeWorker(w)
}

// forgetShardFailure executes the action FORGET_FAILURES.
func (t *Table) forgetShardFailure(g *group, index uint32) (hasEffect bool) {
	failure, isStored := g.shardFailures[index]
	if !isStored || t.tx.Header.LeaseClock < failure.ExpiresAt {
		return false
	}
	t.setShardFailure(g, index, shardFailure{})
	return true
}

// isShardFailing reports whether a shard is unserved because of a failure.
func (t *Table) isShardFailing(g *group, index uint32) bool {
	return t.tx.Header.LeaseClock < max(g.grants[index].FailedUntil, g.shardFailures[index].UnservedUntil)
}
