package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
)

func (c *cell) stopReplicas(ctx context.Context, targets []*replica, mode script.StopMode) error {
	c.recorder.printEvent("stop %s (mode=%s)", joinNames(targets), mode)
	start, action := clock.Now(), agent.ActionKill
	switch mode {
	case script.StopTerm:
		action = agent.ActionTerminate
	case script.StopSilent:
		// The network drops the EOFs and resets that the kernel sends for the killed process.
		if err := c.setSilenced(ctx, targets, true); err != nil {
			return err
		}
	}
	return runConcurrently(ctx, targets, func(ctx context.Context, r *replica) error {
		return c.injectFault(ctx, r, history.Fault{Kind: history.FaultKind(mode), Start: start}, action, stateStopped)
	})
}

// injectFault applies action to a running or paused replica and records fault, which replaces the pause.
func (c *cell) injectFault(ctx context.Context, r *replica, fault history.Fault, action agent.Action, next replicaState) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == statePaused {
		c.recorder.recordRepair(r.faultIndex)
	} else if r.state != stateRunning {
		return fmt.Errorf("replica %s is %s", r.Name, r.state)
	}
	if err := r.applyAction(ctx, action); err != nil {
		return err
	}
	fault.Replicas = []string{r.Name}
	r.state, r.faultIndex = next, c.recorder.recordFault(fault)
	return nil
}

func (c *cell) reviveReplicas(ctx context.Context, command script.ReviveNode) error {
	targets, err := c.resolveRepairTargets(ctx, stateStopped, command.Targets)
	if err == nil && len(targets) == 0 && command.Disk != script.DiskKeep {
		return fmt.Errorf("no replica is stopped, so disk=%s has no target", command.Disk)
	}
	if err != nil || len(targets) == 0 {
		return err
	}
	c.recorder.printEvent("revive %s (disk=%s)", joinNames(targets), command.Disk)
	return c.restartReplicas(ctx, targets, command.Disk)
}

func (c *cell) restartReplicas(ctx context.Context, targets []*replica, disk script.Disk) error {
	if err := c.setSilenced(ctx, targets, false); err != nil {
		return err
	}
	seed := c.random.Uint64()
	return runConcurrently(ctx, targets, func(ctx context.Context, r *replica) (err error) {
		if disk != script.DiskKeep {
			_, err = callAgent(ctx, r.machine, agent.ChangeDisk, agent.ChangeDiskRequest{Replica: r.Name, Disk: disk, Seed: seed})
		} else if c.plan.needsSavedDisks {
			err = r.applyAction(ctx, agent.ActionSaveDisk)
		}
		if err != nil {
			return err
		}
		return c.restartProcess(ctx, r, disk)
	})
}

func (c *cell) restartProcess(ctx context.Context, r *replica, disk script.Disk) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c.recorder.recordRepair(r.faultIndex)
	r.hasCaughtUp.Store(false)
	var restart pendingRestart
	c.recorder.update(func(run *history.Run) {
		restart.index = len(run.Restarts)
		run.Restarts = append(run.Restarts, history.Restart{Replica: r.Name, Disk: string(disk), Start: clock.Now()})
	})
	reply, err := callAgent(ctx, r.machine, agent.ControlReplica, agent.ControlRequest{Replica: r.Name, Action: agent.ActionStart})
	r.state, restart.processID = stateRunning, reply.ProcessID
	r.restart.Store(&restart)
	return err
}

// pauseReplicas resumes the targets in the background after duration, unless that is 0.
func (c *cell) pauseReplicas(ctx context.Context, targets []*replica, duration time.Duration) error {
	c.recorder.printEvent("pause %s", joinNames(targets))
	fault := history.Fault{Kind: history.FaultPause, Start: clock.Now()}
	return runOnAll(targets, func(r *replica) error {
		if err := c.injectFault(ctx, r, fault, agent.ActionPause, statePaused); err != nil || duration == 0 {
			return err
		}
		_, faultIndex := r.getState()
		c.background.Go(func() error {
			if err := sleepFor(ctx, duration); err != nil {
				return err
			}
			return c.resumeReplica(ctx, r, faultIndex)
		})
		return nil
	})
}

func (c *cell) resumeReplicas(ctx context.Context, selectors []script.Target) error {
	targets, err := c.resolveRepairTargets(ctx, statePaused, selectors)
	if err != nil {
		return err
	}
	return runConcurrently(ctx, targets, func(ctx context.Context, r *replica) error {
		_, faultIndex := r.getState()
		return c.resumeReplica(ctx, r, faultIndex)
	})
}

// resumeReplica ends the pause with faultIndex, unless it has ended already. It is safe for concurrent use.
func (c *cell) resumeReplica(ctx context.Context, r *replica, faultIndex int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state != statePaused || r.faultIndex != faultIndex {
		return nil
	}
	c.recorder.printEvent("resume %s", r.Name)
	c.recorder.recordRepair(faultIndex)
	r.state = stateRunning
	return r.applyAction(ctx, agent.ActionResume)
}
