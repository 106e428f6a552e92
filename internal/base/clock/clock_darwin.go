package clock

import "golang.org/x/sys/unix"

// On macOS this clock advances during system sleep, unlike CLOCK_UPTIME_RAW; see clock_gettime(3).
const systemClockID = unix.CLOCK_MONOTONIC_RAW
