// Package supervisor runs a command of which no descendant may outlive a lease.
//
// The process that holds the lease cannot enforce that, since it may be killed or stopped. It
// therefore starts a supervisor process and keeps sending it deadlines. The supervisor starts the
// command and kills its descendants at the last deadline that it received, or at once if the holder
// dies. If the supervisor is killed instead, the holder kills them.
//
//	holder (Process) --socket pair--> supervisor (Run) --> command
//
// The command stays in the holder's process group, so terminals and job control work as if it were the
// holder's child. The supervisor has its own session, so no signal to that group reaches it. Both the
// holder and the supervisor are subreapers: a process can leave its group and its session, but never
// their tree of descendants.
package supervisor

import (
	"os"
	"os/signal"
	"syscall"
	"time"
)

// Subcommand is the first argument of a supervisor process. The program must pass the others to Run.
const Subcommand = "supervise-command"

var forwardedSignals = []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}

// CatchSignals returns a channel of the signals that the holder passes to [Process.Update]. An ignored
// signal stays ignored, also in the command, which nohup(1) relies on.
func CatchSignals() chan os.Signal {
	signals := make(chan os.Signal, len(forwardedSignals))
	for _, forwarded := range forwardedSignals {
		if !signal.Ignored(forwarded) {
			signal.Notify(signals, forwarded)
		}
	}
	return signals
}

// Deadlines are readings of clock.Now, which all processes of a machine share.
type Deadlines struct {
	// TerminateAt is when the command and its descendants get SIGTERM, once for each end of the lease.
	TerminateAt time.Duration
	// KillAt is when they get SIGKILL.
	KillAt time.Duration
	// SparesOrphans lets the other processes run until these deadlines after a stop signal has ended the command. A
	// service manager sends that signal to every process, and it ends a shell whose child handles it.
	SparesOrphans bool
}

// Result says how the command ended.
type Result struct {
	Status syscall.WaitStatus
	// MissedDeadline says that a deadline passed before the command exited or, with a zero Status,
	// before it could start.
	MissedDeadline bool
	// MissedDeadlineAt is the latest such deadline.
	MissedDeadlineAt time.Duration
	// OrphanCount is the number of descendants that got SIGTERM because the command had exited.
	OrphanCount int
	// StartError is the reason why the command could not be executed.
	StartError string
}

// instruction is a JSON message from the holder.
type instruction struct {
	Deadlines Deadlines
	Signal    receivedSignal
}

// receivedSignal is a signal that the holder has received, unless Number is 0.
type receivedSignal struct {
	Number syscall.Signal
	// IsSentToGroup says that every process in the holder's process group has received it.
	IsSentToGroup bool
}

// report is a JSON message from the supervisor. It has one of its fields.
type report struct {
	HasStarted bool
	Result     *Result
}

// IsEndedByStopSignal reports whether SIGTERM or SIGINT has ended the command.
func (r *Result) IsEndedByStopSignal() bool {
	return r.Status.Signal() == syscall.SIGTERM || r.Status.Signal() == syscall.SIGINT
}
