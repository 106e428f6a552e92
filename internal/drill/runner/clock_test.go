package runner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEstimateContainsTrueOffset(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(name string, maximum time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(int64(10*time.Microsecond), int64(maximum)).Draw(t, name))
		}
		initialOffset := drawDuration("offset", 2*time.Hour) - time.Hour
		drift := rapid.Int64Range(-maxDriftPartsPerMillion+1, maxDriftPartsPerMillion-1).Draw(t, "drift")
		getOffset := func(now time.Duration) time.Duration {
			return initialOffset + time.Duration(int64(now)*drift/1_000_000)
		}

		var estimator clockEstimator
		var now time.Duration
		var readings []time.Duration
		for range rapid.IntRange(1, 50).Draw(t, "sample count") {
			sent := now + drawDuration("interval", 2*time.Second)
			read := sent + drawDuration("request delay", time.Second)
			now = read + drawDuration("reply delay", time.Second)
			estimator.addSample(sent, read-getOffset(read), now)
			readings = append(readings, read)
		}
		offset, uncertainty := estimator.estimateOffset()
		for _, reading := range readings {
			require.LessOrEqual(t, (getOffset(reading) - offset).Abs(), uncertainty)
		}
	})
}

func TestSlowSampleDoesNotWidenEstimate(t *testing.T) {
	var estimator clockEstimator
	estimator.addSample(0, 0, time.Millisecond)
	estimator.addSample(time.Second, time.Second, 2*time.Second)
	estimator.addSample(3*time.Second, 3*time.Second, 3*time.Second+time.Millisecond)
	_, uncertainty := estimator.estimateOffset()
	require.Less(t, uncertainty, 2*time.Millisecond)
}
