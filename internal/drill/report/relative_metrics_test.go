package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func TestExpectationComparesWithMultipleOfMetric(t *testing.T) {
	metrics := metricTable{
		"actual": newExactMetric(10), "high": newExactMetric(5), "low": newExactMetric(4),
		"infinite": newExactMetric(InfiniteMs), "unmeasured": newExactMetric(5),
	}
	metrics.markUnknown(true, "no operation was measured", "unmeasured")
	for reference, expected := range map[string]Verdict{
		"high": VerdictPassed, "low": VerdictFailed, "infinite": VerdictInconclusive, "unmeasured": VerdictInconclusive,
	} {
		expectation := history.Expectation{Metric: "actual", Operator: "<=", Value: 2, Reference: reference}
		result, err := metrics.evaluateExpectation(expectation)
		require.NoError(t, err)
		require.Equal(t, expected, result.Verdict, reference)
	}
	err := ValidateExpectation(history.Expectation{Metric: "elections", Operator: "<", Reference: "electons"}, nil)
	require.ErrorContains(t, err, `unknown metric "electons"`)
}

func TestMainThroughputLeavesOutBystandersAndSetup(t *testing.T) {
	meter, other := newPhaseMeter(spanList{{0, 10 * time.Second}}), newPhaseMeter(spanList{{0, 10 * time.Second}})
	addWrite := func(meter *phaseMeter, intended time.Duration, isBystander bool) {
		meter.add(&measurement{
			class: history.ClassWrite, outcome: history.OutcomeCompleted, isHealthy: true, isBystander: isBystander,
			intended: intended, completed: intended + time.Second,
		})
	}
	addWrite(meter, time.Second, true)
	addWrite(meter, 5*time.Second, false)
	addWrite(other, 8*time.Second, false)
	meter.merge(other)
	phase := meter.summarize(&history.Run{})
	require.InDelta(t, 0.3, phase.ThroughputPerSecond, 1e-9)
	require.InDelta(t, 0.5, phase.MainThroughputPerSecond, 1e-9)
}
