// Package budget bounds the bytes in a pipeline to what that completes within a target latency, so that an overload
// waits in front of the pipeline, where urgent work can pass it. It reads no clock.
// See journal/decisions/log-budget.md.
package budget

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
)

const (
	// maxBytes is twice what Raft keeps in flight to one backup.
	maxBytes = 2 << 20
	minBytes = 8 << 10
	// baseSampleBytes in the pipeline build no queue of consequence, so their latency is the base latency.
	baseSampleBytes = 2 * minBytes
	// queueDelay is how long the data in the pipeline may delay later data.
	queueDelay = 20 * time.Millisecond
	// Each base sample raises the least latency by up to 1/leastLatencyDivisor, so that it follows a longer route.
	leastLatencyDivisor = 64
	// A late pipeline still takes sustainedShare of its recent peak rate, for latencies up to maxSustainedLatency. If
	// its own queue causes the latency, that share drains the queue. Otherwise less data would only build a backlog.
	sustainedShare      = 0.9
	maxSustainedLatency = 250 * time.Millisecond
	// That ends after a backlog of maxSustainedTime, so that the limit falls far enough to measure the base latency.
	maxSustainedTime = 3 * time.Second
)

// Budget is the capacity of a first-in, first-out pipeline times its target latency. Only a completion changes the
// limit, so an outage freezes it.
type Budget struct {
	baseLatency                           time.Duration
	limitBytes, usedBytes, completedBytes int
	// reservations are the open ones, oldest first.
	reservations []reservation
	// wasLate says that the latest completion exceeded the target latency.
	wasLate bool
	// latestLatency is that of the latest completion. leastLatency rises only slowly, and only with base samples.
	latestLatency, leastLatency time.Duration
	// backlogSince is 0 unless every reservation since then has had a backlog.
	backlogSince time.Duration
	rates        RateMeter
}

type reservation struct {
	startedAt time.Duration
	sizeBytes int
	// usedBytes, which includes sizeBytes, and completedBytes are those of the Budget at startedAt.
	usedBytes, completedBytes int
	// followsLateData is Budget.wasLate at startedAt.
	followsLateData          bool
	isBaseSample, hasBacklog bool
}

// Estimate is what a Budget has learned about its pipeline. A field is 0 if it is unknown.
type Estimate struct {
	LimitBytes, BytesPerSecond int
	BaseLatency                time.Duration
}

// New returns a Budget that starts from estimate.
func New(estimate Estimate) Budget {
	return Budget{
		limitBytes: clampLimit(cmp.Or(estimate.LimitBytes, maxBytes)), baseLatency: estimate.BaseLatency,
		rates: newRateMeter(estimate.BytesPerSecond),
	}
}

// GetEstimate returns the current estimate.
func (b *Budget) GetEstimate() Estimate {
	return Estimate{b.limitBytes, b.rates.GetPeakBytesPerSecond(), b.baseLatency}
}

func clampLimit(limitBytes int) int { return min(max(limitBytes, minBytes), maxBytes) }

// GetLimitBytes returns the current limit.
func (b *Budget) GetLimitBytes() int { return b.limitBytes }

// GetCapacityBytes returns what the pipeline completes in duration at the current limit.
func (b *Budget) GetCapacityBytes(duration time.Duration) int {
	return int(time.Duration(b.limitBytes) * duration / b.getTargetLatency())
}

// GetQueuelessBytes returns what the pipeline holds at its recent peak rate if no data waits in it. That is twice the
// product of the rate and the least latency, so a rate that this value limits can still grow.
func (b *Budget) GetQueuelessBytes() int {
	return int(2 * float64(b.rates.GetPeakBytesPerSecond()) * b.leastLatency.Seconds())
}

// getTargetLatency allows twice the base latency, because data can just miss a sync or a batch.
func (b *Budget) getTargetLatency() time.Duration { return 2*b.baseLatency + queueDelay }

func (b *Budget) getOldestAge(now time.Duration) time.Duration {
	if len(b.reservations) == 0 {
		return 0
	}
	return now - b.reservations[0].startedAt
}

// IsBlocked reports whether the pipeline is late, so that no data should enter it, whatever the limit. That covers the
// start of an overload, before completions have measured the capacity.
func (b *Budget) IsBlocked(now time.Duration) bool {
	age := b.getOldestAge(now)
	sustainedBytes := b.getSustainedBytes(now, max(age, b.latestLatency))
	return age > b.getTargetLatency() && b.usedBytes >= max(minBytes, sustainedBytes)
}

// getSustainedBytes returns the data that a pipeline with latency needs for sustainedShare of its recent peak rate.
func (b *Budget) getSustainedBytes(now, latency time.Duration) int {
	if latency > maxSustainedLatency || b.backlogSince != 0 && now-b.backlogSince > maxSustainedTime {
		return 0
	}
	return int(sustainedShare * float64(b.rates.GetPeakBytesPerSecond()) * latency.Seconds())
}

// Reserve records that sizeBytes enter the pipeline, whatever the limit. hasBacklog says that more data waits for the
// budget. The links may then be full although the pipeline is empty, so only the lowest limits give a base latency.
func (b *Budget) Reserve(now time.Duration, sizeBytes int, hasBacklog bool) {
	b.usedBytes += sizeBytes
	if !hasBacklog {
		b.backlogSince = 0
	} else if b.backlogSince == 0 {
		b.backlogSince = now
	}
	b.reservations = append(b.reservations, reservation{
		startedAt: now, sizeBytes: sizeBytes, usedBytes: b.usedBytes, completedBytes: b.completedBytes,
		followsLateData: b.wasLate, hasBacklog: hasBacklog,
		isBaseSample: b.usedBytes <= baseSampleBytes && (!hasBacklog || b.limitBytes <= baseSampleBytes),
	})
}

// CompleteOldest records that the data of the oldest open reservation has left the pipeline.
func (b *Budget) CompleteOldest(now time.Duration) {
	oldest, latency := b.reservations[0], max(b.getOldestAge(now), 1)
	b.reservations = b.reservations[1:]
	b.usedBytes, b.completedBytes = b.usedBytes-oldest.sizeBytes, b.completedBytes+oldest.sizeBytes
	if oldest.isBaseSample || b.baseLatency == 0 {
		b.baseLatency = timing.SmoothEstimate(cmp.Or(b.baseLatency, latency), latency)
	}
	if oldest.isBaseSample {
		b.leastLatency += b.leastLatency / leastLatencyDivisor
	}
	b.leastLatency = min(cmp.Or(b.leastLatency, latency), latency)
	b.wasLate = latency > b.getTargetLatency()
	// The bytes that have completed during the latency give the rate of the pipeline.
	rate := float64(b.completedBytes-oldest.completedBytes) / latency.Seconds()
	measuredBytes := int(min(rate*b.getTargetLatency().Seconds(), maxBytes))
	switch {
	case b.wasLate && oldest.usedBytes <= minBytes: // No limit would have prevented the delay.
	case b.wasLate && oldest.followsLateData:
		b.limitBytes = min(b.limitBytes, measuredBytes)
	case b.wasLate: // One stall says little about the capacity.
		b.limitBytes = min(b.limitBytes, max(b.limitBytes-oldest.sizeBytes, measuredBytes))
	case !oldest.hasBacklog: // The load is below the capacity, and may come in bursts.
		b.limitBytes += oldest.sizeBytes
	default:
		b.limitBytes = max(b.limitBytes, min(b.limitBytes+oldest.sizeBytes, measuredBytes))
	}
	b.latestLatency = latency
	b.rates.RecordCompletion(now, oldest.sizeBytes)
	b.limitBytes = clampLimit(max(b.limitBytes, b.getSustainedBytes(now, latency)))
}
