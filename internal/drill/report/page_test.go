package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/browsertest"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/wire"
)

// loadSections returns the text of each section of a run's report.html, by ID. It requires the page
// to have no element that runs or loads anything.
func loadSections(t *testing.T, run *history.Run, records []history.Record) map[string]string {
	t.Helper()
	_, directory := generateReport(t, run, records)
	document := browsertest.LoadFile(t, filepath.Join(directory, HTMLFileName))
	for _, tagName := range []string{"script", "img", "link", "iframe"} {
		require.Empty(t, document.FindAll(tagName), tagName)
	}
	textByID := map[string]string{}
	for _, section := range document.FindAll("section") {
		textByID[section.GetAttribute("id")] = section.GetText()
	}
	return textByID
}

func TestPageShowsPassedRun(t *testing.T) {
	run, records := newFailoverRun()
	run.Expectations = []history.Expectation{{Location: "failover.drill:9", Metric: "failovers", Operator: ">=", Value: 1}}
	sections := loadSections(t, run, append(records, newWorkerPause(900, 1000),
		history.Record{Kind: history.KindGet, Path: "/a", Code: wire.Code_NOT_FOUND, Revision: 1, Sent: getInstantAtMs(9000), Completed: getInstantAtMs(9001)}))
	require.Contains(t, sections["verdict"], "passed P3 and every expectation held; the run has no evidence for P1, P2, P4")
	require.Regexp(t, `Excluded during worker faults\s*102`, sections["verdict"])
	require.Regexp(t, `P3 Reads are linearizable\s*1 answered reads passed`, sections["promises"])
	require.Contains(t, sections["promises"], "No acknowledged writes inconclusive")
	require.Contains(t, sections["timeline"], "pause from 3.000 s to 4.000 s")
	require.Contains(t, sections["timeline"], "primary from 3.200 s to 8.000 s")
	require.Contains(t, sections["elections"], "pause a → b 150 20 25 5 200 30")
	require.Contains(t, sections["expectations"], "failovers >= 1 actual 1")
	require.NotContains(t, sections, "violations")
}

func TestElectionsAreShownOnlyIfObserved(t *testing.T) {
	for _, isObserved := range []bool{false, true} {
		run, records := newFailoverRun()
		run.ExternalCell, run.Primaries = !isObserved, nil
		r, directory := generateReport(t, run, records)
		page, err := os.ReadFile(filepath.Join(directory, "report.html"))
		require.NoError(t, err)
		require.Equal(t, isObserved, strings.Contains(string(page), "0 elections"))
		require.Equal(t, isObserved, strings.Contains(formatSummary(r), "elections"))
	}
}

func TestPageShowsViolationWithMarkupAsText(t *testing.T) {
	const markup = `/"></title></svg><img src=x onerror=document.write(1)><script>document.write(2)</script>&amp;`
	run, records := newFailoverRun()
	run.Script, run.Timers[0].Name, run.Replicas[2], run.Variables = markup, markup, markup, map[string]string{"name": markup}
	records[500].Outcome = history.OutcomeFailed
	sections := loadSections(t, run, append(records,
		history.Record{Kind: history.KindPut, Path: markup, Revision: 1, Checksum: 0xa, Sent: getInstantAtMs(9000), Completed: getInstantAtMs(9002)},
		history.Record{Kind: history.KindPut, Path: markup, Revision: 2, Checksum: 0xb, Sent: getInstantAtMs(9004), Completed: getInstantAtMs(9007)},
		history.Record{Kind: history.KindGet, Path: markup, Revision: 2, ModifyRevision: 1, Checksum: 0xa, Sent: getInstantAtMs(9010), Completed: getInstantAtMs(9011)},
		history.Record{Kind: history.KindAudit},
	))
	require.Contains(t, sections["verdict"], "failed P3 violated")
	require.Contains(t, sections["promises"], "answered reads failed")
	require.Contains(t, sections["violations"], "get "+markup+" → ok revision=2 modify_revision=1")
	require.Contains(t, sections["timeline"], markup)
	require.Contains(t, sections["latency"], markup)
}
