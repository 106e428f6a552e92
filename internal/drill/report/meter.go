package report

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// meter is a pass over some history files that counts and times their operations.
type meter struct {
	run         *history.Run
	health      checker.Health
	elections   electionList
	zombieSpans map[string]spanList
	timeline    *timeline
	machines    map[string]*machineMeter

	// phases holds the whole run, and then the timers in order of their names.
	phases []*phaseMeter
	// load lasts from the first timed operation to the last.
	load         span
	counts       EventCounts
	workerFaults []history.WorkerFault
	selections   memberSelections
	mirrors      mirrorMeter
	recoveries   recoveryMeter
	// drainEnds has, for each election, the last completion of an operation that waited for it.
	drainEnds []time.Duration
}

func (r *Report) measureOperations(ctx context.Context, directory string, run *history.Run, result *checker.Result, elections electionList) error {
	health, outages := result.Health, listOutages(run, result, elections)
	spansByTimer := groupTimers(run)
	timerNames := slices.Sorted(maps.Keys(spansByTimer))
	shared := meter{run: run, health: health, elections: elections, zombieSpans: elections.findZombieSpans(run), timeline: newTimeline(run)}
	shared.machines = newMachineMeters(run)
	// The checker has reported the files that cannot be read.
	meters, _ := history.Scan(ctx, directory, run, func() *meter {
		m := shared
		m.recoveries, m.selections = newRecoveryMeter(outages), memberSelections{}
		m.load, m.drainEnds = span{start: math.MaxInt64}, make([]time.Duration, len(elections))
		m.phases = []*phaseMeter{newPhaseMeter(spanList{{math.MinInt64, math.MaxInt64}})}
		for _, name := range timerNames {
			m.phases = append(m.phases, newPhaseMeter(spansByTimer[name]))
		}
		return &m
	})
	total := meters[0]
	for _, other := range meters[1:] {
		total.merge(other)
	}
	total.phases[0].spans = spanList{total.load}
	r.Phase, r.EventCounts, r.Timeline = total.phases[0].summarize(run), total.counts, total.timeline.listPoints()
	for _, fault := range run.WorkerFaults {
		if fault.Kind == workerCrash {
			r.WorkerCrashes += int64(fault.WorkerCount)
		}
	}
	r.TimeAnalysis = analyzeTime(run, total, r.GeneratorLagMs)
	r.RecoveryMs = total.recoveries.summarize()
	r.Mirror = total.mirrors.summarize(health)
	r.outages = outages
	r.Faults = listFaults(run, elections, outages, append(total.workerFaults, run.WorkerFaults...))
	r.Timers, r.TimersMs = map[string]Phase{}, map[string]float64{}
	for index, name := range timerNames {
		r.Timers[name] = total.phases[1+index].summarize(run)
		r.TimersMs[name] = history.ConvertToMs(spansByTimer[name].sumDurations())
	}
	for index := range elections {
		elections[index].drainEnd = total.drainEnds[index]
	}
	return ctx.Err()
}

// Visit implements history.Visitor.
func (m *meter) Visit(fileIndex, _ int, record *history.Record) {
	m.countEvents(record)
	m.collectWorkerFault(record)
	m.mirrors.add(record)
	m.selections.add(record)
	if record.Class == history.ClassNone {
		return
	}
	operation := m.measureRecord(record)
	operation.isBystander = m.run.Files[fileIndex].IsBystander
	operation.workerZone, operation.memberZone = m.run.Files[fileIndex].Zone, m.run.ZoneByMember[operation.member]
	for _, phase := range m.phases {
		phase.add(&operation)
	}
	m.timeline.add(&operation)
	if !operation.isHealthy {
		return
	}
	m.machines[m.run.Files[fileIndex].Machine].add(&operation)
	m.recoveries.add(record.Worker, &operation)
	m.load = span{min(m.load.start, operation.intended), max(m.load.end, operation.intended)}
	if operation.outcome == history.OutcomeCompleted {
		m.load.end = max(m.load.end, operation.completed)
		if index := m.elections.findNext(operation.intended); index < len(m.elections) {
			m.drainEnds[index] = max(m.drainEnds[index], operation.completed)
		}
	}
}

func (m *meter) measureRecord(record *history.Record) measurement {
	intended, completed := cmp.Or(record.Intended, record.Sent), cmp.Or(record.Completed, m.run.End)
	operation := measurement{
		class: record.Class, outcome: record.Outcome, intended: intended, completed: completed,
		latency: min(completed-intended, maxFiniteLatency), lag: cmp.Or(record.Sent, completed) - intended,
		isHealthy: m.health.IsHealthy(record.Worker, intended, completed),
		member:    m.selections.findMember(record.Worker, cmp.Or(record.Sent, completed)),
		breakdown: record.Breakdown,
	}
	if record.Outcome != history.OutcomeCompleted {
		operation.latency = infiniteLatency
	}
	return operation
}

func (m *meter) countEvents(record *history.Record) {
	countIf := func(count *int64, condition bool) {
		if condition {
			*count++
		}
	}
	countIf(&m.counts.WorkerCrashes, record.Kind == history.KindWorkerCrash)
	countIf(&m.counts.WatchEvents, record.Kind == history.KindWatchEvent)
	countIf(&m.counts.AuditedFiles, record.Kind == history.KindGet && record.Code == 0 && record.Flags.Has(history.FlagAudit))
	if record.Kind == history.KindReconnect {
		m.counts.Reconnects += int64(max(record.Value, 1))
	}
	if !record.Kind.IsCall() || record.Flags.Has(history.FlagContinuation) {
		return
	}
	isReturned := !record.Flags.Has(history.FlagDiscarded)
	countIf(&m.counts.ZombieRequests, m.zombieSpans[record.Replica].contains(record.Sent))
	countIf(&m.counts.DeduplicatedRetries, record.Flags.Has(history.FlagDeduplicated))
	countIf(&m.counts.UnknownOutcomes, isReturned && record.Kind.IsMutation() && record.Code == wire.Code_OUTCOME_UNKNOWN)
	countIf(&m.counts.StaleSequencerRejections, isReturned && record.Code == wire.Code_STALE_SEQUENCER)
	countIf(&m.counts.StaleWriteRejections, isReturned && record.Code == wire.Code_STALE_SEQUENCER && record.LockPath != "")
}

func (m *meter) merge(other *meter) {
	for index, phase := range m.phases {
		phase.merge(other.phases[index])
	}
	for index, end := range other.drainEnds {
		m.drainEnds[index] = max(m.drainEnds[index], end)
	}
	m.load = span{min(m.load.start, other.load.start), max(m.load.end, other.load.end)}
	m.workerFaults = append(m.workerFaults, other.workerFaults...)
	m.mirrors.merge(&other.mirrors)
	m.recoveries.merge(&other.recoveries)
	m.counts.Reconnects += other.counts.Reconnects
	m.counts.ZombieRequests += other.counts.ZombieRequests
	m.counts.DeduplicatedRetries += other.counts.DeduplicatedRetries
	m.counts.UnknownOutcomes += other.counts.UnknownOutcomes
	m.counts.StaleSequencerRejections += other.counts.StaleSequencerRejections
	m.counts.StaleWriteRejections += other.counts.StaleWriteRejections
	m.counts.WorkerCrashes += other.counts.WorkerCrashes
	m.counts.WatchEvents += other.counts.WatchEvents
	m.counts.AuditedFiles += other.counts.AuditedFiles
}
