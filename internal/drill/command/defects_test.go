//go:build defects

package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/report"
)

func TestDrillDetectsDefectsInRealProcesses(t *testing.T) {
	for _, c := range []struct {
		name            defect.Name
		script          string
		expectedPromise checker.Promise
	}{
		// A stall of the cell can restart each lease once, so the pause must outlast two leases and that stall.
		{defect.SkipFencing, "startnodes 3; spawn counter 40 keys=16 rate=42 hold=300 lease=3000; wait 2000; pauseworkers 32 10000; wait 12000", "P4"},
		{defect.SkipDeduplication, "startnodes 5; spawn overwrite 100 rate=800; repeat 3; degradelink all delay=10 oneway=out clients=cut; " +
			"wait 300; stopnode primary,backup mode=silent; heal; wait 1000; revivenode all; waithealthy; endrepeat", "P2"},
	} {
		t.Run(string(c.name), func(t *testing.T) {
			t.Setenv("LOCKCELL_DEFECT", string(c.name))
			var actualPromises []checker.Promise
			for _, violation := range startRunner(t, c.script, "--seed=1").requireVerdict(report.VerdictFailed).Violations {
				actualPromises = append(actualPromises, violation.Promise)
			}
			require.Contains(t, actualPromises, c.expectedPromise)
		})
	}
}
