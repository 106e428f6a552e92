package runner

import (
	"context"
	"fmt"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// executeSteps prints only the steps at the top level. Faults print their resolved targets themselves.
func (r *Runner) executeSteps(ctx context.Context, steps []script.Step, isTopLevel bool) error {
	for _, step := range steps {
		if isTopLevel {
			r.recorder.printEvent("> %s", step.Text)
		}
		if err := r.executeCommand(ctx, step.Command); err != nil {
			return r.config.Script.WrapError(step.Line, err)
		}
	}
	return nil
}

func (r *Runner) executeCommand(ctx context.Context, command any) error {
	switch command := command.(type) {
	case script.Repeat:
		return r.executeRepeat(ctx, command)
	case script.Choose:
		return r.executeSteps(ctx, command.Branches[r.random.IntN(len(command.Branches))], false)
	case script.Wait:
		return sleepFor(ctx, command.Duration.Draw(r.random))
	case script.StartTimer:
		r.timerStarts[command.Name] = clock.Now()
		return nil
	case script.StopTimer:
		timer := history.Timer{Name: command.Name, Start: r.timerStarts[command.Name], End: clock.Now()}
		r.recorder.update(func(run *history.Run) { run.Timers = append(run.Timers, timer) })
		r.recorder.printEvent("timer %s: %.1f ms", timer.Name, history.ConvertToMs(timer.End-timer.Start))
		return nil
	case script.StartNodes:
		workerZones := r.workers.listMachineZones()
		err := r.cell.startReplicas(ctx, r.machines, workerZones, r.config.Script.Settings.GatewayCount)
		r.workers.environment.Replicas = r.cell.listEndpoints(r.config.Script.Settings.Endpoints)
		return err
	case script.StartGateways:
		err := r.cell.startGateways(ctx, command)
		r.workers.environment.Replicas = r.cell.listEndpoints(r.config.Script.Settings.Endpoints)
		return err
	case script.RunTask:
		return r.executeTask(ctx, command)
	case script.RunCommand:
		return r.workers.runCommand(ctx, command)
	case script.Join:
		return r.workers.joinTasks(ctx)
	case script.PreloadFiles:
		return r.workers.preloadFiles(ctx, command.Count)
	case script.ChangeGroups:
		return r.workers.changeGroups(ctx, command.GroupChange)
	case script.Burst:
		return r.workers.executeOnAll(ctx, func(*workerProcess) workload.Operation { return workload.Operation{Burst: &command.Burst} })
	case script.FaultWorkers:
		return r.workers.injectFault(ctx, command, command.Duration.Draw(r.random))
	}
	return r.executeCellCommand(ctx, command)
}

func (r *Runner) executeCellCommand(ctx context.Context, command any) error {
	switch command := command.(type) {
	case script.StopNode:
		return r.injectWithZoneWorkers(ctx, command.Targets, workload.Fault{Kind: workload.FaultCrash},
			func(targets []*replica) error { return r.cell.stopReplicas(ctx, targets, command.Mode) })
	case script.ReviveNode:
		return r.cell.reviveReplicas(ctx, command)
	case script.PauseNode:
		pause := workload.Fault{Kind: workload.FaultPause, Duration: command.Duration.Draw(r.random)}
		return r.injectWithZoneWorkers(ctx, command.Targets, pause,
			func(targets []*replica) error { return r.cell.pauseReplicas(ctx, targets, pause.Duration) })
	case script.ResumeNode:
		return r.cell.resumeReplicas(ctx, command.Targets)
	case script.Partition:
		return r.cell.partitionReplicas(ctx, command)
	case script.DegradeLink:
		return r.cell.degradeLinks(ctx, command)
	case script.DelayZones:
		return r.cell.delayZones(ctx, command)
	case script.LimitLink:
		return r.cell.limitLinks(ctx, command)
	case script.LimitDisk:
		return r.cell.limitDisks(ctx, command)
	case script.SlowNode:
		return r.cell.slowMembers(ctx, command)
	case script.Heal:
		return r.cell.healConditions(ctx)
	case script.StartStandbys:
		return r.cell.startStandbys(ctx, command.Count)
	case script.Promote:
		return r.cell.promoteStandbys(ctx, command)
	case script.RemoveNode:
		return r.cell.removeMember(ctx, command.Target)
	case script.AddNode:
		return r.cell.addMembers(ctx, command.Targets)
	case script.TransferPrimary:
		return r.cell.transferPrimary(ctx)
	case script.ProfileNode:
		return r.cell.startProfiles(ctx, command)
	case script.LimitCPU:
		return r.cell.limitCPU(ctx, command)
	case script.WaitPrimary:
		_, err := r.cell.waitForPrimary(ctx, command.Timeout)
		return err
	case script.WaitHealthy:
		return r.cell.waitUntilHealthy(ctx, command.Timeout)
	}
	return fmt.Errorf("command %T is not implemented", command)
}

// executeRepeat starts the iteration after a late one at once, and does not shorten later ones to catch up.
func (r *Runner) executeRepeat(ctx context.Context, command script.Repeat) error {
	next := clock.Now()
	for range command.Count {
		if err := r.executeSteps(ctx, command.Body, false); err != nil {
			return err
		}
		next = max(next+command.Interval, clock.Now())
		if err := sleepFor(ctx, next-clock.Now()); err != nil {
			return err
		}
		if command.EndsWhenHealthy && r.cell.checkHealth(ctx) == nil {
			break
		}
	}
	return nil
}

func (r *Runner) executeTask(ctx context.Context, command script.RunTask) error {
	if command.Task.Pin == "" {
		return r.workers.runTask(ctx, command, nil)
	}
	pinned, err := r.cell.resolveTargets(ctx, script.Target(command.Task.Pin))
	if err != nil {
		return err
	}
	return r.workers.runTask(ctx, command, pinned[0].describeForWorkers())
}
