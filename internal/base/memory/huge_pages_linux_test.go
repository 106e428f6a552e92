package memory

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) []string {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	var start, end uintptr
	for line := range strings.Lines(string(mappings)) {
		if flags, isFlagLine := strings.CutPrefix(line, "VmFlags:"); isFlagLine && start <= address && address < end {
			return strings.Fields(flags)
		}
		if first, _, _ := strings.Cut(line, " "); strings.Contains(first, "-") {
			_, err := fmt.Sscanf(first, "%x-%x", &start, &end)
			require.NoError(t, err)
		}
	}
	return nil
}

// It fails if a version of the runtime maps freed addresses again, which would end the advice.
func TestLaterAllocationsMayUseHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	RequestHugePages()
	allocation := make([]byte, 32<<20)
	require.Contains(t, readMappingFlags(t, uintptr(unsafe.Pointer(&allocation[len(allocation)-1]))), "hg")
	runtime.KeepAlive(allocation)
}
