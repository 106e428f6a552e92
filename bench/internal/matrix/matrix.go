// Package matrix runs drills for several systems alternately and tabulates every run.
package matrix

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/drill/system"
)

const (
	lockcellSystem = "lockcell"
	echoSystem     = "echo"
	maxRandomSeed  = 1_000_000_000
)

// variant is a system with its own script variables, written SYSTEM[,NAME=VALUE...].
type variant string

func (v variant) getSystem() string { return strings.Split(string(v), ",")[0] }

func (v variant) listAssignments() []string { return strings.Split(string(v), ",")[1:] }

// matrix holds what the commands compare and peak have in common.
type matrix struct {
	systems []system.System

	variants, inventories, assignments []string
	repetitionCount                    int
	seed                               uint64
	tokenPath, outputDirectory         string
	keepsHistory                       bool
	warmup                             time.Duration

	mutex  sync.Mutex
	output io.Writer
}

// trial is the work of one variant in one repetition. It takes one or more drills.
type trial struct {
	*matrix
	variant   variant
	seed      uint64
	inventory string
}

func (m *matrix) registerFlags(command *cobra.Command, etcdVariant string) {
	flags := command.Flags()
	flags.StringArrayVar(&m.variants, "system", []string{lockcellSystem, etcdVariant, "zookeeper-tuned"},
		"`SYSTEM[,NAME=VALUE...]` to run, with script variables of its own; repeatable")
	flags.StringArrayVar(&m.assignments, "set", nil, "`NAME=VALUE` sets a script variable for every system; repeatable")
	flags.IntVar(&m.repetitionCount, "repetitions", 3, "runs of each system")
	flags.Uint64Var(&m.seed, "seed", 0, "seed of the first repetition (default: random)")
	flags.StringArrayVar(&m.inventories, "inventory", nil,
		"`file` with one group of machines; repeat it to run repetitions on several groups at once")
	flags.StringVar(&m.tokenPath, "token-file", "", "`file` with the secret of the agents")
	flags.StringVar(&m.outputDirectory, "output-dir", "drill-output/bench",
		"`directory` to which the results are added")
	flags.BoolVar(&m.keepsHistory, "keep-history", false,
		"keep all histories, not only those of lockcell runs that did not pass")
	flags.DurationVar(&m.warmup, "warmup", 5*time.Second, "load before each measurement")
}

func (m *matrix) validate() error {
	if m.repetitionCount < 1 {
		return fmt.Errorf("--repetitions is %d, expected at least 1", m.repetitionCount)
	}
	for _, name := range m.variants {
		if _, err := system.Find(m.systems, variant(name).getSystem()); err != nil {
			return err
		}
	}
	return os.MkdirAll(m.outputDirectory, 0o755)
}

// planTrials returns the trials of each group of machines, in order. All variants of one repetition
// share a group and a seed, and each repetition starts with a different variant.
func (m *matrix) planTrials() [][]trial {
	inventories := m.inventories
	if len(inventories) == 0 {
		inventories = []string{""}
	}
	trialsByGroup := make([][]trial, len(inventories))
	for repetition := range m.repetitionCount {
		group := repetition % len(inventories)
		for position := range m.variants {
			selected := variant(m.variants[(position+repetition)%len(m.variants)])
			trialsByGroup[group] = append(trialsByGroup[group],
				trial{m, selected, m.seed + uint64(repetition), inventories[group]})
		}
	}
	return trialsByGroup
}

// run validates the drill example for every trial, runs the trials and prints all results so far.
func (m *matrix) run(command *cobra.Command, example drill, runTrial func(context.Context, *trial) error) error {
	m.output = command.OutOrStdout()
	if !command.Flags().Changed("seed") {
		m.seed = rand.Uint64N(maxRandomSeed)
	}
	if err := m.validate(); err != nil {
		return err
	}
	trialsByGroup := m.planTrials()
	for _, t := range slices.Concat(trialsByGroup...) {
		if err := t.validateDrill(command.Context(), example); err != nil {
			return err
		}
	}
	var groups errgroup.Group
	for _, trials := range trialsByGroup {
		groups.Go(func() error {
			for _, t := range trials {
				if err := runTrial(command.Context(), &t); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(groups.Wait(), printResults(m.output, []string{m.outputDirectory}))
}
