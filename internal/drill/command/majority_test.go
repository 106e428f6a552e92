package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
)

// The partition prevents the promotion of r4, so r2 and r3 are a majority of three voters.
func TestAddedMemberDoesNotCountBeforeItsPromotion(t *testing.T) {
	t.Parallel()
	result := startRunner(t, "startnodes 4; partition r4; removenode r4; addnode; stopnode r1; waitprimary; wait 100; do createfile 2").
		requireVerdict(report.VerdictPassed)
	require.Zero(t, result.MajorityLossMs)
}

func TestAddedMemberCountsAfterItsPromotion(t *testing.T) {
	t.Parallel()
	// Only a voter can become the primary.
	result := startRunner(t, "startnodes 2; do createfile 1; removenode backup; addnode; transferprimary; stopnode primary; wait 100").
		requireVerdict(report.VerdictPassed)
	require.GreaterOrEqual(t, result.MajorityLossMs, 100.0)
}

func TestWorkersThatTheScriptCutsOffMayLoseTheirSessions(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string]string{"pinned": " pin=r1; stopnode r1", "unpinned": "; partition r1,r2 clients=cut"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := startRunner(t, "startnodes 3; do createfile 1; spawn counter 1 rate=2"+steps+"; wait 13s").requireVerdict(report.VerdictPassed)
			require.Zero(t, result.HealthySessionsLost+result.HealthySessionsInJeopardy)
		})
	}
}
