package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseTaskFillsInDefaults(t *testing.T) {
	task, err := ParseTask("Dispatch", 6000, nil, false)
	require.NoError(t, err)
	require.Equal(t, Task{
		Name: TaskDispatch, WorkerCount: 6000, Duration: 10 * time.Second, DrainTimeout: time.Minute,
		Protocol: ProtocolNative, SessionCount: 40_000, RateScale: 1, CrashInterval: time.Second,
	}, task)

	task, err = ParseTask(TaskCreateFile, 15, splitArguments("Protocol=HTTP"), false)
	require.NoError(t, err)
	require.Equal(t, 1, task.IterationCount)
	require.Zero(t, task.Rate)
	require.Equal(t, ProtocolHTTP, task.Protocol)

	task, err = ParseTask(TaskCreateFile, 15, nil, true)
	require.NoError(t, err)
	require.False(t, task.IsFinite())
	require.InDelta(t, 75, task.Rate, 0)
}

func TestParseTaskNamesTheCauseOfAnError(t *testing.T) {
	for _, test := range []struct {
		name        string
		workerCount int
		arguments   string
		expected    string
	}{
		{"write", 1, "", `unknown task "write"`},
		{TaskRead, 0, "", "worker count 0"},
		{TaskRead, 1, "sessions=4", `no option "sessions"`},
		{TaskRead, 1, "rate=NaN", `rate="NaN": expected a number`},
		{TaskRead, 1, "duration=5sec", `duration="5sec": expected between 1 and`},
		{TaskRead, 1, "duration=5 count=5", "mutually exclusive"},
		{TaskRead, 1, "duration=5000 warmup=5s", "not shorter"},
		{TaskOverwrite, 1, "size=262145", "between 16 and 262144"},
		{TaskLock, 1, "protocol=grpc", "expected native or http"},
		{TaskDispatch, 10, "sessions=9", "need at least 10"},
		{TaskShards, 10, "protocol=http", "requires protocol=native"},
	} {
		_, err := ParseTask(test.name, test.workerCount, splitArguments(test.arguments), false)
		require.ErrorContains(t, err, test.expected)
	}
}
