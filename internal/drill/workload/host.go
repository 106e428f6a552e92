package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// firstUntimedWorkerID plus a slice index identifies the client of preloads and audits.
const firstUntimedWorkerID = 1 << 62

// HostConfig holds the dependencies of a Host.
type HostConfig struct {
	Driver Driver
	// History must stay open until Host.Close has returned.
	History *history.Writer
	// Logger receives a sample of the failed operations. The default is slog.Default.
	Logger *slog.Logger
}

// Host runs the workers of one process. It is safe for concurrent use.
type Host struct {
	driver     Driver
	history    *history.Writer
	logger     *slog.Logger
	logSampler rate.Sometimes

	completedCount, failedCount, inFlightCount, preloadedFileCount atomic.Int64

	mutex sync.Mutex
	// tasks holds the prepared tasks. It is nil after Close.
	tasks      map[uint32]*taskRun
	faultCount uint64
}

// NewHost returns a Host without tasks.
func NewHost(config HostConfig) *Host {
	return &Host{
		driver:     config.Driver,
		history:    config.History,
		logger:     cmp.Or(config.Logger, slog.Default()),
		logSampler: rate.Sometimes{First: 20, Interval: time.Second},
		tasks:      make(map[uint32]*taskRun),
	}
}

// Execute runs one Operation. ctx bounds the call, not the task that it prepares or starts.
func (h *Host) Execute(ctx context.Context, operation Operation) (Result, error) {
	var result Result
	var err error
	switch {
	case operation.Prepare != nil:
		err = h.prepareTask(ctx, operation.Prepare)
	case operation.Start != nil:
		err = h.useTask(operation.Start.TaskID, func(r *taskRun) error { return r.start(operation.Start.At) })
	case operation.Join != nil:
		err = h.useTask(operation.Join.TaskID, func(r *taskRun) error {
			err := r.join(ctx, operation.Join.Interrupt)
			result.ClosedLoopIterationCount = r.closedLoopIterationCount.Load()
			return err
		})
	case operation.Close != nil:
		err = h.useTask(operation.Close.TaskID, func(r *taskRun) error {
			h.closeTask(ctx, r)
			return nil
		})
	case operation.Fault != nil:
		result.AffectedWorkerCount, err = h.injectFault(operation.Fault)
	case operation.GroupChange != nil:
		for _, r := range h.listTasks() {
			if task, hasGroup := r.behavior.(*shardsTask); hasGroup {
				err = errors.Join(err, task.changeGroup(ctx, operation.GroupChange))
				result.UnservedShardCount += task.countUnservedShards()
			}
		}
	case operation.Burst != nil:
		err = h.executeBurst(ctx, operation.Burst.Kind)
	case operation.Preload != nil:
		err = h.preloadFiles(ctx, operation.Preload)
	case operation.Audit != nil:
		err = h.runAudit(ctx, operation.Audit)
	case operation.Progress == nil:
		err = errors.New("the operation has no field set")
	}
	for _, r := range h.listTasks() {
		result.LiveWorkerCount += len(r.listLiveWorkers())
	}
	result.CompletedCount, result.FailedCount = h.completedCount.Load(), h.failedCount.Load()
	result.InFlightCount, result.PreloadedFileCount = h.inFlightCount.Load(), h.preloadedFileCount.Load()
	return result, err
}

// Close abandons the sessions of the remaining tasks. Once it and every call of Execute have
// returned, the history is complete.
func (h *Host) Close() {
	h.mutex.Lock()
	tasks := h.tasks
	h.tasks = nil
	h.mutex.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	for _, r := range tasks {
		r.close(ctx)
	}
}

func (h *Host) prepareTask(ctx context.Context, prepare *Prepare) error {
	if err := prepare.Slice.validate(); err != nil {
		return err
	}
	r, err := newTaskRun(h, prepare)
	if err != nil {
		return err
	}
	if err = r.setUp(ctx); err == nil {
		err = h.addTask(r)
	}
	if err != nil {
		r.close(ctx)
		return fmt.Errorf("prepare task %s: %w", prepare.Task.Name, err)
	}
	return nil
}

func (h *Host) addTask(r *taskRun) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.tasks == nil {
		return errors.New("the host is closed")
	}
	if h.tasks[r.TaskID] != nil {
		return fmt.Errorf("task ID %d is in use", r.TaskID)
	}
	h.tasks[r.TaskID] = r
	return nil
}

func (h *Host) useTask(taskID uint32, use func(*taskRun) error) error {
	h.mutex.Lock()
	r := h.tasks[taskID]
	h.mutex.Unlock()
	if r == nil {
		return fmt.Errorf("task %d is not prepared", taskID)
	}
	return use(r)
}

func (h *Host) closeTask(ctx context.Context, r *taskRun) {
	r.close(ctx)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.tasks, r.TaskID)
}

// listTasks returns the prepared tasks in the order of their IDs.
func (h *Host) listTasks() []*taskRun {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.SortedFunc(maps.Values(h.tasks), func(a, b *taskRun) int { return cmp.Compare(a.TaskID, b.TaskID) })
}

func (h *Host) injectFault(fault *Fault) (int, error) {
	var workers []*worker
	var seed uint64
	for _, r := range h.listTasks() {
		workers, seed = append(workers, r.listLiveWorkers()...), r.Environment.Seed
	}
	if fault.Count != AllWorkers {
		h.mutex.Lock()
		h.faultCount++
		random := newRandom(seed, h.faultCount)
		h.mutex.Unlock()
		random.Shuffle(len(workers), func(i, j int) { workers[i], workers[j] = workers[j], workers[i] })
		workers = workers[:min(max(fault.Count, 0), len(workers))]
	}
	for _, w := range workers {
		if err := w.injectFault(fault); err != nil {
			return 0, err
		}
	}
	return len(workers), nil
}

// useClient calls use with a Client that belongs to no worker. Its calls are recorded but not timed.
func (h *Host) useClient(ctx context.Context, environment *Environment, slice Slice, flags history.Flags, use func(Client) error) error {
	connectContext, cancelConnect := context.WithTimeout(ctx, setupTimeout)
	defer cancelConnect()
	client, err := h.driver.Connect(connectContext, ClientConfig{
		WorkerID:     firstUntimedWorkerID + uint64(slice.Index),
		RecordFlags:  flags,
		History:      h.history,
		Replicas:     environment.Replicas,
		Protocol:     ProtocolNative,
		SessionLease: wire.MaxSessionLease,
		Dial:         newNetworkGate(ctx).dial,
	})
	if err != nil {
		return err
	}
	err = use(client)
	closeContext, cancelClose := context.WithTimeout(ctx, closeTimeout)
	defer cancelClose()
	_ = client.Close(closeContext) // A session that is not closed expires.
	return err
}

func (h *Host) logFailure(w *worker, err error) {
	h.logSampler.Do(func() { h.logger.Warn("operation failed", "worker", w.id, "error", err) })
}
