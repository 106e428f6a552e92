package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// detachedProcessesScript prints the process ID of its supervisor, and those of three descendants that ignore
// SIGTERM and SIGHUP: one in a new process group, one in a new session, and one whose parent has exited.
const detachedProcessesScript = `
	job='trap "" TERM HUP; echo $$; exec sleep 120'
	trap 'exit 0' USR1
	echo $PPID
	timeout 120 sh -c "$job" &
	setsid sh -c "$job" &
	(setsid sh -c "$job" &)
	wait`

func TestNoDescendantOutlivesTheLock(t *testing.T) {
	t.Parallel()
	type target struct{ holderID, supervisorID int }
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	events := map[string]func(target) error{
		"/normal-exit":       func(p target) error { return syscall.Kill(p.holderID, syscall.SIGUSR1) },
		"/terminated":        func(p target) error { return syscall.Kill(p.holderID, syscall.SIGTERM) },
		"/hangup":            func(p target) error { return syscall.Kill(p.holderID, syscall.SIGHUP) },
		"/killed":            func(p target) error { return syscall.Kill(p.holderID, syscall.SIGKILL) },
		"/stopped":           func(p target) error { return syscall.Kill(p.holderID, syscall.SIGSTOP) },
		"/group-killed":      func(p target) error { return syscall.Kill(-p.holderID, syscall.SIGKILL) },
		"/group-stopped":     func(p target) error { return syscall.Kill(-p.holderID, syscall.SIGSTOP) },
		"/supervisor-killed": func(p target) error { return syscall.Kill(p.supervisorID, syscall.SIGKILL) },
		"/revoked-with-stopped-supervisor": func(p target) error {
			err := syscall.Kill(p.supervisorID, syscall.SIGSTOP)
			runner.getOutput("session", "revoke", fmt.Sprint(runner.getLock("/revoked-with-stopped-supervisor").Holders[0].SessionID))
			return err
		},
	}
	// The cases overlap, because most wait for the end of a lease. Each successor checks at its own start.
	var successors []*commandProcess
	for path, causeEvent := range events {
		job := runner.start("lock", path, "--lease=6s", "--", "sh", "-c", detachedProcessesScript)
		supervisorID := readProcessIDs(job)[0]
		successors = append(successors, runner.start("lock", path, "--", "sh", "-c",
			`for id; do if grep -sH '^State:.[^ZX]' /proc/$id/status >&2; then exit 1; fi; done`, "sh", job.readLine(), job.readLine(), job.readLine()))
		require.NoError(t, causeEvent(target{holderID: job.Process.Pid, supervisorID: supervisorID}))
	}
	for _, successor := range successors {
		if result := successor.wait(); result.exitCode != exitSuccess {
			t.Errorf("%q: exit code %d: %s", result.arguments[2:4], result.exitCode, result.stderr)
		}
	}
}

func TestRemainingProcessGetsSIGTERMUnderTheLock(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--", "sh", "-c",
		`exec 3>&1; (setsid sh -c 'trap "echo terminated >&3; exit" TERM; sleep 120 & echo; wait' &) | read line`)
	require.Equal(t, "terminated", job.readLine())
	job.wait().requireExit(exitSuccess, "ended 2 of the command's processes")
}

func checkHasChild(parentID int, name string) error {
	_, err := findChild(parentID, name, 0)
	return err
}

func findChild(parentID int, name string, excludedID int) (childID int, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parentID && stat.Comm == name && stat.PID != excludedID {
			return stat.PID, nil
		}
	}
	return 0, errors.Join(err, fmt.Errorf("process %d has no child named %q", parentID, name))
}

func TestCommandGetsEachSignalOnce(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := runner.start("lock", "/l", "--lease=1m", "--", "sh", "-c",
		`trap '' HUP USR1 TERM; sleep 120 & for name in HUP USR1 TERM; do trap "echo $name" $name; done; echo; while :; do wait; done`)
	job.readLine()
	celltest.WaitUntil(t, func() error { return checkHasChild(job.Process.Pid, "cat") })
	requireDelivery := func(processID int, signal syscall.Signal, expected string) {
		t.Helper()
		require.NoError(t, syscall.Kill(processID, signal))
		require.Equal(t, expected, job.readLine())
	}
	for range 2 {
		requireDelivery(job.Process.Pid, syscall.SIGHUP, "HUP")
		// While lockcell is stopped, a forwarded copy cannot merge with the pending original.
		require.NoError(t, job.Process.Signal(syscall.SIGSTOP))
		requireDelivery(-job.Process.Pid, syscall.SIGHUP, "HUP")
		requireDelivery(-job.Process.Pid, syscall.SIGUSR1, "USR1")
		require.NoError(t, job.Process.Signal(syscall.SIGCONT))
		requireDelivery(job.Process.Pid, syscall.SIGTERM, "TERM")
	}
}

func TestNestedCommandGetsEachSignalOnce(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	// In a listing, the sleeping processes come between the inner lockcell and its detector.
	job := runner.start("lock", "/outer", "--lease=1m", "--", "sh", "-c",
		`"$BINARY" lock /inner --lease=1m -- sh -c "$0" & inner=$!
		trap '' USR1 USR2; for index in $(seq 200); do sleep 120 & done; echo $inner; wait`,
		`trap '' USR1 USR2; sleep 120 & for name in USR1 USR2; do trap "echo SIG$name" $name; done; echo; while :; do wait; done`)
	innerID := append(readProcessIDs(job), readProcessIDs(job)...)[0]
	detectorID := 0
	for _, signal := range slices.Repeat([]syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2}, 5) {
		previousID := detectorID
		celltest.WaitUntil(t, func() (err error) {
			detectorID, err = findChild(innerID, "cat", previousID)
			return err
		})
		require.NoError(t, job.Process.Signal(signal))
		require.Equal(t, unix.SignalName(signal), job.readLine())
	}
}

func TestLockRunsAScriptWithoutAnInterpreterLine(t *testing.T) {
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	script := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(script, []byte("exit $1\n"), 0o700))
	runner.start("lock", "/l", "--", script, "42").wait().requireExit(42, "")
}

// The kernel sends SIGHUP and SIGCONT when the exit of a member orphans a process group that has a stopped member.
func TestExitOfTheCommandSendsNoSignalToTheCallersProcessGroup(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	// The process that fails to execute this file exits before the supervisor continues.
	notExecutable := t.TempDir() + "/program"
	require.NoError(t, os.WriteFile(notExecutable, []byte("\x00"), 0o700))
	const script = `sleep 120 >&- 2>&- & trap "kill -KILL $!" EXIT; kill -STOP $!
		is_stopped() { grep -q '^State:.T' /proc/$!/status; }
		until is_stopped; do :; done
		for index in $(seq 5); do "$@"; done; is_stopped`
	for _, command := range []string{"true", notExecutable} {
		wrapper := []string{"setsid", "--wait", "sh", "-c", script, "sh"}
		runner.startWithWrapper(wrapper, "lock", "/l", "--", command).wait().requireExit(exitSuccess, "")
	}
}
