package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// bucketsPerOctave makes the latencies in one bucket differ by about 1%.
const bucketsPerOctave = 64

// LatencyBreakdown splits the latency of a sample of the completed operations of one class.
type LatencyBreakdown struct {
	Count int64 `json:"count"`
	// Typical has the means of the operations from the 45th to the 55th percentile, and Slowest those above the 99th.
	Typical PartTable `json:"typical"`
	Slowest PartTable `json:"slowest"`
}

// totalName is the key of the sum in a PartTable.
const totalName = "total"

// PartTable holds milliseconds for the name of each history.Part, and for totalName.
type PartTable map[string]float64

type breakdownBucket struct {
	count int64
	sums  history.Breakdown
}

// breakdownHistogram sums the parts of operations with nearly equal latency, so its size does not grow with the run.
type breakdownHistogram map[int]*breakdownBucket

func (h breakdownHistogram) add(parts *history.Breakdown) {
	h.addBucket(int(bucketsPerOctave*math.Log2(float64(max(parts.Sum(), 1)))), &breakdownBucket{1, *parts})
}

func (h breakdownHistogram) addBucket(index int, other *breakdownBucket) {
	if h[index] == nil {
		h[index] = new(breakdownBucket)
	}
	h[index].count += other.count
	for part, duration := range other.sums {
		h[index].sums[part] += duration
	}
}

func (h breakdownHistogram) merge(other breakdownHistogram) {
	for index, bucket := range other {
		h.addBucket(index, bucket)
	}
}

func (h breakdownHistogram) summarize() LatencyBreakdown {
	var count int64
	for _, bucket := range h {
		count += bucket.count
	}
	total := float64(count)
	return LatencyBreakdown{count, h.computeMeans(0.45*total, 0.55*total), h.computeMeans(0.99*total, total)}
}

// computeMeans covers the operations from firstRank to lastRank in order of latency.
func (h breakdownHistogram) computeMeans(firstRank, lastRank float64) PartTable {
	var means history.Breakdown
	rank := 0.0
	for _, index := range slices.Sorted(maps.Keys(h)) {
		count := float64(h[index].count)
		if overlap := min(rank+count, lastRank) - max(rank, firstRank); overlap > 0 {
			for part, sum := range h[index].sums {
				means[part] += time.Duration(float64(sum) / count * overlap / (lastRank - firstRank))
			}
		}
		rank += count
	}
	// The kernel's ticks do not average out in a small sample.
	if network := means[history.PartNetwork]; network < 0 {
		means[history.PartNetwork], means[history.PartQueue] = 0, max(means[history.PartQueue]+network, 0)
	}
	convertToMs := func(duration time.Duration) float64 { return history.ConvertToMs(duration.Round(time.Microsecond)) }
	table := PartTable{totalName: convertToMs(means.Sum())}
	for part, mean := range means {
		table[history.Part(part).String()] = convertToMs(mean)
	}
	return table
}

// breakdownTable is what the summary and the page show of Phase.LatencyBreakdownMs.
type breakdownTable struct {
	// PartNames omits the parts that are 0 in every row.
	PartNames []string
	Rows      []breakdownRow
}

type breakdownRow struct {
	Name    string
	Count   int64
	TotalMs float64
	Parts   PartTable
}

// GetPercent returns the share of the part called name.
func (r breakdownRow) GetPercent(name string) float64 {
	return roundCoordinate(100 * computeRatio(r.Parts[name], r.TotalMs))
}

// layOutBreakdown returns two rows for each class that has a sample.
func layOutBreakdown(splitByClass map[string]LatencyBreakdown) (table breakdownTable) {
	for _, class := range timedClasses {
		if split := splitByClass[class.String()]; split.Count > 0 {
			table.Rows = append(table.Rows,
				breakdownRow{class.String() + ", typical", split.Count, split.Typical[totalName], split.Typical},
				breakdownRow{class.String() + ", slowest 1%", split.Count, split.Slowest[totalName], split.Slowest})
		}
	}
	for part := range history.PartLimit {
		if slices.ContainsFunc(table.Rows, func(row breakdownRow) bool { return row.Parts[part.String()] > 0 }) {
			table.PartNames = append(table.PartNames, part.String())
		}
	}
	return table
}

func (t breakdownTable) writeText(output io.Writer) {
	if len(t.Rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "sampled (ms)\t"+totalName)
	for _, name := range t.PartNames {
		fmt.Fprint(table, "\t"+name)
	}
	for _, row := range t.Rows {
		fmt.Fprintf(table, "\n%s\t%s", row.Name, formatNumber(row.TotalMs))
		for _, name := range t.PartNames {
			fmt.Fprint(table, "\t"+formatNumber(row.Parts[name]))
		}
	}
	fmt.Fprint(table, "\n\n")
	_ = table.Flush() // like the other writes of the summary, it has nowhere to report a failure
}
