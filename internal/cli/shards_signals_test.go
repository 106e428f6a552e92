package cli

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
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

func TestCommandThatSurvivedADeadlineKeepsItsExitCode(t *testing.T) {
	const deadline, releaseTimeout, failure = time.Hour, time.Minute, syscall.WaitStatus(3 << 8)
	for name, test := range map[string]struct {
		survivedFor  time.Duration
		status       syscall.WaitStatus
		expectedCode int
	}{
		"failure without a new grant": {-time.Second, failure, exitLockLost},
		"failure after a new grant":   {time.Second, failure, 3},
		"slow shutdown":               {time.Second, 0, exitLockLost},
		"slow shutdown of a shell":    {time.Second, 143 << 8, exitLockLost},
		"SIGKILL of the deadline":     {time.Second, syscall.WaitStatus(syscall.SIGKILL), exitLockLost},
		"later success":               {releaseTimeout, 0, exitSuccess},
		"later SIGKILL":               {releaseTimeout, syscall.WaitStatus(syscall.SIGKILL), 137},
	} {
		job := newShardJob(newTestInvocation(t.Context()), celltest.Timeout, releaseTimeout)
		job.owned[0], job.lastOwnedAt = new(handlerCall), deadline+test.survivedFor
		result := &supervisor.Result{Status: test.status, MissedDeadline: true, MissedDeadlineAt: deadline}
		require.Equal(t, test.expectedCode, reportError(job.ctx, job.command, job.convertResult(result, nil)), name)
	}
}

func TestRefusedFailureReportKeepsNoShardFromTheCommand(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		connection, network := clienttest.StartCell(t).Connect(client.Config{})
		network.SetFilter(func(message clienttest.Message) bool {
			isReport := message.IsRequest() && message.Request.GetReportShardFailure() != nil
			if isReport {
				message.ReplyWithError(wire.Code_OVERLOADED)
			}
			return !isReport
		})
		job := newShardJob(newTestInvocation(t.Context()), celltest.Timeout, celltest.Timeout)
		defer close(job.exited)
		_, err := shards.Join(t.Context(), connection, shards.Config{Path: "/g", ShardCount: 1, Logger: slog.New(slog.DiscardHandler)}, job.serveShard)
		require.NoError(t, err)
		call := <-job.started
		call.failure = errors.New("no database")
		close(call.finished)
		select {
		case <-job.started:
		case <-time.After(2 * failureRetryDelay):
			require.Fail(t, "the shard was not offered again")
		}
	})
}
