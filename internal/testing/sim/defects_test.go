//go:build defects

package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/defect"
)

const maxSeedsPerDefect = 3000

// isSafetyViolation excludes the side effects of a defect that give no client a wrong answer.
func isSafetyViolation(violation *Violation) bool {
	return violation != nil && !strings.HasPrefix(violation.Check, "timeout") &&
		violation.Check != "panic" && violation.Check != "intact data set aside"
}

func requireFailure(t *testing.T, scenario flowScenario, name defect.Name) {
	t.Helper()
	defect.Enable(name)
	defer defect.Enable("")
	violation := runScenario(*firstSeed, nil, scenario.run).Violation
	require.NotNil(t, violation, "the scenario %q passed", scenario.name)
	require.Equal(t, "script", violation.Check, violation)
	t.Log(violation)
}

// TestRandomSchedulesCatchEachDefect tests the checks and the schedules together. Only flow control needs a scenario.
func TestRandomSchedulesCatchEachDefect(t *testing.T) {
	for _, name := range defect.ListNames() {
		t.Run(string(name), func(t *testing.T) {
			if index := slices.IndexFunc(flowScenarios, func(scenario flowScenario) bool { return slices.Contains(scenario.defects, name) }); index >= 0 {
				requireFailure(t, flowScenarios[index], name)
				return
			}
			var failedSeed uint64
			var violation *Violation
			defect.Enable(name)
			runSeeds(maxSeedsPerDefect, RunSeed, func(seed uint64, result Result) bool {
				if isSafetyViolation(result.Violation) && (violation == nil || seed < failedSeed) {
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
