package distance

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEstimate(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		ownZone, peerZone         string
		roundTrip, leastRoundTrip time.Duration
		expected                  Distance
	}{
		"same label, not measured":     {"a", "a", 0, 0, InZone},
		"other label, not measured":    {"a", "b", 0, ms, Near},
		"no labels":                    {"", "", 3 * ms, ms, Near},
		"same label, with jitter":      {"a", "a", 9 * ms, ms, InZone},
		"same label, over a slow link": {"a", "a", 20 * ms, ms, Remote},
		"adjacent region":              {"a", "b", 20 * ms, ms, Remote},
		"distant region":               {"a", "c", 70 * ms, ms, Remote + 2},
		"all peers are distant":        {"a", "c", 90 * ms, 70 * ms, Near},
		"sample beyond the range":      {"", "", math.MaxInt64, 30 * time.Second, Remote},
	} {
		assert.Equal(t, c.expected, Estimate(c.ownZone, c.peerZone, c.roundTrip, c.leastRoundTrip), name)
	}
}

func TestIsMuchSlowerRequiresRatioAndDifference(t *testing.T) {
	assert.False(t, IsMuchSlower(9*time.Millisecond, time.Millisecond))
	assert.False(t, IsMuchSlower(70*time.Millisecond, 40*time.Millisecond))
	assert.True(t, IsMuchSlower(20*time.Millisecond, 10*time.Millisecond))
}

func TestRoundTripDiscardsOldSamples(t *testing.T) {
	var roundTrip RoundTrip
	assert.Zero(t, roundTrip.GetMinimum())
	roundTrip.AddSample(time.Millisecond)
	for range sampleCount - 1 {
		roundTrip.AddSample(time.Second)
		assert.Equal(t, time.Millisecond, roundTrip.GetMinimum())
	}
	roundTrip.AddSample(time.Second)
	assert.Equal(t, time.Second, roundTrip.GetMinimum())
}
