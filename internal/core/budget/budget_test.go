package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	timeStep   = time.Millisecond
	entryBytes = 4 << 10
)

// pipeline transmits one entry at a time, and completes each after a further delay.
type pipeline struct {
	Budget
	bytesPerSecond     int
	delay, now, idleAt time.Duration
	completionTimes    []time.Duration
}

func (p *pipeline) send(hasBacklog bool) {
	p.Reserve(p.now, entryBytes, hasBacklog)
	p.idleAt = max(p.idleAt, p.now) + entryBytes*time.Second/time.Duration(p.bytesPerSecond)
	p.completionTimes = append(p.completionTimes, p.idleAt+p.delay)
}

func (p *pipeline) advanceTime() {
	p.now += timeStep
	for ; len(p.completionTimes) > 0 && p.completionTimes[0] <= p.now; p.completionTimes = p.completionTimes[1:] {
		p.CompleteOldest(p.now)
	}
}

// runOverload sends all that the budget allows, and returns the rate and the worst latency.
func (p *pipeline) runOverload(duration time.Duration) (bytesPerSecond float64, maxLatency time.Duration) {
	startBytes := p.completedBytes
	for range duration / timeStep {
		for p.usedBytes < p.GetLimitBytes() && !p.IsBlocked(p.now) {
			p.send(true)
		}
		maxLatency = max(maxLatency, p.getOldestAge(p.now))
		p.advanceTime()
	}
	return float64(p.completedBytes-startBytes) / duration.Seconds(), maxLatency
}

func (p *pipeline) runLightLoad(duration time.Duration) {
	for step := range duration / timeStep {
		if step%10 == 0 {
			p.send(false)
		}
		p.advanceTime()
	}
}

func TestOverloadFillsThePipelineButBuildsNoQueue(t *testing.T) {
	for _, bytesPerSecond := range []int{1 << 20, 10 << 20} {
		for _, delay := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
			p := &pipeline{Budget: New(Estimate{}), bytesPerSecond: bytesPerSecond, delay: delay}
			p.runLightLoad(time.Second)
			p.runOverload(10 * time.Second)
			rate, maxLatency := p.runOverload(5 * time.Second)
			require.InEpsilon(t, bytesPerSecond, rate, 0.05, "delay %v", delay)
			maxBaseLatency := delay + (baseSampleBytes+entryBytes)*time.Second/time.Duration(bytesPerSecond)
			require.Less(t, maxLatency, 2*maxBaseLatency+queueDelay+delay, "%d bytes a second", bytesPerSecond)
		}
	}
}

func TestLongerBaseLatencyDuringAnOverloadCostsNoThroughput(t *testing.T) {
	p := &pipeline{Budget: New(Estimate{}), bytesPerSecond: 4 << 20, delay: 2 * time.Millisecond}
	p.runLightLoad(time.Second)
	p.runOverload(5 * time.Second)
	p.delay = 200 * time.Millisecond
	p.runOverload(10 * time.Second)
	rate, _ := p.runOverload(5 * time.Second)
	require.InEpsilon(t, p.bytesPerSecond, rate, 0.05)
}

func TestStallLeavesTheLimitForItsBacklog(t *testing.T) {
	p := &pipeline{Budget: New(Estimate{}), bytesPerSecond: 100 << 20, delay: 2 * time.Millisecond}
	p.runLightLoad(time.Second)
	for range 10 {
		p.send(false)
	}
	p.now += time.Second
	require.True(t, p.IsBlocked(p.now))
	p.advanceTime()
	require.False(t, p.IsBlocked(p.now))
	require.GreaterOrEqual(t, p.GetLimitBytes(), maxBytes-10*entryBytes)
}

func TestLimitRecoversUnderALightLoad(t *testing.T) {
	p := &pipeline{Budget: New(Estimate{LimitBytes: 1}), bytesPerSecond: 100 << 20, delay: 2 * time.Millisecond}
	require.Equal(t, minBytes, p.GetLimitBytes())
	p.runLightLoad(10 * time.Second)
	require.Equal(t, maxBytes, p.GetLimitBytes())
}
