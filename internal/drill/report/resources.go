package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// warmupTimerName ends the warm-up of a Gauge. Without it, the warm-up is the first quarter of the samples.
const warmupTimerName = "warmup"

// Resources describes what the replica processes used.
type Resources struct {
	CellCPUSeconds float64 `json:"cell_cpu_seconds"`
	ResidentBytes  Gauge   `json:"resident_bytes"`
	HeapBytes      Gauge   `json:"heap_bytes"`
	Goroutines     Gauge   `json:"goroutines"`
	Descriptors    Gauge   `json:"descriptors"`
	DiskBytes      Gauge   `json:"disk_bytes"`
	StoredBytes    Gauge   `json:"stored_bytes"`
}

// Gauge describes one resource of a single replica. Early and Late are the medians of the first and
// the last third of the samples after the warm-up. Their difference reveals a leak.
type Gauge struct {
	Peak          float64 `json:"peak"`
	Early         float64 `json:"early"`
	Late          float64 `json:"late"`
	GrowthPercent float64 `json:"growth_percent"`
}

func sortSamples(run *history.Run) []history.ResourceSample {
	return slices.SortedFunc(slices.Values(run.Samples), func(a, b history.ResourceSample) int { return cmp.Compare(a.Time, b.Time) })
}

func summarizeResources(run *history.Run) Resources {
	samples := sortSamples(run)
	var warmupEnd time.Duration
	for _, timer := range run.Timers {
		if timer.Name == warmupTimerName {
			warmupEnd = max(warmupEnd, timer.End)
		}
	}
	return Resources{
		CellCPUSeconds: math.Round(measureCPUSeconds(run, samples, spanList{{run.Start, run.End}})*1000) / 1000,
		ResidentBytes:  summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.ResidentBytes }),
		HeapBytes:      summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.HeapBytes }),
		Goroutines:     summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.Goroutines }),
		Descriptors:    summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.Descriptors }),
		DiskBytes:      summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.DiskBytes }),
		StoredBytes:    summarizeGauge(samples, warmupEnd, func(s *history.ResourceSample) uint64 { return s.StoredBytes }),
	}
}

func summarizeGauge(samples []history.ResourceSample, warmupEnd time.Duration, getValue func(*history.ResourceSample) uint64) Gauge {
	var values []float64
	var warmupCount int
	for index := range samples {
		if value := getValue(&samples[index]); value != 0 {
			values = append(values, float64(value))
			if samples[index].Time < warmupEnd {
				warmupCount++
			}
		}
	}
	if warmupEnd == 0 {
		warmupCount = len(values) / 4
	}
	steady := values[warmupCount:]
	gauge := Gauge{Peak: summarize(values).Max, Early: summarize(steady[:len(steady)/3]).P50, Late: summarize(steady[len(steady)*2/3:]).P50}
	if gauge.Early != 0 {
		gauge.GrowthPercent = math.Round((gauge.Late/gauge.Early-1)*1000) / 10
	}
	return gauge
}

// measureCPUSeconds returns the CPU time that the sorted samples show during spans.
func measureCPUSeconds(run *history.Run, samples []history.ResourceSample, spans spanList) (seconds float64) {
	visitSampleIntervals(run, samples, spans, func(previous, sample *history.ResourceSample, share float64) {
		seconds += (sample.CPU - previous.CPU).Seconds() * share
	})
	return seconds
}

// visitSampleIntervals visits each of the sorted samples with the previous one of its process, and the share of the
// time between them that spans cover. An empty sample at the start of a process precedes its first one.
func visitSampleIntervals(
	run *history.Run, samples []history.ResourceSample, spans spanList,
	visit func(previous, sample *history.ResourceSample, share float64),
) {
	previousByReplica := map[string]history.ResourceSample{}
	for _, sample := range samples {
		previous, found := previousByReplica[sample.Replica]
		previousByReplica[sample.Replica] = sample
		if !found || previous.ProcessID != sample.ProcessID {
			previous = history.ResourceSample{Time: findProcessStart(run, &sample)}
		}
		if overlap := spans.measureOverlap(span{previous.Time, sample.Time}); overlap > 0 {
			visit(&previous, &sample, float64(overlap)/float64(sample.Time-previous.Time))
		}
	}
}

func findProcessStart(run *history.Run, sample *history.ResourceSample) time.Duration {
	start := run.Start
	for _, restart := range run.Restarts {
		if restart.Replica == sample.Replica && restart.Start < sample.Time {
			start = max(start, restart.Start)
		}
	}
	return start
}

// GeneratorCPU shows whether the worker processes had CPU to spare. The percentages are of all cores
// of the busiest machine; PeakPercent assumes that its processes peaked together.
type GeneratorCPU struct {
	Cores       float64 `json:"cores"`
	MeanPercent float64 `json:"mean_percent"`
	PeakPercent float64 `json:"peak_percent"`
}

func summarizeGeneratorCPU(files []history.File) (total GeneratorCPU) {
	usageByMachine := map[string]GeneratorCPU{}
	for _, file := range files {
		usage, coreCount := usageByMachine[file.Machine], float64(max(file.MachineCores, 1))
		usage.MeanPercent += 100 * file.MeanCPUCores / coreCount
		usage.PeakPercent += 100 * file.MaxCPUCores / coreCount
		usageByMachine[file.Machine] = usage
		total.Cores += file.MeanCPUCores
		total.MeanPercent = max(total.MeanPercent, math.Round(usage.MeanPercent))
		total.PeakPercent = max(total.PeakPercent, math.Round(usage.PeakPercent))
	}
	total.Cores = math.Round(total.Cores*1000) / 1000
	return total
}
