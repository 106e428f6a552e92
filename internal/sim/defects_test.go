//go:build defects

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/defect"
)

const maxSeedsPerDefect = 3000

// TestRandomSchedulesCatchEachDefect tests the checks and the schedules together, without any script.
func TestRandomSchedulesCatchEachDefect(t *testing.T) {
	for _, name := range defect.ListNames() {
		t.Run(string(name), func(t *testing.T) {
			var failedSeed uint64
			var violation *Violation
			defect.Enable(name)
			runSeeds(maxSeedsPerDefect, RunSeed, func(seed uint64, result Result) bool {
				if result.Violation != nil && (violation == nil || seed < failedSeed) {
					failedSeed, violation = seed, result.Violation
				}
				return violation == nil
			})
			defect.Enable("")
			require.NotNil(t, violation, "%d seeds passed", maxSeedsPerDefect)
			require.Nil(t, RunSeed(failedSeed, nil).Violation, "seed %d fails without the defect too", failedSeed)
			t.Logf("seed %d: %v", failedSeed, violation)
		})
	}
}
