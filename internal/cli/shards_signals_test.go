package cli

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestSecondSignalReachesTheCommandAfterOneToTheGroup(t *testing.T) {
	_, runner := startGroup(t, 1)
	worker := runner.startWorker(`trap '' TERM; exec 5<&0; cat <&5 >&4 & trap 'echo terminated >&4' TERM; echo ready >&4; while :; do wait; done`,
		"--lease=1m", "--release-timeout=10m")
	require.Contains(t, []string{worker.readLine(), worker.readLine()}, "ready")
	celltest.WaitUntil(t, func() error { return checkHasChild(worker.Process.Pid, "cat") })
	require.NoError(t, syscall.Kill(-worker.Process.Pid, syscall.SIGTERM))
	require.Contains(t, []string{worker.readLine(), worker.readLine()}, "terminated")
	require.NoError(t, worker.Process.Signal(syscall.SIGTERM))
	require.Equal(t, "terminated", worker.readLine())
}

func TestCompleteHandoverSucceedsAfterAnEarlierDeadline(t *testing.T) {
	job := newShardJob(newTestInvocation(t.Context()), celltest.Timeout, celltest.Timeout)
	result := &supervisor.Result{MissedDeadline: true}
	require.Equal(t, exitLockLost, reportError(job.ctx, job.command, job.convertResult(result, nil)))
	job.isDraining = true
	require.Equal(t, exitSuccess, reportError(job.ctx, job.command, job.convertResult(result, nil)))
	job.owned[0] = new(handlerCall)
	require.Equal(t, exitLockLost, reportError(job.ctx, job.command, job.convertResult(result, nil)))
}
