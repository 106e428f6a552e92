package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/launcher"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/server/localcell"
)

// minCopyLifetime lets a command that fails at its start do so before SIGTERM ends it successfully.
const minCopyLifetime = time.Second

// copyPool runs the copies of Config.Command. They are children of the runner, so no agent sees the command line.
type copyPool struct {
	config      *Config
	recorder    *recorder
	abortScript context.CancelCauseFunc
	// namespace, unless it is nil, is where the copies can reach the cell.
	namespace *network.Host
	// environment and credentialsDirectory are set before the first copy starts.
	environment          []string
	credentialsDirectory string

	// lastStartTime is when the newest process started.
	lastStartTime atomic.Int64

	// mutex guards copies and their fields.
	mutex  sync.Mutex
	copies []*commandCopy
}

// commandCopy is a process of the command and its replacements.
type commandCopy struct {
	index int
	step  script.RunCommand
	// process is nil unless the copy is running and has not been crashed.
	process     *launcher.Process
	pausedUntil time.Duration
	// stopping ends when the copy must exit and get no replacement.
	stopping    context.Context
	stop        context.CancelFunc
	hasTimedOut bool
	// ended is closed after the last process of the copy.
	ended chan struct{}
}

// runCopies returns when the copies of a spawn step have started, or those of a do step have ended.
func (p *copyPool) runCopies(ctx context.Context, step script.RunCommand) error {
	var started []*commandCopy
	for range step.Count {
		c, err := p.addCopy(step)
		if err != nil {
			return err
		}
		started = append(started, c)
	}
	if step.IsBackground {
		return nil
	}
	return runConcurrently(ctx, started, p.waitForCopy)
}

func (p *copyPool) addCopy(step script.RunCommand) (*commandCopy, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c := &commandCopy{index: len(p.copies), step: step, ended: make(chan struct{})}
	if err := p.startProcessLocked(c); err != nil {
		return nil, err
	}
	c.stopping, c.stop = context.WithCancel(context.Background())
	p.copies = append(p.copies, c)
	go p.superviseCopy(c, c.process)
	return c, nil
}

func (c *commandCopy) formatLogPath() string { return fmt.Sprintf("logs/command-%d.log", c.index) }

func (p *copyPool) startProcessLocked(c *commandCopy) error {
	logPath := filepath.Join(p.config.OutputDirectory, c.formatLogPath())
	if err := os.MkdirAll(filepath.Dir(logPath), 0o755); err != nil {
		return err
	}
	var process *launcher.Process
	err := p.namespace.Run(func() (err error) {
		environment := append(slices.Clip(p.environment), "LOCKCELL_WORKER_INDEX="+strconv.Itoa(c.index))
		process, err = launcher.Start(p.config.Command, environment, logPath)
		return err
	})
	if err != nil {
		return fmt.Errorf("start copy %d of the command: %w", c.index, err)
	}
	c.process, c.pausedUntil = process, 0
	p.lastStartTime.Store(int64(clock.Now()))
	return nil
}

// superviseCopy records the exit of process, and of each replacement.
func (p *copyPool) superviseCopy(c *commandCopy, process *launcher.Process) {
	defer close(c.ended)
	for process != nil {
		status, err := process.Wait()
		exit := p.classifyExit(c, status, err)
		if exit.Outcome == history.CommandFailed {
			exit.Output = localcell.ReadLogTail(filepath.Join(p.config.OutputDirectory, exit.Log))
		}
		p.recorder.recordCommandExit(exit)
		if exit.Outcome == history.CommandFailed && c.step.IsBackground && c.stopping.Err() == nil {
			p.abortScript(fmt.Errorf("copy %d of the command exited before join", c.index))
		}
		if exit.Outcome != history.CommandKilled || c.step.RestartDelay == 0 || clock.Sleep(c.stopping, c.step.RestartDelay) != nil {
			return
		}
		process = p.replaceProcess(c)
	}
}

func (p *copyPool) replaceProcess(c *commandCopy) *launcher.Process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.stopping.Err() == nil {
		p.recorder.printEvent("replace copy %d of the command", c.index)
		p.recorder.recordError(p.startProcessLocked(c))
	}
	return c.process
}

func (p *copyPool) classifyExit(c *commandCopy, status syscall.WaitStatus, waitErr error) history.CommandExit {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	exit := history.CommandExit{Index: c.index, Log: c.formatLogPath(), Outcome: history.CommandFailed, Status: describeStatus(status)}
	isStopping := c.stopping.Err() != nil
	switch {
	case waitErr != nil:
		exit.Status = waitErr.Error()
	case c.process == nil:
		exit.Outcome = history.CommandKilled
	case c.hasTimedOut:
		exit.Status = fmt.Sprintf("no exit within the timeout of %v", c.step.Timeout)
	case c.step.IsBackground && !isStopping:
		exit.Status = "unexpected " + exit.Status
	case status.ExitStatus() == 0, isStopping && supervisor.IsEndedBySIGTERM(status):
		exit.Outcome = history.CommandSucceeded
	}
	c.process = nil
	return exit
}

func describeStatus(status syscall.WaitStatus) string {
	if status.Signaled() {
		return fmt.Sprintf("signal %d (%v)", int(status.Signal()), status.Signal())
	}
	return fmt.Sprintf("exit status %d", status.ExitStatus())
}

// waitForCopy kills c after the timeout of its step.
func (p *copyPool) waitForCopy(ctx context.Context, c *commandCopy) error {
	defer time.AfterFunc(c.step.Timeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if c.hasTimedOut = true; c.process != nil {
			c.process.SendSignal(syscall.SIGKILL)
		}
	}).Stop()
	select {
	case <-c.ended:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// joinCopies sends SIGTERM to all copies, paused ones included, and waits for them.
func (p *copyPool) joinCopies(ctx context.Context) error {
	for awaited := int64(0); awaited != p.lastStartTime.Load(); {
		awaited = p.lastStartTime.Load()
		if err := sleepFor(ctx, time.Duration(awaited)+minCopyLifetime-clock.Now()); err != nil {
			return err
		}
	}
	return runConcurrently(ctx, p.stopCopies(func(c *commandCopy) {
		c.process.SendSignal(syscall.SIGTERM)
		c.process.SendSignal(syscall.SIGCONT)
	}), p.waitForCopy)
}

// stopCopies prevents replacements, calls signalLocked for each running copy, and returns all copies.
func (p *copyPool) stopCopies(signalLocked func(*commandCopy)) []*commandCopy {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, c := range p.copies {
		if c.stop(); c.process != nil {
			signalLocked(c)
		}
	}
	return p.copies
}

// close kills the copies that an aborted script has left.
func (p *copyPool) close() error {
	for _, c := range p.stopCopies((*commandCopy).killLocked) {
		<-c.ended
	}
	return os.RemoveAll(p.credentialsDirectory)
}

func (c *commandCopy) killLocked() {
	c.process.SendSignal(syscall.SIGKILL)
	c.process = nil
}

// listFaultTargets returns the copies to which a fault of kind can apply. No signal closes connections.
func (p *copyPool) listFaultTargets(kind workload.FaultKind) []*commandCopy {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.copies), func(c *commandCopy) bool { return c.process == nil || kind == workload.FaultDisconnect })
}

func (p *copyPool) injectFault(c *commandCopy, kind workload.FaultKind, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if c.process == nil {
		return // It has just exited, which fails the drill.
	}
	start := clock.Now()
	p.recorder.printEvent("%s copy %d of the command", kind, c.index)
	p.recorder.recordWorkerFault(history.WorkerFault{Kind: string(kind), WorkerCount: 1, Start: start, Duration: duration})
	if kind == workload.FaultCrash {
		c.killLocked()
		return
	}
	c.pausedUntil = max(c.pausedUntil, start+duration)
	c.process.SendSignal(syscall.SIGSTOP)
	time.AfterFunc(duration, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if c.process != nil && c.pausedUntil == start+duration {
			c.process.SendSignal(syscall.SIGCONT)
		}
	})
}
