package history

import "time"

// Counter is an index of Counters. The values are part of the format of run.json.
type Counter int

// Times are in milliseconds, and CPU times are summed over cores.
const (
	UserTime Counter = iota
	// KernelTime includes interrupts on a machine, but not in a process.
	KernelTime
	StealTime
	IdleTime
	// CoreWaitTime is the time for which threads were runnable but had no core. That of a machine covers its
	// members and workers.
	CoreWaitTime
	ReceivedBytes
	SentBytes
	ReceivedPackets
	SentPackets
	DroppedPackets
	Retransmissions
	// SendQueueTime is the time that packets spent in the queue of a network interface, summed over the packets.
	SendQueueTime
	DiskBusyTime
	DiskOperations
	// DiskWaitTime is the duration of the disk's operations, summed over the operations.
	DiskWaitTime
	DiskWrittenBytes
	// MemoryStallTime is the time for which at least one thread waited for memory.
	MemoryStallTime
	// StoppedTime is the time for which the step slownode stopped a process.
	StoppedTime
	counterLimit
)

// Counters holds one value for each Counter.
type Counters [counterLimit]int64

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	for counter, value := range other {
		c[counter] += value
	}
}

// UsageSample is what was used from the previous sample of its series until Time.
type UsageSample struct {
	Time     time.Duration `json:"time_ns"`
	Counters Counters      `json:"counters"`
}

// WorkersProcessName names the series that sums the worker processes of a machine.
const WorkersProcessName = "workers"

// UsageSeries describes a machine, a member across its restarts, or the worker processes of a machine.
// A member has network counters only if it has its own network namespace.
type UsageSeries struct {
	Name string `json:"name"`
	// CoreCount is the number of cores that it may use at once.
	CoreCount int `json:"core_count"`
	// The first of Samples only marks the start.
	Samples []UsageSample `json:"samples"`
}

// Machine is what the runner recorded about one agent's machine.
type Machine struct {
	UsageSeries
	Processes []UsageSeries `json:"processes"`
	Phases    []PhaseSpan   `json:"phases,omitempty"`
}

// PhaseSpan is the time in which the worker processes of one machine executed a phase.
type PhaseSpan struct {
	Name string `json:"name"`
	// Key distinguishes the phases of one name, and is equal on all machines.
	Key   int           `json:"key"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// IsUnfinished says that the phase failed or was interrupted at End.
	IsUnfinished bool `json:"unfinished,omitempty"`
}
