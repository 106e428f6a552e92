package groups

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A failure starts a backoff. That is the worker's while the shard has failed on no other worker, and otherwise the
// shard's. Package planner decides what a backoff delays.

const (
	// failureReportLifetime is twice the interval at which a worker repeats the report of a failure.
	failureReportLifetime = time.Minute
	minFailureBackoff     = failureReportLifetime
	maxFailureBackoff     = time.Hour
	// maxFailedShardsPerWorker bounds worker.failedShards. A worker that reaches it stays failing for its whole
	// backoff.
	maxFailedShardsPerWorker = 64

	minShardBackoff = 5 * time.Second
	maxShardBackoff = time.Minute
	// minRepeatInterval limits the effective reports of a shard in its backoff. Its handler may report every second,
	// and each change of a group costs the planner a round.
	minRepeatInterval = 10 * time.Second
	// shardRetryWindow is for how long after its backoff a failing shard must not fail again to count as served.
	shardRetryWindow = 10 * time.Second
	// shardFailureRetention is for how long after its last failure a shardFailure is stored.
	shardFailureRetention = 5 * time.Minute
	// maxShardFailureCount applies to all groups together, because one entry can delete them all. Further failures
	// count only against their workers.
	maxShardFailureCount = 32768
)

// shardFailure records the recent failures of a shard.
type shardFailure struct {
	failureStatus
	message string
}

// failureStatus has no pointer, so the garbage collector does not scan the planner's copy of a group.
type failureStatus struct {
	// The first of workerIDs is the session of the worker that failed last. Only formats up to 5 use the second, and
	// startedAt.
	workerIDs [2]uint64
	startedAt time.Duration
	// Backoff is not 0 once the shard has failed on a second worker. It is not moved for a failure before RetryAt.
	Backoff, RetryAt time.Duration
	// The record may be removed from ExpiresAt on.
	ExpiresAt time.Duration
	// unservedUntil is set only by the failure of an owner, because an owner can serve a shard that others fail to
	// prepare.
	unservedUntil time.Duration
}

// GetWorkerID returns the session of the worker on which the shard failed last, or 0.
func (f failureStatus) GetWorkerID() uint64 { return f.workerIDs[0] }

// getReportedAt returns the time of the last failure. That is negative if f is zero.
func (f failureStatus) getReportedAt() time.Duration { return f.ExpiresAt - shardFailureRetention }

// IsCurrent reports whether the failures still count. They end failureReportLifetime after the last one and after the
// backoff. Without a backoff they also end when their only worker has left the group.
func (f failureStatus) IsCurrent(now time.Duration, isWorker func(sessionID uint64) bool) bool {
	return f.ExpiresAt != 0 && now < max(f.getReportedAt(), f.RetryAt)+failureReportLifetime &&
		(f.Backoff != 0 || isWorker(f.GetWorkerID()))
}

// HasFailedThreeTimes counts each preparation and each grant from the second worker on.
func (f failureStatus) HasFailedThreeTimes() bool { return f.Backoff > minShardBackoff }

// HasMaxBackoff reports whether so many retries of the shard have failed that its backoff no longer grows.
func (f failureStatus) HasMaxBackoff() bool { return f.Backoff == maxShardBackoff }

// GetReportedAt returns the time of the owner's last report of a failure. IsFailed must be true.
func (s grantStatus) GetReportedAt() time.Duration { return s.FailedUntil - failureReportLifetime }

func (f *shardFailure) listDurations() []*time.Duration {
	return []*time.Duration{&f.Backoff, &f.RetryAt, &f.startedAt, &f.ExpiresAt, &f.unservedUntil}
}

func (f shardFailure) appendEncoded(buffer []byte) []byte {
	buffer = codec.AppendNumbers(buffer, f.workerIDs[:]...)
	for _, field := range f.listDurations() {
		buffer = codec.AppendNumbers(buffer, uint64(*field))
	}
	return codec.AppendBytes(buffer, f.message)
}

func decodeShardFailure(record *codec.Decoder) (f shardFailure) {
	for index := range f.workerIDs {
		f.workerIDs[index] = record.ReadNumber()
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
	t.recordFailure(w, request.Index, request.Message, true)
	return nil
}

// recordFailure takes the failure of a shard on w, which is either its owner or its successor.
func (t *Table) recordFailure(w *worker, index uint32, message string, isOwner bool) {
	g, now := w.group, t.tx.Header.LeaseClock
	status := g.grants[index]
	var hasShardBackoff bool
	switch isRepeat := isOwner && now < status.FailedUntil; {
	case !t.tx.HasFormat6():
		hasShardBackoff = t.recordFormat5ShardFailure(w, index, message, isOwner)
	case isRepeat && g.shardFailures[index].Backoff != 0 && now < status.GetReportedAt()+minRepeatInterval:
		return
	default:
		hasShardBackoff = t.recordShardFailure(w, index, message, isOwner, isRepeat)
	}
	if !hasShardBackoff {
		t.recordWorkerFailure(w, index, message, isOwner)
	}
	if isOwner {
		status.IsFailed = true
		if t.tx.HasFormat4() {
			status.FailedUntil = now + failureReportLifetime
		}
		t.setGrantStatus(g, index, status)
	}
	g.failureCount++
	t.writeGroup(g)
}

// recordShardFailure reports whether the shard has a backoff. isRepeat says that w has already reported this grant.
func (t *Table) recordShardFailure(w *worker, index uint32, message string, isOwner, isRepeat bool) (hasBackoff bool) {
	g, now := w.group, t.tx.Header.LeaseClock
	failure, isStored := g.shardFailures[index]
	if !isStored && t.shardFailureCount >= maxShardFailureCount || index >= g.ShardCount {
		return false
	}
	switch {
	case !failure.IsCurrent(now, func(sessionID uint64) bool { return g.findWorker(sessionID) != nil }):
		failure = shardFailure{}
	case failure.Backoff == 0 && failure.GetWorkerID() != w.sessionID:
		t.withdrawWorkerFailure(g.findWorker(failure.GetWorkerID()), index, now)
		failure.Backoff, failure.RetryAt = minShardBackoff, now+minShardBackoff
	case failure.Backoff != 0 && !isRepeat:
		failure.Backoff = min(2*failure.Backoff, maxShardBackoff)
		failure.RetryAt = now + failure.Backoff
	}
	if failure.Backoff != 0 && isOwner {
		failure.unservedUntil = max(failure.RetryAt, now) + shardRetryWindow
	}
	failure.workerIDs = [2]uint64{w.sessionID}
	failure.ExpiresAt, failure.message = now+shardFailureRetention, w.name+": "+message
	t.setShardFailure(g, index, failure)
	return failure.Backoff != 0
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

// withdrawWorkerFailure makes the backoff of w end at endsAt if only the shard with index has caused it.
func (t *Table) withdrawWorkerFailure(w *worker, index uint32, endsAt time.Duration) {
	if len(w.failedShards) == maxFailedShardsPerWorker || !slices.Contains(w.failedShards, index) {
		return
	}
	w.failedShards = deleteElement(w.failedShards, index)
	if len(w.failedShards) == 0 {
		w.failingUntil, w.failureBackoff, w.lastFailure = min(w.failingUntil, endsAt), 0, ""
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
	return t.tx.Header.LeaseClock < max(g.grants[index].FailedUntil, g.shardFailures[index].unservedUntil)
}
