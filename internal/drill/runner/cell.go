package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/drill/script"
	"github.com/rookline/lockcell/internal/drill/system"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/server/localcell"
)

const (
	// stepTimeout bounds the waits of a step that has no timeout option, such as that for the target primary.
	stepTimeout = time.Minute
	// recoveryTimeout bounds the start of the cell and its final repair, which may transfer snapshots.
	recoveryTimeout = 5 * time.Minute
)

// cell is the runner's view of the replicas. Unless noted, only the goroutine that executes the
// steps uses its fields.
type cell struct {
	plan     *plan
	recorder *recorder
	random   *rand.Rand
	// background runs activities whose failure ends the run. They return when the steps' context ends.
	background *errgroup.Group
	profiles   sync.WaitGroup

	// replicas holds the voters, the standby members and the gateway-only members.
	// It and machines do not change after createMembers.
	replicas []*replica
	// machines are those that take part in network faults.
	machines []*machine
	// isFormed is set once the cell was first healthy. Earlier elections are not recorded.
	isFormed atomic.Bool
	// isPromoted is set once the standby members are the voters. termOffset orders their terms after all earlier ones.
	isPromoted atomic.Bool
	termOffset atomic.Uint64
	// isCPULimited slows the status requests down, which would otherwise be most of an idle replica's work.
	isCPULimited atomic.Bool

	linkRules       network.Rules
	conditions      []activeCondition
	nextTargetIndex int
	lastTarget      *replica
	profileCount    int
}

type replicaState string

const (
	stateUnstarted replicaState = "not started"
	stateRunning   replicaState = "running"
	statePaused    replicaState = "paused"
	stateStopped   replicaState = "stopped"
	stateRemoved   replicaState = "removed"
)

type replica struct {
	system.Member
	machine *machine
	zone    string
	// hasCaughtUp is set while the running process of a standby member has been ready.
	hasCaughtUp atomic.Bool
	// isSilenced is true while the network drops all its traffic after stopnode mode=silent.
	isSilenced bool
	// restart is the latest restart until the replica is first seen ready.
	restart atomic.Pointer[pendingRestart]

	// mutex is held during a change of state, since a timed pause ends in the background.
	mutex sync.Mutex
	state replicaState
	// faultIndex identifies the recorded fault that explains a state other than stateRunning.
	faultIndex int
}

type pendingRestart struct{ index, processID int }

func (r *replica) getState() (state replicaState, faultIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state, r.faultIndex
}

func (r *replica) hasState(states ...replicaState) bool {
	state, _ := r.getState()
	return slices.Contains(states, state)
}

func (r *replica) applyAction(ctx context.Context, action agent.Action) error {
	_, err := callAgent(ctx, r.machine, agent.ControlReplica, agent.ControlRequest{Replica: r.Name, Action: action})
	return err
}

func (r *replica) describeForWorkers() *workload.Replica {
	return &workload.Replica{Name: r.Name, ClientAddress: r.FormatAddress(r.ClientPort), HTTPAddress: r.FormatAddress(r.HTTPPort)}
}

func listNames(replicas []*replica) []string {
	names := make([]string, len(replicas))
	for index, replica := range replicas {
		names[index] = replica.Name
	}
	return names
}

func joinNames(replicas []*replica) string { return strings.Join(listNames(replicas), ", ") }

func (c *cell) selectReplicas(isSelected func(*replica) bool) []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return !isSelected(r) })
}

// startReplicas forms the cell with its first gatewayCount gateway-only members, and returns when all are ready.
func (c *cell) startReplicas(
	ctx context.Context, machines []*machine, workerZones map[*machine]string, gatewayCount int,
) error {
	if err := c.createMembers(ctx, machines); err != nil {
		return err
	}
	if err := c.sendEndpoints(ctx, machines, workerZones); err != nil {
		return err
	}
	if err := startFirstProcesses(ctx, c.replicas[:c.plan.replicaCount]); err != nil {
		return err
	}
	c.startMonitors(ctx)
	err := waitUntil(ctx, recoveryTimeout, "initialize the cell", func(ctx context.Context) error {
		return c.replicas[0].applyAction(ctx, agent.ActionInitialize)
	})
	if err == nil {
		err = c.waitUntilHealthy(ctx, recoveryTimeout)
	}
	if err == nil {
		err = c.startGateways(ctx, script.StartGateways{Count: gatewayCount, WaitsUntilReady: true})
	}
	if err == nil && c.plan.needsSavedDisks {
		// A cell without sessions does not write.
		err = runConcurrently(ctx, c.replicas, func(ctx context.Context, r *replica) error { return r.applyAction(ctx, agent.ActionSaveDisk) })
	}
	if err != nil {
		return err
	}
	c.isFormed.Store(true)
	_, err = c.waitForPrimary(ctx, stepTimeout)
	return err
}

// repairAll ends every fault that the script left in effect.
func (c *cell) repairAll(ctx context.Context) error {
	if len(c.replicas) == 0 {
		return nil
	}
	if err := c.healConditions(ctx); err != nil {
		return err
	}
	all := []script.Target{script.TargetAll}
	if err := c.resumeReplicas(ctx, all); err != nil {
		return err
	}
	if err := c.reviveReplicas(ctx, script.ReviveNode{Targets: all, Disk: script.DiskKeep}); err != nil {
		return err
	}
	if err := c.addMembers(ctx, all); err != nil {
		return err
	}
	if c.isPromoted.Load() { // The audit must not reach the old cell.
		if err := c.waitUntilHealthy(ctx, recoveryTimeout); err != nil {
			return err
		}
	}
	c.profiles.Wait()
	_, err := c.waitForPrimary(ctx, stepTimeout)
	return err
}

// startProfiles only prints a failure, which is expected if a fault stops the replica meanwhile.
func (c *cell) startProfiles(ctx context.Context, command script.ProfileNode) error {
	targets, err := c.resolveTargets(ctx, command.Targets...)
	c.profileCount++
	for _, target := range targets {
		request := agent.ProfileRequest{Replica: target.Name, Kind: command.Kind, Duration: command.Duration, Number: c.profileCount}
		c.profiles.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, command.Duration+stepTimeout)
			defer cancel()
			if _, err := callAgent(ctx, target.machine, agent.ProfileReplica, request); err != nil {
				c.recorder.printEvent("profile %d of %s failed: %v", request.Number, target.Name, err)
			}
		})
	}
	return err
}

// waitUntil calls check until it succeeds or timeout has passed.
func waitUntil(ctx context.Context, timeout time.Duration, action string, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %v", timeout))
	defer cancel()
	return localcell.WaitUntil(ctx, action, func() error { return check(ctx) })
}
