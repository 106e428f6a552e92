package mixedfleet

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

const (
	groupPath               = "/dispatch"
	shardCount, workerCount = 60, 6
)

var (
	previousWorker = flag.String("previous-worker", "", "./worker, built at a release")
	currentWorker  = flag.String("current-worker", "", "./worker, built from the current source")
)

// fleet is a set of worker processes that append to one log, which thus has their lines in real-time order.
type fleet struct {
	t         *testing.T
	observer  *client.Client
	arguments []string
	log       *os.File
}

func (f *fleet) startWorker(binary string) (stop func()) {
	command := exec.Command(binary, f.arguments...) //nolint:noctx // The end of its input stops it.
	command.Stdout, command.Stderr = f.log, f.t.Output()
	input, err := command.StdinPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	stop = sync.OnceFunc(func() {
		assert.NoError(f.t, input.Close())
		assert.NoError(f.t, command.Wait())
	})
	f.t.Cleanup(stop)
	return stop
}

// checkLog fails the test if two handlers of a shard have overlapped, and returns an error if a shard has none now.
func (f *fleet) checkLog() error {
	content, err := os.ReadFile(f.log.Name())
	require.NoError(f.t, err)
	running, newestSequencers := map[int]bool{}, map[int]uint64{}
	for line := range strings.Lines(string(content)) {
		var action string
		var index int
		var sequencer uint64
		if _, err := fmt.Sscan(line, &action, &index, &sequencer); err != nil || !strings.HasSuffix(line, "\n") {
			return fmt.Errorf("incomplete line %q", line)
		}
		require.Equal(f.t, action == "stop", running[index], "shard %d has two owners at %q", index, line)
		require.GreaterOrEqual(f.t, sequencer, newestSequencers[index])
		if running[index], newestSequencers[index] = true, sequencer; action == "stop" {
			delete(running, index)
		}
	}
	if len(running) != shardCount {
		return fmt.Errorf("only the shards %v have a handler", slices.Sorted(maps.Keys(running)))
	}
	return nil
}

func (f *fleet) waitForGroup(isExpected func(client.Group) bool) {
	celltest.WaitUntil(f.t, func() error {
		group, err := f.observer.GetGroup(celltest.NewContext(f.t), groupPath)
		if err == nil && !isExpected(group) {
			err = fmt.Errorf("the group is %+v", group)
		}
		return err
	})
}

// logHandovers reports how long the lock history shows shards without a holder after startRevision.
func (f *fleet) logHandovers(startRevision client.Revision) {
	handoverCount, gapCount, longestGap := 0, 0, time.Duration(0)
	for index := range shardCount {
		page, err := f.observer.GetLockHistory(celltest.NewContext(f.t), shards.LockPath(groupPath, index), client.PageOptions{})
		require.NoError(f.t, err)
		for pair := range slices.Chunk(page.Entries, 2) {
			if grant, release := pair[0], pair[len(pair)-1]; release.Revision > startRevision {
				if handoverCount++; grant.Revision != release.Revision {
					gapCount, longestGap = gapCount+1, max(longestGap, grant.Time.Sub(release.Time))
				}
			}
		}
	}
	f.t.Logf("%d handovers; %d left the shard without a holder, for at most %v", handoverCount, gapCount, longestGap)
}

func TestWorkersAreReplacedOneAtATime(t *testing.T) {
	if *previousWorker == "" || *currentWorker == "" {
		t.Skip("run.sh builds the workers that this test needs")
	}
	for _, maxShards := range []int{0, 12} {
		for _, stopsFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("max_shards=%d,stops_first=%t", maxShards, stopsFirst), func(t *testing.T) { replaceWorkers(t, maxShards, stopsFirst) })
		}
	}
}

func replaceWorkers(t *testing.T, maxShards int, stopsFirst bool) {
	t.Helper()
	cell := celltest.Start(t, celltest.Options{})
	log, err := os.OpenFile(filepath.Join(t.TempDir(), "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	f := &fleet{t: t, log: log, observer: celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})}
	f.arguments = append([]string{"-group", groupPath, "-shards", strconv.Itoa(shardCount), "-max-shards", strconv.Itoa(maxShards)}, cell.Endpoints()...)
	var previous []func()
	for range workerCount {
		previous = append(previous, f.startWorker(*previousWorker))
	}
	var startRevision client.Revision
	celltest.WaitUntil(t, func() error {
		page, err := f.observer.ListLocks(celltest.NewContext(t), groupPath+"/shards", client.PageOptions{})
		countBySession := map[client.SessionID]int{}
		for _, lock := range page.Entries {
			countBySession[lock.Holders[0].SessionID]++
		}
		if startRevision = page.Revision; len(countBySession) < workerCount || slices.Min(slices.Collect(maps.Values(countBySession))) < shardCount/workerCount {
			return fmt.Errorf("the previous workers hold %v (error: %w)", countBySession, err)
		}
		return f.checkLog()
	})

	for replacedCount, stop := range previous {
		if stopsFirst {
			stop()
			celltest.WaitUntil(t, f.checkLog)
		}
		f.startWorker(*currentWorker)
		f.waitForGroup(func(group client.Group) bool { return group.WorkerCount > replacedCount })
		if replacedCount%2 == 1 {
			cell.RestartPrimary()
		}
		stop()
		celltest.WaitUntil(t, f.checkLog)
	}
	f.waitForGroup(func(group client.Group) bool {
		return !slices.ContainsFunc(group.Workers, func(w client.WorkerInfo) bool { return w.ShardCount != shardCount/workerCount })
	})
	celltest.WaitUntil(t, f.checkLog)
	f.logHandovers(startRevision)
}
