package clock

import "golang.org/x/sys/unix"

const systemClockID = unix.CLOCK_BOOTTIME
