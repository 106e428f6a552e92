package report

import (
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	// A histogram clamps finite latencies to maxFiniteLatency, and stores an infinite one as infiniteLatency.
	maxFiniteLatency = time.Hour
	infiniteLatency  = 2 * maxFiniteLatency

	reportSignificantDigits = 3
	coarseSignificantDigits = 2
)

// histogram holds latencies with a resolution of one microsecond.
type histogram struct{ *hdrhistogram.Histogram }

func newHistogram(significantDigits int) histogram {
	return histogram{hdrhistogram.New(1, infiniteLatency.Microseconds(), significantDigits)}
}

func (h histogram) add(latency time.Duration) {
	_ = h.RecordValue(min(max(latency, 0), infiniteLatency).Microseconds()) // fails only outside that range
}

// histogramTable holds a coarse histogram for each name.
type histogramTable map[string]histogram

func (t histogramTable) getHistogram(name string) histogram {
	if _, exists := t[name]; !exists {
		t[name] = newHistogram(coarseSignificantDigits)
	}
	return t[name]
}

func (h histogram) computeQuantiles() Quantiles {
	count := h.TotalCount()
	getQuantile := func(perMille int64) float64 {
		// The library rounds the rank to the nearest integer, which could hide the slowest operation.
		rank := (count*perMille + 999) / 1000
		latency := time.Duration(h.ValueAtPercentile(100*float64(rank)/float64(max(count, 1)))) * time.Microsecond
		if latency >= infiniteLatency {
			return InfiniteMs
		}
		return history.ConvertToMs(latency)
	}
	return Quantiles{count, getQuantile(500), getQuantile(900), getQuantile(990), getQuantile(999), getQuantile(1000)}
}

func summarize(values []float64) Summary {
	if len(values) == 0 {
		return Summary{}
	}
	sorted := slices.Sorted(slices.Values(values))
	median := (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
	return Summary{Count: len(sorted), Min: sorted[0], P50: median, Max: sorted[len(sorted)-1]}
}

// computeRate returns amount per second of duration, to three decimals.
func computeRate(amount float64, duration time.Duration) float64 {
	if duration <= 0 {
		return 0
	}
	return math.Round(amount/duration.Seconds()*1000) / 1000
}

// summarizeTakeovers counts the wait of a standby that was never granted toward the maximum only.
func summarizeTakeovers(takeovers []checker.Takeover) TakeoverSummary {
	var sinceCrash, sinceLeaseEnd, unfinished []float64
	for _, takeover := range takeovers {
		if takeover.IsGranted {
			sinceCrash = append(sinceCrash, history.ConvertToMs(takeover.SinceCrash))
			sinceLeaseEnd = append(sinceLeaseEnd, history.ConvertToMs(takeover.SinceLeaseEnd))
		} else {
			unfinished = append(unfinished, history.ConvertToMs(takeover.SinceCrash))
		}
	}
	summary := TakeoverSummary{DurationSummary{summarize(sinceCrash), len(unfinished)}, summarize(sinceLeaseEnd).Min}
	summary.Max = max(summary.Max, summarize(unfinished).Max)
	return summary
}

func summarizeRestarts(restarts []history.Restart) DurationSummary {
	var durations []float64
	for _, restart := range restarts {
		if restart.Ready != 0 {
			durations = append(durations, history.ConvertToMs(restart.Ready-restart.Start))
		}
	}
	return DurationSummary{summarize(durations), len(restarts) - len(durations)}
}
