package matrix

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"slices"
	"strings"
	"text/template"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	fullWorkerCount = 6000
	fullFileCount   = 1_000_000
)

var faultNames = []string{"none", "kill", "term", "silent", "pause", "partition"}

//go:embed compare.drill.tmpl
var compareSource string

var compareTemplate = template.Must(template.New("compare").Parse(compareSource))

// comparison holds the flags of the command compare, and is the data of its template.
type comparison struct {
	WorkerCount, FileCount, FaultCount int
	Warmup, DrainTimeout               time.Duration
	Phases                             []phase

	slack time.Duration
}

// phase is one measurement, with workers and sessions of its own.
type phase struct {
	Fault string
	Load  float64
}

// FormatTimerName returns the name of the phase's timer.
func (p phase) FormatTimerName() string {
	return p.Fault + "_" + strings.ReplaceAll(fmt.Sprint(p.Load), ".", "_")
}

// NewCompareCommand returns the command "compare".
func NewCompareCommand(systems []system.System) *cobra.Command {
	m, c := &matrix{systems: systems}, comparison{}
	var faults []string
	var loads []float64
	command := &cobra.Command{
		Use: "compare", Short: "Run the reference load for every system, fault and load, alternately",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !command.Flags().Changed("files") {
				c.FileCount = c.WorkerCount * fullFileCount / fullWorkerCount
			}
			c.Warmup = m.warmup
			c.Phases, err = listPhases(faults, loads)
			if err != nil {
				return err
			}
			return m.run(command, c.buildDrill(), c.runTrial)
		},
	}
	m.registerFlags(command, "etcd-tuned")
	flags := command.Flags()
	flags.StringSliceVar(&faults, "faults", []string{"none", "kill", "pause"},
		"fault types, of "+strings.Join(faultNames, ","))
	flags.Float64SliceVar(&loads, "loads", []float64{1}, "factors of the request rates")
	flags.IntVar(&c.WorkerCount, "workers", fullWorkerCount, "workers; sessions, shards and rates are proportional")
	flags.IntVar(&c.FileCount, "files", 0, "preloaded files (default: proportional to --workers)")
	flags.IntVar(&c.FaultCount, "fault-count", 20, "faults in each measurement")
	flags.DurationVar(&c.DrainTimeout, "drain", 10*time.Second,
		"wait for the backlog after each measurement; the rest is unfinished")
	flags.DurationVar(&c.slack, "slack", 3*time.Minute, "time beyond twice its schedule after which a drill is ended")
	return command
}

// listPhases puts the light loads first, so that an overload affects as few later phases as possible.
func listPhases(faults []string, loads []float64) ([]phase, error) {
	var phases []phase
	for _, load := range slices.Sorted(slices.Values(loads)) {
		for _, fault := range faults {
			if !slices.Contains(faultNames, fault) {
				return nil, fmt.Errorf("unknown fault %q: expected one of %s", fault, strings.Join(faultNames, ", "))
			}
			if next := (phase{fault, load}); !slices.Contains(phases, next) {
				phases = append(phases, next)
			}
		}
	}
	return phases, nil
}

func (c comparison) buildDrill() drill {
	var script bytes.Buffer
	if err := compareTemplate.Execute(&script, c); err != nil {
		panic(fmt.Sprintf("execute the embedded template: %v", err))
	}
	var schedule time.Duration
	for _, p := range c.Phases {
		faultInterval := 3 * time.Second
		if p.Fault == "pause" {
			faultInterval *= 2
		}
		schedule += c.Warmup + time.Duration(c.FaultCount)*faultInterval
	}
	return drill{script: script.Bytes(), timeout: 2*schedule + c.slack}
}

// runTrial runs all phases after one preload. If the system does not complete a phase, the rest
// run on a new cluster, and so does that phase unless it already had one.
func (c comparison) runTrial(ctx context.Context, t *trial) error {
	for len(c.Phases) > 0 {
		result, err := t.runDrill(ctx, c.buildDrill())
		if err != nil {
			return err
		}
		reportedCount := len(c.Phases)
		missingIndex := slices.IndexFunc(c.Phases, func(p phase) bool { return !result.hasTimer(p.FormatTimerName()) })
		if missingIndex >= 0 && result.hasTimer("preload") {
			reportedCount = max(missingIndex, 1)
		}
		for _, p := range c.Phases[:reportedCount] {
			scenario := fmt.Sprintf("%s workers=%d load=%g", p.Fault, c.WorkerCount, p.Load)
			if err := t.saveRow(t.newRow(scenario, result, p.FormatTimerName())); err != nil {
				return err
			}
		}
		c.Phases = c.Phases[reportedCount:]
	}
	return nil
}
