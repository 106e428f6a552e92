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
