package cli

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

// requireWrapper skips the test unless this process has the privileges to run a program through wrapper.
func requireWrapper(t *testing.T, wrapper ...string) []string {
	t.Helper()
	probe := exec.CommandContext(t.Context(), celltest.FindProgram(t, wrapper[0]), slices.Concat(wrapper[1:], []string{"/bin/true"})...)
	if output, err := probe.CombinedOutput(); err != nil {
		t.Skipf("%s failed: %v: %s", probe, err, output)
	}
	return wrapper
}

// requireHidepidWrapper returns a wrapper that runs a program as another user, with hidepid=mode. That user may not
// search the directory of the program.
func requireHidepidWrapper(t *testing.T, mode, prefix string) []string {
	t.Helper()
	return requireWrapper(t, "unshare", "--mount", "sh", "-c", `mount -t proc -o hidepid=`+mode+` proc /proc && cd / && `+
		`exec `+prefix+` setpriv --reuid=54321 --regid=54321 --clear-groups /proc/self/fd/9 "$@" 9<"$0"`)
}

// createUnreadableShell returns a copy of sh that other users can execute but not read. Like a file capability,
// that hides its processes under hidepid.
func createUnreadableShell(t *testing.T) string {
	t.Helper()
	content, err := os.ReadFile("/bin/sh")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o711))
	require.NoError(t, os.Chmod(directory, 0o711))
	path := filepath.Join(directory, "sh")
	require.NoError(t, os.WriteFile(path, content, 0o700))
	require.NoError(t, os.Chmod(path, 0o711))
	return path
}

// nestedShellsScript runs three generations of the shell $0, which ignore SIGTERM. All hold the descriptor 3.
const nestedShellsScript = `trap '' TERM
	"$0" -c '"$0" -c "echo started >&3; sleep 300; :"; :' "$0" &
	trap 'echo terminated >&3' TERM
	echo started >&3
	wait; wait`

func TestNoProcessOutlivesTheLockWithARestrictedProc(t *testing.T) {
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, Arguments: []string{"--insecure"}})
	shell := createUnreadableShell(t)
	wrappers := map[string][]string{
		"/outer-proc": requireWrapper(t, "unshare", "--pid", "--fork", "--kill-child"),
		"/invisible":  requireHidepidWrapper(t, "invisible", ""),
		"/noaccess":   requireHidepidWrapper(t, "noaccess", ""),
	}
	// The cases overlap, because each waits for the end of a lease.
	var jobs []*commandProcess
	for path, wrapper := range wrappers {
		wrapper = append([]string{"sh", "-c", `exec "$@" 3>&1`, "sh"}, wrapper...)
		startAndRevoke := func(lockPath string, arguments ...string) {
			job := runner.startWithWrapper(wrapper, arguments...)
			require.Equal(t, []string{"started", "started"}, []string{job.readLine(), job.readLine()})
			runner.getOutput("session", "revoke", fmt.Sprint(runner.getLock(lockPath).Holders[0].SessionID))
			jobs = append(jobs, job)
		}
		startAndRevoke(path+"-lock", "lock", path+"-lock", "--lease=6s", "--", shell, "-c", nestedShellsScript)
		runner.getOutput("shards", "create", path, "--count=1", "--start-delay=1ms")
		// With these leases, SIGTERM precedes SIGKILL by 1 s under both commands.
		startAndRevoke(path+"/shards/0", "shards", "run", path, "--lease=12s", "--", shell, "-c", "read acquired; "+nestedShellsScript)
	}
	for _, job := range jobs {
		output, err := io.ReadAll(job.stdout)
		require.NoError(t, err, "a process of %s is still running", job)
		require.Equal(t, "terminated\n", string(output), "%s", job)
		job.wait().requireExit(exitLockLost, "was ended")
	}
}

func TestLockRefusesAProcThatCannotShowItsProcesses(t *testing.T) {
	t.Parallel()
	wrapper := requireHidepidWrapper(t, "invisible", "unshare --pid --fork --kill-child")
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1, Arguments: []string{"--insecure"}})
	runner.startWithWrapper(wrapper, "lock", "/l", "--", "true").wait().requireExit(exitFailure, "--mount-proc")
	require.Empty(t, runner.getLock("/l").Holders)
}
