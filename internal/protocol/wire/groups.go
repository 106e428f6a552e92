package wire

import (
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Limits of shard groups.
const (
	MaxShardCount = 1_000_000
	// MaxGroupPathBytes leaves room for the suffixes of GetShardPath and GetWorkerPath.
	MaxGroupPathBytes = MaxPathBytes - 32
	MaxWorkerWeight   = 10_000
	// MaxShardsPerCommand bounds ReleaseShards and ReportPreparations.
	MaxShardsPerCommand = 256
	// MaxAssignmentsPerCommand bounds AssignShards, and thus what the planner achieves in the latency of one write.
	MaxAssignmentsPerCommand = 2048
	MaxGroupDelayMs          = 3_600_000
	MaxShardCost             = 1_000_000
	MaxCostsPerCommand       = 1024
	MaxLabelsPerWorker       = 16
	MaxLabelBytes            = 128
)

// ShardsDirectory follows a group's path. Its children are the locks of the shards.
const ShardsDirectory = "/shards"

// GetShardPath returns the lock of a shard of the group at groupPath.
func GetShardPath(groupPath string, index uint32) string {
	return groupPath + ShardsDirectory + "/" + strconv.FormatUint(uint64(index), 10)
}

// GetWorkerPath returns the path of the events of a worker of the group at groupPath.
func GetWorkerPath(groupPath string, sessionID uint64) string {
	return string(AppendWorkerPath(nil, groupPath, sessionID))
}

// AppendWorkerPath appends the result of GetWorkerPath to buffer.
func AppendWorkerPath(buffer []byte, groupPath string, sessionID uint64) []byte {
	return strconv.AppendUint(append(append(buffer, groupPath...), "/workers/"...), sessionID, 10)
}

// FormatLabels returns labels in the form KEY=VALUE, in order of key.
func FormatLabels(labels map[string]string) ([]string, *Error) {
	var formatted []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if strings.Contains(key, "=") {
			return nil, newInvalidError("the label key %q contains \"=\"", key)
		}
		formatted = append(formatted, key+"="+labels[key])
	}
	return formatted, nil
}

// ParseLabels is the inverse of FormatLabels. Its result is not nil.
func ParseLabels(formatted []string) map[string]string {
	labels := make(map[string]string, len(formatted))
	for _, label := range formatted {
		key, value, _ := strings.Cut(label, "=")
		labels[key] = value
	}
	return labels
}

// IsMoveReason reports whether the cause is a reason for the move of a shard.
func (x Event_Cause) IsMoveReason() bool { return Event_SHARD_UNOWNED <= x && x <= Event_GROUP_RESIZED }

// IsUnserved reports whether a shard in this state counts in GroupInfo.UnservedCount.
func (x ShardOwner_State) IsUnserved() bool {
	return x != ShardOwner_SERVED && x != ShardOwner_DISABLED
}

// usesFormat4Groups reports whether r is a mutation of a shard group that state format 3 does not have.
func (r *Request) usesFormat4Groups() bool {
	hasPrepareTimeout := func(settings *GroupSettings) bool { return settings.GetPrepareTimeoutMs() != 0 }
	switch o := r.GetOperation().(type) {
	case *Request_ChangeGroup:
		change := o.ChangeGroup
		return change.Action >= ChangeGroup_DISABLE || change.Label != "" || hasPrepareTimeout(change.Settings)
	case *Request_JoinGroup:
		// Format 3 ignores prepares and host, so that a worker can join while the cell is being upgraded.
		join := o.JoinGroup
		return len(join.Labels) > 0 || hasPrepareTimeout(join.Settings)
	case *Request_AssignShards:
		return slices.ContainsFunc(o.AssignShards.Assignments, func(assignment *ShardAssignment) bool {
			return assignment.Action != ShardAssignment_MOVE || assignment.Reason != Event_REQUESTED
		})
	default:
		return r.GetReportPreparations() != nil
	}
}
