// Package clock reads the clock on which all leases are measured, and provides retry delays.
package clock

import "time"

// MaxDriftPercent bounds the rate error of any machine's clock. Safety assumes nothing else about time.
const MaxDriftPercent = 1

// Now reads a clock that never steps and keeps running while the process is stopped or the machine is
// suspended, which Go's monotonic clock does not promise.
func Now() time.Duration { return readSystemClock() }

// SubtractDriftMargin returns how long the holder of a lease may rely on it, when the holder's clock
// is as slow and the grantor's as fast as MaxDriftPercent allows.
func SubtractDriftMargin(lease time.Duration) time.Duration {
	return lease - lease*2*MaxDriftPercent/100
}
