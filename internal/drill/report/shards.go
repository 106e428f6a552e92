package report

import (
	"math"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// ShardSummary describes the periods without an owner that began in one phase.
type ShardSummary struct {
	// Count is the number of shards with which the groups started.
	Count         int     `json:"count"`
	Moves         int     `json:"moves"`
	MovesPerShard float64 `json:"moves_per_shard"`
	// These times end at the start of the next handler. They begin at the return of the previous handler,
	// at the crash of the owner, and at the request that added the shard.
	PlannedMoveMs Quantiles `json:"planned_move_ms"`
	CrashMoveMs   Quantiles `json:"crash_move_ms"`
	FirstOwnerMs  Quantiles `json:"first_owner_ms"`
	// ServedPercent is the part of the phase in which a shard's handler was running, averaged over the shards that
	// the drill has not broken.
	ServedPercent float64 `json:"served_percent"`
}

func (r *Report) setShardSummaries(run *history.Run, result *checker.Result) {
	r.Shards = summarizeShards(result, spanList{{math.MinInt64, math.MaxInt64}})
	for name, spans := range groupTimers(run) {
		phase := r.Timers[name]
		phase.Shards = summarizeShards(result, spans)
		r.Timers[name] = phase
	}
}

func summarizeShards(result *checker.Result, spans spanList) ShardSummary {
	summary := ShardSummary{Count: result.ShardCount, ServedPercent: computeServedPercent(result, spans)}
	var durationsByCause [checker.CauseInterruption + 1]histogram
	for cause := range durationsByCause {
		durationsByCause[cause] = newHistogram(reportSignificantDigits)
	}
	for _, period := range result.UnownedPeriods {
		if !spans.contains(period.Start) {
			continue
		}
		durationsByCause[period.Cause].add(min(period.End-period.Start, maxFiniteLatency))
		if period.IsMove {
			summary.Moves++
		}
	}
	summary.MovesPerShard = float64(summary.Moves) / float64(max(summary.Count, 1))
	summary.PlannedMoveMs = durationsByCause[checker.CausePlannedMove].computeQuantiles()
	summary.CrashMoveMs = durationsByCause[checker.CauseCrash].computeQuantiles()
	summary.FirstOwnerMs = durationsByCause[checker.CauseResize].computeQuantiles()
	return summary
}

func computeServedPercent(result *checker.Result, spans spanList) float64 {
	var totalSeconds, unservedSeconds float64
	for lifetime, shardCount := range result.ShardCountByLifetime {
		totalSeconds += float64(shardCount) * spans.measureOverlap(span{lifetime.Start, lifetime.End}).Seconds()
	}
	if totalSeconds == 0 {
		return 0
	}
	for _, period := range result.UnownedPeriods {
		unservedSeconds += spans.measureOverlap(span{period.Start, period.End}).Seconds()
	}
	return 100 * (1 - unservedSeconds/totalSeconds)
}
