package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readSystemClock does not use unix.ClockGettime, which announces a blocking call to the Go runtime and so wakes its
// monitor thread; see journal/decisions/large-fleet-generator.md.
func readSystemClock() time.Duration {
	var reading unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0)
	if errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return time.Duration(reading.Nano())
}
