package report

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
	require.Contains(t, sections["faults"], "0.90 pause or disconnect 1 worker 100 3 pause a 1000 200")
	require.Contains(t, sections["timeline"], "1 worker: pause or disconnect from 0.900 s to 1.000 s")
	require.Contains(t, sections["timeline"], "pause from 3.000 s to 4.000 s")
	require.Contains(t, sections["timeline"], "primary from 3.200 s to 8.000 s")
	require.Contains(t, sections["elections"], "pause a → b 200 150 20 25 5 30")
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

// newLargeFailedRun has 20 gateway-only members, 100 failovers, 200 failed copies of a command and 50 lost writes.
func newLargeFailedRun() (*history.Run, []history.Record) {
	run, records := newFailoverRun()
	run.End, run.Faults, run.Restarts, run.Primaries = getInstantAtMs(310_000), nil, nil, run.Primaries[:1]
	for index := range 100 {
		startMs := 3000 * (index + 1)
		run.Faults = append(run.Faults, newFault(history.FaultPartition, startMs, startMs+1000, run.Replicas[index%3]))
		run.Primaries = append(run.Primaries, history.PrimaryChange{
			Replica: run.Replicas[(index+1)%3], Term: uint64(index + 2),
			LastHeartbeat: getInstantAtMs(startMs), Suspected: getInstantAtMs(startMs + 90), Observed: getInstantAtMs(startMs + 123),
		})
	}
	for index := range 20 {
		name := fmt.Sprint("g", index+1)
		run.Gateways = append(run.Gateways, name)
		for second := range uint64(10) {
			run.Samples = append(run.Samples, history.ResourceSample{
				Replica: name, ProcessID: 1, Time: getInstantAtMs(int(second) * 1000), CPU: time.Duration(second) * time.Second,
				ReceivedPackets: second * 123_456, SentPackets: second * 123_456, ResidentBytes: 1e9,
			})
		}
	}
	run.Command = []string{"./worker", "--name", "a <b>"}
	for index := range 200 {
		run.CommandExits = append(run.CommandExits, history.CommandExit{
			Index: index, Outcome: history.CommandFailed, Status: "exit status 1", Log: "logs/command.log",
			Output: strings.Repeat("x", 200) + "\n\x1b[31mpanic:\x1b[0m <i>shard 7</i> has two owners",
		})
	}
	for index := range 50 {
		path, instant := fmt.Sprintf("/%0100d", index), getInstantAtMs(9000+index)
		records = append(records,
			history.Record{Kind: history.KindPut, Path: path, Revision: uint64(index + 1), Sent: instant, Completed: instant},
			history.Record{Kind: history.KindGet, Path: path, Revision: 99, Code: wire.Code_NOT_FOUND, Sent: run.End, Completed: run.End})
	}
	return run, append(records, history.Record{Kind: history.KindAudit})
}

func TestLargeFailedReportIsReadableAtEveryWidth(t *testing.T) {
	run, records := newLargeFailedRun()
	r, directory := generateReport(t, run, records)
	require.Regexp(t, `\$ ./worker --name 'a <b>'\n  x+\n  panic: <i>shard 7</i> has two owners\ncopy 1 `, formatSummary(r))
	browser := browsertest.Start(t)
	for _, width := range []int64{360, 1280} {
		browser.SetViewport(width, 800)
		browser.Navigate("file://" + filepath.Join(directory, HTMLFileName))
		browser.SaveScreenshot(fmt.Sprint(width))
		getVisibleText := func(id string) string { return browser.Evaluate(`document.getElementById("` + id + `").innerText`) }
		require.Contains(t, getVisibleText("command"), "./worker --name 'a <b>'")
		require.Equal(t, 1, strings.Count(getVisibleText("command"), "panic: <i>shard 7</i> has two owners"))
		require.Contains(t, getVisibleText("timeline"), "during a replica fault")
		require.Regexp(t, `partition\s+a → b\s+123`, getVisibleText("elections"))
		require.Regexp(t, `partition\s+a\s+1000\s+123`, getVisibleText("faults"))
		require.Equal(t, 1, strings.Count(getVisibleText("violations"), "was lost"))

		const sections = `[...document.querySelectorAll("section")]`
		require.Regexp(t, "^verdict,command,promises,.*violations", browser.Evaluate(sections+`.map(section => section.id)`))
		require.Empty(t, browser.Evaluate(`[...document.querySelectorAll("html, section, .long-list")]
			.filter(element => element.scrollWidth > element.clientWidth).map(element => element.id || element.parentNode.id || "html")`),
			"these need horizontal scrolling at a width of %d", width)
	}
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
