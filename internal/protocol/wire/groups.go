package wire

import "strconv"

// Limits of shard groups.
const (
	MaxShardCount = 1_000_000
	// MaxGroupPathBytes leaves room for the suffixes of GetShardPath and GetWorkerPath.
	MaxGroupPathBytes = MaxPathBytes - 32
	MaxWorkerWeight   = 10_000
	// MaxShardsPerCommand bounds ReleaseShards.
	MaxShardsPerCommand = 256
	// MaxAssignmentsPerCommand bounds AssignShards, and thus what the planner achieves in the latency of one write.
	MaxAssignmentsPerCommand = 1024
	MaxGroupDelayMs          = 3_600_000
)

// ShardsDirectory follows a group's path. Its children are the locks of the shards.
const ShardsDirectory = "/shards"

// GetShardPath returns the lock of a shard of the group at groupPath.
func GetShardPath(groupPath string, index uint32) string {
	return groupPath + ShardsDirectory + "/" + strconv.FormatUint(uint64(index), 10)
}

// GetWorkerPath returns the path of the events of a worker of the group at groupPath.
func GetWorkerPath(groupPath string, sessionID uint64) string {
	return groupPath + "/workers/" + strconv.FormatUint(sessionID, 10)
}
