// Package script parses and validates drill scripts. docs/reference/drill.md describes the language.
//
// Variables and conditionals are resolved while parsing, so a Script holds only typed steps.
package script

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// Script is a validated drill.
type Script struct {
	// Name is the file name used in messages.
	Name  string
	Steps []Step
	// Expectations are evaluated on the report, wherever they stand in the script.
	Expectations []Expectation
	// Variables holds the final value of every variable.
	Variables map[string]string
	Settings  Settings
	// GatewayCount is the number of gateway-only members that the whole script starts.
	GatewayCount int
	// StandbyCount is the same for standby members.
	StandbyCount int
}

// Step is one line of a script, or one block.
type Step struct {
	Line int
	// Text is the line after variable expansion.
	Text string
	// Command is a value of one of the command types of this package, such as StopNode.
	Command any
}

// Expectation compares a number in report.json with a constant, or with a multiple of another such number.
type Expectation struct {
	Line int
	history.Expectation
}

// Error is an error at one line of a script.
type Error struct {
	Name  string
	Line  int
	Cause error
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %v", e.Name, e.Line, e.Cause) }

func (e *Error) Unwrap() error { return e.Cause }

// DurationRange is a duration that is drawn uniformly each time its step runs.
type DurationRange struct{ Min, Max time.Duration }

// Draw returns a duration between Min and Max.
func (d DurationRange) Draw(random *rand.Rand) time.Duration {
	if d.Min == d.Max {
		return d.Min
	}
	return d.Min + time.Duration(random.Int64N(int64(d.Max-d.Min)))
}

// Target selects replicas: one of the constants, or a name such as "r3" or "g1".
type Target string

// Targets that depend on the state of the cell.
const (
	TargetPrimary Target = "primary"
	TargetBackup  Target = "backup"
	TargetAny     Target = "any"
	TargetAll     Target = "all"
	// TargetGateway selects a random gateway-only member, and TargetGateways all of them.
	TargetGateway  Target = "gateway"
	TargetGateways Target = "gateways"
	// TargetStandbys selects all members that startstandbys started, also after their promotion.
	TargetStandbys Target = "standbys"
	// TargetZone selects the members of the primary's zone. Most faults also apply to its workers.
	TargetZone Target = "zone"
	// TargetNext selects r1, r2 and so on in turn.
	TargetNext Target = "next"
	// TargetLast selects the replica that was selected most recently, whatever its state.
	TargetLast Target = "last"
)

// StopMode is how StopNode ends a process.
type StopMode string

// Stop modes.
const (
	StopKill   StopMode = "kill"
	StopTerm   StopMode = "term"
	StopSilent StopMode = "silent"
)

// Disk is the state of the data directory with which ReviveNode starts a replica.
type Disk string

// Disk states.
const (
	DiskKeep  Disk = "keep"
	DiskEmpty Disk = "empty"
	// DiskReboot keeps the directory, and removes what a reboot of the machine removes.
	DiskReboot Disk = "reboot"
	// DiskOld replaces the directory with an earlier copy.
	DiskOld Disk = "old"
	// DiskRollback is DiskOld with unchanged inode numbers, as after restoring a volume snapshot.
	DiskRollback Disk = "rollback"
	DiskCorrupt  Disk = "corrupt"
)

// Links selects network traffic between the replicas of Targets and all other replicas.
type Links struct {
	Targets []Target
	// Inbound and Outbound select the traffic to and from the targets.
	Inbound, Outbound bool
	// IncludesClients also selects the traffic between the targets and the workers.
	IncludesClients bool
}

// Commands on replicas.
type (
	// StartNodes starts and initializes the cell.
	StartNodes struct{ Count int }
	// StartGateways starts Count more gateway-only members and adds them to the cell.
	StartGateways struct {
		Count           int
		WaitsUntilReady bool
	}
	// StartStandbys starts Count more standby members.
	StartStandbys struct{ Count int }
	// Promote makes the standby members the voters of a new cell.
	Promote struct {
		IsPlanned  bool
		GrantDelay time.Duration
	}
	// StopNode ends replica processes.
	StopNode struct {
		Targets []Target
		Mode    StopMode
	}
	// ReviveNode restarts Targets or, without any, the replica that has been stopped longest.
	ReviveNode struct {
		Targets []Target
		Disk    Disk
	}
	// PauseNode sends SIGSTOP. Unless Duration is zero, the replicas resume in the background.
	PauseNode struct {
		Targets  []Target
		Duration DurationRange
	}
	// ResumeNode resumes Targets or, without any, the replica that has been paused longest.
	ResumeNode struct{ Targets []Target }
	// RemoveNode removes a member from the cell and stops it.
	RemoveNode struct{ Target Target }
	// AddNode adds Targets or, without any, the member that was removed first again, with an empty disk.
	AddNode struct{ Targets []Target }
	// TransferPrimary asks the primary to transfer its role to a backup.
	TransferPrimary struct{}
	// ProfileNode captures a profile in the background.
	ProfileNode struct {
		Targets  []Target
		Duration time.Duration
		Kind     string
	}
	// LimitCPU limits each replica to Percent of the CPU that it uses during MeasurementTime. Percent 0 removes the limits.
	LimitCPU struct {
		Percent         int
		MeasurementTime time.Duration
	}
	// WaitPrimary waits until the cell has a primary.
	WaitPrimary struct{ Timeout time.Duration }
	// WaitHealthy waits until every replica without a fault is ready.
	WaitHealthy struct{ Timeout time.Duration }
)

// Commands on the network.
type (
	// Partition silently drops traffic.
	Partition struct{ Links }
	// DegradeLink delays traffic, loses packets or limits bandwidth.
	DegradeLink struct {
		Links
		Delay          DurationRange
		LossPercent    int
		BytesPerSecond int
	}
	// Heal ends every Partition, DegradeLink, DelayZones, LimitLink, LimitDisk and SlowNode.
	Heal struct{}
)

// Commands on workers.
type (
	// RunTask is a do step or, with IsBackground, a spawn step.
	RunTask struct {
		Task         workload.Task
		IsBackground bool
	}
	// RunCommand runs Count copies of the command that the user passed to the runner.
	RunCommand struct {
		Count        int
		IsBackground bool
		// RestartDelay, unless 0, is the time after which a crashed copy is replaced.
		RestartDelay time.Duration
		// Timeout bounds the wait for a copy to exit: from SIGTERM with IsBackground, otherwise from its start.
		Timeout time.Duration
	}
	// Join waits for all background tasks, and ends those that have no duration or count.
	Join struct{}
	// PreloadFiles creates files with the sizes of the reference load.
	PreloadFiles struct{ Count int }
	// FaultWorkers crashes, pauses or disconnects Count workers, or workload.AllWorkers.
	FaultWorkers struct {
		Kind     workload.FaultKind
		Count    int
		Duration DurationRange
		// SelectsOnlyCopies limits the fault to the copies of RunCommand.
		SelectsOnlyCopies bool
	}
	// Burst applies to every running fleet task.
	Burst struct{ workload.Burst }
	// ChangeGroups applies to the group of every running shards task.
	ChangeGroups struct{ workload.GroupChange }
)

// Control commands.
type (
	// Repeat runs Body Count times. Iterations start at least Interval apart.
	Repeat struct {
		Count    int
		Interval time.Duration
		// EndsWhenHealthy ends the loop after an iteration if every member without a fault is ready.
		EndsWhenHealthy bool
		Body            []Step
	}
	// Choose runs one randomly selected branch.
	Choose struct{ Branches [][]Step }
	// Wait sleeps.
	Wait struct{ Duration DurationRange }
	// StartTimer starts a named timer.
	StartTimer struct{ Name string }
	// StopTimer stops a named timer and prints the elapsed time.
	StopTimer struct{ Name string }
)

// AllSteps iterates over every step once, nested ones included.
func (s *Script) AllSteps() iter.Seq[Step] {
	return func(yield func(Step) bool) { visitSteps(s.Steps, yield) }
}

func visitSteps(steps []Step, yield func(Step) bool) bool {
	for _, step := range steps {
		if !yield(step) {
			return false
		}
		var blocks [][]Step
		switch command := step.Command.(type) {
		case Repeat:
			blocks = [][]Step{command.Body}
		case Choose:
			blocks = command.Branches
		}
		for _, block := range blocks {
			if !visitSteps(block, yield) {
				return false
			}
		}
	}
	return true
}
