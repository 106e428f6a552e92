// Package clock reads the clock on which all leases are measured, and provides retry delays.
package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// MaxDriftPercent bounds the rate error of any machine's clock. Safety assumes nothing else about time.
const MaxDriftPercent = 1

// Now returns CLOCK_BOOTTIME, which never steps and keeps running while the process is stopped or
// the machine is suspended.
func Now() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading); err != nil {
		panic(fmt.Sprintf("read CLOCK_BOOTTIME: %v", err))
	}
	return time.Duration(reading.Nano())
}

// SubtractDriftMargin returns how long the holder of a lease may rely on it, when the holder's clock
// is as slow and the grantor's as fast as MaxDriftPercent allows.
func SubtractDriftMargin(lease time.Duration) time.Duration {
	return lease - lease*2*MaxDriftPercent/100
}
