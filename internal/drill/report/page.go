package report

import (
	"bytes"
	"cmp"
	"embed"
	"html/template"
	"slices"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// maxElectionRows bounds the table of elections, which then shows the slowest.
const maxElectionRows = 40

//go:embed *.html page.css
var pageFiles embed.FS

// page is the data of page.html. The page has no scripts and loads nothing.
type page struct {
	*Report
	Chart        *chart
	ElectionRows []electionRow
}

// GroupViolations returns the violations of each promise, in the order of their first ones.
func (p page) GroupViolations() (groups [][]checker.Violation) {
	indexByPromise := map[checker.Promise]int{}
	for _, violation := range p.Violations {
		index, exists := indexByPromise[violation.Promise]
		if !exists {
			index = len(groups)
			indexByPromise[violation.Promise] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], violation)
	}
	return groups
}

// electionRow has the widths of the steps as percentages of the slowest election.
type electionRow struct {
	Election
	Percent FailoverSteps[float64]
}

// latencyRow is one row of the latency table.
type latencyRow struct {
	Name string
	Quantiles
	PerSecond float64
}

// operationRow positions an operation within the time that all operations of its violation span.
type operationRow struct {
	checker.Operation
	StartPercent, WidthPercent float64
}

func renderPage(r *Report, run *history.Run) ([]byte, error) {
	pageTemplate, err := template.New("page.html").Funcs(template.FuncMap{
		"formatNumber":      formatNumber,
		"formatMeasurement": formatMeasurement,
		"formatMegabytes":   func(byteCount float64) string { return formatNumber(byteCount / 1e6) },
		"formatSeconds":     func(milliseconds float64) string { return formatNumber(milliseconds / 1000) },
		"layOutOperations":  layOutOperations,
		"layOutBreakdown":   layOutBreakdown,
		"newLatencyRow": func(name string, latency Quantiles, perSecond float64) latencyRow {
			return latencyRow{name, latency, perSecond}
		},
	}).ParseFS(pageFiles, "*")
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = pageTemplate.Execute(&output, page{r, newChart(r, run), layOutElections(r.ElectionDetails)})
	return output.Bytes(), err
}

func layOutElections(elections []Election) []electionRow {
	getTotalMs := func(e Election) float64 { return e.StepsMs.Outage + e.StepsMs.BacklogDrain }
	slowestFirst := slices.SortedFunc(slices.Values(elections), func(a, b Election) int { return cmp.Compare(getTotalMs(b), getTotalMs(a)) })
	rows := make([]electionRow, min(len(elections), maxElectionRows))
	for index := range rows {
		rows[index] = electionRow{slowestFirst[index], slowestFirst[index].StepsMs}
		for _, width := range rows[index].Percent.listFields() {
			*width = roundCoordinate(100 * *width / max(getTotalMs(slowestFirst[0]), 1))
		}
	}
	slices.SortFunc(rows, func(a, b electionRow) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return rows
}

// layOutOperations takes operations in order of their send times.
func layOutOperations(operations []checker.Operation) (rows []operationRow) {
	spanMs := 0.001
	for _, operation := range operations {
		spanMs = max(spanMs, operation.CompletedMs-operations[0].SentMs)
	}
	for _, operation := range operations {
		start, width := operation.SentMs-operations[0].SentMs, operation.CompletedMs-operation.SentMs
		rows = append(rows, operationRow{operation, roundCoordinate(100 * start / spanMs), roundCoordinate(100 * width / spanMs)})
	}
	return rows
}
