package report

import (
	"testing"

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
