package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/browsertest"
)

// loadSections returns the text and tooltips of each section of a run's report.html, by ID. It requires the page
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
		for _, element := range section.FindAll("div") {
			textByID[section.GetAttribute("id")] += element.GetAttribute("title")
		}
	}
	return textByID
}

func TestPageShowsPassedRun(t *testing.T) {
	run, records := newFailoverRun()
	run.Expectations = []history.Expectation{{Location: "failover.drill:9", Metric: "failovers", Operator: ">=", Value: 1}}
	sections := loadSections(t, run, append(records, newWorkerPause(900, 1000),
		history.Record{Kind: history.KindGet, Path: "/a", Code: wire.Code_NOT_FOUND, Revision: 1, Sent: getInstantAtMs(9000), Completed: getInstantAtMs(9001)}))
	require.Contains(t, sections["verdict"], "passed P3 and every expectation held; the run has no evidence for P1, P2, P4")
	require.Regexp(t, `Excluded operations\s*102`, sections["verdict"])
	require.Regexp(t, `P3 Reads are linearizable\s*1 answered reads passed`, sections["promises"])
	require.Contains(t, sections["promises"], "No acknowledged writes inconclusive")
	require.Contains(t, sections["faults"], "0.90 pause or disconnect 1 worker 100 3 pause a 1000")
	require.Contains(t, sections["timeline"], "1 worker: pause or disconnect from 0.900 s to 1.000 s")
	require.Contains(t, sections["timeline"], "pause from 3.000 s to 4.000 s")
	require.Contains(t, sections["timeline"], "primary from 3.200 s to 8.000 s")
	require.Contains(t, sections["elections"], "pause a → b 150 20 25 5 200 30")
	require.Contains(t, sections["expectations"], "failovers >= 1 failover.drill:9 actual 1")
	require.NotContains(t, sections, "violations")
}

func TestNarrowPageShowsAxesInReadableText(t *testing.T) {
	run, records := newFailoverRun()
	run.Expectations = parseExpectation(t, "failovers >= 2")
	_, directory := generateReport(t, run, append(records, newWorkerPause(900, 1000)))
	browser := browsertest.Start(t)
	browser.SetViewport(390, 800)
	browser.Navigate("file://" + filepath.Join(directory, HTMLFileName))
	browser.SaveScreenshot("narrow")
	require.Contains(t, browser.Evaluate(`document.querySelector("#verdict p").textContent`), "expected failovers >= 2, actual 1")
	const labels = `[...document.querySelectorAll("#timeline text, .lane .name")].filter(label => label.getClientRects().length)`
	require.Regexp(t, `^1,10,100,1000,0,.*,workers,0 s,2 s,.*,10 s$`, browser.Evaluate(labels+`.map(label => label.textContent)`))
	require.Empty(t, browser.Evaluate(labels+`.filter(label => {
		const box = label.getBoundingClientRect();
		return box.height < 12 || box.left < 0 || box.right > 390;
	}).map(label => label.textContent)`))
	require.Equal(t, "true", browser.Evaluate(`document.documentElement.scrollWidth <= 390`))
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
