// Package memory describes and configures the memory of the process.
package memory

import (
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// ReadLimitBytes returns the least of the machine's memory, the limit of the process's cgroup and GOMEMLIMIT.
var ReadLimitBytes = sync.OnceValue(func() int64 {
	machineBytes, _ := memlimit.FromSystem() // It is 0 after an error.
	memoryBytes := min(int64(machineBytes), debug.SetMemoryLimit(-1))
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		return int64(min(uint64(memoryBytes), cgroupBytes))
	}
	return memoryBytes
})
