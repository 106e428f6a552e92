package checker

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/drill/history"
)

// overview holds the facts that span paths. Its size follows the number of sessions, watches and
// shard moves, not the number of operations.
type overview struct {
	recordCount   int64
	sessions      sessionTable
	health        Health
	watchList     []*watch
	groups        groupTable
	hasFileWrites bool
	audit         *entry
	// auditCount processes have finished their slice of the audit, of expectedAuditCount.
	auditCount, expectedAuditCount uint64
	// unknownFences holds the fences of puts of unknown outcome, by hashContent. If a read returns
	// such a content, its fence must have been current.
	unknownFences map[uint64]entry
}

// overviewBuilder is the first pass over some of the files.
type overviewBuilder struct {
	overview
	analysis        *analysis
	openWatches     map[uint64]*watch
	observations    frontier // not yet merged into analysis.frontier
	isolatedWorkers map[uint64]bool
}

// maxBatchedObservations bounds overviewBuilder.observations. Every file sees most revisions, so a whole frontier
// for each goroutine would multiply the memory.
const maxBatchedObservations = 1 << 18

func (s *overviewBuilder) flushObservations() {
	slices.SortFunc(s.observations, compareObservations)
	s.analysis.frontierMutex.Lock()
	defer s.analysis.frontierMutex.Unlock()
	s.analysis.frontier, s.observations = s.analysis.frontier.merge(s.observations), s.observations[:0]
}

// buildOverview sets a.overview and reports whether all files are complete.
func (a *analysis) buildOverview(ctx context.Context) bool {
	a.progress.startStage("step 1 of 3, reading", 0)
	parts, failures := scanBranch(ctx, a, func() *overviewBuilder {
		return &overviewBuilder{
			analysis: a, openWatches: map[uint64]*watch{}, isolatedWorkers: map[uint64]bool{},
			overview: overview{sessions: sessionTable{}, health: Health{}, groups: groupTable{}, unknownFences: map[uint64]entry{}},
		}
	})
	for _, err := range failures {
		a.findings.addInconclusive("%v", err)
	}
	a.overview = &parts[0].overview
	for _, part := range parts[1:] {
		a.merge(&part.overview)
	}
	for _, part := range parts {
		part.flushObservations()
	}
	a.sessions.setLeaseEnds(a.run)
	a.branch.endInheritedSessions(a.sessions)
	return len(failures) == 0
}

func (s *overview) merge(other *overview) {
	s.recordCount += other.recordCount
	s.watchList = append(s.watchList, other.watchList...)
	s.hasFileWrites = s.hasFileWrites || other.hasFileWrites
	s.sessions.merge(other.sessions)
	s.groups.merge(other.groups)
	maps.Copy(s.unknownFences, other.unknownFences)
	for worker, faults := range other.health {
		s.health[worker] = append(s.health[worker], faults...)
	}
	if other.audit != nil {
		s.addAudit(*other.audit, other.auditCount, other.expectedAuditCount)
	}
}

// addAudit extends the audit, which several processes may share.
func (s *overview) addAudit(part entry, partCount, expectedCount uint64) {
	s.auditCount, s.expectedAuditCount = s.auditCount+partCount, expectedCount
	if s.audit == nil {
		s.audit = &part
	}
	if part.completed > s.audit.completed {
		s.audit.source = part.source
	}
	s.audit.flags |= history.FlagAudit
	s.audit.completed, s.audit.revision = max(s.audit.completed, part.completed), max(s.audit.revision, part.revision)
}

// Visit implements history.Visitor.
func (s *overviewBuilder) Visit(fileIndex, recordIndex int, record *history.Record) {
	s.analysis.progress.countItem(&s.recordCount)
	e := newEntry(newReference(fileIndex, recordIndex), record, s.analysis.run.Files[fileIndex].ClockUncertainty)
	if record.Revision != 0 && (record.Kind.IsCall() && isAnswer(record.Code) || record.Kind == history.KindWatchEvent) {
		if s.observations = s.observations.add(observation{e.completed, record.Revision, e.source}); len(s.observations) == maxBatchedObservations {
			s.flushObservations()
		}
	}
	s.sessions.observeRecord(record, &e)
	s.isolateZoneWorker(fileIndex, record.Worker)
	switch record.Kind {
	case history.KindWorkerCrash:
		s.health[record.Worker] = append(s.health[record.Worker], workerFault{interval{record.Completed, never}, e.source})
	case history.KindWorkerPause:
		s.health[record.Worker] = append(s.health[record.Worker], workerFault{interval{e.sent, e.completed}, e.source})
	case history.KindWatchStart, history.KindWatchEvent, history.KindWatchEnd:
		s.observeWatch(fileIndex, record, &e)
	case history.KindGroupJoin, history.KindShardCount, history.KindShardOwned, history.KindShardsBroken:
		s.groups.observeRecord(record, &e)
	case history.KindAudit:
		s.addAudit(e, 1, record.Value)
	default:
		if record.Kind.IsMutation() {
			s.observeMutation(record, &e)
		}
	}
}

func (s *overviewBuilder) observeMutation(record *history.Record, e *entry) {
	s.hasFileWrites = s.hasFileWrites || isFileWrite(record.Kind)
	if !record.Flags.Has(history.FlagContinuation) {
		if record.RequestID != 0 {
			s.analysis.repeats.add(record.RequestID)
		}
		if hasProducedRevision(record) {
			s.analysis.repeats.add(record.Revision)
		}
	}
	if record.Kind != history.KindPut || record.Flags.Has(history.FlagDiscarded) {
		return
	}
	s.analysis.repeats.add(hashContent(record))
	if e.isUnknown() && record.LockPath != "" {
		fence := *e
		fence.key, fence.session = buildPathKey(domainLock, record.LockPath), 0
		s.unknownFences[hashContent(record)] = fence
	}
}

// hashContent identifies one content of one path.
func hashContent(record *history.Record) uint64 {
	return xxhash.Sum64String(record.Path)*fibonacciMultiplier + record.Checksum
}
