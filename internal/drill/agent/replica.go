package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/slowdisk"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/storage/continuity"
)

const (
	terminateTimeout = 30 * time.Second
	// terminatedExitStatus is how a JVM reports a clean exit after SIGTERM.
	terminatedExitStatus = 128 + int(syscall.SIGTERM)
)

// replica is one replica of the run, across its restarts.
type replica struct {
	run       *run
	listen    system.Member
	directory string
	logPath   string
	tls       system.TLSFiles
	admin     system.Admin
	proxy     *child
	packets   packetCounter
	disk      slowdisk.Disk
	// stoppedTime is the duration of the stalls of a slowdown since the previous sample.
	stoppedTime atomic.Int64
	// process is the latest process, or nil before the first start.
	process atomic.Pointer[replicaProcess]

	// mutex serializes the changes of the process, the disk and the fields below.
	mutex   sync.Mutex
	members []system.Member
	index   int // of this replica in members
	filter  *network.Filter
	// cpuGroup is nil without a CPU limit.
	cpuGroup *cpuGroup
	// slowdown is the goroutine of SlowReplica, which cancelSlowdown ends.
	slowdown       sync.WaitGroup
	cancelSlowdown context.CancelFunc
}

type replicaProcess struct {
	*localcell.Process
	// pauseMutex keeps a slowdown from resuming a paused process.
	pauseMutex sync.Mutex
	isPaused   atomic.Bool
	// isStopRequested is set before the drill signals the process to exit.
	isStopRequested atomic.Bool
}

func (r *run) createReplica(ctx context.Context, request CreateReplicaRequest) (advertised system.Member, err error) {
	if err := r.system.ValidateOptions(r.request.ServeOptions, request.Replica.CA != nil); err != nil {
		return advertised, err
	}
	name := request.FormatMemberName()
	created := &replica{run: r, directory: filepath.Join(r.directory, name), packets: packetCounter{hasOwnMachine: request.HasOwnMachine}}
	if advertised, err = created.assignAddresses(ctx, name); err != nil {
		return advertised, err
	}
	advertised.IsGatewayOnly, advertised.IsStandby, advertised.Zone = request.IsGatewayOnly, request.IsStandby, request.Zone
	if created.logPath, err = r.prepareResultPath(logDirectory, name+".log"); err != nil {
		return advertised, err
	}
	if created.tls, err = request.Replica.SaveFiles(r.directory, name); err != nil {
		return advertised, err
	}
	operator, err := request.Operator.SaveFiles(r.directory, name+"-operator")
	if err != nil {
		return advertised, err
	}
	if created.admin, err = r.system.NewAdmin(created.getLocalAddresses(), operator); err != nil {
		return advertised, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.replicas = append(r.replicas, created)
	return advertised, os.Mkdir(created.directory, 0o700)
}

func (r *replica) getDataDirectory() string { return filepath.Join(r.directory, "data") }

func (r *replica) isRunning() bool {
	process := r.process.Load()
	return process != nil && !process.HasExited()
}

func (r *replica) applyAction(ctx context.Context, action Action) error {
	if action == ActionInitialize {
		principals := []string{system.WorkerPrincipal}
		if r.run.request.HasBystander {
			principals = append(principals, system.BystanderPrincipal)
		}
		return r.admin.Initialize(ctx, r.run.request.Prefix, principals)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkUnexpectedExit(); err != nil {
		return err
	}
	process := r.process.Load()
	switch {
	case action == ActionStart:
		return r.startLocked()
	case action == ActionSaveDisk:
		return r.saveDiskLocked()
	case !r.isRunning():
		return errors.New("the replica is not running")
	case action == ActionKill:
		process.isStopRequested.Store(true)
		return process.Kill()
	case action == ActionTerminate:
		process.isStopRequested.Store(true)
		if err := process.Terminate(terminateTimeout); !isCleanTermination(err) {
			return fmt.Errorf("%w; its log ends with:\n%s", err, localcell.ReadLogTail(r.logPath))
		}
		return nil
	case action == ActionPause, action == ActionResume:
		return process.setPaused(action == ActionPause)
	}
	return errors.New("unknown action")
}

// isCleanTermination also accepts a process that has no handler for SIGTERM, or none yet.
func isCleanTermination(err error) bool {
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		return exit.ExitCode() == terminatedExitStatus || exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM
	}
	return err == nil
}

func (r *replica) startLocked() error {
	if r.isRunning() || r.members == nil {
		return errors.New("the replica is running already, or is not among the members")
	}
	config, err := r.run.system.BuildProcess(system.Launch{
		Executable: r.run.config.ServerExecutable, Members: r.members, Index: r.index, Listen: r.listen,
		DataDirectory: r.getDataDirectory(), ConfigDirectory: r.directory, TLS: r.tls,
		Options: r.run.request.ServeOptions, NeedsProfiling: r.run.request.NeedsProfiling,
	})
	if err != nil {
		return err
	}
	config.LogPath = r.logPath
	if r.run.request.NeedsDiskLimits {
		config.PrepareThread = r.disk.AttachToThread
	}
	process, err := localcell.StartProcess(config)
	if err == nil {
		r.process.Store(&replicaProcess{Process: process})
		err = r.applyCPULimitLocked()
	}
	return err
}

func (r *replica) checkUnexpectedExit() error {
	if process := r.process.Load(); process != nil && process.HasExited() && !process.isStopRequested.Load() {
		return describeExit("replica "+r.listen.Name, process.Process, r.logPath)
	}
	if r.proxy != nil && r.proxy.process.HasExited() {
		return describeExit(r.proxy.name, r.proxy.process, r.proxy.logPath)
	}
	return nil
}

func (r *replica) close() (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endSlowdownLocked()
	r.disk.SetLimit(slowdisk.Limit{})
	if process := r.process.Load(); process != nil {
		process.isStopRequested.Store(true)
		err = process.Kill()
	}
	err = errors.Join(err, r.removeCPULimitLocked())
	if r.filter != nil {
		err = errors.Join(err, r.filter.Close())
	}
	_ = r.admin.Close() // its connection ended with the process
	return errors.Join(err, continuity.RemoveFiles(continuity.DefaultDirectory, r.getDataDirectory()))
}
