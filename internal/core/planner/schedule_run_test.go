package planner_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

var (
	scheduleCount     = flag.Uint64("planner.schedules", 10, "number of random schedules of faults")
	firstScheduleSeed = flag.Uint64("planner.first", 0, "seed of the first random schedule of faults")
	logsEachSchedule  = flag.Bool("planner.each", false, "log the result of each random schedule of faults")
)

// scheduleRun runs a schedule in steps of one second. Its workers behave like those of package client/shards.
type scheduleRun struct {
	*fleet
	schedule
	elapsed time.Duration
	// slots holds the current worker of each slot. slotBySession also has their predecessors.
	slots         []*worker
	slotBySession map[uint64]int
	// loadStarts holds when the successor of a shard began to prepare it.
	loadStarts map[uint32]time.Duration
	handlers   map[uint32]*handler
	// unservedSince holds the start of each current period in which a shard is unserved but could be served.
	unservedSince map[uint32]time.Duration
	result        scheduleResult
}

// handler is the state of a granted shard on its owner.
type handler struct {
	owner     *worker
	sequencer uint64
	loadedAt  time.Duration
	// reportDueAt is 0 while the handler does not fail.
	reportDueAt time.Duration
}

// scheduleResult counts seconds of shards that some live worker could serve, grants and preparations.
type scheduleResult struct{ servableSeconds, unservedSeconds, longestGapSeconds, grantCount, preparationCount int }

func (r *scheduleRun) hasFault(kind faultKind, applies func(fault) bool) bool {
	return slices.ContainsFunc(r.faults, func(f fault) bool {
		return f.kind == kind && f.startsAt <= r.elapsed && r.elapsed < f.endsAt && applies(f)
	})
}

func (r *scheduleRun) hasWorkerFault(kind faultKind, w *worker) bool {
	return r.hasFault(kind, func(f fault) bool { return f.slot == r.slotBySession[w.id] })
}

func (r *scheduleRun) canServe(w *worker, index uint32) bool {
	return !r.hasWorkerFault(badWorker, w) && !r.hasFault(outage, func(fault) bool { return true }) &&
		!r.hasFault(badShards, func(f fault) bool { return slices.Contains(f.shardIndexes, index) })
}

func (r *scheduleRun) startWorker(slot int) {
	w := r.join(fmt.Sprintf(`name:"w%d" prepares:true`, slot))
	w.prepareTime = r.prepareTime
	w.isUnloadable = func(index uint32) bool { return r.failsInPrepare && !r.canServe(w, index) }
	r.slots = append(r.slots, make([]*worker, max(slot+1-len(r.slots), 0))...)
	r.slots[slot], r.slotBySession[w.id] = w, slot
}

func (r *scheduleRun) recordEvent(event *wire.Event) {
	switch index := event.Group.GetIndex(); event.Type {
	case wire.Event_SHARD_PREPARE:
		r.loadStarts[index] = r.elapsed
		r.result.preparationCount++
	case wire.Event_SHARD_PREPARE_CANCELLED:
		delete(r.loadStarts, index)
	case wire.Event_SHARD_GRANTED:
		startedAt, isPrepared := r.loadStarts[index]
		if !isPrepared {
			startedAt = r.elapsed
		}
		delete(r.loadStarts, index)
		r.handlers[index] = &handler{
			owner: r.workers[event.SessionId], sequencer: event.Sequencer, loadedAt: startedAt + r.prepareTime,
		}
		r.result.grantCount++
	case wire.Event_LOCK_RELEASED:
		delete(r.handlers, index)
	default:
	}
}

func (r *scheduleRun) applyChange(f fault) {
	w, startsNow := r.slots[f.slot], r.elapsed == f.startsAt
	isInLoop := f.startsAt <= r.elapsed && r.elapsed < f.endsAt && (r.elapsed-f.startsAt)%f.crashInterval == 0
	switch {
	case f.kind == workerCrash && startsNow || f.kind == crashLoop && isInLoop:
		w.isCrashed = true
		r.startWorker(f.slot)
	case f.kind == workerReplacement && startsNow:
		r.startWorker(f.slot)
		r.executeAs(w, "leave_group", "")
	case f.kind == workerAddition && startsNow:
		r.startWorker(len(r.slots))
	case f.kind == groupResize && startsNow:
		r.shardCount = f.shardCount
		r.changeGroup(fmt.Sprintf("CONFIGURE settings{shard_count:%d}", f.shardCount))
	}
}

// runHandler reports whether the shard is served in this step.
func (r *scheduleRun) runHandler(index uint32) bool {
	h := r.handlers[index]
	if h == nil || h.owner.isCrashed {
		return false
	}
	failureDelay := r.failureDelay
	switch isLoading := r.elapsed <= h.loadedAt; {
	case isLoading && r.hasWorkerFault(hangingWorker, h.owner):
		h.loadedAt, failureDelay = r.elapsed+time.Second, r.getPrepareTimeout()
	case r.canServe(h.owner, index):
		h.reportDueAt = 0
		return r.elapsed >= h.loadedAt
	case isLoading && r.failsInPrepare:
		failureDelay = 0
	}
	if h.reportDueAt == 0 {
		h.reportDueAt = r.elapsed + failureDelay
	}
	if r.elapsed >= h.reportDueAt {
		h.reportDueAt = r.elapsed + reportInterval
		r.executeAs(h.owner, "report_shard_failure", fmt.Sprintf("index:%d sequencer:%d", index, h.sequencer))
	}
	return false
}

func (r *scheduleRun) getPrepareTimeout() time.Duration {
	return time.Duration(r.getInfo().Settings.GetPrepareTimeoutMs()) * time.Millisecond
}

// runStep returns the number of shards that are unserved although a worker could serve them.
func (r *scheduleRun) runStep() (unservedCount int) {
	r.elapsed += time.Second
	for _, f := range r.faults {
		r.applyChange(f)
	}
	for _, w := range r.slots {
		w.prepareTime = r.prepareTime
		if r.hasWorkerFault(hangingWorker, w) {
			w.prepareTime = scheduleDuration
		}
	}
	r.runFor(time.Second)
	previousGaps := r.unservedSince
	r.unservedSince = map[uint32]time.Duration{}
	for index := range r.shardCount {
		isServable := slices.ContainsFunc(r.slots, func(w *worker) bool {
			return r.canServe(w, index) && !r.hasWorkerFault(hangingWorker, w) && !r.hasWorkerFault(crashLoop, w)
		})
		if isServed := r.runHandler(index); isServable {
			r.result.servableSeconds++
			if !isServed {
				unservedCount++
				r.unservedSince[index] = cmp.Or(previousGaps[index], r.elapsed)
				gapSeconds := 1 + int((r.elapsed-r.unservedSince[index])/time.Second)
				r.result.longestGapSeconds = max(r.result.longestGapSeconds, gapSeconds)
			}
		}
	}
	r.result.unservedSeconds += unservedCount
	return unservedCount
}

// runSchedule requires that every shard is served at the end.
func runSchedule(t *testing.T, seed uint64) scheduleResult {
	t.Helper()
	s := drawSchedule(seed)
	r := &scheduleRun{
		fleet: newFleet(t, fmt.Sprint("shard_count:", s.shardCount)), schedule: s, slotBySession: map[uint64]int{},
		loadStarts: map[uint32]time.Duration{}, handlers: map[uint32]*handler{},
	}
	r.observeEvent, r.elapsed = r.recordEvent, -settleTime
	for slot := range s.workerCount {
		r.startWorker(slot)
	}
	r.runFor(settleTime)
	r.elapsed, r.result = 0, scheduleResult{}
	for r.elapsed < scheduleDuration-time.Second {
		r.runStep()
	}
	require.Zero(t, r.runStep(), "unserved shards at the end of seed %d: %+v", seed, s)
	return r.result
}

// TestEveryShardIsServedAfterRandomFaults also logs the figures by which failure policies are compared.
func TestEveryShardIsServedAfterRandomFaults(t *testing.T) {
	resultsByName := map[string][]scheduleResult{}
	for seed := *firstScheduleSeed; seed < *firstScheduleSeed+*scheduleCount; seed++ {
		result, names := runSchedule(t, seed), map[string]bool{"all": true}
		if *logsEachSchedule {
			t.Logf("seed %d: %+v", seed, result)
		}
		for _, f := range drawSchedule(seed).faults {
			names[string(f.kind)] = true
		}
		for name := range names {
			resultsByName[name] = append(resultsByName[name], result)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(resultsByName)) {
		var percents []float64
		var percentSum float64
		var unservedSeconds, grantCount int
		for _, result := range resultsByName[name] {
			percent := 100 * float64(result.unservedSeconds) / float64(result.servableSeconds)
			percents, percentSum = append(percents, percent), percentSum+percent
			unservedSeconds, grantCount = unservedSeconds+result.unservedSeconds, grantCount+result.grantCount
		}
		slices.Sort(percents)
		count := len(percents)
		t.Logf("%-15s %5d schedules, %7d unserved shard-seconds, mean %.2f%%, p99 %.1f%%, max %.1f%%, %6d grants",
			name, count, unservedSeconds, percentSum/float64(count), percents[count*99/100], percents[count-1], grantCount)
	}
}
