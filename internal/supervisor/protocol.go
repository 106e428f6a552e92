// Package supervisor runs a command that must not outlive a lease.
//
// The process that holds the lease cannot enforce that, since it may be killed or stopped. It
// therefore starts a supervisor process and keeps sending it deadlines. The supervisor starts the
// command and kills it at the last deadline that it received, or at once if the holder dies. If the
// supervisor is killed or stopped instead, the holder kills the command.
//
//	holder (Process) --socket pair--> supervisor (Run) --> command
//
// Each of the three has its own process group, so no signal to a group reaches two of them.
package supervisor

import (
	"syscall"
	"time"
)

// Subcommand is the first argument of a supervisor process. The program must pass the others to Run.
const Subcommand = "supervise-command"

// Deadlines are readings of clock.Now, which all processes of a machine share.
type Deadlines struct {
	// TerminateAt is when the process group of the command gets SIGTERM, once.
	TerminateAt time.Duration
	// KillAt is when it gets SIGKILL.
	KillAt time.Duration
}

// Result says how the command ended.
type Result struct {
	Status syscall.WaitStatus
	// MissedDeadline says that a deadline passed before the command exited or, with a zero Status,
	// before it could start.
	MissedDeadline bool
	// StartError is the reason why the command could not be executed.
	StartError string
}

// instruction is a JSON message from the holder.
type instruction struct {
	Deadlines Deadlines
	// Signal, if not 0, is forwarded to the process group of the command.
	Signal syscall.Signal
}

// report is a JSON message from the supervisor. It has one of its fields.
type report struct {
	ProcessGroupID int
	Result         *Result
}

// signalGroup ignores the error that says that no process is left.
func signalGroup(processGroupID int, signal syscall.Signal) {
	_ = syscall.Kill(-processGroupID, signal)
}
