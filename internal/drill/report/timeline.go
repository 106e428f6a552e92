package report

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	maxTimelinePoints = 600
	timelineUnit      = 100 * time.Millisecond
)

// TimelinePoint holds the latency of the operations due in one interval, and the rate of completions in it.
type TimelinePoint struct {
	StartMs  float64 `json:"start_ms"`
	DueCount int64   `json:"due_count"`
	// ExcludedCount counts the operations that were due too, but overlapped a fault of their worker.
	ExcludedCount int64 `json:"excluded_count"`
	// PendingCount counts the measured operations that were due and had not ended at the end of the interval.
	PendingCount        int64   `json:"pending_count"`
	P50Ms               float64 `json:"p50_ms"`
	P99Ms               float64 `json:"p99_ms"`
	MaxMs               float64 `json:"max_ms"`
	ThroughputPerSecond float64 `json:"throughput_per_second"`
}

// timeline divides a run into equal intervals. It is safe for concurrent use.
type timeline struct {
	start, width time.Duration
	buckets      []timelineBucket
}

type timelineBucket struct {
	mutex   sync.Mutex
	latency histogram
	// endedCount counts measured operations of any outcome, and completedCount includes the excluded ones.
	endedCount, completedCount, excludedCount atomic.Int64
}

func newTimeline(run *history.Run) *timeline {
	duration := max(run.End-run.Start, 0)
	width := (duration / maxTimelinePoints).Truncate(timelineUnit) + timelineUnit
	t := &timeline{start: run.Start, width: width, buckets: make([]timelineBucket, duration/width+1)}
	for index := range t.buckets {
		t.buckets[index].latency = newHistogram(coarseSignificantDigits)
	}
	return t
}

func (t *timeline) getBucket(instant time.Duration) *timelineBucket {
	return &t.buckets[min(max(int((instant-t.start)/t.width), 0), len(t.buckets)-1)]
}

func (t *timeline) add(operation *measurement) {
	due, ended := t.getBucket(operation.intended), t.getBucket(operation.completed)
	if operation.outcome == history.OutcomeCompleted {
		ended.completedCount.Add(1)
	}
	if !operation.isHealthy {
		due.excludedCount.Add(1)
		return
	}
	ended.endedCount.Add(1)
	due.mutex.Lock()
	due.latency.add(operation.latency)
	due.mutex.Unlock()
}

func (t *timeline) listPoints() []TimelinePoint {
	points := make([]TimelinePoint, len(t.buckets))
	var pendingCount int64
	for index := range t.buckets {
		latency := t.buckets[index].latency.computeQuantiles()
		pendingCount += latency.Count - t.buckets[index].endedCount.Load()
		points[index] = TimelinePoint{
			StartMs: history.ConvertToMs(time.Duration(index) * t.width), DueCount: latency.Count,
			ExcludedCount: t.buckets[index].excludedCount.Load(), PendingCount: pendingCount,
			P50Ms: latency.P50, P99Ms: latency.P99, MaxMs: latency.Max,
			ThroughputPerSecond: computeRate(float64(t.buckets[index].completedCount.Load()), t.width),
		}
	}
	return points
}
