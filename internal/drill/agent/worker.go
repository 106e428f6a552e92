package agent

import (
	"context"
	"errors"
	"fmt"
	"path"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// The methods of a worker process. openWorker returns before any other call is made.
const (
	openWorker      control.Method[WorkerConfig, control.Empty]      = "Worker.Open"
	executeInWorker control.Method[workload.Operation, WorkerResult] = "Worker.Execute"
)

// heapBallastBytes is an unused allocation that makes garbage collections rare. A collection delays every operation of
// a process with one thread, and that delay counts as latency; see journal/decisions/large-fleet-generator.md.
const heapBallastBytes = 128 << 20

// WorkerConfig is sent by an agent to its worker process.
type WorkerConfig struct {
	System      string
	HistoryPath string
	TLS         system.TLSFiles
	Options     map[string]string
	ThreadCount int
	// Zone is passed to each client. If AnnouncesZone is set, it also starts each connection.
	Zone          string
	AnnouncesZone bool
}

func formatWorkerName(index int) string { return fmt.Sprintf("worker-%d", index) }

// FormatHistoryPath returns the history file of a worker process, relative to the output directory.
func FormatHistoryPath(index int) string {
	return path.Join(historyDirectory, formatWorkerName(index)+".history")
}

func (r *run) startWorkerProcess(ctx context.Context, request StartWorkerRequest) (err error) {
	name := formatWorkerName(request.Index)
	config := WorkerConfig{System: r.system.Name(), Options: r.request.ServeOptions}
	config.ThreadCount = min(request.ThreadCount, runtime.GOMAXPROCS(0))
	config.Zone, config.AnnouncesZone = request.Zone, r.request.AnnouncesZones
	if err := r.system.ValidateOptions(config.Options, request.Credentials.CA != nil); err != nil {
		return err
	}
	if config.HistoryPath, err = r.prepareResultPath(FormatHistoryPath(request.Index)); err != nil {
		return err
	}
	if config.TLS, err = request.Credentials.SaveFiles(r.directory, name); err != nil {
		return err
	}
	worker, err := r.startChild(WorkerCommand, name)
	if err != nil {
		return err
	}
	if _, err = callChild(ctx, worker, openWorker, config); err == nil {
		r.workers.Store(request.Index, worker)
	}
	return err
}

// RunWorkerProcess is the main function of WorkerCommand. It completes its history and returns when
// the agent closes the socket.
func RunWorkerProcess(ctx context.Context, systems []system.System) error {
	ctx, conn, err := connectToParent(ctx)
	if err != nil {
		return err
	}
	ballast := make([]byte, heapBallastBytes)
	defer runtime.KeepAlive(ballast)
	worker := &workerService{ctx: ctx, systems: systems}
	err = conn.Serve("Worker", worker)
	if worker.host != nil {
		worker.host.Close()
		err = errors.Join(err, worker.history.Close())
	}
	return err
}

type workerService struct {
	ctx     context.Context
	systems []system.System
	history *history.Writer
	host    *workload.Host
}

func (w *workerService) Open(config WorkerConfig, _ *control.Empty) error {
	runtime.GOMAXPROCS(config.ThreadCount)
	selected, err := system.Find(w.systems, config.System)
	if err != nil {
		return err
	}
	driver, err := selected.NewDriver(config.TLS, config.Options)
	if err != nil {
		return err
	}
	if config.Zone != "" {
		driver = zoneDriver{driver, config.Zone, config.AnnouncesZone}
	}
	if w.history, err = history.Create(config.HistoryPath); err != nil {
		return err
	}
	w.host = workload.NewHost(workload.HostConfig{Driver: driver, History: w.history})
	return nil
}

func (w *workerService) Execute(operation workload.Operation, reply *WorkerResult) (err error) {
	if reply.Result, err = w.host.Execute(w.ctx, operation); err != nil {
		return err
	}
	var usage unix.Rusage
	err = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	reply.Time, reply.CPU = clock.Now(), time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
	return err
}
