package runner

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/system"
)

// recorder holds the runner's observations and prints its progress. It is safe for concurrent use.
type recorder struct {
	outputDirectory string
	start           time.Duration

	progressMutex sync.Mutex
	progress      io.Writer

	mutex        sync.Mutex
	run          history.Run
	cellVersions []string
}

func newRecorder(config *Config, p *plan) *recorder {
	run := history.Run{
		Script: config.Script.Name, Seed: config.Seed, Variables: config.Script.Variables, Expectations: p.expectations,
		Command: config.Command, Steps: config.Script.Format(), DrillVersion: version.String(),
		StartedAt: time.Now(), Start: clock.Now(), TLS: p.authority != nil, Network: cmp.Or(p.open.Network, "direct"), MachineCount: 1,
	}
	run.Zones = p.zones
	if config.System.Name() != system.Lockcell {
		run.System = config.System.Name()
	}
	if config.Inventory != nil {
		run.MachineCount = len(config.Inventory.Machines)
	}
	if cell := config.ExternalCell; cell != nil {
		run.ExternalCell, run.TLS = true, cell.Credentials.CA != nil
		for _, replica := range cell.Replicas {
			run.Replicas = append(run.Replicas, replica.Name)
		}
	}
	return &recorder{outputDirectory: config.OutputDirectory, start: run.Start, progress: config.Progress, run: run}
}

func (r *recorder) printEvent(format string, arguments ...any) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	fmt.Fprintf(r.progress, "%7.1fs  %s\n", (clock.Now() - r.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (r *recorder) update(change func(*history.Run)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.run)
}

// recordError makes the run inconclusive unless err is nil.
func (r *recorder) recordError(err error) {
	if err != nil {
		r.update(func(run *history.Run) { run.Errors = append(run.Errors, err.Error()) })
		r.printEvent("error: %v", err)
	}
}

// recordFault adds a fault that has just taken effect and returns its index.
func (r *recorder) recordFault(fault history.Fault) (index int) {
	r.update(func(run *history.Run) {
		index, fault.Injected = len(run.Faults), clock.Now()
		run.Faults = append(run.Faults, fault)
	})
	return index
}

// recordWorkerFault is for a fault that no worker process writes to its history.
func (r *recorder) recordWorkerFault(fault history.WorkerFault) {
	r.update(func(run *history.Run) { run.WorkerFaults = append(run.WorkerFaults, fault) })
}

func (r *recorder) recordCommandExit(exit history.CommandExit) {
	exit.TimeMs = history.ConvertToMs(clock.Now() - r.start)
	r.update(func(run *history.Run) { run.CommandExits = append(run.CommandExits, exit) })
}

// recordCellVersion keeps every version, because each agent can have its own server binary.
func (r *recorder) recordCellVersion(reported string) {
	r.update(func(run *history.Run) {
		if index, isKnown := slices.BinarySearch(r.cellVersions, reported); !isKnown && reported != "" {
			r.cellVersions = slices.Insert(r.cellVersions, index, reported)
			run.CellVersion = strings.Join(r.cellVersions, ", ")
		}
	})
}

// recordRepair must be called before the repair begins.
func (r *recorder) recordRepair(faultIndex int) {
	r.update(func(run *history.Run) { run.Faults[faultIndex].Repaired = clock.Now() })
}

// recordPromotion completes the additions of replica that precede a status, requested at requestedAt, in which it is a voter.
func (r *recorder) recordPromotion(replica string, requestedAt time.Duration) {
	r.update(func(run *history.Run) {
		for index, addition := range run.Additions {
			if addition.Replica == replica && addition.Promoted == 0 && addition.Start < requestedAt {
				run.Additions[index].Promoted = clock.Now()
			}
		}
	})
}

// recordPrimary adds a term, or completes the election times of a known one.
func (r *recorder) recordPrimary(change history.PrimaryChange) {
	isKnown := false
	r.update(func(run *history.Run) {
		var index int
		index, isKnown = slices.BinarySearchFunc(run.Primaries, change, func(a, b history.PrimaryChange) int {
			return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Replica, b.Replica))
		})
		if !isKnown {
			run.Primaries = slices.Insert(run.Primaries, index, change)
		} else if known := &run.Primaries[index]; known.FirstCommit == 0 {
			known.FirstCommit = change.FirstCommit
		}
	})
	if !isKnown {
		r.printEvent("%s is the primary of term %d", change.Replica, change.Term)
	}
}

func (r *recorder) recordEnd() {
	r.update(func(run *history.Run) { run.End = cmp.Or(run.End, clock.Now()) })
}

// saveUnfinishedRun writes what `drill check` finds if the runner is killed.
func (r *recorder) saveUnfinishedRun() (err error) {
	r.update(func(run *history.Run) {
		unfinished := *run
		unfinished.End, unfinished.Errors = run.Start, []string{"the runner did not finish"}
		err = history.SaveRun(r.outputDirectory, &unfinished)
	})
	return err
}

func (r *recorder) saveRun() (err error) {
	r.recordEnd()
	r.update(func(run *history.Run) { err = history.SaveRun(r.outputDirectory, run) })
	return err
}
