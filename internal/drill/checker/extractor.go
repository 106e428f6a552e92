package checker

import (
	"context"
	"errors"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// extractor is the second pass over some of the files. It turns records into entries.
type extractor struct {
	*analysis
	sorter       *sorter
	batches      [partitionCount][]entry
	mutations    mutationTimes
	evidence     Evidence
	visitedCount int64
	err          error
}

// mutationTimes shows when the cell made progress.
type mutationTimes struct {
	overdue  intervalSet // the calls of healthy workers that took longer than stallThreshold
	answered intervalSet // the stallThreshold after each answer; only for an external cell
}

// extractEntries fills entries, adds to evidence and returns the times of the mutations.
func (a *analysis) extractEntries(ctx context.Context, entries *sorter, evidence *Evidence) (mutationTimes, error) {
	a.progress.startStage("step 2 of 3, sorting", a.recordCount)
	extractors, failures := scanBranch(ctx, a, func() *extractor {
		return &extractor{analysis: a, sorter: entries}
	})
	if ctx.Err() != nil {
		return mutationTimes{}, ctx.Err()
	}
	var overdue, answered intervalSet
	for _, x := range extractors {
		for partitionIndex := range x.batches {
			x.flushBatch(partitionIndex)
		}
		failures = append(failures, x.err)
		evidence.merge(&x.evidence)
		overdue, answered = append(overdue, x.mutations.overdue...), append(answered, x.mutations.answered...)
	}
	return mutationTimes{overdue.normalize(), answered.normalize()}, errors.Join(failures...)
}

func (x *extractor) emitEntry(e entry, key groupKey, position uint64, entryRank rank) {
	e.key, e.position, e.rank = key, position, entryRank
	if e.isUnknown() {
		e.position, e.rank = 0, rankMutation
	}
	partitionIndex := getPartitionIndex(key)
	x.batches[partitionIndex] = append(x.batches[partitionIndex], e)
	if len(x.batches[partitionIndex]) == batchEntries {
		x.flushBatch(partitionIndex)
	}
}

func (x *extractor) flushBatch(partitionIndex int) {
	if x.err == nil {
		x.err = x.sorter.addBatch(partitionIndex, x.batches[partitionIndex])
	}
	x.batches[partitionIndex] = x.batches[partitionIndex][:0]
}

// Visit implements history.Visitor.
func (x *extractor) Visit(fileIndex, recordIndex int, record *history.Record) {
	x.progress.countItem(&x.visitedCount)
	uncertainty := x.run.Files[fileIndex].ClockUncertainty
	e := newEntry(newReference(fileIndex, recordIndex), record, uncertainty)
	if !x.branch.isInherited(record) {
		x.countEvidence(record, &e)
	}
	switch {
	case record.Kind.IsCall():
		x.extractCall(record, &e)
	case isValidity(record.Kind):
		if record.Kind == history.KindShardOwned {
			x.emitEntry(e, buildPathKey(domainLock, record.Path), 0, rankMutation)
		}
		// Unlike a call, a validity interval is a claim about every instant, so uncertainty narrows it.
		e.sent, e.completed = record.Sent+uncertainty, record.Completed-uncertainty
		if record.Sent <= record.Completed {
			x.emitEntry(e, buildPathKey(domainValidity, record.Path), record.Sequencer, rankObserved)
		}
	case record.Kind == history.KindWatchEvent:
		e.value = buildWatchKey(fileIndex, record.Value)
		eventDomain := getEventDomain(record.EventType)
		e.scope = x.watches.findScope(eventDomain, record.Path)
		x.emitEntry(e, buildPathKey(eventDomain, record.Path), record.Revision, rankAccepted)
	}
}

func (x *extractor) extractCall(record *history.Record, e *entry) {
	x.checkSessionUse(record, e)
	if !record.Flags.Has(history.FlagContinuation) {
		x.checkRealTime(record, e)
		if record.Kind.IsMutation() {
			x.extractMutation(record, e)
		}
	}
	if record.Path == "" || !x.isInformative(record) {
		return
	}
	switch {
	case record.Kind == history.KindGet:
		x.extractGet(record, *e)
	case isFileWrite(record.Kind):
		x.extractFileWrite(record, *e)
	default:
		x.extractLockCall(record, *e, record.Path)
	}
}

// isInformative reports whether a file or lock call constrains the state or may have changed it.
func (x *extractor) isInformative(record *history.Record) bool {
	switch {
	case record.Code == wire.Code_OUTCOME_UNKNOWN:
		return !record.Flags.Has(history.FlagDiscarded) && (record.Kind.IsMutation() || record.Kind == history.KindWaitLock)
	case !isAnswer(record.Code) || record.Flags.Has(history.FlagAmbiguous):
		return false
	case record.Revision == 0 && record.Code != wire.Code_CANCELLED:
		x.findings.addInconclusive("the history has a reply to %v without a revision", record.Kind)
	}
	return record.Revision != 0
}

func (x *extractor) extractMutation(record *history.Record, e *entry) {
	if record.Completed-record.Sent > stallThreshold && !record.Flags.Has(history.FlagDiscarded) &&
		x.health.IsHealthy(record.Worker, e.sent, e.completed) {
		x.mutations.overdue = x.mutations.overdue.add(interval{e.sent, e.completed})
	}
	if x.run.ExternalCell && isAnswer(record.Code) {
		x.mutations.answered = x.mutations.answered.add(interval{e.completed, e.completed + stallThreshold})
	}
	if record.RequestID != 0 && x.repeats.mayRepeat(record.RequestID) {
		x.emitEntry(*e, groupKey{hash: record.RequestID, domain: domainRequest}, 0, rankMutation)
	}
	if hasProducedRevision(record) && record.Revision != 0 && x.repeats.mayRepeat(record.Revision) {
		x.emitEntry(*e, groupKey{hash: record.Revision, domain: domainRevision}, 0, rankMutation)
	}
}

func (x *extractor) extractGet(record *history.Record, e entry) {
	key := buildPathKey(domainFile, record.Path)
	if record.Code != 0 {
		x.emitEntry(e, key, record.Revision, rankRejected)
		return
	}
	// A get follows the put that it read, and claims that version to be current up to its own revision.
	e.identity, e.argument = record.Checksum, record.CreateRevision
	x.emitEntry(e, key, record.ModifyRevision, rankObserved)
	if len(x.unknownFences) == 0 {
		return
	}
	if fence, found := x.unknownFences[hashContent(record)]; found && !x.repeats.mayRepeat(hashContent(record)) {
		fence.code, fence.revision, fence.completed = 0, record.ModifyRevision, e.completed
		x.emitEntry(fence, fence.key, fence.revision, rankAccepted)
	}
}

func (x *extractor) extractFileWrite(record *history.Record, e entry) {
	isFenceDecided := record.Code == 0 || record.Code == wire.Code_STALE_SEQUENCER
	if record.LockPath != "" && isFenceDecided && !record.Flags.Has(history.FlagContinuation) {
		fence := e
		fence.session = 0
		x.extractLockCall(record, fence, record.LockPath)
	}
	e.identity = record.Checksum
	entryRank := rankRejected
	if record.Code == 0 {
		entryRank, e.scope = rankMutation, x.watches.findScope(domainFile, record.Path)
	}
	x.emitEntry(e, buildPathKey(domainFile, record.Path), record.Revision, entryRank)
}

func (x *extractor) extractLockCall(record *history.Record, e entry, path string) {
	key, entryRank := buildPathKey(domainLock, path), getLockRank(record)
	if entryRank == rankMutation {
		e.scope = x.watches.findScope(domainLock, path)
	}
	x.emitEntry(e, key, record.Revision, entryRank)

	if isGrant(record) {
		e.argument = key.hash
		x.emitEntry(e, groupKey{domain: domainGrant}, record.Sequencer, entryRank)
	}
	// The reply to WaitLock does not say whether the grant is shared.
	// A promotion makes every sequencer stale before its holder can know.
	isStale := record.Code == wire.Code_STALE_SEQUENCER && !x.branch.isInheritedID(record.Sequencer)
	if isGrant(record) && record.Kind == history.KindAcquire || isStale {
		key.domain = domainValidity
		x.emitEntry(e, key, record.Sequencer, entryRank)
	}
}

func isGrant(record *history.Record) bool {
	return record.Code == 0 && record.Sequencer != 0 && (record.Kind == history.KindAcquire || record.Kind == history.KindWaitLock)
}

func getLockRank(record *history.Record) rank {
	switch {
	case record.Code == wire.Code_ALREADY_HELD:
		return rankObserved
	case record.Code != 0:
		return rankRejected
	case isFileWrite(record.Kind) || record.Kind == history.KindCheckSequencer:
		return rankAccepted
	case hasProducedRevision(record):
		return rankMutation
	case record.Sequencer != 0:
		return rankObserved
	case record.Kind == history.KindAcquire:
		return rankQueued
	case record.Kind == history.KindCancelAcquire:
		return rankCancelled
	default:
		return rankRejected
	}
}
