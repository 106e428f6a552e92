package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// readSystemClock reads a clock that advances during system sleep, unlike CLOCK_UPTIME_RAW; see clock_gettime(3).
func readSystemClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_MONOTONIC_RAW): %v", err))
	}
	return time.Duration(reading.Nano())
}
