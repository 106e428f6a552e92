//go:build linux || darwin

package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

func readSystemClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(systemClockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", systemClockID, err))
	}
	return time.Duration(reading.Nano())
}
