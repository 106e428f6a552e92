package state

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// answerGroupRead is the part of answerFromMemory for shard groups. It and the functions that it calls require m.mutex.
func (m *Machine) answerGroupRead(r *wire.Request, caller *wire.Caller, response *wire.Response) *wire.Error {
	switch operation := r.GetOperation().(type) {
	case *wire.Request_ListGroups:
		response.Result = &wire.Response_Groups{Groups: m.listGroups(operation.ListGroups, caller)}
		return nil
	case *wire.Request_GetGroup:
		return m.getGroup(operation.GetGroup, response)
	case *wire.Request_ListShards:
		return m.listShards(operation.ListShards, response)
	case *wire.Request_GetWorkerShards:
		return m.getWorkerShards(operation.GetWorkerShards, response)
	default:
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the operation is not a read")
	}
}

// DescribeGroups returns all shard groups, in order of path.
func (m *Machine) DescribeGroups() []*wire.GroupInfo {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.listGroups(&wire.ListGroups{Path: rootPath, PageSize: maxGroupCount}, nil).Groups
}

// listGroups uses the next group's path as the page token.
func (m *Machine) listGroups(request *wire.ListGroups, caller *wire.Caller) *wire.GroupList {
	page, prefix := new(wire.GroupList), strings.TrimSuffix(request.Path, "/")+"/"
	for _, g := range m.groups.sorted[m.groups.searchGroup(max(request.Path, request.PageToken)):] {
		if g.path != request.Path && !strings.HasPrefix(g.path, prefix) || !m.IsPermitted(caller, g.path, wire.PermissionObserveLock) {
			continue
		}
		if len(page.Groups) == getPageSize(request.PageSize) {
			page.NextPageToken = g.path
			break
		}
		page.Groups = append(page.Groups, m.describeGroup(g))
	}
	return page
}

func (m *Machine) describeGroup(g *group) *wire.GroupInfo {
	now := m.header.LeaseClock
	info := &wire.GroupInfo{
		Path: g.path, Settings: g.describe(), WorkerCount: uint32(len(g.workers)), UnownedCount: g.ShardCount,
		MoveCount: g.moveCount, FailureCount: g.failureCount,
	}
	for start := uint32(0); start < g.ShardCount; start += shardsPerBlock {
		block, mask := g.blocks[start/shardsPerBlock], uint64(1)<<(g.ShardCount-start)-1
		info.UnownedCount -= uint32(bits.OnesCount64(block.held & mask))
		info.ExternalCount += uint32(bits.OnesCount64(block.external & mask))
	}
	info.Starting = len(g.workers) > 0 && now < g.StartEndsAt && info.UnownedCount > 0
	for _, status := range g.grants {
		info.MovingCount += uint32(encodeBool(status.IsRevoked))
		info.StuckCount += uint32(encodeBool(status.IsStuck(now, g.ReleaseTimeout)))
	}
	for _, w := range g.workers {
		info.FailingWorkerCount += uint32(encodeBool(now < w.failingUntil))
	}
	return info
}

// findGroupPage returns the group at path and the number in pageToken, which is 0 for the first page.
func (m *Machine) findGroupPage(path, pageToken string) (*group, uint64, *wire.Error) {
	start, parseErr := strconv.ParseUint(cmp.Or(pageToken, "0"), 10, 64)
	if parseErr != nil {
		return nil, 0, newInvalidTokenResponse(pageToken).Error
	}
	g, err := m.findGroup(path)
	return g, start, err
}

func (m *Machine) getGroup(request *wire.GetGroup, response *wire.Response) *wire.Error {
	g, firstSessionID, err := m.findGroupPage(request.Path, request.PageToken)
	if err != nil {
		return err
	}
	detail := &wire.GroupDetail{Info: m.describeGroup(g)}
	start, _ := g.searchWorker(firstSessionID)
	workers := g.workers[start:]
	if pageSize := getPageSize(request.PageSize); len(workers) > pageSize {
		workers, detail.NextPageToken = workers[:pageSize], strconv.FormatUint(workers[pageSize].sessionID, 10)
	}
	detail.Workers = m.describeWorkers(g, workers)
	if request.PageToken == "" {
		detail.CordonedNames = slices.Sorted(maps.Keys(g.cordons))
		for _, index := range slices.Sorted(maps.Keys(g.pins)) {
			detail.Pins = append(detail.Pins, &wire.ShardPin{Index: index, WorkerName: g.pins[index]})
		}
	}
	response.Result = &wire.Response_Group{Group: detail}
	return nil
}

func (m *Machine) describeWorkers(g *group, workers []*worker) []*wire.WorkerInfo {
	now, isCordoned := m.header.LeaseClock, m.newCordonCheck(g, m.acl.Load())
	infos, infoByWorker := make([]*wire.WorkerInfo, len(workers)), make(map[*worker]*wire.WorkerInfo, len(workers))
	for index, w := range workers {
		infos[index] = &wire.WorkerInfo{
			SessionId: w.sessionID, Name: w.name, Weight: w.weight, Value: []byte(w.value), ShardCount: w.heldCount,
			Cordoned: isCordoned(w), Leaving: w.isLeaving, Failing: now < w.failingUntil,
			FailureCount: w.failureCount, LastFailure: w.lastFailure, JoinedAtUnixUs: w.joinedAtUnixUs,
		}
		infoByWorker[w] = infos[index]
	}
	for index, status := range g.grants {
		if owner, _ := m.findShardOwner(g, index); infoByWorker[owner] != nil {
			infoByWorker[owner].MovingCount += uint32(encodeBool(status.IsRevoked))
			infoByWorker[owner].StuckCount += uint32(encodeBool(status.IsStuck(now, g.ReleaseTimeout)))
		}
	}
	return infos
}

func (m *Machine) listShards(request *wire.ListShards, response *wire.Response) *wire.Error {
	g, firstIndex, err := m.findGroupPage(request.Path, request.PageToken)
	if err != nil {
		return err
	}
	page, pageSize := &wire.ShardList{ShardCount: g.ShardCount}, getPageSize(request.PageSize)
	for index, lookupCount := uint32(min(firstIndex, wire.MaxShardCount)), 0; index < g.getIndexLimit(); index++ {
		isUnscanned := g.scannedCount <= index && index < g.ShardCount
		if g.blocks[index/shardsPerBlock].held&(1<<(index%shardsPerBlock)) == 0 && !isUnscanned {
			continue
		}
		if lookupCount++; lookupCount > pageSize {
			page.NextPageToken = strconv.FormatUint(uint64(index), 10)
			break
		}
		if owner := m.describeShardOwner(g, index); owner != nil {
			page.Owners = append(page.Owners, owner)
		}
	}
	response.Result = &wire.Response_Shards{Shards: page}
	return nil
}

// describeShardOwner returns nil without a holder, and from ShardCount on unless the holder is a worker.
func (m *Machine) describeShardOwner(g *group, index uint32) *wire.ShardOwner {
	holder := m.findShardHolder(g, index)
	if holder == nil {
		return nil
	}
	w, status := m.findClaimant(g, holder), g.grants[index]
	if w == nil && index >= g.ShardCount {
		return nil
	}
	return &wire.ShardOwner{
		Index: index, SessionId: m.sessions.get(holder.session).id, WorkerName: m.getClaimantName(w, holder),
		Value: bytes.Clone(m.locks.text.get(holder.value)), Sequencer: holder.sequencer,
		Revoked: status.IsRevoked, Stuck: status.IsStuck(m.header.LeaseClock, g.ReleaseTimeout),
	}
}

func (m *Machine) getWorkerShards(request *wire.GetWorkerShards, response *wire.Response) *wire.Error {
	_, owner, err := m.findOwnedSession(request.SessionId, nil)
	if err != nil {
		return err
	}
	w, err := m.findGroupWorker(request.Path, request.SessionId)
	if err != nil {
		return err
	}
	result := &wire.WorkerShards{ShardCount: w.group.ShardCount, Leaving: w.isLeaving}
	for owned := owner.claims.first; owned != none; owned = m.locks.getSessionLinks(owned).next {
		c := m.locks.claims.get(owned)
		if g, index := m.groups.findShard(m.locks.getPath(c.lock)); g == w.group && c.sequencer != 0 {
			result.Grants = append(result.Grants, &wire.ShardGrant{Index: index, Sequencer: c.sequencer, Revoked: g.grants[index].IsRevoked})
		}
	}
	slices.SortFunc(result.Grants, func(a, b *wire.ShardGrant) int { return cmp.Compare(a.Index, b.Index) })
	response.Result = &wire.Response_WorkerShards{WorkerShards: result}
	return nil
}

// addGroupConditions names no group, because every client may read the status.
func (m *Machine) addGroupConditions(status *wire.ReplicaStatus) {
	groups := m.DescribeGroups()
	for _, condition := range []struct {
		name, subject, remedy string
		getCount              func(*wire.GroupInfo) uint32
	}{
		{
			"shards_unowned", "shards without an owner", "start or uncordon workers, raise the group's limit per worker, or remove the group",
			func(info *wire.GroupInfo) uint32 { return info.UnownedCount * uint32(encodeBool(!info.Starting)) },
		},
		{
			"shard_moves_stuck", "revoked shards that were not released in time", "cordon the worker, and restart it or revoke its session",
			(*wire.GroupInfo).GetStuckCount,
		},
		{"shard_handlers_failing", "workers whose handlers fail", "repair or cordon them", (*wire.GroupInfo).GetFailingWorkerCount},
	} {
		var total uint32
		for _, info := range groups {
			total += condition.getCount(info)
		}
		if total > 0 {
			status.AddCellCondition(wire.ConditionSeverity_WARNING, condition.name, "%s: %d; see 'lockcell shards ls', and %s",
				condition.subject, total, condition.remedy)
		}
	}
}
