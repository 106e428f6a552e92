package workload

import (
	"fmt"
	"time"
)

// Operation is one instruction from the runner to a Host. Exactly one field is set.
//
// A task takes Prepare, Start, Join and Close, in this order. The runner waits for every Host to
// complete one of them before it sends the next.
type Operation struct {
	Prepare  *Prepare       `json:"prepare,omitempty"`
	Start    *Start         `json:"start,omitempty"`
	Join     *Join          `json:"join,omitempty"`
	Close    *Close         `json:"close,omitempty"`
	Fault    *Fault         `json:"fault,omitempty"`
	Preload  *Preload       `json:"preload,omitempty"`
	Audit    *Audit         `json:"audit,omitempty"`
	Progress *ProgressQuery `json:"progress,omitempty"`

	GroupChange *GroupChange `json:"group_change,omitempty"`
	Burst       *Burst       `json:"burst,omitempty"`
}

// Replica holds the addresses at which workers reach one replica.
type Replica struct {
	Name          string `json:"name"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address,omitempty"`
}

// Environment describes the run.
type Environment struct {
	Replicas []Replica `json:"replicas"`
	Seed     uint64    `json:"seed"`
	// Prefix is the directory of all files and locks of the run, such as "/drill".
	Prefix string `json:"prefix"`
	// PreloadedFileCount is the total of all preloadfiles steps so far, a current one included.
	PreloadedFileCount int `json:"preloaded_file_count"`
}

// Slice selects the workers or files whose index modulo Count is Index.
type Slice struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// selectIndexes returns the slice's indexes below total.
func (s Slice) selectIndexes(total int) []int {
	var indexes []int
	for index := s.Index; index < total; index += s.Count {
		indexes = append(indexes, index)
	}
	return indexes
}

func (s Slice) validate() error {
	if s.Index < 0 || s.Index >= s.Count {
		return fmt.Errorf("slice index %d is not between 0 and %d", s.Index, s.Count-1)
	}
	return nil
}

// Prepare connects the slice's workers and creates their sessions, locks and watches.
type Prepare struct {
	// TaskID is unique in the run.
	TaskID      uint32      `json:"task_id"`
	Task        Task        `json:"task"`
	Slice       Slice       `json:"slice"`
	Environment Environment `json:"environment"`
	// PinnedReplica, if set, is the only replica that the workers use.
	PinnedReplica *Replica `json:"pinned_replica,omitempty"`
}

// Start begins the load of a prepared task and returns at once.
type Start struct {
	TaskID uint32 `json:"task_id"`
	// At is a reading of clock.Now on the Host's machine. 0 means now.
	At time.Duration `json:"at"`
}

// Join waits for the end of a finite task, or ends any other, and then for its operations in flight.
type Join struct {
	TaskID uint32 `json:"task_id"`
	// Interrupt also ends a finite task now.
	Interrupt bool `json:"interrupt,omitempty"`
}

// Close ends the sessions and connections of a task.
type Close struct {
	TaskID uint32 `json:"task_id"`
}

// FaultKind selects what a Fault does to a worker.
type FaultKind string

// Worker faults.
const (
	// FaultCrash drops the worker's connections and abandons its sessions.
	FaultCrash FaultKind = "crash"
	// FaultPause suspends the worker's operations and network I/O for Fault.Duration.
	FaultPause FaultKind = "pause"
	// FaultDisconnect closes the worker's connections and refuses its dials for Fault.Duration.
	FaultDisconnect FaultKind = "disconnect"
)

// AllWorkers as Fault.Count selects every worker of the Host.
const AllWorkers = -1

// Fault injects a fault into up to Count randomly selected workers of the Host and returns at once.
type Fault struct {
	Kind     FaultKind     `json:"kind"`
	Count    int           `json:"count"`
	Duration time.Duration `json:"duration,omitempty"`
}

// GroupChange changes the group of every shards task. A field that is 0 changes nothing.
type GroupChange struct {
	ShardCount int `json:"shard_count,omitempty"`
	// CrashCount is the number of workers, of all slices together, that crash and are not replaced.
	CrashCount int `json:"crash_count,omitempty"`
	// ReplacementDuration is the time over which all workers are replaced in the background. Unless
	// StopsFirst is set, a worker drains after its replacement has joined.
	ReplacementDuration time.Duration `json:"replacement_duration,omitempty"`
	StopsFirst          bool          `json:"stops_first,omitempty"`
	// MisbehavingCount is the number of workers that crash, and are replaced by misbehaving ones from then on.
	MisbehavingCount int `json:"misbehaving_count,omitempty"`
	// FailingShardCount makes the shards below that index fail on every worker.
	FailingShardCount int  `json:"failing_shard_count,omitempty"`
	SkewsCosts        bool `json:"skews_costs,omitempty"`
	// CordonsZone cordons the first of the workers' zones.
	CordonsZone bool `json:"cordons_zone,omitempty"`
	// RouterCount is the number of routers, of all slices together, that start to load and follow the shard table.
	RouterCount int `json:"router_count,omitempty"`
	// AwaitsConvergence waits until every shard is served and every worker has its share.
	AwaitsConvergence bool `json:"awaits_convergence,omitempty"`
	// ConvergenceTimeout, unless 0, replaces the default limit of that wait.
	ConvergenceTimeout time.Duration `json:"convergence_timeout,omitempty"`
}

// Burst makes all workers of every fleet task act at once, and returns when they have finished.
type Burst struct {
	Kind BurstKind `json:"kind"`
}

// Preload creates the slice's share of the files from FirstIndex to Environment.PreloadedFileCount.
type Preload struct {
	Environment Environment `json:"environment"`
	Slice       Slice       `json:"slice"`
	FirstIndex  int         `json:"first_index,omitempty"`
}

// Audit reads the final state of the slice's share of the files and locks, after all tasks were closed.
type Audit struct {
	Environment Environment `json:"environment"`
	Slice       Slice       `json:"slice"`
}

// ProgressQuery only returns a Result.
type ProgressQuery struct{}

// Result is the reply to every Operation. Its counts cover the lifetime of the Host.
type Result struct {
	// AffectedWorkerCount is the number of workers that a Fault selected.
	AffectedWorkerCount int `json:"affected_worker_count,omitempty"`
	// ClosedLoopIterationCount is the number of consecutive iterations of the task of a Join.
	ClosedLoopIterationCount int64 `json:"closed_loop_iteration_count,omitempty"`
	// UnservedShardCount, summed over all slices, counts the shards without a running handler after a GroupChange.
	UnservedShardCount int `json:"unserved_shard_count,omitempty"`
	// LiveWorkerCount is the number of workers that a Fault can select.
	LiveWorkerCount int   `json:"live_worker_count"`
	CompletedCount  int64 `json:"completed_count"`
	FailedCount     int64 `json:"failed_count"`
	InFlightCount   int64 `json:"in_flight_count"`
	// PreloadedFileCount is the number of files that every Preload has created so far.
	PreloadedFileCount int64 `json:"preloaded_file_count"`
}
