package languages

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const groupPath = "/journals"

// fleet is a group whose workers append "NUMBER SEQUENCER" lines to one journal for each shard. A handler
// counts the lines only when it starts, so two handlers of one shard would write a number twice.
type fleet struct {
	t              *testing.T
	cell           *celltest.Cell
	operator       *client.Client
	stateDirectory string
}

func (f *fleet) getJournalPath(index int) string {
	return filepath.Join(f.stateDirectory, fmt.Sprintf("%d.log", index))
}

func (f *fleet) appendRecords(ctx context.Context, shard shards.Shard) {
	previousRecords, _ := os.ReadFile(f.getJournalPath(shard.Index)) // The first owner creates the journal.
	journal, err := os.OpenFile(f.getJournalPath(shard.Index), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if !assert.NoError(f.t, err) {
		return
	}
	defer journal.Close()
	firstNumber := bytes.Count(previousRecords, []byte("\n")) + 1
	for number := firstNumber; clock.Sleep(ctx, 20*time.Millisecond) == nil; number++ {
		fmt.Fprintln(journal, number, uint64(shard.Sequencer))
	}
}

func (f *fleet) startProcess(program string, arguments ...string) *exec.Cmd {
	f.t.Helper()
	process := newWorkerCommand(f.t, f.cell, program, append(arguments, f.stateDirectory)...)
	require.NoError(f.t, process.Start())
	f.t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it, unless it has exited.
	return process
}

// waitForOwners waits until each worker has its number of shards, and has written a record to each.
func (f *fleet) waitForOwners(expectedCounts map[string]int) {
	f.t.Helper()
	celltest.WaitUntil(f.t, func() error {
		actualCounts := map[string]int{}
		for owner, err := range f.operator.ListShards(celltest.NewContext(f.t), groupPath) {
			require.NoError(f.t, err)
			journal, _ := os.ReadFile(f.getJournalPath(owner.Index))
			if !bytes.HasSuffix(journal, fmt.Appendln(nil, uint64(owner.Sequencer))) {
				return fmt.Errorf("worker %s has written no record of shard %d", owner.WorkerName, owner.Index)
			}
			actualCounts[owner.WorkerName]++
		}
		if !maps.Equal(expectedCounts, actualCounts) {
			return fmt.Errorf("the workers own %v shards, expected %v", actualCounts, expectedCounts)
		}
		return nil
	})
}

func (f *fleet) requireOneOwnerAtATime(index int) {
	f.t.Helper()
	journal, err := os.ReadFile(f.getJournalPath(index))
	require.NoError(f.t, err)
	var number, sequencer uint64
	for line := range strings.Lines(string(journal)) {
		previousNumber, previousSequencer := number, sequencer
		_, err := fmt.Sscanln(line, &number, &sequencer)
		require.NoError(f.t, err)
		require.True(f.t, number == previousNumber+1 && sequencer >= previousSequencer,
			"in shard %d, record %q follows record %d of sequencer %d", index, line, previousNumber, previousSequencer)
	}
}

func TestGoPythonAndNodeWorkersShareAGroupThroughFailovers(t *testing.T) {
	if testing.Short() {
		t.Skip("the test mostly drives other processes")
	}
	node, python := celltest.FindProgram(t, "node"), celltest.FindProgram(t, "python3")
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	f := &fleet{t, cell, celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()}), t.TempDir()}
	require.NoError(t, f.operator.CreateGroup(celltest.NewContext(t), groupPath, 12, client.WithStartDelay(0),
		client.WithRebalanceDelay(0)))
	goWorker, err := shards.Join(celltest.NewContext(t), f.operator, shards.Config{Path: groupPath, Name: "go"},
		f.appendRecords)
	require.NoError(t, err)
	defer func() { assert.NoError(t, goWorker.Drain(celltest.NewContext(t))) }()
	pythonWorker := f.startProcess(python, "-B", "../../clients/python/tests/journal_worker.py", groupPath)
	nodeWorker := f.startProcess(celltest.GetBinary(t), "shards", "run", groupPath, "--name=node", "--weight=2", "--",
		node, "../../examples/node-worker/worker.js")
	cell.RestartPrimary()
	f.waitForOwners(map[string]int{"go": 3, "python": 3, "node": 6})

	const finalShardCount = 24
	require.NoError(t, f.operator.ResizeGroup(celltest.NewContext(t), groupPath, finalShardCount))
	require.NoError(t, f.operator.CordonWorker(celltest.NewContext(t), groupPath, "go"))
	cell.RestartPrimary()
	f.waitForOwners(map[string]int{"python": 8, "node": 16})

	require.NoError(t, f.operator.UncordonWorker(celltest.NewContext(t), groupPath, "go"))
	require.NoError(t, nodeWorker.Process.Signal(syscall.SIGTERM))
	cell.RestartPrimary()
	f.waitForOwners(map[string]int{"go": 12, "python": 12})
	require.NoError(t, nodeWorker.Wait())

	require.NoError(t, pythonWorker.Process.Signal(syscall.SIGTERM))
	cell.RestartPrimary()
	f.waitForOwners(map[string]int{"go": finalShardCount})
	require.NoError(t, pythonWorker.Wait())

	require.NoError(t, goWorker.Drain(celltest.NewContext(t)))
	for index := range finalShardCount {
		f.requireOneOwnerAtATime(index)
	}
}
