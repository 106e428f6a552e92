// Package runner executes a drill script and records what happens.
//
// The runner reaches every process but the user's command through an agent. A run on one machine uses an
// agent inside the runner's process, or one in each of several network namespaces, so all cases share one code path.
package runner

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// Config describes one run.
type Config struct {
	Script          *script.Script
	Seed            uint64
	OutputDirectory string
	System          system.System
	// Command is the program and the arguments of the script's command steps.
	Command []string
	// ScriptTimeout, if not 0, fails a script that takes longer. Unlike an interrupt, it keeps the history.
	ScriptTimeout time.Duration
	// Progress receives one line for each event.
	Progress io.Writer

	// LocalAgent configures the agent of a run without Inventory. The runner sets its directories.
	LocalAgent agent.Config
	// Inventory lists remote agents, to which the runner authenticates with AgentTLS.
	Inventory *Inventory
	AgentTLS  *tls.Config

	// ExternalCell, if set, is loaded and checked instead of a cell that the script starts.
	ExternalCell *ExternalCell
}

// ExternalCell is a cell that the drill does not control.
type ExternalCell struct {
	Replicas    []workload.Replica
	Credentials agent.Credentials
}

// Runner executes one script once.
type Runner struct {
	config   Config
	plan     *plan
	recorder *recorder
	// random is used only by the goroutine that executes the steps, so a seed repeats its choices.
	random   *rand.Rand
	machines []*machine
	// router is nil unless the machines are network namespaces.
	router      *network.Router
	cell        *cell
	workers     *workerPool
	copies      *copyPool
	timerStarts map[string]time.Duration
}

// New validates config. It starts and changes nothing.
func New(config Config) (*Runner, error) {
	plan, err := newPlan(&config)
	if err != nil {
		return nil, err
	}
	return &Runner{config: config, plan: plan, random: rand.New(rand.NewPCG(config.Seed, 0)), timerStarts: map[string]time.Duration{}}, nil
}

// Run executes the script and leaves its history in the output directory. A run that fails or is
// cancelled records the cause there; Run returns an error only if it could not do that.
func (r *Runner) Run(ctx context.Context) error {
	lock, err := prepareOutputDirectory(r.config.OutputDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	r.recorder = newRecorder(&r.config, r.plan)
	if err := r.recorder.saveUnfinishedRun(); err != nil {
		return err
	}

	scriptCtx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	if timeout := r.config.ScriptTimeout; timeout > 0 {
		defer time.AfterFunc(timeout, func() { abort(fmt.Errorf("the script exceeded its timeout of %v", timeout)) }).Stop()
	}
	if err := r.connectMachines(scriptCtx, abort); err != nil {
		r.recorder.recordError(err)
	} else {
		r.copies = &copyPool{config: &r.config, recorder: r.recorder, abortScript: abort}
		r.copies.namespace = r.machines[0].namespace
		r.recorder.recordError(r.executeScript(scriptCtx))
		r.recorder.recordError(r.copies.close())
		r.recorder.recordError(r.collectResults(ctx))
	}
	r.recorder.recordError(r.closeMachines())
	return r.recorder.saveRun()
}

// executeScript returns the first error of a step or of a background activity.
func (r *Runner) executeScript(ctx context.Context) error {
	errCompleted := errors.New("the script is complete")
	background, ctx := errgroup.WithContext(ctx)
	// Targets depend on which replica is the primary, so they must not share the script's random stream.
	r.cell = &cell{plan: r.plan, recorder: r.recorder, background: background, random: rand.New(rand.NewPCG(r.config.Seed, 1))}
	r.workers = newWorkerPool(&r.config, r.plan, r.recorder, r.machines, r.copies)
	background.Go(func() error {
		if err := r.executePhases(ctx, background); ctx.Err() != nil {
			return context.Cause(ctx)
		} else if err != nil {
			return err
		}
		return errCompleted
	})
	if err := background.Wait(); !errors.Is(err, errCompleted) {
		return err
	}
	return nil
}

func (r *Runner) executePhases(ctx context.Context, background *errgroup.Group) error {
	if err := r.workers.startProcesses(ctx, background); err != nil {
		return err
	}
	if err := r.executeSteps(ctx, r.config.Script.Steps, true); err != nil {
		return err
	}
	// The audit and the comparison of the replicas need a complete cell without writers.
	for _, phase := range []func(context.Context) error{r.cell.repairAll, r.workers.joinTasks, r.workers.auditCell, r.cell.recordFinalStates} {
		if err := phase(ctx); err != nil {
			return fmt.Errorf("after the last step: %w", err)
		}
	}
	return nil
}

// runConcurrently calls action for all items at once. The first error cancels the other calls.
func runConcurrently[Item any](ctx context.Context, items []Item, action func(context.Context, Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, item := range items {
		group.Go(func() error { return action(ctx, item) })
	}
	return group.Wait()
}

// runOnAll calls action for all items at once and lets every call finish. It reports the first
// error and the number of the others.
func runOnAll[Item any](items []Item, action func(Item) error) error {
	failures := make(chan error, len(items))
	var group sync.WaitGroup
	for _, item := range items {
		group.Go(func() {
			if err := action(item); err != nil {
				failures <- err
			}
		})
	}
	group.Wait()
	close(failures)
	first := <-failures
	if len(failures) > 0 {
		return fmt.Errorf("%w (and %d more errors)", first, len(failures))
	}
	return first
}

// sleepFor is clock.Sleep, but returns the cause of ctx, which is the error that ended the run.
func sleepFor(ctx context.Context, duration time.Duration) error {
	_ = clock.Sleep(ctx, duration)
	return context.Cause(ctx)
}

// runPeriodically calls action, with pauses of interval, until it fails or ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, action func() error) error {
	for {
		if err := sleepFor(ctx, interval); err != nil {
			return err
		}
		if err := action(); ctx.Err() == nil && err != nil {
			return err
		}
	}
}
