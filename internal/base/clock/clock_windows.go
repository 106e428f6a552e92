package clock

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

const interruptTimeUnit = 100 * time.Nanosecond

var queryInterruptTimePrecise = windows.NewLazySystemDLL("api-ms-win-core-realtime-l1-1-1.dll").NewProc("QueryInterruptTimePrecise")

// readSystemClock returns the interrupt time, which includes sleep and hibernation, unlike the unbiased one.
func readSystemClock() time.Duration {
	var unitCount uint64
	_, _, _ = syscall.SyscallN(queryInterruptTimePrecise.Addr(), uintptr(unsafe.Pointer(&unitCount))) // Its return type is void.
	return time.Duration(unitCount) * interruptTimeUnit
}
