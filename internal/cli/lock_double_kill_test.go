package cli

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// frozenJob is a "lock" that has listed the processes of its script, and was then stopped together with its supervisor.
type frozenJob struct {
	*commandProcess
	supervisorID int
	// processIDs is the first line of the script.
	processIDs []int
}

func startFrozenJob(t *testing.T, script string, arguments ...string) frozenJob {
	t.Helper()
	t.Parallel()
	_, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	job := frozenJob{commandProcess: runner.withFlags("lock", "/l", "--lease=1m", "--", "sh", "-c",
		`trap '' HUP USR1; echo $PPID; `+script+"\n"+`trap 'echo listed' USR1; echo; wait; wait`).start(arguments...)}
	job.supervisorID = readProcessIDs(job.commandProcess)[0]
	job.processIDs = append(readProcessIDs(job.commandProcess), readProcessIDs(job.commandProcess)...)
	require.NoError(t, job.Process.Signal(syscall.SIGUSR1))
	require.Equal(t, "listed", job.readLine())
	for _, processID := range []int{job.Process.Pid, job.supervisorID} {
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		celltest.WaitUntil(t, func() error { return checkStopped(processID) })
	}
	return job
}

func checkStopped(processID int) error {
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return fmt.Errorf("thread %d is in state %s", thread.PID, stat.State)
		}
	}
	return err
}

func (j frozenJob) killBothProcesses() {
	j.t.Helper()
	require.NoError(j.t, syscall.Kill(j.supervisorID, syscall.SIGKILL))
	require.NoError(j.t, j.Process.Kill())
}

// spawnerScript starts a process at SIGUSR2, which answers each further one.
const spawnerScript = `child='trap "echo running" USR2; echo $$; for index in $(seq 1200); do sleep 0.1; done'
	trap 'sh -c "$child" &' USR2; sleep 120 & echo $$; wait; wait`

// startUnlistedProcess requires spawnerScript.
func (j frozenJob) startUnlistedProcess() int {
	j.t.Helper()
	require.NoError(j.t, syscall.Kill(j.processIDs[0], syscall.SIGUSR2))
	return readProcessIDs(j.commandProcess)[0]
}

func TestManyDescendantsDieWithBothProcesses(t *testing.T) {
	var limit syscall.Rlimit
	if require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); limit.Max < 2048 {
		t.Skipf("the descriptor limit is %d, expected at least 2048", limit.Max)
	}
	job := startFrozenJob(t, `for index in $(seq 420); do sleep 120 & ids="$ids $!"; done; echo $ids`)
	job.killBothProcesses()
	celltest.WaitUntil(t, func() error { return checkExited(job.processIDs) })
}

func TestUnlistedProcessInAGroupOfTheCommandDiesWithBothProcesses(t *testing.T) {
	job := startFrozenJob(t, `setsid sh -c "$0" &`, spawnerScript)
	processID := job.startUnlistedProcess()
	job.killBothProcesses()
	celltest.WaitUntil(t, func() error { return checkExited([]int{processID}) })
}

func TestUnlistedProcessInTheGroupOfTheCallerDiesWithBothProcesses(t *testing.T) {
	job := startFrozenJob(t, `sh -c "$0" &`, spawnerScript)
	processID := job.startUnlistedProcess()
	job.killBothProcesses()
	celltest.WaitUntil(t, func() error { return checkExited(append(job.processIDs, job.supervisorID)) })
	knownissue.ExpectFailure(t, "known-18 (unlisted process)", syscall.Kill(processID, syscall.SIGUSR2) != nil)
	require.Equal(t, "running", job.readLine())
	require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
}

func TestDescendantsBeyondTheDescriptorLimitDieWithBothProcesses(t *testing.T) {
	// The limit leaves the supervisor 16 pipes. The last process answers SIGUSR2.
	requireWrapper(t, "prlimit", "--nofile=64")
	job := startFrozenJob(t, `prlimit --pid $PPID --nofile=64; for index in $(seq 20); do sleep 120 & done
		sh -c 'trap "echo running" USR2; echo $$; for index in $(seq 1200); do sleep 0.1; done' &`)
	job.killBothProcesses()
	celltest.WaitUntil(t, func() error { return checkExited([]int{job.supervisorID}) })
	_ = syscall.Kill(job.processIDs[0], syscall.SIGUSR2) // It fails if the process has exited.
	line, _ := job.stdout.ReadString('\n')               // So does this.
	knownissue.ExpectFailure(t, "known-18 (descriptor limit)", line != "running\n")
	require.NoError(t, syscall.Kill(-job.Process.Pid, syscall.SIGKILL))
}
