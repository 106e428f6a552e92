package languages

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	counterGroup    = "/counters"
	shardsPerWorker = 4
	// pauseDuration makes every library leave a silent member, and is well within the lease of 12 s.
	pauseDuration = 4 * time.Second
	servingFormat = "serving shard %d with sequencer %d\n"
	stoppedFormat = "stopped shard %d\n"
)

// mixedFleet is a group of the counting workers in examples, and of equivalent Go workers. All append the start and
// the end of each handler to one log, whose order is therefore that of real time.
type mixedFleet struct {
	t           *testing.T
	cell        *celltest.Cell
	workerFiles pki.Files
	operator    *client.Client
	log         *os.File
	processes   map[string]*exec.Cmd
}

func (f *mixedFleet) newClient() *client.Client {
	credentials, err := client.LoadCredentials(f.workerFiles.CA, f.workerFiles.Certificate, f.workerFiles.Key)
	require.NoError(f.t, err)
	return celltest.NewClient(f.t, client.Config{Endpoints: f.cell.Endpoints(), Credentials: credentials})
}

func (f *mixedFleet) startProcess(language string, index int, program string, arguments ...string) {
	process := newWorkerCommand(f.t, f.cell, program, arguments...)
	process.Env = append(append(process.Env, formatTLSVariables("LOCKCELL", f.workerFiles)...),
		fmt.Sprint("LOCKCELL_WORKER_INDEX=", index),
		"PYTHONUNBUFFERED=") // Each line of the log must be one write.
	process.Stdout = f.log
	require.NoError(f.t, process.Start())
	f.t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it, unless it has exited.
	f.processes[fmt.Sprintf("%s-%d", language, index)] = process
}

func (f *mixedFleet) startGoWorker(index int) *shards.Worker {
	owner := f.newClient()
	config := shards.Config{Path: counterGroup, Name: fmt.Sprint("go-", index)}
	worker, err := shards.Join(celltest.NewContext(f.t), owner, config, func(ctx context.Context, shard shards.Shard) {
		fmt.Fprintf(f.log, servingFormat, shard.Index, shard.Sequencer)
		defer fmt.Fprintf(f.log, stoppedFormat, shard.Index)
		for clock.Sleep(ctx, 200*time.Millisecond) == nil {
			content := fmt.Appendf(nil, "0 %d", shard.Sequencer)
			// waitUntilServed requires that a write succeeds.
			_, _ = owner.Put(ctx, formatCounterPath(shard.Index), content, shard.Fence())
		}
	})
	require.NoError(f.t, err)
	return worker
}

func formatCounterPath(index int) string { return fmt.Sprintf("%s-state/%d", counterGroup, index) }

// listSessions returns the session of each worker by its name.
func (f *mixedFleet) listSessions() map[string]client.SessionID {
	group, err := f.operator.GetGroup(celltest.NewContext(f.t), counterGroup)
	require.NoError(f.t, err)
	sessions := map[string]client.SessionID{}
	for _, worker := range group.Workers {
		sessions[worker.Name] = worker.SessionID
	}
	return sessions
}

// waitUntilServed waits until exactly workerCount workers own all shards, and have written to each during the call.
func (f *mixedFleet) waitUntilServed(workerCount int) (indexesByWorker map[string][]int) {
	f.t.Helper()
	ctx := celltest.NewContext(f.t)
	var marker client.FileInfo
	celltest.WaitUntil(f.t, func() (err error) {
		marker, err = f.operator.Put(ctx, "/marker", nil)
		return err
	})
	celltest.WaitUntil(f.t, func() error {
		indexesByWorker = map[string][]int{}
		for owner, err := range f.operator.ListShards(ctx, counterGroup) {
			require.NoError(f.t, err)
			file, err := f.operator.Get(ctx, formatCounterPath(owner.Index))
			if err != nil {
				return err
			}
			isCurrent := strings.HasSuffix(string(file.Content), fmt.Sprint(" ", uint64(owner.Sequencer)))
			if file.ModifyRevision < marker.ModifyRevision || !isCurrent {
				return fmt.Errorf("worker %s has not written to shard %d", owner.WorkerName, owner.Index)
			}
			indexesByWorker[owner.WorkerName] = append(indexesByWorker[owner.WorkerName], owner.Index)
		}
		group, err := f.operator.GetGroup(ctx, counterGroup)
		require.NoError(f.t, err)
		counts := []int{group.ShardCount / workerCount}
		for _, indexes := range indexesByWorker {
			counts = append(counts, len(indexes))
		}
		isBalanced := len(indexesByWorker) == workerCount && slices.Max(counts) <= slices.Min(counts)+1
		if !isBalanced || group.UnownedCount+group.MovingCount+group.PreparingCount > 0 {
			return fmt.Errorf("the owners are %v, expected %d with equal shares", indexesByWorker, workerCount)
		}
		return nil
	})
	return indexesByWorker
}

// killWorker records the end of the worker's handlers, which it cannot do itself.
func (f *mixedFleet) killWorker(name string, indexes []int) {
	require.NoError(f.t, f.processes[name].Process.Kill())
	require.Error(f.t, f.processes[name].Wait())
	delete(f.processes, name)
	for _, index := range indexes {
		fmt.Fprintf(f.log, stoppedFormat, index)
	}
}

func (f *mixedFleet) signalProcesses(signal syscall.Signal) {
	for _, process := range f.processes {
		require.NoError(f.t, process.Process.Signal(signal))
	}
}

func (f *mixedFleet) pauseMember(member *localcell.Replica) {
	require.NoError(f.t, member.Pause())
	time.Sleep(pauseDuration)
	require.NoError(f.t, member.Resume())
}

func (f *mixedFleet) listFaults() []func() {
	first, second := f.cell.Gateways[0], f.cell.Gateways[1]
	return []func(){
		f.cell.RestartPrimary,
		func() { f.pauseMember(first) },
		func() { celltest.KillReplicas(f.t, second) },
		func() { f.pauseMember(f.cell.WaitForPrimary()) },
		func() { celltest.StartReplicas(f.t, second) },
		func() { f.cell.ReplaceAuthority(f.workerFiles) },
		func() {
			f.signalProcesses(syscall.SIGSTOP)
			time.Sleep(pauseDuration / 2)
			f.signalProcesses(syscall.SIGCONT)
		},
	}
}

// requireOneOwnerAtATime returns the number of calls of handlers.
func (f *mixedFleet) requireOneOwnerAtATime() (callCount int) {
	log, err := os.ReadFile(f.log.Name())
	require.NoError(f.t, err)
	isRunning, lastSequencers := map[int]bool{}, map[int]uint64{}
	for line := range strings.Lines(string(log)) {
		var index int
		var sequencer uint64
		if _, err := fmt.Sscanf(line, servingFormat, &index, &sequencer); err == nil {
			require.False(f.t, isRunning[index], "%q precedes the end of the previous handler in:\n%s", line, log)
			require.GreaterOrEqual(f.t, sequencer, lastSequencers[index], line)
			isRunning[index], lastSequencers[index] = true, sequencer
			callCount++
		} else if _, err := fmt.Sscanf(line, stoppedFormat, &index); err == nil {
			isRunning[index] = false
		}
	}
	require.NotContains(f.t, slices.Collect(maps.Values(isRunning)), true, "a handler has not ended in:\n%s", log)
	return callCount
}

func startMixedFleet(t *testing.T) *mixedFleet {
	t.Helper()
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true, TLS: true})
	for range 2 {
		_, err := cell.StartGateway(celltest.NewContext(t), localcell.Addresses{}, "--role=gateway")
		require.NoError(t, err)
	}
	cell.WaitUntilHealthy()
	log, err := os.OpenFile(filepath.Join(t.TempDir(), "handlers.log"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, log.Close()) })
	f := &mixedFleet{t: t, cell: cell, log: log, processes: map[string]*exec.Cmd{}}
	f.workerFiles = cell.Authority.Issue("worker", pki.RoleOperator)
	f.operator = f.newClient()
	return f
}

func TestJavaAsyncioAndGoFleetHasNoDoubleOwnerAndLosesNoSession(t *testing.T) {
	if testing.Short() {
		t.Skip("the test mostly drives other processes")
	}
	celltest.BuildJavaClient(t)
	python, f := celltest.FindProgram(t, "python3"), startMixedFleet(t)
	workersPerLanguage, roundCount := celltest.SelectSize(1, 5), celltest.SelectSize(1, 3)
	workerCount := 3 * workersPerLanguage
	shardCount := shardsPerWorker * workerCount
	require.NoError(t, f.operator.CreateGroup(celltest.NewContext(t), counterGroup, shardCount,
		client.WithStartDelay(0), client.WithRebalanceDelay(0)))
	arguments := []string{counterGroup, fmt.Sprint(shardCount)}
	pythonArguments := append([]string{"-B", "../../examples/asyncio-worker/worker.py"}, arguments...)
	var goWorkers []*shards.Worker
	for index := range workersPerLanguage {
		f.startProcess("java", index, "../../examples/java-worker/run", arguments...)
		f.startProcess("asyncio", index, python, pythonArguments...)
		goWorkers = append(goWorkers, f.startGoWorker(index))
	}
	f.startProcess("asyncio", workersPerLanguage, python, pythonArguments...)
	victim := fmt.Sprint("asyncio-", workersPerLanguage)
	indexesByWorker := f.waitUntilServed(workerCount + 1)
	expectedSessions := f.listSessions()
	delete(expectedSessions, victim)
	f.killWorker(victim, indexesByWorker[victim])

	// Each fault begins while the shards of another worker are moving.
	names := slices.Sorted(maps.Keys(expectedSessions))
	for index, injectFault := range slices.Repeat(f.listFaults(), roundCount) {
		name := names[index*workersPerLanguage%workerCount]
		require.NoError(t, f.operator.CordonWorker(celltest.NewContext(t), counterGroup, name))
		injectFault()
		require.NoError(t, f.operator.UncordonWorker(celltest.NewContext(t), counterGroup, name))
	}
	f.waitUntilServed(workerCount)
	require.Equal(t, expectedSessions, f.listSessions())

	f.signalProcesses(syscall.SIGTERM)
	for _, worker := range goWorkers {
		require.NoError(t, worker.Drain(celltest.NewContext(t)))
	}
	for name, process := range f.processes {
		_ = process.Wait() // The JVM reports the signal in its exit status.
		require.Contains(t, []int{0, 128 + int(syscall.SIGTERM)}, process.ProcessState.ExitCode(), name)
	}
	require.Empty(t, f.listSessions())
	callCount := f.requireOneOwnerAtATime()
	t.Logf("%d workers made %d calls of handlers for %d shards", workerCount+1, callCount, shardCount)
	require.Greater(t, callCount, 2*shardCount, "too few shards have moved")
}
