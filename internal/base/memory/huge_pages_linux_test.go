package memory

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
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

func TestProgramMappingsHaveOnlyCodeAndConstants(t *testing.T) {
	MapProgramWithHugePages()
	isListed := func(address uintptr) bool {
		return slices.ContainsFunc(listReadOnlyProgramMappings(), func(m *procfs.ProcMap) bool {
			return m.StartAddr <= address && address < m.EndAddr
		})
	}
	require.True(t, isListed(reflect.ValueOf(RequestHugePages).Pointer()), "code")
	require.True(t, isListed(uintptr(unsafe.Pointer(unsafe.StringData("constant")))), "constant")
	require.False(t, isListed(uintptr(unsafe.Pointer(&ReadLimitBytes))), "variable")
}
