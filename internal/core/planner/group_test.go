package planner_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func getLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestShrunkGroupFreesTheMemoryOfItsFormerSize(t *testing.T) {
	initialBytes := getLiveHeapBytes()
	f := newFleet(t, "shard_count:200000")
	w := f.join("")
	f.settle()
	require.Greater(t, getLiveHeapBytes()-initialBytes, int64(20<<20))
	f.changeGroup("CONFIGURE settings{shard_count:1}")
	f.runFor(settleTime)
	require.Less(t, getLiveHeapBytes()-initialBytes, int64(10<<20))
	f.requireBalance(w)
}

// A new primary copies every shard. A slice that grew by append allocated the copy five times over, and the garbage
// collector then stalled consensus.
func TestFirstPlanAllocatesLittleMoreThanItKeeps(t *testing.T) {
	f := newFleet(t, "shard_count:200000")
	f.join("")
	initialBytes := getLiveHeapBytes()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.planner.Plan(f.machine)
	runtime.ReadMemStats(&after)
	keptBytes := getLiveHeapBytes() - initialBytes
	require.Greater(t, keptBytes, int64(20<<20))
	require.Less(t, int64(after.TotalAlloc-before.TotalAlloc), keptBytes*3/2)
	runtime.KeepAlive(f)
}
