package matrix

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/rookline/lockcell/internal/drill/report"
)

// resultsFileName is the file of an output directory that holds one row on each line.
const resultsFileName = "results.jsonl"

// row is one measurement.
type row struct {
	Scenario  string  `json:"scenario"`
	Variant   variant `json:"system"`
	Seed      uint64  `json:"seed,string"`
	Inventory string  `json:"inventory,omitempty"`
	Directory string  `json:"directory"`
	// OfferedRate and IsSustained describe a step of the command peak.
	OfferedRate int  `json:"offered_rate,omitempty"`
	IsSustained bool `json:"is_sustained,omitempty"`

	// Phase has an infinite p99 and no operations if the measurement did not end or its history was lost.
	Phase             report.Phase `json:"phase"`
	ElectionCount     int          `json:"elections"`
	PeakResidentBytes uint64       `json:"peak_resident_bytes"`

	// The remaining fields cover the whole drill.
	Verdict             report.Verdict `json:"verdict"`
	Problem             string         `json:"problem,omitempty"`
	HealthySessionsLost int            `json:"healthy_sessions_lost"`
	GeneratorCPUPercent float64        `json:"generator_cpu_percent"`
}

func (t *trial) newRow(scenario string, result *outcome, timerName string) *row {
	r := &row{
		Scenario: scenario, Variant: t.variant, Seed: t.seed, Inventory: t.inventory,
		Directory:           filepath.Base(result.directory),
		Phase:               report.Phase{WorstClassP99Ms: report.InfiniteMs},
		Verdict:             result.report.Verdict,
		HealthySessionsLost: result.report.HealthySessionsLost,
		GeneratorCPUPercent: result.report.GeneratorCPU.MeanPercent,
	}
	if len(result.report.Violations) > 0 {
		r.Problem = result.report.Violations[0].Message
	} else if len(result.report.Inconclusive) > 0 {
		r.Problem = result.report.Inconclusive[0]
	}
	for _, timer := range result.run.Timers {
		if timer.Name != timerName {
			continue
		}
		if measured := result.report.Timers[timerName]; measured.LatencyMs.Count > 0 {
			r.Phase = measured
		}
		for _, primary := range result.run.Primaries {
			if timer.Start <= primary.Observed && primary.Observed <= timer.End {
				r.ElectionCount++
			}
		}
		for _, sample := range result.run.Samples {
			if timer.Start <= sample.Time && sample.Time <= timer.End {
				r.PeakResidentBytes = max(r.PeakResidentBytes, sample.ResidentBytes)
			}
		}
	}
	return r
}

// saveRow appends r to the results at once, so that an interrupted command loses none.
func (m *matrix) saveRow(r *row) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	fmt.Fprintf(m.output, "%s, %s, seed %d: p99 %s ms at %.0f/s, %s\n",
		r.Scenario, r.Variant, r.Seed, formatLatency(r.Phase.WorstClassP99Ms), r.Phase.ThroughputPerSecond, r.Verdict)
	file, err := os.OpenFile(filepath.Join(m.outputDirectory, resultsFileName), os.O_APPEND|os.O_CREATE|os.O_WRONLY,
		0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(r), file.Close())
}

func loadRows(directory string) ([]row, error) {
	file, err := os.Open(filepath.Join(directory, resultsFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var rows []row
	for decoder := json.NewDecoder(file); decoder.More(); {
		var r row
		if err := decoder.Decode(&r); err != nil {
			return nil, fmt.Errorf("decode %s: %w", file.Name(), err)
		}
		rows = append(rows, r)
	}
	return rows, nil
}
