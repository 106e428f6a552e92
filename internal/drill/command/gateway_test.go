package command_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/report"
)

// Three stopped gateway-only members would be half of the cell if they counted toward its majority.
func TestFaultsOfGatewaysFailNoOperation(t *testing.T) {
	t.Parallel()
	text := "set tls true; set gateways 2; set endpoints all; startnodes 3; spawn counter 6; startgateways 1"
	faults := []string{
		"stopnode gateway", "pausenode g1", "partition gateway,gateway clients=cut", "stopnode gateways", "removenode g2; addnode",
	}
	for _, fault := range faults {
		text += "; " + fault + "; do createfile 4; heal; resumenode all; revivenode all; waithealthy"
	}
	result := startRunner(t, text+"; do read 1 pin=g3; wait 1500").requireVerdict(report.VerdictPassed)
	require.Zero(t, result.Operations.Failed+result.Operations.Unfinished)
	require.Zero(t, result.MajorityLossMs)
	require.Equal(t, []int{3, 3, 5}, []int{result.Replicas, result.Gateways, result.RestartMs.Count})
	for _, fault := range result.Faults {
		require.Regexp(t, `^g\d(, g\d)?$`, fault.DescribeTargets())
	}
}
