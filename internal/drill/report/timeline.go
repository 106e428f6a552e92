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
	StartMs             float64 `json:"start_ms"`
	DueCount            int64   `json:"due_count"`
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
	mutex          sync.Mutex
	latency        histogram
	completedCount atomic.Int64
}

func newTimeline(run *history.Run) *timeline {
	duration := max(run.End-run.Start, 0)
	width := (duration / maxTimelinePoints).Truncate(timelineUnit) + timelineUnit
	t := &timeline{start: run.Start, width: width, buckets: make([]timelineBucket, duration/width+1)}
	for index := range t.buckets {
		t.buckets[index].latency = newHistogram(timelineSignificantDigits)
	}
	return t
}

func (t *timeline) getBucket(instant time.Duration) *timelineBucket {
	return &t.buckets[min(max(int((instant-t.start)/t.width), 0), len(t.buckets)-1)]
}

func (t *timeline) add(operation *measurement) {
	bucket := t.getBucket(operation.intended)
	bucket.mutex.Lock()
	bucket.latency.add(operation.latency)
	bucket.mutex.Unlock()
	if operation.outcome == history.OutcomeCompleted {
		t.getBucket(operation.completed).completedCount.Add(1)
	}
}

func (t *timeline) listPoints() []TimelinePoint {
	points := make([]TimelinePoint, len(t.buckets))
	for index := range t.buckets {
		latency := t.buckets[index].latency.computeQuantiles()
		points[index] = TimelinePoint{
			StartMs: history.ConvertToMs(time.Duration(index) * t.width), DueCount: latency.Count,
			P50Ms: latency.P50, P99Ms: latency.P99, MaxMs: latency.Max,
			ThroughputPerSecond: computeRate(float64(t.buckets[index].completedCount.Load()), t.width),
		}
	}
	return points
}
