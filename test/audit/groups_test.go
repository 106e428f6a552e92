package audit

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	groupLease = 3 * time.Second
	// restoreGrantDelay is how long a restored cell grants no lock.
	restoreGrantDelay = 2 * time.Minute
)

var phaseCountFlag = flag.Int("audit.phases", 0, "number of 15 s phases of faults in a long audit of shard groups, with a restore after the second")

func TestShardGroups(t *testing.T) {
	directory := *recheckFlag
	if directory == "" {
		directory = createOutputDirectory(t)
		startGroupFixture(startFixture(t, directory, *seedFlag), *phaseCountFlag > 0).recordGroupHistory(*phaseCountFlag)
	}
	history, err := readHistory(directory)
	require.NoError(t, err)
	reportViolations(t, checkGroupHistory(history))
	counts := countRecords(history)
	t.Logf("%d records: %v", len(history), counts)
	require.Positive(t, min(counts[kindShardHold], counts[kindShardTable]))
}

type groupFixture struct {
	*faultInjector
	operator       *client.Client
	operatorRandom *rand.Rand
	slots          []*groupSlot
	// firstRevision precedes the events that have not been recorded.
	firstRevision uint64
}

func startGroupFixture(base *fixture, isLongRun bool) *groupFixture {
	t, seed := base.t, *seedFlag
	f := &groupFixture{
		faultInjector:  &faultInjector{fixture: base, random: rand.New(rand.NewPCG(seed, 0))},
		operator:       celltest.ConnectClient(t, base.cell.Endpoints()...),
		operatorRandom: rand.New(rand.NewPCG(0, seed)),
	}
	f.firstRevision = f.readRevision()
	require.NoError(t, f.operator.CreateGroup(celltest.NewContext(t), groupPath, maxShardCount,
		client.WithStartDelay(100*time.Millisecond), client.WithRebalanceDelay(100*time.Millisecond), client.WithMaxConcurrentMoves(8)))
	interfaces := []string{interfaceGo, interfacePython, interfaceCommand}
	if isLongRun {
		interfaces = slices.Repeat(interfaces, 2)
	}
	for index, name := range interfaces {
		slot := &groupSlot{
			f.newWorkerSlot(index, seed), celltest.GetBinary(t), celltest.FindProgram(t, "python3"),
			[]string{"replace", "lose replies", "partition", "crash", "pause"},
		}
		slot.config.GroupInterface, slot.config.Lease = name, groupLease
		require.NoError(t, slot.startProcess())
		t.Cleanup(func() { require.NoError(t, slot.process.Kill()) })
		f.slots = append(f.slots, slot)
	}
	return f
}

func (f *groupFixture) recordGroupHistory(phaseCount int) {
	f.waitUntilServed()
	if phaseCount == 0 {
		f.runPhase(4 * time.Second)
	}
	backupPath := filepath.Join(f.directory, "backup")
	for index := range phaseCount {
		switch f.runPhase(15 * time.Second); index {
		case 0:
			f.runCommand("backup", "save", backupPath, "--endpoints", strings.Join(f.cell.Endpoints(), ","))
		case 1:
			f.restoreCell(backupPath)
		}
	}
	f.recordGroupEvents()
}

func (f *groupFixture) readRevision() uint64 {
	return f.sendToReplica(f.cell.Replicas[0], kindList, request{Path: "/"}).Revision
}

func (f *groupFixture) runCommand(arguments ...string) {
	output, err := exec.CommandContext(celltest.NewContext(f.t), celltest.GetBinary(f.t), arguments...).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
}

// runPhase lets replicas and workers fail while an operator changes the group, and then requires its recovery.
func (f *groupFixture) runPhase(duration time.Duration) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var actors errgroup.Group
	repeatStep := func(step func(context.Context) error) {
		actors.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = step(ctx)
			}
			return err
		})
	}
	for _, slot := range f.slots {
		repeatStep(slot.injectGroupFault)
	}
	repeatStep(func(ctx context.Context) error {
		sleepUntilDone(ctx, drawDuration(f.operatorRandom, pickElement(f.operatorRandom, maxStopDelay, 5*maxStopDelay)))
		return f.changeGroup(context.WithoutCancel(ctx))
	})
	f.injectFaults(duration)
	f.waitUntilHealthy()
	cancel()
	require.NoError(f.t, actors.Wait())
	f.waitUntilServed()
}

func (f *groupFixture) waitUntilServed() {
	start := time.Now()
	celltest.WaitUntil(f.t, func() error {
		time.Sleep(maxStopDelay) // Each check reads the whole history.
		for _, slot := range f.slots {
			require.NoError(f.t, slot.restartIfExited())
		}
		table, err := f.readSettledTable()
		if err != nil {
			return err
		}
		return f.checkWorkersFollow(table)
	})
	f.t.Logf("every shard was served after %v", time.Since(start).Round(time.Millisecond))
}

// readSettledTable fails unless exactly the running processes are workers, and own all shards as the cordons and pins require.
func (f *groupFixture) readSettledTable() (shardTable, error) {
	ctx := celltest.NewContext(f.t)
	group, err := f.operator.GetGroup(ctx, groupPath)
	require.NoError(f.t, err)
	table := shardTable{group.ShardCount, map[int]shardOwner{}}
	isSettled := len(group.Workers) == len(f.slots)
	for _, slot := range f.slots {
		isSettled = isSettled && slices.ContainsFunc(group.Workers, func(w client.WorkerInfo) bool { return string(w.Value) == slot.config.Name })
	}
	for owner, err := range f.operator.ListShards(ctx, groupPath) {
		require.NoError(f.t, err)
		table.Owners[owner.Index] = shardOwner{owner.WorkerName, string(owner.Value), uint64(owner.Sequencer)}
		pinnedName := group.Pins[owner.Index]
		isSettled = isSettled && owner.Index < group.ShardCount && !owner.IsRevoked && !slices.Contains(group.CordonedNames, owner.WorkerName) &&
			(pinnedName == "" || pinnedName == owner.WorkerName || slices.Contains(group.CordonedNames, pinnedName))
	}
	if !isSettled || len(table.Owners) != group.ShardCount {
		return table, fmt.Errorf("group %+v has the owners %v", group, table.Owners)
	}
	return table, nil
}

// checkWorkersFollow requires a running handler for each shard of expected, and that every router shows it.
func (f *groupFixture) checkWorkersFollow(expected shardTable) error {
	history, err := readHistory(f.directory)
	require.NoError(f.t, err)
	isServed, tables := map[uint64]bool{}, map[string]shardTable{}
	for _, r := range history {
		if isServed[r.Sequencer] = r.End == 0; r.Table != nil {
			tables[r.Worker] = *r.Table
		}
	}
	for index, owner := range expected.Owners {
		if !isServed[owner.Sequencer] {
			return fmt.Errorf("owner %v does not serve shard %d", owner, index)
		}
	}
	for _, slot := range f.slots {
		if actual := tables[slot.config.Name]; slot.config.GroupInterface != interfaceCommand && !expected.isEqual(actual) {
			return fmt.Errorf("router %s shows %v, expected %v", slot.config.Name, actual, expected)
		}
	}
	return nil
}

func (f *groupFixture) setWorkerDelay(delay time.Duration) {
	for _, slot := range f.slots {
		f.network.setTwoWayDelay([]string{slot.name}, getNames(f.cell.Replicas), delay)
	}
}

// emitGroupChange causes an event that has the shard count.
func (f *groupFixture) emitGroupChange() {
	require.NoError(f.t, f.operator.UncordonWorker(celltest.NewContext(f.t), groupPath, "absent"))
}

// recordGroupEvents first disconnects the workers, so that they learn of no later event.
func (f *groupFixture) recordGroupEvents() {
	f.setWorkerDelay(blockedDelay)
	minRevision := f.readRevision() + 1
	f.emitGroupChange()
	f.recorder.recordCall(kindEventLog, request{Path: groupPath, WatchesLocks: true, AfterRevision: f.firstRevision},
		func(r *record) { f.readEvents(f.cell.Replicas[0], r, minRevision) })
}

// restoreCell follows docs/operations/backups.md while the workers run.
func (f *groupFixture) restoreCell(backupPath string) {
	f.recordGroupEvents()
	f.restartReplicas(f.cell.Replicas, func() {
		for _, replica := range f.cell.Replicas {
			f.network.resetConnections(replica.Name)
			f.eraseDisk(replica)
			f.runCommand("backup", "restore", backupPath, "--data-dir", replica.DataDirectory)
		}
	})
	require.NoError(f.t, f.cell.Initialize(celltest.NewContext(f.t)))
	f.waitUntilHealthy()
	f.operator, f.firstRevision = celltest.ConnectClient(f.t, f.cell.Endpoints()...), f.readRevision()
	f.emitGroupChange()
	f.setWorkerDelay(0)
	time.Sleep(restoreGrantDelay)
	f.waitUntilServed()
}
