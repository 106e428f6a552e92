//go:build defects

package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/defect"
)

// maxSeedsPerDefect misses a defect that 3% of the seeds catch with a probability below 1e-13.
const maxSeedsPerDefect = 1000

// scriptByDefect has the defects that fewer than 3% of the random seeds catch.
var scriptByDefect = map[defect.Name]func(*testing.T){
	defect.ReadWithoutLease:        TestPrimaryThatWasPausedWithItsClockServesNoStaleRead,
	defect.VoteDuringLease:         TestFalseCrashHintWaitsForTheMasterLease,
	defect.VoteFromEmptyDisk:       TestEmptyDiskFormsNoMajority,
	defect.ElectUnverifiedMajority: func(t *testing.T) { t.Helper(); runOldDiskScript(t, 3, 2) },
	defect.SkipContinuityUpdate:    func(t *testing.T) { t.Helper(); runOldDiskScript(t, 3, 0) },
	defect.ConfirmReadWithOldReply: TestReplyToAnEarlierReadConfirmsNoRead,
	defect.ConfirmReadInLaterTerm:  TestVoterOfALaterTermConfirmsNoRead,
	defect.ReadFromLostHistory:     TestGatewayWithALostHistoryAnswersNothing,
	defect.AcceptForeignReadIndex:  TestRestartedGatewayTakesNoReadIndexOfItsPredecessor,
	defect.ForwardOwnChecksum:      TestGatewaysThatDivergeEquallyDoNotConfirmEachOther,
	defect.AnswerChildWithOldIndex: TestParentAnswersWithNoIndexThatItAskedForEarlier,
	defect.SkipWatchOverGap:        TestWatchDeliversTheEventsThatASnapshotCovers,
}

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

func requireScriptCatches(t *testing.T, script func(*testing.T), name defect.Name) {
	t.Helper()
	defect.Enable(name)
	defer defect.Enable("")
	defer func() { checkScriptResult = requireNoViolation }()
	var caughtCount uint64
	checkScriptResult = func(_ *testing.T, _ uint64, result Result) {
		if isSafetyViolation(result.Violation) && result.Violation.Check != "script" {
			caughtCount++
		}
	}
	script(t)
	require.Positive(t, caughtCount)
	t.Logf("%d runs of the script failed a safety check", caughtCount)
}

func requireSeedCatches(t *testing.T, name defect.Name) {
	t.Helper()
	var failedSeed uint64
	var violation *Violation
	run := RunSeed
	if name == defect.PublishUnconfirmedState {
		run = RunTreeSeed
	}
	defect.Enable(name)
	runSeeds(maxSeedsPerDefect, run, func(seed uint64, result Result) bool {
		if isSafetyViolation(result.Violation) && (violation == nil || seed < failedSeed) {
			failedSeed, violation = seed, result.Violation
		}
		return violation == nil
	})
	defect.Enable("")
	require.NotNil(t, violation, "%d seeds passed", maxSeedsPerDefect)
	require.Nil(t, run(failedSeed, nil).Violation, "seed %d fails without the defect too", failedSeed)
	t.Logf("seed %d: %v", failedSeed, violation)
}

func TestSimulationCatchesEachDefect(t *testing.T) {
	scenarios := slices.Concat(flowScenarios, treeScenarios)
	for _, name := range defect.ListNames() {
		t.Run(string(name), func(t *testing.T) {
			if index := slices.IndexFunc(scenarios, func(scenario flowScenario) bool { return slices.Contains(scenario.defects, name) }); index >= 0 {
				requireFailure(t, scenarios[index], name)
			} else if script := scriptByDefect[name]; script != nil {
				requireScriptCatches(t, script, name)
			} else {
				requireSeedCatches(t, name)
			}
		})
	}
}
