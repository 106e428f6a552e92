package script

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxValidatedStepCount bounds the work of validateOrder, which unrolls loops until their state repeats.
const maxValidatedStepCount = 5_000_000

// cellCounts is the part of the state of a run that the script alone determines.
type cellCounts struct {
	// memberCount includes the gateway-only and standby members.
	memberCount, gatewayCount, standbyCount    int
	isPromoted                                 bool
	stoppedCount, removedCount                 int
	hasBackgroundTask, hasShardGroup, hasFleet bool
	hasPeak                                    bool
	// hasStoppedZone means that stoppedCount is a lower bound, because it counts a zone as one member.
	hasStoppedZone bool
}

// faultTargets holds the targets of all earlier steps that inject one kind of fault. TargetAny stands
// for every target that is not a replica name.
type faultTargets map[Target]bool

func (f faultTargets) add(targets ...Target) {
	for _, target := range targets {
		if !target.isName() {
			target = TargetAny
		}
		f[target] = true
	}
}

// orderValidator executes a script without effects, to find steps that cannot succeed.
type orderValidator struct {
	script *Script
	cellCounts
	runningTimers            map[string]bool
	stopped, paused, removed faultTargets
	stepCount                int
}

// validateOrder rejects a step whose precondition the preceding steps do not establish. A script
// without startnodes may still run tasks, on an existing cell.
func validateOrder(script *Script) error {
	validator := &orderValidator{script: script, runningTimers: map[string]bool{}, stopped: faultTargets{}, paused: faultTargets{}, removed: faultTargets{}}
	if err := validator.validateSteps(script.Steps); err != nil {
		return err
	}
	script.GatewayCount, script.StandbyCount = validator.gatewayCount, validator.standbyCount
	firstUse := 0
	for step := range script.AllSteps() {
		switch step.Command.(type) {
		case RunTask, RunCommand, PreloadFiles, WaitPrimary, WaitHealthy:
			if firstUse == 0 {
				firstUse = step.Line
			}
		case StartNodes:
			if firstUse != 0 {
				return script.WrapError(firstUse, fmt.Errorf("this step precedes startnodes at line %d", step.Line))
			}
		}
	}
	return nil
}

func (v *orderValidator) validateSteps(steps []Step) error {
	for _, step := range steps {
		if v.stepCount += 1 + len(v.runningTimers); v.stepCount > maxValidatedStepCount {
			return v.script.WrapError(step.Line, fmt.Errorf("validation exceeds the limit of %d steps", maxValidatedStepCount))
		}
		if err := v.validateCommand(step.Command); err != nil {
			return v.script.WrapError(step.Line, err)
		}
	}
	return nil
}

func (v *orderValidator) validateCommand(command any) error {
	switch command := command.(type) {
	case Repeat:
		return v.validateRepeat(command)
	case Choose:
		return v.validateChoose(command)
	case StartTimer:
		if v.runningTimers[command.Name] {
			return fmt.Errorf("timer %q is already running", command.Name)
		}
		v.runningTimers[command.Name] = true
	case StopTimer:
		if !v.runningTimers[command.Name] {
			return fmt.Errorf("timer %q is not running", command.Name)
		}
		delete(v.runningTimers, command.Name)
	case RunTask:
		return v.validateTask(command)
	case RunCommand:
		v.hasBackgroundTask = v.hasBackgroundTask || command.IsBackground
	case Join, FaultWorkers:
		if !v.hasBackgroundTask {
			return errors.New("no task is running: a spawn step must precede this step")
		}
		v.hasBackgroundTask = command != Join{}
		v.hasShardGroup = v.hasShardGroup && v.hasBackgroundTask
		v.hasFleet = v.hasFleet && v.hasBackgroundTask
	case Burst:
		if !v.hasFleet {
			return errors.New(`no fleet is running: a "spawn fleet" step must precede this step`)
		}
	case ChangeGroups:
		if !v.hasShardGroup {
			return errors.New(`no group exists: a "spawn shards" step must precede this step`)
		}
	default:
		return v.validateReplicaCommand(command)
	}
	return nil
}

func (v *orderValidator) validateTask(command RunTask) error {
	if command.Task.PeakPercent > 0 && !v.hasPeak {
		return errors.New(`a rate in percent needs an earlier step "do TASK N rate=max duration=MS"`)
	}
	v.hasPeak = v.hasPeak || command.Task.IsSaturating && !command.IsBackground
	v.hasBackgroundTask = v.hasBackgroundTask || command.IsBackground
	v.hasShardGroup = v.hasShardGroup || command.IsBackground && command.Task.Name == workload.TaskShards
	v.hasFleet = v.hasFleet || command.IsBackground && command.Task.Name == workload.TaskFleet
	if command.Task.Pin != "" {
		return v.validateTargets(Target(command.Task.Pin))
	}
	return nil
}

func (v *orderValidator) validateReplicaCommand(command any) (err error) {
	switch command := command.(type) {
	case StartNodes:
		if v.memberCount > 0 {
			return errors.New("the cell is already started: startnodes can run only once")
		}
		v.memberCount = command.Count
		return v.addGateways(v.script.Settings.GatewayCount)
	case StartGateways:
		return errors.Join(v.validateTargets(), v.addGateways(command.Count))
	case StartStandbys:
		if v.isPromoted {
			return errors.New("startstandbys must precede promote")
		}
		err = v.validateTargets()
		v.standbyCount += command.Count
		return errors.Join(err, v.addMembers(command.Count))
	case Promote:
		return v.validatePromotion()
	case StopNode:
		err = v.validateTargets(command.Targets...)
		v.stopped.add(command.Targets...)
		v.hasStoppedZone = v.hasStoppedZone || command.Targets[0] == TargetZone
		v.stoppedCount = min(v.stoppedCount+v.countTargets(command.Targets), v.memberCount-v.removedCount)
	case ReviveNode:
		return v.validateRevival(command)
	case PauseNode:
		v.paused.add(command.Targets...)
		return v.validateTargets(command.Targets...)
	case ResumeNode:
		// A pause can end by itself, so the script does not determine the number of paused replicas.
		_, err = v.validateRepair(command.Targets, "paused", v.paused, min(len(v.paused), 1)*v.memberCount)
	case RemoveNode:
		if v.isPromoted || command.Target.isName() && command.Target.selectsStandbys() {
			return errors.New("removenode supports neither a standby member nor a promoted cell")
		}
		err = v.validateTargets(command.Target)
		v.removed.add(command.Target)
		v.removedCount++
	case AddNode:
		v.removedCount, err = v.validateRepair(command.Targets, "removed", v.removed, v.removedCount)
	case Partition, DegradeLink, ProfileNode, LimitLink, LimitDisk, SlowNode, DelayZones:
		return v.validateTargets(ListTargets(command)...)
	case TransferPrimary:
		return v.validateTargets(TargetPrimary, TargetBackup)
	}
	return err
}

func (v *orderValidator) validatePromotion() error {
	switch {
	case v.isPromoted:
		return errors.New("the standby members are already promoted: promote can run only once")
	case !wire.IsPromotionSize(v.standbyCount):
		return fmt.Errorf("the cell has %d standby members, expected 3 or 5 from startstandbys", v.standbyCount)
	case v.removedCount > 0:
		return errors.New("a member is removed: addnode must precede promote")
	}
	v.isPromoted = true
	return nil
}

func (v *orderValidator) validateRevival(command ReviveNode) (err error) {
	if v.hasStoppedZone && !slices.Contains(command.Targets, TargetAll) {
		v.stoppedCount = max(v.stoppedCount-max(len(command.Targets), 1), 0)
		_, err = v.validateRepair(command.Targets, "stopped", v.stopped, v.memberCount)
		return err
	}
	// Like heal, "revivenode all" may have nothing to repair. A disk fault must have a target.
	if command.Disk != DiskKeep && v.stoppedCount == 0 && !v.hasStoppedZone {
		return errors.New("no replica is stopped")
	}
	v.hasStoppedZone = false
	v.stoppedCount, err = v.validateRepair(command.Targets, "stopped", v.stopped, v.stoppedCount)
	return err
}

// validateRepair returns how many of the faultCount replicas in state remain in it.
func (v *orderValidator) validateRepair(targets []Target, state string, earlier faultTargets, faultCount int) (int, error) {
	if slices.Contains(targets, TargetAll) {
		return 0, nil
	}
	if faultCount == 0 {
		return 0, fmt.Errorf("no replica is %s", state)
	}
	for _, target := range targets {
		if target.isName() && (v.validateName(target) != nil || !earlier[target] && !earlier[TargetAny]) {
			return 0, fmt.Errorf("replica %s is not %s", target, state)
		}
	}
	if len(targets) > faultCount {
		return 0, fmt.Errorf("the step needs %d %s replicas, but there are %d", len(targets), state, faultCount)
	}
	return faultCount - max(len(targets), 1), nil
}

func (v *orderValidator) validateTargets(targets ...Target) error {
	if v.memberCount == 0 {
		return errors.New("a startnodes step must precede this step")
	}
	if runningCount := v.memberCount - v.stoppedCount - v.removedCount; len(targets) > runningCount {
		return fmt.Errorf("the step needs %d running replicas, but %d of %d are running", len(targets), runningCount, v.memberCount)
	}
	if v.countReplicas() == 1 && !v.isPromoted && slices.Contains(targets, TargetBackup) {
		return errors.New("a cell of one replica has no backup")
	}
	gatewayTargetCount := 0
	for _, target := range targets {
		if err := v.validateName(target); err != nil {
			return err
		}
		if target.selectsGateways() {
			gatewayTargetCount++
		}
	}
	if gatewayTargetCount > v.gatewayCount {
		return fmt.Errorf("the step needs %d gateway-only members, but the cell has %d: pass --set gateways=N, or add a startgateways step",
			gatewayTargetCount, v.gatewayCount)
	}
	return nil
}

// validateName rejects a target that is the name of no member.
func (v *orderValidator) validateName(target Target) error {
	if target == TargetStandbys && v.standbyCount == 0 {
		return errors.New("the target standbys needs an earlier startstandbys step")
	} else if !target.isName() {
		return nil
	}
	number, _ := strconv.Atoi(string(target[1:]))
	replicaCount := v.countReplicas()
	switch {
	case target.selectsStandbys() && number > v.standbyCount:
		return fmt.Errorf("member %s does not exist in a cell with %d standby members", target, v.standbyCount)
	case target.selectsGateways() && number > v.gatewayCount:
		return fmt.Errorf("member %s does not exist in a cell with %d gateway-only members", target, v.gatewayCount)
	case !target.selectsGateways() && !target.selectsStandbys() && number > replicaCount:
		return fmt.Errorf("replica %s does not exist in a cell of %d", target, replicaCount)
	}
	return nil
}

func (v *orderValidator) countTargets(targets []Target) int {
	switch targets[0] {
	case TargetAll:
		return v.memberCount
	case TargetGateways:
		return v.gatewayCount
	case TargetStandbys:
		return v.standbyCount
	default:
		return len(targets)
	}
}

func (v *orderValidator) countReplicas() int { return v.memberCount - v.gatewayCount - v.standbyCount }

func (v *orderValidator) addGateways(count int) error {
	v.gatewayCount += count
	return v.addMembers(count)
}

func (v *orderValidator) addMembers(count int) error {
	v.memberCount += count
	if v.memberCount > maxReplicaCount {
		return fmt.Errorf("the cell would have %d members, expected at most %d", v.memberCount, maxReplicaCount)
	}
	return nil
}

func (v *orderValidator) validateRepeat(command Repeat) error {
	if command.EndsWhenHealthy {
		if err := v.validateTargets(); err != nil {
			return err
		}
	}
	for iteration := range command.Count {
		counts, timers := v.cellCounts, maps.Clone(v.runningTimers)
		if err := v.validateSteps(command.Body); err != nil {
			if iteration > 0 {
				return fmt.Errorf("%w (in iteration %d)", err, iteration+1)
			}
			return err
		}
		if counts == v.cellCounts && maps.Equal(timers, v.runningTimers) {
			break
		}
		if command.EndsWhenHealthy && iteration > 0 {
			return errors.New("with until=healthy, each iteration must end with the same timers, tasks and members")
		}
	}
	return nil
}

func (v *orderValidator) validateChoose(command Choose) error {
	initialCounts, initialTimers := v.cellCounts, v.runningTimers
	for index, branch := range command.Branches {
		previousCounts, previousTimers := v.cellCounts, v.runningTimers
		v.cellCounts, v.runningTimers = initialCounts, maps.Clone(initialTimers)
		if err := v.validateSteps(branch); err != nil {
			return err
		}
		if index > 0 && (previousCounts != v.cellCounts || !maps.Equal(previousTimers, v.runningTimers)) {
			return fmt.Errorf("branches %d and %d must end with the same timers, tasks and numbers of stopped and removed replicas", index, index+1)
		}
	}
	return nil
}
