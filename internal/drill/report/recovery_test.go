package report

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

// After the first outage the cell serves from 3,200 ms. The second ends at 7,000 ms, without an election.
func TestRecoveryLastsUntilEveryWaitingWorkerHasAResult(t *testing.T) {
	newOperation := func(worker uint64, intendedMs, completedMs int) history.Record {
		record := newMeasurement(history.ClassRead, intendedMs, completedMs)
		record.Worker = worker
		return record
	}
	records := []history.Record{
		newOperation(1, 500, 501), newOperation(1, 2000, 3900), newOperation(1, 2100, 3700), newOperation(2, 2000, 3300),
		newOperation(3, 3300, 4900), newOperation(2, 6500, 7100),
	}
	measureRecoveries := func() DurationSummary {
		run, _ := newFailoverRun()
		run.Faults = []history.Fault{newFault(history.FaultKill, 1000, 3000, "a", "b"), newFault(history.FaultPause, 6000, 7000, "a", "c")}
		run.Primaries = run.Primaries[:2]
		r, _ := generateReport(t, run, records)
		return r.RecoveryMs
	}
	require.Equal(t, DurationSummary{Summary: Summary{Count: 2, Min: 100, P50: 300, Max: 500}}, measureRecoveries())
	records[5].Outcome = history.OutcomeFailed
	require.Equal(t, DurationSummary{Summary{Count: 1, Min: 500, P50: 500, Max: 500}, 1}, measureRecoveries())
}

func TestPageShowsMajorityLossWithoutAnElection(t *testing.T) {
	run, records := newFailoverRun()
	run.Faults, run.Primaries, run.Restarts = []history.Fault{newFault(history.FaultKill, 2000, 5000, "b", "c")}, run.Primaries[:1], nil
	r, directory := generateReport(t, run, records)
	require.Equal(t, 3000.0, r.Faults[0].OutageMs)
	page, err := os.ReadFile(filepath.Join(directory, HTMLFileName))
	require.NoError(t, err)
	for _, expected := range []string{
		"Without a majority", "no majority from 2.000 s to 5.000 s", "primary from 0.000 s to 2.000 s", "primary from 5.000 s to 10.000 s",
	} {
		require.Contains(t, string(page), expected)
	}
}
