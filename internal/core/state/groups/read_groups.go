package groups

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxWorkerPageBytes ends a page of workers early. The cordons and pins add at most 1.3 MiB, so the page fits a frame.
const maxWorkerPageBytes = 2 << 20

// AnswerRead sets the result of response, or returns an error. ListShards needs CopyShardPage instead.
func (t *Table) AnswerRead(r *wire.Request, caller *logwire.Caller, response *wire.Response) *wire.Error {
	switch operation := r.GetOperation().(type) {
	case *wire.Request_ListGroups:
		response.Result = &wire.Response_Groups{Groups: t.listGroups(operation.ListGroups, caller)}
		return nil
	case *wire.Request_GetGroup:
		return t.getGroup(operation.GetGroup, response)
	case *wire.Request_GetWorkerShards:
		return t.getWorkerShards(operation.GetWorkerShards, response)
	default:
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the operation is not a read")
	}
}

// listGroups uses the next group's path as the page token.
func (t *Table) listGroups(request *wire.ListGroups, caller *logwire.Caller) *wire.GroupList {
	page, prefix := new(wire.GroupList), strings.TrimSuffix(request.Path, "/")+"/"
	for _, g := range t.sorted[t.searchGroup(max(request.Path, request.PageToken)):] {
		if g.path != request.Path && !strings.HasPrefix(g.path, prefix) ||
			!t.acl.GetCurrent().IsPermitted(caller, g.path, wire.PermissionObserveLock) {
			continue
		}
		if len(page.Groups) == codec.GetPageSize(request.PageSize) {
			page.NextPageToken = g.path
			break
		}
		page.Groups = append(page.Groups, t.describeGroup(g))
	}
	return page
}

func (t *Table) describeGroup(g *group) *wire.GroupInfo {
	now := t.tx.Header.LeaseClock
	info := &wire.GroupInfo{
		Path: g.path, Settings: g.describe(), WorkerCount: uint32(len(g.workers)), MoveCount: g.moveCount,
		FailureCount: g.failureCount, MovingCount: g.movingCount, PreparingCount: g.preparingCount,
		StuckCount: t.countStuckShards(g),
	}
	t.countShardStates(g, info)
	info.Starting = len(g.workers) > 0 && now < g.StartEndsAt && info.UnownedCount > 0
	if now < g.maxFailingUntil || t.mayBeInCrashBackoff(g.maxJoinedAt) {
		for _, w := range g.workers {
			info.FailingWorkerCount += uint32(codec.EncodeBool(now < w.failingUntil || t.isInCrashBackoff(w)))
		}
	}
	return info
}

// findGroupPage returns the group at path and the number in pageToken, which is 0 for the first page.
func (t *Table) findGroupPage(path, pageToken string) (*group, uint64, *wire.Error) {
	start, parseErr := strconv.ParseUint(cmp.Or(pageToken, "0"), 10, 64)
	if parseErr != nil {
		return nil, 0, codec.NewInvalidTokenResponse(pageToken).Error
	}
	g, err := t.findGroup(path)
	return g, start, err
}

func (t *Table) getGroup(request *wire.GetGroup, response *wire.Response) *wire.Error {
	g, firstSessionID, err := t.findGroupPage(request.Path, request.PageToken)
	if err != nil {
		return err
	}
	detail := &wire.GroupDetail{Info: t.describeGroup(g)}
	start, _ := g.searchWorker(firstSessionID)
	workers := g.workers[start:min(start+codec.GetPageSize(request.PageSize), len(g.workers))]
	detail.Workers = t.describeWorkers(g, workers)
	t.countIrregularClaims(g, workers, detail.Workers)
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
func (t *Table) describeWorkers(g *group, workers []*worker) []*wire.WorkerInfo {
	infos, isCordoned := make([]*wire.WorkerInfo, len(workers)), t.newCordonCheck(g, t.acl.GetCurrent())
	pageBytes := 0
	for index, w := range workers {
		if pageBytes >= maxWorkerPageBytes {
			return infos[:index]
		}
		info := &wire.WorkerInfo{
			SessionId: w.sessionID, Name: w.name, Host: w.host, Labels: slices.Clone(w.labels), Weight: w.weight,
			Value: []byte(w.value), PreparingCount: w.preparingCount, MovingCount: w.movingCount,
			ShardCount: w.heldCount, Cost: uint64(w.heldCount), JoinedAtUnixUs: w.joinedAtUnixUs,
			Cordoned: isCordoned(w), Leaving: w.isLeaving, Unresponsive: t.isUnresponsive(w.session),
			Failing: t.tx.Header.LeaseClock < w.failingUntil, FailureCount: w.failureCount, LastFailure: w.lastFailure,
		}
		if !info.Failing && t.isInCrashBackoff(w) {
			info.Failing, info.LastFailure = true,
				"the session of an earlier worker with this name or host has expired, or was closed after a failure"
		}
		infos[index], pageBytes = info, pageBytes+info.SizeVT()
	}
	return infos
}

// countIrregularClaims adds the costs and the stuck moves of g to infos, which describes the first of workers. It
// visits the stored records of shards, because the workers of one page can hold all shards.
func (t *Table) countIrregularClaims(g *group, workers []*worker, infos []*wire.WorkerInfo) {
	infoByWorker := make(map[*worker]*wire.WorkerInfo, len(infos))
	for index, info := range infos {
		infoByWorker[workers[index]] = info
	}
	for index, settings := range g.shardSettings {
		if info := infoByWorker[g.getClaims(index).owner]; info != nil {
			info.Cost += uint64(settings.ExtraCost)
		}
	}
	if t.countStuckShards(g) == 0 {
		return
	}
	for index, status := range g.grants {
		if !status.IsStuck(t.tx.Header.LeaseClock, g.ReleaseTimeout) {
			continue
		}
		if info := infoByWorker[g.getClaims(index).owner]; info != nil {
			info.StuckCount++
		}
	}
}

// DescribeAll returns all groups, in order of path.
func (t *Table) DescribeAll() []*wire.GroupInfo {
	return t.listGroups(&wire.ListGroups{Path: "/", PageSize: MaxGroupCount}, nil).Groups
}
