package memory

import (
	"os"
	"runtime/debug"
	"slices"

	"github.com/prometheus/procfs"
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

// MapProgramWithHugePages moves the program's code and constants to huge pages of the page cache, which saves TLB
// misses. It takes tens of milliseconds in the first process that runs the file, and makes no later page fault slower.
// It has no effect before Linux 6.1, or if the file system has no huge pages. See journal/decisions/gateway-cpu.md.
func MapProgramWithHugePages() {
	for _, mapping := range listReadOnlyProgramMappings() {
		sizeBytes := mapping.EndAddr - mapping.StartAddr
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, mapping.StartAddr, sizeBytes, unix.MADV_COLLAPSE)
	}
}

// listReadOnlyProgramMappings returns nil if /proc is unreadable.
func listReadOnlyProgramMappings() []*procfs.ProcMap {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	path, _ := os.Executable()
	mappings, _ := process.ProcMaps()
	return slices.DeleteFunc(mappings, func(m *procfs.ProcMap) bool {
		return m.Inode == 0 || m.Pathname != path || m.Perms.Write
	})
}
