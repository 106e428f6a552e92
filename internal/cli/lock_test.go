package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/shellword"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// ignoreTermScript prints the process IDs of its supervisor, itself and a child. Neither of the last two
// exits on SIGTERM. The child inherits the ignored signal, so that holds before it is first scheduled.
const ignoreTermScript = `trap '' TERM; sleep 120 & trap 'echo terminated' TERM; echo $PPID $$ $!; wait; wait`

func readProcessIDs(job *commandProcess) []int {
	job.t.Helper()
	var processIDs []int
	for field := range strings.FieldsSeq(job.readLine()) {
		processID, err := strconv.Atoi(field)
		require.NoError(job.t, err)
		processIDs = append(processIDs, processID)
	}
	return processIDs
}

func checkExited(processIDs []int) error {
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		if err != nil {
			continue
		}
		if stat, err := process.Stat(); err == nil && stat.State != "Z" {
			return fmt.Errorf("process %d (%s) is in state %s", processID, stat.Comm, stat.State)
		}
	}
	return nil
}

// requireExitedBeforeNextGrant waits for the lock /l.
func (r commandRunner) requireExitedBeforeNextGrant(processIDs []int) {
	r.t.Helper()
	next := r.start("lock", "/l", "--", "echo", "granted")
	require.Equal(r.t, "granted", next.readLine())
	require.NoError(r.t, checkExited(processIDs))
	next.wait().requireExit(exitSuccess, "")
}

func TestLockReturnsTheStatusOfItsCommand(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{})
	notExecutable := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.WriteFile(notExecutable, []byte("\x00"), 0o700))
	for expectedCode, commandLine := range map[int][]string{
		exitSuccess:                           {"test", "$(x) *", "=", "$(x) *"},
		42:                                    {"sh", "-c", "exit 42", "--help"},
		exitSignalBase + int(syscall.SIGKILL): {"sh", "-c", "kill -KILL $$"},
		exitCannotExecute:                     {notExecutable},
		exitCommandNotFound:                   {"no-such-program"},
	} {
		runner.start(append([]string{"lock", "/l", "--try", "--"}, commandLine...)...).wait().requireExit(expectedCode, "")
		require.Empty(t, runner.getLock("/l").Holders)
	}
}

func TestLockExcludesAndFencesAcrossFailover(t *testing.T) {
	const jobCount = 12
	cell, runner := startTestCell(t, celltest.Options{InjectsFaults: true})
	runner.putFile("/counter", "0")
	var jobs []*commandProcess
	for range jobCount {
		jobs = append(jobs, runner.start("lock", "/l", "--", "sh", "-ec", `value=$("$BINARY" get /counter); echo $((value + 1)) | "$BINARY" put /counter`))
	}
	cell.RestartPrimary()
	for _, job := range jobs {
		job.wait().requireExit(exitSuccess, "")
	}
	require.Equal(t, fmt.Sprintln(jobCount), runner.getOutput("get", "/counter"))
	runner.start("lock", "/l", "--", "sh", "-c", `LOCKCELL_SEQUENCER=$((LOCKCELL_SEQUENCER - 1)) "$BINARY" rm /counter`).
		wait().requireExit(exitConditionFailed, "not a current grant")
}

func TestLockThatIsHeld(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{})
	holder := runner.start("lock", "/l", "--shared", "--value", "\x1b[2J\u009b", "--session-name", "\u202ename", "--", "sh", "-c", "echo; exec sleep 120")
	holder.readLine()
	runner.start("lock", "/l", "--shared", "--try", "--", "true").wait().requireExit(exitSuccess, "")
	for _, flag := range []string{"--try", "--timeout=0", "--timeout=5s"} {
		runner.start("lock", "/l", flag, "--", "true").wait().requireExit(exitLockHeld, "locks show")
	}
	waiter := runner.start("lock", "/l", "--", "true")
	requirePrintable(t, runner.waitForOutput("waiter", "locks", "show", "/l").stdout)
	for _, commandLine := range []string{"locks ls", "locks history /l", "session ls", "locks show /l --json", "locks ls --json"} {
		requirePrintable(t, runner.getOutput(strings.Fields(commandLine)...))
	}
	require.NoError(t, waiter.Process.Signal(syscall.SIGINT))
	waiter.wait().requireExit(exitSignalBase+int(syscall.SIGINT), "SIGINT")
	require.Empty(t, runner.getLock("/l").Waiters)
}

func TestLockForwardsSignalsAndKillsRemainingProcesses(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c", `trap '' TERM; sleep 120 & trap 'exit 3' TERM; echo $!; wait`)
	processIDs := readProcessIDs(job)
	require.NoError(t, job.Process.Signal(syscall.SIGTERM))
	runner.requireExitedBeforeNextGrant(processIDs)
	job.wait().requireExit(3, "")
}

func TestCommandDiesWithLockcell(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	// timeout(1) moves itself and its child into a new process group.
	job := runner.start("lock", "/l", "--lease=1m", "--", "sh", "-c", `timeout 120 sh -c "echo $$ \$\$; exec sleep 120"; true`)
	processIDs := readProcessIDs(job)
	require.NoError(t, job.Process.Kill())
	celltest.WaitUntil(t, func() error { return checkExited(processIDs) })
	require.Len(t, runner.getLock("/l").Holders, 1)
}

func TestCommandDiesWithSupervisor(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--lease=1m", "--", "sh", "-c", ignoreTermScript)
	processIDs := readProcessIDs(job)
	// A forwarded signal proves that the supervisor has finished starting the command.
	require.NoError(t, job.Process.Signal(syscall.SIGTERM))
	require.Equal(t, "terminated", job.readLine())
	require.NoError(t, syscall.Kill(processIDs[0], syscall.SIGKILL))
	job.wait().requireExit(exitFailure, "supervisor")
	celltest.WaitUntil(t, func() error { return checkExited(processIDs) })
}

func TestCommandDiesWithBothProcesses(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--lease=1m", "--", "sh", "-c", ignoreTermScript)
	processIDs := readProcessIDs(job)
	require.NoError(t, job.Process.Signal(syscall.SIGTERM))
	require.Equal(t, "terminated", job.readLine())
	require.NoError(t, job.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(processIDs[0], syscall.SIGKILL))
	require.NoError(t, job.Process.Kill())
	celltest.WaitUntil(t, func() error { return checkExited(processIDs) })
}

func TestCommandEndsWhileLockcellIsStopped(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c", ignoreTermScript)
	processIDs := readProcessIDs(job)
	require.NoError(t, job.Process.Signal(syscall.SIGSTOP))
	require.Equal(t, "terminated", job.readLine())
	runner.requireExitedBeforeNextGrant(processIDs[1:])
	require.NoError(t, job.Process.Signal(syscall.SIGCONT))
	job.wait().requireExit(exitLockLost, "was lost")
}

func TestCommandEndsWhenTheCellIsUnreachable(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c", ignoreTermScript)
	processIDs := readProcessIDs(job)
	require.NoError(t, cell.Replicas[0].Pause())
	require.Equal(t, "terminated", job.readLine())
	celltest.WaitUntil(t, func() error { return checkExited(processIDs) })
	require.NoError(t, cell.Replicas[0].Resume())
	job.wait().requireExit(exitLockLost, "was lost")
}

func TestCommandEndsWhenItsSessionIsRevoked(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c", ignoreTermScript)
	processIDs := readProcessIDs(job)
	runner.getOutput("session", "revoke", fmt.Sprint(runner.getLock("/l").Holders[0].SessionID))
	require.Equal(t, "terminated", job.readLine())
	runner.requireExitedBeforeNextGrant(processIDs[1:])
	job.wait().requireExit(exitLockLost, "was lost")
}

func TestCommandCanUseTheTerminal(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	commandLine := shellword.Quote(celltest.GetBinary(t)) + " lock /l " + runner.flags[0] +
		` -- sh -c 'read line; echo "command read $line"'; read line; echo "shell read $line"`
	// script(1) runs commandLine on a new pseudoterminal.
	terminal := exec.CommandContext(celltest.NewContext(t), celltest.FindProgram(t, "script"), "-qec", commandLine, os.DevNull)
	terminal.Env, terminal.Stdin = append(os.Environ(), "SHELL=/bin/sh"), strings.NewReader("first\nsecond\n")
	output, err := terminal.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "command read first")
	require.Contains(t, string(output), "shell read second")
}

func TestNestedCommandFindsRelativeTLSFilesInAnyDirectory(t *testing.T) {
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, TLS: true})
	files := cell.Authority.Issue("admin", pki.RoleOperator)
	t.Chdir(filepath.Dir(files.Key))
	files.Key = filepath.Base(files.Key)
	runner.withFlags(celltest.BuildTLSArguments(files)...).
		start("lock", "/l", "--", "sh", "-c", `cd / && "$BINARY" put /a`).wait().requireExit(exitSuccess, "")
}

func TestLockSurvivesAClosedStandardError(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	// The remaining process causes a note.
	job := exec.CommandContext(celltest.NewContext(t), celltest.GetBinary(t), runner.flags[0], "lock", "/l", "--", "sh", "-c", "sleep 120 & exit 3")
	job.Stderr = writer
	require.EqualError(t, job.Run(), "exit status 3")
	require.Empty(t, runner.getLock("/l").Holders)
}
