package workload

import "time"

// The reference load: task dispatch at full size. Counts and rates are proportional to the worker count.
const (
	fullWorkerCount   = 6000
	fullSessionCount  = 40_000
	fullCrashInterval = time.Second
)
