package memory

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// The start of the heap gets huge pages: a quarter of the memory, up to maxHugeHeapBytes.
const (
	hugeHeapMemoryDivisor = 4
	maxHugeHeapBytes      = 2 << 30
)

// RequestHugePages lets the heap use transparent huge pages where the kernel grants them only on request. In a virtual
// machine they halve the cost of a cache miss, but a page fault can take milliseconds: see
// journal/decisions/log-cost.md.
//
// The runtime has no such option. It keeps the addresses of a freed allocation mapped and prefers them to new ones, so
// the advice for one large allocation outlasts it. That allocation is never touched, and uses no memory.
func RequestHugePages() {
	sizeBytes := min(ReadLimitBytes()/hugeHeapMemoryDivisor, maxHugeHeapBytes)
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	debug.FreeOSMemory()
}
