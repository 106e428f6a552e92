package workload

import (
	"encoding/binary"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testTaskID = 1

// fixture is three hosts on one memoryDriver, with one history.
type fixture struct {
	t           *testing.T
	driver      *memoryDriver
	hosts       []*Host
	environment Environment
	historyPath string
	writer      *history.Writer
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{t: t, driver: newMemoryDriver(), environment: Environment{Seed: 7, Prefix: "/drill"}}
	f.historyPath = filepath.Join(t.TempDir(), "history")
	var err error
	f.writer, err = history.Create(f.historyPath)
	require.NoError(t, err)
	for range 3 {
		f.hosts = append(f.hosts, NewHost(HostConfig{Driver: f.driver, History: f.writer}))
	}
	t.Cleanup(f.closeHosts)
	return f
}

func (f *fixture) closeHosts() {
	for _, host := range f.hosts {
		host.Close()
	}
	require.NoError(f.t, f.writer.Close())
}

// broadcastOperation returns the sums of the hosts' results.
func (f *fixture) broadcastOperation(newOperation func(Slice) Operation) (total Result) {
	for index, host := range f.hosts {
		result, err := host.Execute(f.t.Context(), newOperation(Slice{index, len(f.hosts)}))
		require.NoError(f.t, err)
		total.AffectedWorkerCount += result.AffectedWorkerCount
		total.LiveWorkerCount += result.LiveWorkerCount
		total.InFlightCount += result.InFlightCount
		total.FailedCount += result.FailedCount
		total.PreloadedFileCount += result.PreloadedFileCount
	}
	return total
}

func (f *fixture) send(operation Operation) Result {
	return f.broadcastOperation(func(Slice) Operation { return operation })
}

func splitArguments(text string) map[string]string {
	arguments := map[string]string{}
	for field := range strings.FieldsSeq(text) {
		key, value, _ := strings.Cut(field, "=")
		arguments[key] = value
	}
	return arguments
}

func (f *fixture) prepareTask(name string, workerCount int, arguments string) {
	task, err := ParseTask(name, workerCount, splitArguments(arguments), true)
	require.NoError(f.t, err)
	f.broadcastOperation(func(slice Slice) Operation {
		return Operation{Prepare: &Prepare{TaskID: testTaskID, Task: task, Slice: slice, Environment: f.environment}}
	})
}

func (f *fixture) startTask() { f.send(Operation{Start: &Start{TaskID: testTaskID, At: clock.Now()}}) }

// finishTask returns the records by kind.
func (f *fixture) finishTask() map[history.Kind][]history.Record {
	require.Zero(f.t, f.send(Operation{Join: &Join{TaskID: testTaskID}}).InFlightCount)
	require.Zero(f.t, f.send(Operation{Close: &Close{TaskID: testTaskID}}).LiveWorkerCount)
	f.closeHosts()
	records := map[history.Kind][]history.Record{}
	require.NoError(f.t, history.ReadFile(f.historyPath, func(record *history.Record) error {
		records[record.Kind] = append(records[record.Kind], *record)
		return nil
	}))
	return records
}

func countCompletedByClass(t *testing.T, measurements []history.Record) map[history.Class]int {
	t.Helper()
	counts := map[history.Class]int{}
	for _, record := range measurements {
		require.Equal(t, history.OutcomeCompleted, record.Outcome)
		require.LessOrEqual(t, record.Intended, record.Sent)
		require.LessOrEqual(t, record.Sent, record.Completed)
		counts[record.Class]++
	}
	return counts
}

func TestDispatchIsProportionalToTheReferenceLoad(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskDispatch, 600, "duration=2000 load=5 crash_interval=0")
	f.driver.inspectState(func() {
		require.Equal(t, 4000, f.driver.sessionCount)
		require.Equal(t, 600, f.driver.watchCount)
		require.Len(t, f.driver.queues, 2000)
		for path, claims := range f.driver.queues {
			require.Len(t, claims, 2, path)
		}
		f.driver.acquireCount, f.driver.queuedCount = 0, 0
	})
	f.startTask()
	counts := countCompletedByClass(t, f.finishTask()[history.KindMeasurement])

	// A tenth of the workers at five times their rates for 2 s is one second of the full load.
	require.InEpsilon(t, 15_000, counts[history.ClassRead], 0.03)
	require.InEpsilon(t, 1_500, counts[history.ClassWrite], 0.08)
	require.InEpsilon(t, 4_000, counts[history.ClassLock], 0.08)
	require.Equal(t, counts[history.ClassLock], 2*f.driver.acquireCount)
	// A contender that runs late on a busy machine finds the lock free, so only the upper bound is exact.
	require.Positive(t, f.driver.queuedCount)
	require.Less(t, f.driver.queuedCount, f.driver.acquireCount*13/100)
	require.Empty(t, f.driver.queues)
	for _, writeCount := range f.driver.writeCounts {
		require.Equal(t, 1, writeCount)
	}
}

func TestDispatchScalesSessionsAndClientsSeparately(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskDispatch, 10, "sessions=200 client_per_session=true")
	const setupClientCount = 2
	require.Equal(t, 200, f.driver.sessionCount)
	require.Equal(t, 200+setupClientCount, f.driver.clientCount)
	require.Equal(t, 10, f.driver.watchCount)
}

func TestDispatchReplacesCrashedWorkers(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskDispatch, 30, "duration=500 crash_interval=100")
	f.startTask()
	require.Zero(t, f.send(Operation{Join: &Join{TaskID: testTaskID}}).FailedCount)
	require.Eventually(t, func() (isRestored bool) {
		f.driver.inspectState(func() { isRestored = f.driver.watchCount == 35 })
		return isRestored && f.send(Operation{Progress: &ProgressQuery{}}).LiveWorkerCount == 30
	}, time.Minute, 10*time.Millisecond)
	f.driver.inspectState(func() {
		require.Len(t, f.driver.queues, 100)
		for path, claims := range f.driver.queues {
			require.Len(t, claims, 2, path)
		}
	})
	require.Len(t, f.finishTask()[history.KindWorkerCrash], 5)
}

func TestIterationCountsAreExact(t *testing.T) {
	for name, expected := range map[string]map[history.Class]int{
		TaskCreateFile: {history.ClassWrite: 40, history.ClassRead: 40},
		TaskOverwrite:  {history.ClassWrite: 40},
		TaskRead:       {history.ClassRead: 40},
		TaskLock:       {history.ClassLock: 80},
		TaskCounter:    {history.ClassLock: 80, history.ClassWrite: 40, history.ClassRead: 40},
	} {
		for _, arguments := range []string{"count=5", "count=5 rate=2000"} {
			t.Run(name+" "+arguments, func(t *testing.T) {
				f := newFixture(t)
				f.prepareTask(name, 8, arguments)
				f.startTask()
				require.Equal(t, expected, countCompletedByClass(t, f.finishTask()[history.KindMeasurement]))
			})
		}
	}
}

func TestCounterLosesNoIncrement(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskCounter, 7, "count=20 keys=1")
	f.startTask()
	f.finishTask()
	require.EqualValues(t, 140, binary.BigEndian.Uint64(f.driver.files["/drill/tasks/1/counters/0"][minFileBytes:]))
}

func TestUnboundedTaskRunsOneIterationOfEachWorker(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskOverwrite, 2, "rate=0.0001")
	f.startTask()
	require.Len(t, f.finishTask()[history.KindMeasurement], 2)
}

func TestArrivalsContinueDuringAnOutage(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskOverwrite, 3, "duration=300 rate=1000")
	endOutage := f.driver.startOutage()
	f.startTask()
	require.Eventually(t, func() bool {
		return f.send(Operation{Progress: &ProgressQuery{}}).InFlightCount >= 200
	}, time.Minute, 10*time.Millisecond)
	outageEnd := clock.Now()
	endOutage()
	delayedCount := 0
	for _, record := range f.finishTask()[history.KindMeasurement] {
		if record.Intended < outageEnd && record.Completed > outageEnd {
			delayedCount++
		}
	}
	require.GreaterOrEqual(t, delayedCount, 200)
}

func TestDrainTimeoutRecordsUnfinishedOperations(t *testing.T) {
	for _, arguments := range []string{"duration=100 warmup=99 rate=500", "count=3"} {
		f := newFixture(t)
		f.prepareTask(TaskLock, 4, arguments+" drain=50")
		f.driver.startOutage()
		f.startTask()
		measurements := f.finishTask()[history.KindMeasurement]
		require.GreaterOrEqual(t, len(measurements), 4)
		for _, record := range measurements {
			require.Equal(t, history.OutcomeUnfinished, record.Outcome)
		}
	}
}

func TestCloseWithoutJoinRecordsUnfinishedOperations(t *testing.T) {
	const workerCount = 600
	f := newFixture(t)
	f.prepareTask(TaskCreateFile, workerCount, "count=1")
	f.driver.startOutage()
	f.startTask()
	require.Eventually(t, func() bool {
		return f.send(Operation{Progress: &ProgressQuery{}}).InFlightCount == workerCount
	}, time.Minute, time.Millisecond)
	f.send(Operation{Close: &Close{TaskID: testTaskID}})
	f.closeHosts()
	countByOutcome := map[history.Outcome]int{}
	require.NoError(t, history.ReadFile(f.historyPath, func(record *history.Record) error {
		countByOutcome[record.Outcome]++
		return nil
	}))
	require.Equal(t, map[history.Outcome]int{history.OutcomeUnfinished: workerCount}, countByOutcome)
}

func TestWorkerFaults(t *testing.T) {
	f := newFixture(t)
	f.prepareTask(TaskRead, 9, "count=1")
	result := f.send(Operation{Fault: &Fault{Kind: FaultCrash, Count: 1}})
	require.Equal(t, Result{AffectedWorkerCount: 3, LiveWorkerCount: 6}, result)
	f.send(Operation{Fault: &Fault{Kind: FaultDisconnect, Count: AllWorkers}})
	pauseEnd := clock.Now() + 200*time.Millisecond
	f.send(Operation{Fault: &Fault{Kind: FaultPause, Count: AllWorkers, Duration: 200 * time.Millisecond}})
	f.startTask()
	records := f.finishTask()
	require.Len(t, records[history.KindWorkerCrash], 3)
	require.Len(t, records[history.KindWorkerPause], 6)
	require.Len(t, records[history.KindMeasurement], 6)
	for _, record := range records[history.KindMeasurement] {
		require.GreaterOrEqual(t, record.Completed, pauseEnd)
	}
}

func TestPreloadsCreateEachFileOnce(t *testing.T) {
	f := newFixture(t)
	for _, fileCount := range []int{2500, 4100} {
		firstIndex := f.environment.PreloadedFileCount
		f.environment.PreloadedFileCount = fileCount
		result := f.broadcastOperation(func(slice Slice) Operation {
			return Operation{Preload: &Preload{Environment: f.environment, Slice: slice, FirstIndex: firstIndex}}
		})
		require.EqualValues(t, fileCount, result.PreloadedFileCount)
	}
	require.Len(t, f.driver.writeCounts, 4100)
	for index := range 4100 {
		require.NotNil(t, f.driver.files[formatDatasetPath("/drill", index)])
	}
}
