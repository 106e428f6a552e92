package matrix

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/drill/report"
)

// NewTableCommand returns the command "table".
func NewTableCommand() *cobra.Command {
	return &cobra.Command{
		Use: "table DIRECTORY...", Short: "Print the results of earlier compare and peak commands",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return printResults(command.OutOrStdout(), directories)
		},
	}
}

// printResults returns an error if a drill of lockcell did not pass.
func printResults(output io.Writer, directories []string) error {
	var rows []row
	for _, directory := range directories {
		loaded, err := loadRows(directory)
		if err != nil {
			return err
		}
		rows = append(rows, loaded...)
	}
	slices.SortStableFunc(rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.Scenario, b.Scenario), cmp.Compare(a.Variant, b.Variant))
	})
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printRuns(table, rows)
	printSummary(table, summarizeRows(rows))
	if err := table.Flush(); err != nil {
		return err
	}
	return printProblems(output, rows)
}

func formatLatency(milliseconds float64) string {
	if milliseconds >= report.InfiniteMs {
		return "inf"
	}
	return strconv.FormatFloat(milliseconds, 'f', 1, 64)
}

func printRuns(table io.Writer, rows []row) {
	fmt.Fprintln(table, "\nEvery run (latencies in ms)")
	fmt.Fprintln(table,
		"scenario\tsystem\tseed\tops/s\tp50\tp99 read\tp99 write\tp99 lock\tincomplete\telections\tsessions lost\t"+
			"cell cores\treplica MB\tlag p99\tgenerator CPU\tverdict")
	for _, r := range rows {
		p := &r.Phase
		if r.OfferedRate != 0 {
			r.Scenario += fmt.Sprint(" rate=", r.OfferedRate)
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%s\t", r.Scenario, r.Variant, r.Seed, p.ThroughputPerSecond,
			formatLatency(p.LatencyMs.P50))
		for _, class := range []string{"read", "write", "lock"} {
			latency := "-"
			if quantiles := p.LatencyMsByClass[class]; quantiles.Count > 0 {
				latency = formatLatency(quantiles.P99)
			}
			fmt.Fprint(table, latency, "\t")
		}
		fmt.Fprintf(table, "%d\t%d\t%d\t%.2f\t%d\t%s\t%.0f%%\t%s\n", p.Operations.Failed+p.Operations.Unfinished,
			r.ElectionCount, r.HealthySessionsLost, p.CellCPUCores, r.PeakResidentBytes/1e6,
			formatLatency(p.GeneratorLagMs.P99), r.GeneratorCPUPercent, r.Verdict)
	}
}

// series holds the headline figure of every repetition of one variant in one scenario, in ascending
// order: the p99 of the worst class or, if isRate is set, the highest sustained rate.
type series struct {
	scenario string
	variant  variant
	isRate   bool
	values   []float64
}

func (s *series) getMedian() float64 { return s.values[len(s.values)/2] }

func (s *series) formatValue(value float64) string {
	if s.isRate {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return formatLatency(value)
}

// summarizeRows takes rows that are sorted by scenario and variant.
func summarizeRows(rows []row) []series {
	var all []series
	for len(rows) > 0 {
		s := series{scenario: rows[0].Scenario, variant: rows[0].Variant, isRate: rows[0].OfferedRate != 0}
		peakBySeed := map[uint64]float64{}
		for ; len(rows) > 0 && rows[0].Scenario == s.scenario && rows[0].Variant == s.variant; rows = rows[1:] {
			switch r := &rows[0]; {
			case !s.isRate:
				s.values = append(s.values, r.Phase.WorstClassP99Ms)
			case r.IsSustained:
				peakBySeed[r.Seed] = max(peakBySeed[r.Seed], r.Phase.ThroughputPerSecond)
			default:
				peakBySeed[r.Seed] = max(peakBySeed[r.Seed], 0)
			}
		}
		s.values = slices.AppendSeq(s.values, maps.Values(peakBySeed))
		slices.Sort(s.values)
		all = append(all, s)
	}
	return all
}

// formatRatio divides the median of a lockcell series by that of the best other store in its scenario.
func formatRatio(subject *series, all []series) string {
	var medians []float64
	for _, other := range all {
		name := other.variant.getSystem()
		if other.scenario == subject.scenario && name != lockcellSystem && name != echoSystem {
			medians = append(medians, other.getMedian())
		}
	}
	if subject.variant.getSystem() != lockcellSystem || len(medians) == 0 || subject.getMedian() >= report.InfiniteMs {
		return "-"
	}
	best := slices.Min(medians)
	if subject.isRate {
		best = slices.Max(medians)
	}
	if best == 0 || best >= report.InfiniteMs {
		return "no finite peer result"
	}
	return strconv.FormatFloat(subject.getMedian()/best, 'g', 3, 64)
}

func printSummary(table io.Writer, all []series) {
	fmt.Fprintln(table, "\nSummary (p99 of the worst class in ms, or peak operations per second)")
	fmt.Fprintln(table, "scenario\tsystem\tmedian\tall repetitions\tratio to best peer")
	for _, s := range all {
		var values []string
		for _, value := range s.values {
			values = append(values, s.formatValue(value))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", s.scenario, s.variant, s.formatValue(s.getMedian()),
			strings.Join(values, " "), formatRatio(&s, all))
	}
}

func printProblems(output io.Writer, rows []row) (err error) {
	isPrinted := map[string]bool{}
	for _, r := range rows {
		if r.Problem != "" && !isPrinted[r.Directory] {
			isPrinted[r.Directory] = true
			fmt.Fprintf(output, "\n%s: %s\n", r.Directory, r.Problem)
		}
		if r.Variant.getSystem() == lockcellSystem && r.Verdict != report.VerdictPassed {
			err = fmt.Errorf("the verdict of %s is %q", r.Directory, r.Verdict)
		}
	}
	return err
}
