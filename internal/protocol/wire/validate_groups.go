package wire

import (
	"cmp"
	"strings"
)

func validateGroupMutation(r *Request) *Error {
	if o := r.GetChangeGroup(); o != nil {
		return o.validate()
	}
	if o := r.GetJoinGroup(); o != nil {
		return cmp.Or(rejectUnknownFields("join_group", o.unknownFields), validateWorker(o.Path, o.SessionId),
			validateText("worker name", o.Name, MaxNameBytes), requireAtMost("weight", uint64(o.Weight), MaxWorkerWeight),
			requireSizeAtMost("the worker's value size in bytes", len(o.Value), MaxLockValueBytes), o.Settings.validate(),
			validateText("host", o.Host, MaxNameBytes), ValidateLabels(o.Labels...))
	}
	if o := r.GetLeaveGroup(); o != nil {
		return cmp.Or(rejectUnknownFields("leave_group", o.unknownFields), validateWorker(o.Path, o.SessionId))
	}
	if o := r.GetReleaseShards(); o != nil {
		return cmp.Or(rejectUnknownFields("release_shards", o.unknownFields), validateWorker(o.Path, o.SessionId),
			validateShardBatch("grants", o.Grants, MaxShardsPerCommand, (*ShardGrant).validate))
	}
	if o := r.GetReportShardFailure(); o != nil {
		return cmp.Or(rejectUnknownFields("report_shard_failure", o.unknownFields), validateWorker(o.Path, o.SessionId),
			validateShardIndex(o.Index), requireNonzero("sequencer", o.Sequencer), validateText("message", o.Message, MaxNameBytes))
	}
	if o := r.GetReportPreparations(); o != nil {
		return cmp.Or(rejectUnknownFields("report_preparations", o.unknownFields), validateWorker(o.Path, o.SessionId),
			validateShardBatch("preparations", o.Preparations, MaxShardsPerCommand, (*ShardPreparation).validate))
	}
	if o := r.GetAssignShards(); o != nil {
		return cmp.Or(rejectUnknownFields("assign_shards", o.unknownFields), validateGroupPath(o.Path),
			validateShardBatch("assignments", o.Assignments, MaxAssignmentsPerCommand, (*ShardAssignment).validate))
	}
	return newMissingArgumentsError()
}

func validateGroupRead(r *Request) *Error {
	if o := r.GetListGroups(); o != nil {
		return cmp.Or(rejectUnknownFields("list_groups", o.unknownFields), ValidatePath(o.Path), validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetGetGroup(); o != nil {
		return cmp.Or(rejectUnknownFields("get_group", o.unknownFields), validateGroupPath(o.Path), validatePage(o.PageToken, o.PageSize))
	}
	if o := r.GetListShards(); o != nil {
		return cmp.Or(rejectUnknownFields("list_shards", o.unknownFields), validateGroupPath(o.Path),
			validatePage(o.PageToken, o.PageSize), requireAtMost("filter", uint64(o.Filter), uint64(ListShards_UNSERVED)))
	}
	if o := r.GetGetWorkerShards(); o != nil {
		return cmp.Or(rejectUnknownFields("get_worker_shards", o.unknownFields), validateWorker(o.Path, o.SessionId))
	}
	return newMissingArgumentsError()
}

func (c *ChangeGroup) validate() *Error {
	if _, isDefined := ChangeGroup_Action_name[int32(c.Action)]; !isDefined || c.Action == ChangeGroup_ACTION_UNSPECIFIED {
		return newInvalidError("change_group action %d is not defined", c.Action)
	}
	if c.Action == ChangeGroup_CREATE && (c.Settings == nil || c.Settings.ShardCount == nil) {
		return newInvalidError("action CREATE requires shard_count")
	}
	return cmp.Or(rejectUnknownFields("change_group", c.unknownFields), validateGroupPath(c.Path), c.checkArguments(),
		c.Settings.validate(), validateText("worker name", c.WorkerName, MaxNameBytes), validateShardIndex(c.Index))
}

// checkArguments requires that c has exactly the arguments of its action.
func (c *ChangeGroup) checkArguments() *Error {
	var takesSettings, takesWorkerName, takesLabel, takesIndex, takesCosts bool
	var invalidArgument *Error
	switch c.Action { //nolint:exhaustive // The other actions take no argument.
	case ChangeGroup_CREATE, ChangeGroup_CONFIGURE:
		takesSettings = true
	case ChangeGroup_CORDON, ChangeGroup_UNCORDON:
		takesLabel, takesWorkerName = c.Label != "", c.Label == ""
		if takesLabel && c.WorkerName != "" {
			return newInvalidError("action %s takes either worker_name or label", c.Action)
		}
		if takesLabel {
			invalidArgument = ValidateLabels(c.Label)
		}
	case ChangeGroup_PIN:
		takesIndex, takesWorkerName = true, true
	case ChangeGroup_UNPIN, ChangeGroup_DISABLE, ChangeGroup_ENABLE:
		takesIndex = true
	case ChangeGroup_SET_COSTS:
		takesCosts = true
		invalidArgument = validateShardBatch("costs", c.Costs, MaxCostsPerCommand, (*ShardCost).validate)
	}
	return cmp.Or(c.checkArgument("settings", c.Settings != nil, takesSettings),
		c.checkArgument("worker_name", c.WorkerName != "", takesWorkerName),
		c.checkArgument("label", c.Label != "", takesLabel),
		c.checkArgument("index", c.Index != 0 || takesIndex, takesIndex),
		c.checkArgument("costs", len(c.Costs) > 0, takesCosts), invalidArgument)
}

func (c *ChangeGroup) checkArgument(field string, isSet, isExpected bool) *Error {
	switch {
	case isSet == isExpected:
		return nil
	case isExpected:
		return newInvalidError("action %s requires %s", c.Action, field)
	default:
		return newInvalidError("action %s takes no %s", c.Action, field)
	}
}

// validate accepts nil.
func (s *GroupSettings) validate() *Error {
	if s == nil {
		return nil
	}
	return cmp.Or(rejectUnknownFields("group settings", s.unknownFields),
		requireInRange("shard_count", s.ShardCount, 1, MaxShardCount),
		requireInRange("max_shards_per_worker", s.MaxShardsPerWorker, 0, MaxShardCount),
		requireInRange("max_concurrent_moves", s.MaxConcurrentMoves, 1, MaxShardCount),
		requireInRange("start_delay_ms", s.StartDelayMs, 0, MaxGroupDelayMs),
		requireInRange("rebalance_delay_ms", s.RebalanceDelayMs, 0, MaxGroupDelayMs),
		requireInRange("release_timeout_ms", s.ReleaseTimeoutMs, 1, MaxGroupDelayMs),
		requireInRange("prepare_timeout_ms", s.PrepareTimeoutMs, 1, MaxGroupDelayMs))
}

// requireInRange accepts an unset value.
func requireInRange(field string, value *uint32, minimum, maximum uint32) *Error {
	if value != nil && (*value < minimum || *value > maximum) {
		return newInvalidError("%s is %d; expected %d to %d", field, *value, minimum, maximum)
	}
	return nil
}

func validateShardBatch[Item any](field string, items []*Item, maxCount int, validate func(*Item) *Error) *Error {
	if len(items) == 0 || len(items) > maxCount {
		return newInvalidError("the number of %s is %d; expected 1 to %d", field, len(items), maxCount)
	}
	for _, item := range items {
		if item == nil {
			return newInvalidError("%s has an empty element", field)
		}
		if err := validate(item); err != nil {
			return err
		}
	}
	return nil
}

func (g *ShardGrant) validate() *Error {
	return cmp.Or(rejectUnknownFields("grant", g.unknownFields), validateShardIndex(g.Index), requireNonzero("sequencer", g.Sequencer))
}

func (a *ShardAssignment) validate() *Error {
	if a.Reason != Event_REQUESTED && !a.Reason.IsMoveReason() {
		return newInvalidError("cause %s is no reason for a move", a.Reason)
	}
	return cmp.Or(rejectUnknownFields("assignment", a.unknownFields), validateShardIndex(a.Index),
		requireAtMost("the assignment's action", uint64(a.Action), uint64(ShardAssignment_FORGET_FAILURES)))
}

func (p *ShardPreparation) validate() *Error {
	return cmp.Or(rejectUnknownFields("preparation", p.unknownFields), validateShardIndex(p.Index),
		requireNonzero("revision", p.Revision), validateText("failure", p.Failure, MaxNameBytes))
}

func (c *ShardCost) validate() *Error {
	return cmp.Or(rejectUnknownFields("cost", c.unknownFields), validateShardIndex(c.Index),
		requireInRange("cost", &c.Cost, 1, MaxShardCost))
}

// ValidateLabels returns nil if one worker can have labels.
func ValidateLabels(labels ...string) *Error {
	if len(labels) > MaxLabelsPerWorker {
		return newInvalidError("the number of labels is %d; the limit is %d", len(labels), MaxLabelsPerWorker)
	}
	for _, label := range labels {
		if err := validateText("label", label, MaxLabelBytes); err != nil {
			return err
		}
		if key, value, _ := strings.Cut(label, "="); key == "" || value == "" {
			return newInvalidError("label %q does not have the form KEY=VALUE", label)
		}
	}
	if len(ParseLabels(labels)) < len(labels) {
		return newInvalidError("the labels %q repeat a key", labels)
	}
	return nil
}

func validateShardIndex(index uint32) *Error {
	return requireAtMost("the shard index", uint64(index), MaxShardCount-1)
}

func validateGroupPath(path string) *Error {
	if path == "/" {
		return newInvalidError("path \"/\" cannot name a group")
	}
	return cmp.Or(validateText("group path", path, MaxGroupPathBytes), ValidatePath(path))
}

func validateWorker(groupPath string, sessionID uint64) *Error {
	return cmp.Or(validateGroupPath(groupPath), requireNonzero("session_id", sessionID))
}
