package report

import (
	"math"
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// PromotionSummary describes the promote step. Its durations start with the step.
type PromotionSummary struct {
	Count      int     `json:"count"`
	DurationMs float64 `json:"duration_ms"`
	// FirstAnswerMs and FirstGrantMs are InfiniteMs if the new cell gave none.
	FirstAnswerMs float64 `json:"first_answer_ms"`
	FirstGrantMs  float64 `json:"first_grant_ms"`
	LostWrites    int64   `json:"lost_writes"`
	// LostMs is the time between the acknowledgements of the first and the last lost write.
	LostMs float64 `json:"lost_ms"`
}

func summarizePromotion(promotion *history.Promotion, result checker.PromotionResult) PromotionSummary {
	if promotion == nil {
		return PromotionSummary{}
	}
	measureMs := func(instant time.Duration) float64 {
		if instant == 0 {
			return InfiniteMs
		}
		return history.ConvertToMs(instant - promotion.Start)
	}
	return PromotionSummary{
		Count: 1, DurationMs: measureMs(promotion.End),
		FirstAnswerMs: measureMs(result.FirstAnswer), FirstGrantMs: measureMs(result.FirstGrant),
		LostWrites: result.LostWriteCount, LostMs: history.ConvertToMs(result.LossDuration),
	}
}

func (r *Report) setStandbyLags(run *history.Run, lags []checker.StandbyLag) {
	r.StandbyLagMs = summarizeLags(lags, spanList{{math.MinInt64, math.MaxInt64}})
	for name, spans := range groupTimers(run) {
		phase := r.Timers[name]
		phase.StandbyLagMs = summarizeLags(lags, spans)
		r.Timers[name] = phase
	}
}

func summarizeLags(lags []checker.StandbyLag, spans spanList) Quantiles {
	distribution := newHistogram(reportSignificantDigits)
	for _, lag := range lags {
		if spans.contains(lag.Time) {
			distribution.add(lag.Duration)
		}
	}
	return distribution.computeQuantiles()
}
