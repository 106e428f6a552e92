package state

import (
	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// These are the planner's views of a shard group.
type (
	// GroupVersion identifies a state of a group within one Machine.
	GroupVersion = groups.GroupVersion
	// GroupView is what the planner knows of a group, apart from its shards.
	GroupView = groups.GroupView
	// WorkerView is a worker in a GroupView.
	WorkerView = groups.WorkerView
	// ShardView is the state of one shard.
	ShardView = groups.ShardView
)

// DescribeGroups returns all shard groups, in order of path.
func (m *Machine) DescribeGroups() []*wire.GroupInfo {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.groups.DescribeAll()
}

func (m *Machine) listShards(request *wire.ListShards) *wire.Response {
	m.mutex.RLock()
	page, err := m.groups.CopyShardPage(request)
	response := &wire.Response{Revision: m.tx.Header.Revision, Error: err}
	m.mutex.RUnlock()
	if err == nil {
		response.Result = &wire.Response_Shards{Shards: page.Describe()}
	}
	return response
}

// HasShardWorkers reports whether any group has a worker. It does not wait for Apply.
func (m *Machine) HasShardWorkers() bool { return m.groups.HasWorkers() }

// AppendGroupVersions appends the groups that have a worker, in order of path.
func (m *Machine) AppendGroupVersions(versions []GroupVersion) []GroupVersion {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.groups.AppendVersions(versions)
}

// UpdateGroupView brings view, which has only a Path at first and is used with no other Machine, to the current state.
// It calls setShard for every shard that has changed since the previous call, and for some others. It returns false
// if the group is absent or its locks are still being scanned.
func (m *Machine) UpdateGroupView(view *GroupView, setShard func(index uint32, shard ShardView)) bool {
	var changes []groups.ShardChange
	for hasShards, isAvailable, isComplete := false, true, false; ; {
		m.mutex.RLock()
		if !hasShards {
			hasShards, isAvailable = m.groups.StepView(view, &changes)
		}
		if hasShards {
			isComplete, isAvailable = m.groups.StepWorkerViews(view)
		}
		m.mutex.RUnlock()
		for index := range changes {
			setShard(changes[index].Index, changes[index].ShardView)
		}
		changes = changes[:0]
		if isComplete || !isAvailable {
			return isAvailable
		}
	}
}
