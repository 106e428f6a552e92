package sim

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed   = flag.Uint64("sim.first", 1, "first seed of TestSeeds and TestTreeSeeds")
	seedCount   = flag.Uint64("sim.count", 300, "number of seeds of each of them; a tenth of it with -short")
	workerCount = flag.Int("sim.workers", runtime.GOMAXPROCS(0), "number of seeds that run in parallel")
	isTraced    = flag.Bool("sim.trace", false, "run only the seed -sim.first, and print every step")
)

// maxReportsPerCheck limits the failures of one check that are printed in full.
const maxReportsPerCheck = 3

func TestMain(m *testing.M) {
	debug.SetGCPercent(1600) // The live heap is a few megabytes, so the default would collect constantly.
	os.Exit(m.Run())
}

// runSeeds passes the result of each seed to record, one at a time, until record returns false.
func runSeeds(count uint64, run func(seed uint64, trace io.Writer) Result, record func(seed uint64, result Result) bool) {
	if *isTraced {
		trace := bufio.NewWriter(os.Stdout)
		result := run(*firstSeed, trace)
		_ = trace.Flush() // The reader of the trace may have closed the pipe.
		record(*firstSeed, result)
		return
	}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range *workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= count; number = startedCount.Add(1) {
				seed := *firstSeed + number - 1
				result := run(seed, nil)
				mutex.Lock()
				if !record(seed, result) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestSeeds(t *testing.T)     { requireSeedsPass(t, RunSeed) }
func TestTreeSeeds(t *testing.T) { requireSeedsPass(t, RunTreeSeed) }

func requireSeedsPass(t *testing.T, run func(seed uint64, trace io.Writer) Result) {
	t.Helper()
	count := *seedCount
	if testing.Short() {
		count /= 10
	}
	seedCountByState, totalByState, failedSeedsByCheck := map[string]int{}, map[string]int{}, map[string][]uint64{}
	runSeeds(count, run, func(seed uint64, result Result) bool {
		for name, occurrenceCount := range result.Coverage {
			seedCountByState[name]++
			totalByState[name] += occurrenceCount
		}
		if violation := result.Violation; violation != nil {
			failedSeedsByCheck[violation.Check] = append(failedSeedsByCheck[violation.Check], seed)
			if len(failedSeedsByCheck[violation.Check]) <= maxReportsPerCheck {
				t.Errorf("seed %d: %v", seed, violation)
			}
		}
		return true
	})
	var report strings.Builder
	for _, name := range slices.Sorted(maps.Keys(totalByState)) {
		fmt.Fprintf(&report, "\n%8d seeds %10d times  %s", seedCountByState[name], totalByState[name], name)
	}
	t.Logf("coverage of %d seeds from %d:%s", count, *firstSeed, &report)
	for check, seeds := range failedSeedsByCheck {
		t.Errorf("%s: %d seeds failed, first %v; replay one with -run %s -sim.trace -sim.first SEED",
			check, len(seeds), seeds[:min(len(seeds), 20)], t.Name())
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(10) {
		expected := RunSeed(seed, nil)
		require.Equal(t, expected, RunSeed(seed, nil), "seed %d", seed)
		require.Equal(t, RunTreeSeed(seed, nil), RunTreeSeed(seed, nil), "seed %d with gateways", seed)
	}
	require.Equal(t, RunSeed(1, nil), RunSeed(1, io.Discard), "tracing changed the run")
}
