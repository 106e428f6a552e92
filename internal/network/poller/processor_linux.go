package poller

import (
	"runtime"
	"sync/atomic"
	"time"
)

// When a goroutine blocks in a system call, the runtime's monitor thread takes its processor, and then polls every
// 20 µs for a millisecond. A loop that blocks a thousand times a second keeps the monitor at that rate, which costs
// up to a sixth of a core on a virtual machine. A short wait therefore keeps its processor. The runtime's preemption
// signal still interrupts it, so it delays no garbage collection.
const (
	maxTimeoutWithProcessor = 10 * time.Millisecond
	// One in processorsPerWaiter processors may be kept.
	processorsPerWaiter = 4
)

// keptProcessorCount counts the waits of this process that keep their processor.
var keptProcessorCount atomic.Int64

// tryKeepProcessor reports whether a wait for timeout may keep its processor. If so, releaseProcessor follows the wait.
func tryKeepProcessor(timeout time.Duration) bool {
	if timeout > maxTimeoutWithProcessor {
		return false
	}
	count := keptProcessorCount.Load()
	return count < int64(runtime.GOMAXPROCS(0)/processorsPerWaiter) && keptProcessorCount.CompareAndSwap(count, count+1)
}

func releaseProcessor() { keptProcessorCount.Add(-1) }
