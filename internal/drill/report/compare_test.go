package report

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func formatComparison(t *testing.T, directoryA, directoryB string) string {
	t.Helper()
	var output strings.Builder
	require.NoError(t, WriteComparison(t.Context(), &output, directoryA, directoryB))
	return regexp.MustCompile(" +").ReplaceAllString(output.String(), " ")
}

func TestComparisonShowsFiguresAndDifferences(t *testing.T) {
	run, records := newFailoverRun()
	run.CellVersion, run.Steps, run.Variables = "v1", "startnodes 3\nwait 10\n", map[string]string{"workers": "5", "fault": "kill"}
	_, directoryA := generateReport(t, run, records)
	run, records = newFailoverRun()
	run.CellVersion, run.Steps, run.Variables = "v2", "startnodes 3\nwait 20\n", map[string]string{"workers": "5", "fault": "a\tb"}
	run.Restarts, records[1].Outcome = nil, history.OutcomeFailed
	_, directoryB := generateReport(t, run, records[:5001])

	comparison := formatComparison(t, directoryA, directoryB)
	for _, expected := range []string{
		"cell version v1 v2", "operations.completed 10000 5000 -50.0%", "operations.failed 0 1 -", "latency_ms.max 230 inf -",
		"restart_ms.max 400 - -", "timers.fault.free.operations.excluded 0 0 -", `set fault kill "a\tb"`, "-wait 10\n+wait 20",
	} {
		require.Contains(t, comparison, "\n"+expected+"\n")
	}
	require.NotContains(t, comparison, "set workers")
	require.NotContains(t, comparison, "takeover_ms")
	require.Contains(t, formatComparison(t, directoryA, directoryA), "The settings are the same.\n\nThe steps are the same.\n")
	require.ErrorContains(t, WriteComparison(t.Context(), nil, directoryA, t.TempDir()), "is not the output directory of a drill")
}

func TestComparisonIgnoresReportThatCountedNoEvidence(t *testing.T) {
	run, _ := newFailoverRun()
	_, directory := generateReport(t, run, nil)
	const oldReport = `{"passed": true, "verdict": "passed"}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, JSONFileName), []byte(oldReport), 0o600))
	comparison := formatComparison(t, directory, directory)
	require.Contains(t, comparison, "verdict inconclusive inconclusive")
	require.Contains(t, comparison, "The steps cannot be compared")
	content, err := os.ReadFile(filepath.Join(directory, JSONFileName))
	require.NoError(t, err)
	require.JSONEq(t, oldReport, string(content))
}
