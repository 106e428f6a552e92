package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/checker"
)

func TestServedPercentCountsThePartOfAnOutageWithinThePhase(t *testing.T) {
	result := &checker.Result{
		ShardCountByLifetime: map[checker.ShardLifetime]int{
			{End: 100 * time.Second}:                          3,
			{Start: 75 * time.Second, End: 100 * time.Second}: 2,
		},
		UnownedPeriods: []checker.UnownedPeriod{{End: 10 * time.Second}, {Start: 40 * time.Second, End: 52 * time.Second}},
	}
	require.InDelta(t, 99, computeServedPercent(result, spanList{{50 * time.Second, 200 * time.Second}}), 1e-9)
}
