package report

import (
	"fmt"
	"math"
	"strings"

	"github.com/rookline/lockcell/internal/drill/history"
)

// This file decides what a run's figures can prove. A figure that was not measured is 0 in the report,
// which must not satisfy an expectation.

// markUnknown says that the metrics at and below paths were not measured, if condition holds.
func (t metricTable) markUnknown(condition bool, reason string, paths ...string) {
	t.update(condition, paths, func(m *metric) { m.lowerBound, m.upperBound, m.reason = math.Inf(-1), math.Inf(1), reason })
}

// markVacuous says that the counts at and below paths cover no observation, if condition holds.
func (t metricTable) markVacuous(condition bool, reason string, paths ...string) {
	t.update(condition, paths, func(m *metric) {
		if m.value == 0 {
			m.isVacuous, m.reason = true, reason
		}
	})
}

// markIncomplete says that unfinishedCount measurements could each raise the metrics at paths by increment.
func (t metricTable) markIncomplete(unfinishedCount int64, noun string, increment float64, paths ...string) {
	t.update(unfinishedCount > 0, paths, func(m *metric) {
		m.upperBound, m.reason = m.upperBound+float64(unfinishedCount)*increment, fmt.Sprintf("%d of the %s did not finish", unfinishedCount, noun)
	})
}

// update skips the count of a distribution, which is exact even if it is 0.
func (t metricTable) update(condition bool, paths []string, change func(*metric)) {
	if !condition {
		return
	}
	for name, m := range t {
		for _, path := range paths {
			if name == path || strings.HasPrefix(name, path+".") && !strings.HasSuffix(name, ".count") {
				change(m)
			}
		}
	}
}

func (t metricTable) markMissingEvidence(r *Report, run *history.Run) {
	t.markPhase("", &r.Phase)
	for name, phase := range r.Timers {
		t.markPhase("timers."+name+".", &phase)
	}
	t.markVacuous(r.Operations.Completed == 0, "no timed operation completed", "reconnects", "zombie_requests", "deduplicated_retries",
		"unknown_outcomes", "stale_sequencer_rejections", "stale_write_rejections", "watch_events")
	// The drivers of other systems record a session only when it expires.
	hasSessions := r.HealthySessions > 0 || !r.Checked && r.Operations.Completed > 0
	t.markVacuous(!hasSessions, "no healthy session was observed", "healthy_sessions_lost", "healthy_sessions_in_jeopardy")
	t.markVacuous(len(r.Command.Exits) == 0, "no command ran", "command")
	t.markVacuous(r.Mirror.UpdateMs.Count == 0, "no mirror was updated", "mirror.mixed_states")
	t.markUnknown(r.Mirror.UpdateMs.Count == 0, "no mirror was updated", "mirror.update_ms")
	t.markUnknown(!r.Checked, "the answers were not checked", "violations", "evidence")

	t.markDurations("takeover_ms", "takeovers", r.TakeoverMs.DurationSummary)
	t.markUnknown(r.TakeoverMs.Count == 0, "no takeovers finished", "takeover_ms.min_after_lease_end")
	t.markDurations("restart_ms", "restarts", r.RestartMs)
	t.markDurations("recovery_ms", "recoveries from an outage", r.RecoveryMs)
	t.markUnknown(r.Failovers == 0, "no failover was observed", "failover_ms")
	t.markUnknown(len(run.Primaries) == 0, "the runner did not observe the replicas",
		"elections", "elections_by_timer", "election_details", "failovers", "majority_loss_ms", "zombie_requests")
	t.markResources(r, run)
	t.markUnknown(len(run.Machines) == 0, "the machines were not sampled", "saturation.count", "saturation", "generator_limit")
	t.markUnknown(r.WorkerMachines.Count == 0, "no operation was measured", "worker_machines")
}

func (t metricTable) markPhase(prefix string, phase *Phase) {
	const reason = "no operation was measured"
	isEmpty := phase.LatencyMs.Count == 0
	t.markUnknown(isEmpty, reason, prefix+"latency_ms", prefix+"worst_class_p99_ms", prefix+"generator_lag_ms")
	t.markVacuous(isEmpty, reason, prefix+"operations", prefix+"throughput_per_second")
	t.markVacuous(isEmpty, reason, prefix+"main_throughput_per_second")
	t.markIncomplete(phase.Operations.Unfinished, "operations", 1, prefix+"operations.failed")
	for class, latency := range phase.LatencyMsByClass {
		reason := fmt.Sprintf("no %s operation was measured", class)
		t.markUnknown(latency.Count == 0, reason, prefix+"latency_ms_by_class."+class)
		t.markVacuous(latency.Count == 0, reason, prefix+"throughput_per_second_by_class."+class)
	}
	for class, split := range phase.LatencyBreakdownMs {
		t.markUnknown(split.Count == 0, "no "+class+" operation was sampled", prefix+"latency_breakdown_ms."+class)
	}
	t.markUnknown(len(phase.ZoneTraffic.Links) == 0, "no traffic between members with zones was measured",
		prefix+"zone_traffic")
	t.markUnknown(phase.Shards.PlannedMoveMs.Count == 0, "no planned move of a shard was measured", prefix+"shards.planned_move_ms")
	t.markUnknown(phase.Shards.CrashMoveMs.Count == 0, "no owner of a shard crashed", prefix+"shards.crash_move_ms")
	t.markUnknown(phase.Shards.FirstOwnerMs.Count == 0, "no shard was added", prefix+"shards.first_owner_ms")
	t.markVacuous(phase.Shards.Count == 0, "no shard group was observed", prefix+"shards.moves", prefix+"shards.moves_per_shard")
	t.markUnknown(phase.Bystander.LatencyMs.Count == 0, "no operation of a bystander was measured", prefix+"bystander")
	t.markUnknown(phase.CellCPUCores == 0, "no CPU use was sampled in this interval", prefix+"cell_cpu_cores")
}

func (t metricTable) markDurations(path, noun string, summary DurationSummary) {
	reason := fmt.Sprintf("no %s finished", noun)
	isEmpty := summary.Count+summary.Unfinished == 0
	t.markUnknown(summary.Count == 0, reason, path+".min", path+".p50")
	t.markUnknown(isEmpty, reason, path+".max")
	t.markVacuous(isEmpty, reason, path+".unfinished")
	t.markIncomplete(int64(summary.Unfinished), noun, math.Inf(1), path+".p50", path+".max")
}

func (t metricTable) markResources(r *Report, run *history.Run) {
	t.markUnknown(len(run.Samples) == 0, "the replicas were not sampled", "resources.cell_cpu_seconds")
	for name, m := range t {
		if gauge, isGauge := strings.CutSuffix(name, ".early"); isGauge && strings.HasPrefix(name, "resources.") {
			t.markUnknown(m.value == 0, "too few samples followed the warm-up", name, gauge+".late", gauge+".growth_percent")
			t.markUnknown(t[gauge+".peak"].value == 0, "the resource was not sampled", gauge)
		}
	}
	t.markUnknown(r.GeneratorCPU.Cores == 0, "the worker processes were not sampled under load", "generator_cpu")
}

// listMissingEvidence returns why a complete history does not suffice for the run to pass.
func (r *Report) listMissingEvidence() []string {
	switch counts := r.Operations; {
	case r.Command.Killed > 0 && r.Command.Killed == len(r.Command.Exits):
		return []string{"every copy of the command was killed, so none reported a result"}
	case counts.Completed > 0:
		return nil
	case counts != OperationCounts{}:
		return []string{fmt.Sprintf("no timed operation completed: %d failed, %d did not finish and %d were excluded", counts.Failed, counts.Unfinished, counts.Excluded)}
	case r.Evidence.AcknowledgedWrites+r.Evidence.AnsweredReads+r.Evidence.LockDecisions == 0 && len(r.Command.Exits) == 0:
		return []string{"the history has no answered read, write or lock operation; add a do or spawn step"}
	default:
		return nil
	}
}
