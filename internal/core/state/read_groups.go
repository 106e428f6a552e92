package state

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxWorkerPageBytes ends a page of workers early. The cordons and pins add at most 1.3 MiB, so the page fits a frame.
const maxWorkerPageBytes = 2 << 20

// answerGroupRead is the part of answerFromMemory for shard groups. It and the functions that it calls require m.mutex.
func (m *Machine) answerGroupRead(r *wire.Request, caller *logwire.Caller, response *wire.Response) *wire.Error {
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
func (m *Machine) listGroups(request *wire.ListGroups, caller *logwire.Caller) *wire.GroupList {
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
		Path: g.path, Settings: g.describe(), WorkerCount: uint32(len(g.workers)), MoveCount: g.moveCount, FailureCount: g.failureCount,
	}
	m.countShardStates(g, info)
	info.Starting = len(g.workers) > 0 && now < g.StartEndsAt && info.UnownedCount > 0
	for _, status := range g.grants {
		info.MovingCount += uint32(encodeBool(status.IsRevoked))
		info.StuckCount += uint32(encodeBool(status.IsStuck(now, g.ReleaseTimeout)))
	}
	for index := range g.preparations {
		info.PreparingCount += uint32(encodeBool(!g.grants[index].IsRevoked))
	}
	for _, w := range g.workers {
		info.FailingWorkerCount += uint32(encodeBool(now < w.failingUntil || m.isInCrashBackoff(w)))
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
	detail.Workers = m.describeWorkers(g, g.workers[start:min(start+getPageSize(request.PageSize), len(g.workers))])
	if end := start + len(detail.Workers); end < len(g.workers) {
		detail.NextPageToken = strconv.FormatUint(g.workers[end].sessionID, 10)
	}
	if request.PageToken == "" {
		for _, cordon := range slices.Sorted(maps.Keys(g.cordons)) {
			if label, isLabel := strings.CutPrefix(cordon, labelCordonPrefix); isLabel {
				detail.CordonedLabels = append(detail.CordonedLabels, label)
			} else {
				detail.CordonedNames = append(detail.CordonedNames, cordon)
			}
		}
		for _, index := range slices.Sorted(maps.Keys(g.pins)) {
			detail.Pins = append(detail.Pins, &wire.ShardPin{Index: index, WorkerName: g.pins[index]})
		}
	}
	response.Result = &wire.Response_Group{Group: detail}
	return nil
}

// describeWorkers omits the workers that follow the first maxWorkerPageBytes.
func (m *Machine) describeWorkers(g *group, workers []*worker) []*wire.WorkerInfo {
	infos, isCordoned := make([]*wire.WorkerInfo, len(workers)), m.newCordonCheck(g, m.acl.Load())
	pageBytes := 0
	for index, w := range workers {
		if pageBytes >= maxWorkerPageBytes {
			return infos[:index]
		}
		info := &wire.WorkerInfo{
			SessionId: w.sessionID, Name: w.name, Host: w.host, Labels: slices.Clone(w.labels), Weight: w.weight, Value: []byte(w.value),
			ShardCount: w.heldCount, Cost: uint64(w.heldCount), JoinedAtUnixUs: w.joinedAtUnixUs,
			Cordoned: isCordoned(w), Leaving: w.isLeaving, Unresponsive: m.isUnresponsive(w),
			Failing: m.header.LeaseClock < w.failingUntil, FailureCount: w.failureCount, LastFailure: w.lastFailure,
		}
		if !info.Failing && m.isInCrashBackoff(w) {
			info.Failing, info.LastFailure = true, "the session of an earlier worker with this name or host has expired, or was closed after a failure"
		}
		if len(g.grants)+len(g.preparations)+len(g.shardSettings) > 0 {
			m.countWorkerClaims(w, info)
		}
		infos[index], pageBytes = info, pageBytes+info.SizeVT()
	}
	return infos
}

func (m *Machine) countWorkerClaims(w *worker, info *wire.WorkerInfo) {
	g := w.group
	for index, c := range m.iterateWorkerClaims(w) {
		status := g.grants[index]
		if c.sequencer == 0 {
			info.PreparingCount += uint32(encodeBool(g.preparations[index].Revision != 0 && !status.IsRevoked))
			continue
		}
		info.Cost += uint64(g.shardSettings[index].ExtraCost)
		info.MovingCount += uint32(encodeBool(status.IsRevoked))
		info.StuckCount += uint32(encodeBool(status.IsStuck(m.header.LeaseClock, g.ReleaseTimeout)))
	}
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
		{
			"shards_unserved", "shards that fail, or whose owner has stopped renewing", "'lockcell shards owners GROUP --unserved'",
			func(info *wire.GroupInfo) uint32 { return info.UnservedCount - info.UnownedCount },
		},
		{"shard_handlers_failing", "workers that fail or crash", "repair or cordon them", (*wire.GroupInfo).GetFailingWorkerCount},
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
