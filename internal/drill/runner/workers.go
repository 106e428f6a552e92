package runner

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/network/pki"
)

const (
	// A machine gets one worker process for each preferredClientsPerProcess, up to one for each core.
	// Processes with one thread need the least CPU; see journal/decisions/large-fleet-generator.md.
	preferredClientsPerProcess = 64
	// maxClientsPerProcess leaves each client 20 of a process's 20,000 descriptors, because a client keeps the
	// connections that it opens during an outage. It also bounds the duration of a garbage collection.
	maxClientsPerProcess   = 1000
	maxProcessesPerMachine = 256
	minProcessCount        = 2
	progressInterval       = 5 * time.Second
	// minCPUMeasurementInterval keeps a short burst from counting as a process's peak.
	minCPUMeasurementInterval = time.Second
)

// workerPool is the worker processes of all machines.
type workerPool struct {
	config   *Config
	plan     *plan
	recorder *recorder
	random   *rand.Rand
	// processes holds sliceCount that each execute an equal slice of every task, and then that of the bystanders, if any.
	processes   []*workerProcess
	sliceCount  int
	copies      *copyPool
	environment workload.Environment

	lastTaskID      uint32
	backgroundTasks []startedTask
	// peakRate is the iterations per second of the last do step with rate=max.
	peakRate float64
	// requestedFileCount is environment.PreloadedFileCount, for the goroutine of reportProgress.
	requestedFileCount atomic.Int64
}

type workerProcess struct {
	machine *machine
	index   int // in workerPool.processes
	slice   workload.Slice
	zone    string
	// threadCount is the process's share of the machine's cores.
	threadCount int

	mutex sync.Mutex
	// latest is the newest result, and measured the one at which CPU use was last measured.
	latest, measured          agent.WorkerResult
	loadedTime, loadedCPUTime time.Duration
	maxCPUCores               float64
}

func newWorkerPool(config *Config, p *plan, recorder *recorder, machines []*machine, copies *copyPool) *workerPool {
	pool := &workerPool{
		config: config, plan: p, recorder: recorder, copies: copies, random: rand.New(rand.NewPCG(config.Seed, 2)),
		environment: workload.Environment{Seed: config.Seed, Prefix: p.taskPrefix},
	}
	if config.ExternalCell != nil {
		pool.environment.Replicas = config.ExternalCell.Replicas
		recorder.printEvent("the drill uses the directory %s of the existing cell, and leaves its files there", p.taskPrefix)
	}
	machines = slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool {
		return !p.runsWorkers(m.InventoryMachine) || p.peakClientCount == 0
	})
	sliceMachines := machines
	if p.open.HasBystander && len(machines) > 1 {
		sliceMachines = machines[:len(machines)-1] // The load must not delay the bystanders on their own machine.
	}
	// Consecutive slices are on different machines, so that a small task is spread too.
	for round := range maxProcessesPerMachine {
		for _, m := range sliceMachines {
			processCount := pool.roundUpToZones(pool.countProcesses(m, len(sliceMachines)), m, len(sliceMachines))
			if round < processCount {
				process := &workerProcess{machine: m, threadCount: max(pool.countCores(m)/processCount, 1)}
				pool.processes = append(pool.processes, process)
			}
		}
	}
	for index, process := range pool.processes {
		process.index, process.slice = index, workload.Slice{Index: index, Count: len(pool.processes)}
	}
	pool.sliceCount = len(pool.processes)
	if p.open.HasBystander && len(machines) > 0 {
		bystander := &workerProcess{machine: machines[len(machines)-1], index: pool.sliceCount, slice: workload.Slice{Count: 1}}
		pool.processes = append(pool.processes, bystander)
	}
	pool.assignZones(sliceMachines)
	return pool
}

// selectProcesses returns the processes that share a task.
func (w *workerPool) selectProcesses(isBystander bool) []*workerProcess {
	if isBystander {
		return w.processes[w.sliceCount:]
	}
	return w.processes[:w.sliceCount]
}

func (w *workerPool) countProcesses(m *machine, machineCount int) int {
	if count := w.config.Script.Settings.WorkerProcessCount; count > 0 {
		return count
	}
	divideUp := func(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
	clientCount := divideUp(w.plan.peakClientCount, machineCount)
	return max(
		divideUp(minProcessCount, machineCount),
		min(divideUp(clientCount, preferredClientsPerProcess), w.countCores(m)),
		divideUp(clientCount, maxClientsPerProcess),
	)
}

func (w *workerPool) issueCredentials(principal string) (agent.Credentials, error) {
	if w.config.ExternalCell != nil {
		return w.config.ExternalCell.Credentials, nil
	}
	return w.plan.issueCredentials(principal, pki.RoleClient)
}

func (w *workerPool) startProcesses(ctx context.Context, background *errgroup.Group) error {
	if len(w.processes) == 0 {
		return nil
	}
	credentials, err := w.issueCredentials(system.WorkerPrincipal)
	if err != nil {
		return err
	}
	bystanderCredentials, err := w.issueCredentials(system.BystanderPrincipal)
	if err != nil {
		return err
	}
	w.recorder.update(func(run *history.Run) { run.Files = w.describeFiles() })
	err = runConcurrently(ctx, w.processes, func(ctx context.Context, p *workerProcess) error {
		request := agent.StartWorkerRequest{Index: p.index, Zone: p.zone, Credentials: credentials}
		request.ThreadCount = p.threadCount
		if p.index >= w.sliceCount {
			request.Credentials = bystanderCredentials
		}
		_, err := callAgent(ctx, p.machine, agent.StartWorkerProcess, request)
		return err
	})
	if err == nil {
		background.Go(func() error { return w.reportProgress(ctx) })
	}
	return err
}

// reportProgress also detects a worker process that has crashed.
func (w *workerPool) reportProgress(ctx context.Context) error {
	var previous workload.Result
	previousTime := time.Now()
	return runPeriodically(ctx, progressInterval, func() error {
		requestedFileCount := w.requestedFileCount.Load()
		total, err := w.queryProgress(ctx)
		if err != nil {
			return err
		}
		if total.PreloadedFileCount < requestedFileCount {
			w.recorder.printEvent("preloaded %d of %d files", total.PreloadedFileCount, requestedFileCount)
		}
		if total.LiveWorkerCount > 0 || total.InFlightCount > 0 || total.CompletedCount > previous.CompletedCount {
			w.recorder.printEvent("%d workers, %d operations (%.0f/s), %d failed, %d in flight", total.LiveWorkerCount, total.CompletedCount,
				float64(total.CompletedCount-previous.CompletedCount)/time.Since(previousTime).Seconds(), total.FailedCount, total.InFlightCount)
		}
		previous, previousTime = total, time.Now()
		return nil
	})
}

// queryProgress refreshes the latest result of every process and returns their sum.
func (w *workerPool) queryProgress(ctx context.Context) (total workload.Result, err error) {
	err = w.executeOnAll(ctx, func(*workerProcess) workload.Operation {
		return workload.Operation{Progress: &workload.ProgressQuery{}}
	})
	for _, process := range w.processes {
		result := process.getLatestResult()
		total.LiveWorkerCount += result.LiveWorkerCount
		total.CompletedCount += result.CompletedCount
		total.FailedCount += result.FailedCount
		total.InFlightCount += result.InFlightCount
		total.PreloadedFileCount += result.PreloadedFileCount
	}
	return total, err
}

func (w *workerPool) executeOnAll(ctx context.Context, buildOperation func(*workerProcess) workload.Operation) error {
	return executeOnEach(ctx, w.processes, buildOperation)
}

func executeOnEach(ctx context.Context, processes []*workerProcess, buildOperation func(*workerProcess) workload.Operation) error {
	return runConcurrently(ctx, processes, func(ctx context.Context, p *workerProcess) error {
		_, err := p.executeOperation(ctx, buildOperation(p))
		return err
	})
}

func (p *workerProcess) executeOperation(ctx context.Context, operation workload.Operation) (workload.Result, error) {
	start := clock.Now()
	result, err := callAgent(ctx, p.machine, agent.Execute, agent.ExecuteRequest{Index: p.index, Operation: operation})
	p.machine.phases.recordOperation(&operation, start, err)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if result.Time > p.latest.Time {
		p.latest = result
	}
	elapsed, used := result.Time-p.measured.Time, result.CPU-p.measured.CPU
	if p.measured.LiveWorkerCount > 0 && elapsed >= minCPUMeasurementInterval {
		p.loadedTime, p.loadedCPUTime = p.loadedTime+elapsed, p.loadedCPUTime+used
		p.maxCPUCores, p.measured = max(p.maxCPUCores, used.Seconds()/elapsed.Seconds()), result
	} else if p.measured.LiveWorkerCount == 0 || p.latest.LiveWorkerCount == 0 {
		p.measured = p.latest
	}
	return result.Result, err
}

func (p *workerProcess) getLatestResult() workload.Result {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.latest.Result
}

func (w *workerPool) stopProcesses(ctx context.Context) error {
	return runOnAll(w.processes, func(p *workerProcess) error {
		_, err := callAgent(ctx, p.machine, agent.StopWorkerProcess, p.index)
		return err
	})
}

func (w *workerPool) describeFiles() []history.File {
	files := make([]history.File, len(w.processes))
	for index, process := range w.processes {
		files[index] = process.describeFile()
		files[index].IsBystander = index >= w.sliceCount
	}
	return files
}

func (p *workerProcess) describeFile() history.File {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	file := history.File{
		Path: agent.FormatHistoryPath(p.index), Machine: p.machine.Address, MachineCores: p.machine.CoreCount,
		MeanCPUCores: p.loadedCPUTime.Seconds() / max(p.loadedTime, minCPUMeasurementInterval).Seconds(), MaxCPUCores: p.maxCPUCores,
	}
	file.Zone = p.zone
	file.ClockOffset, file.ClockUncertainty = p.machine.clock.estimateOffset()
	return file
}
