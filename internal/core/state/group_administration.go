package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	defaultPrepareTimeout = 30 * time.Second
	// labelCordonPrefix is a control character, which no worker name contains.
	labelCordonPrefix = "\x01"
)

var defaultGroupSettings = GroupSettings{
	MaxConcurrentMoves: 256, StartDelay: 3 * time.Second, RebalanceDelay: 5 * time.Second, ReleaseTimeout: 30 * time.Second,
	PrepareTimeout: defaultPrepareTimeout,
}

// executeGroupMutation is the part of execute for shard groups.
func (m *Machine) executeGroupMutation(request *wire.Request, caller *logwire.Caller) *wire.Error {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_ChangeGroup:
		return m.changeGroup(operation.ChangeGroup, caller)
	case *wire.Request_JoinGroup:
		return m.joinGroup(operation.JoinGroup, caller)
	case *wire.Request_LeaveGroup:
		return m.leaveGroup(operation.LeaveGroup, caller)
	case *wire.Request_ReleaseShards:
		return m.releaseShards(operation.ReleaseShards, caller)
	case *wire.Request_ReportShardFailure:
		return m.reportShardFailure(operation.ReportShardFailure, caller)
	case *wire.Request_ReportPreparations:
		return m.reportPreparations(operation.ReportPreparations, caller)
	case *wire.Request_AssignShards:
		return m.assignShards(operation.AssignShards)
	default:
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the operation is not a mutation")
	}
}

// authorizeMutation requires the admin permission for the change of a group, because its workers usually have the write
// permission for the files below it. In format 3 that was enough.
func (m *Machine) authorizeMutation(request *wire.Request, caller *logwire.Caller) *wire.Error {
	change := request.GetChangeGroup()
	if change != nil && change.Action != wire.ChangeGroup_CREATE && m.hasFormat4() {
		return m.pendingACL.require(caller, change.Path, wire.PermissionAdmin)
	}
	return m.pendingACL.authorize(request, caller)
}

func (m *Machine) changeGroup(request *wire.ChangeGroup, caller *logwire.Caller) *wire.Error {
	if request.Action == wire.ChangeGroup_CREATE {
		return m.createGroup(request.Path, request.Settings, caller.GetPrincipal())
	}
	g, err := m.findGroup(request.Path)
	if err != nil {
		return err
	}
	switch request.Action { //nolint:exhaustive // Validation has rejected ACTION_UNSPECIFIED.
	case wire.ChangeGroup_DELETE:
		return m.deleteGroup(g)
	case wire.ChangeGroup_CONFIGURE:
		err = m.configureGroup(g, request.Settings, caller.GetPrincipal())
	case wire.ChangeGroup_CORDON:
		err = m.addCordon(g, cmp.Or(request.WorkerName, labelCordonPrefix+request.Label))
	case wire.ChangeGroup_UNCORDON:
		m.removeCordon(g, cmp.Or(request.WorkerName, labelCordonPrefix+request.Label))
	case wire.ChangeGroup_PIN:
		err = m.addPin(g, request.Index, request.WorkerName)
	case wire.ChangeGroup_UNPIN:
		m.removePin(g, request.Index)
	case wire.ChangeGroup_DISABLE, wire.ChangeGroup_ENABLE:
		err = m.setShardDisabled(g, request.Index, request.Action == wire.ChangeGroup_DISABLE)
	case wire.ChangeGroup_SET_COSTS:
		err = m.setShardCosts(g, request.Costs)
	}
	if err == nil {
		m.recordSettingGrowth(countChangedSettings(request))
		m.finishGroupChange(g)
	}
	return err
}

func (m *Machine) finishGroupChange(g *group) {
	g.epoch = m.header.Index
	m.writeGroup(g)
	m.emitGroupChange(g)
}

func (m *Machine) createGroup(path string, requested *wire.GroupSettings, principal string) *wire.Error {
	if existing := m.groups.byPath[path]; existing != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "shard group %q already exists, with %d shards", path, existing.ShardCount)
	}
	if m.header.Format == oldestFormatVersion {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "state format %d has no shard groups", m.header.Format)
	}
	g, settings := newGroup(strings.Clone(path)), defaultGroupSettings.merge(requested)
	g.principal = principal
	if err := cmp.Or(m.checkGroupLimit(groupCountLimit, uint64(len(m.groups.sorted))+1, g, 1),
		m.checkShardQuota(g, settings.ShardCount, principal), m.checkGroupStorage(g.getChargedBytes(""))); err != nil {
		return err
	}
	m.header.StoredBytes += g.getChargedBytes("")
	m.groups.insertGroup(g)
	m.setGroupPrincipal(g, principal)
	m.applyGroupSettings(g, settings)
	m.finishGroupChange(g)
	return nil
}

func (m *Machine) configureGroup(g *group, requested *wire.GroupSettings, principal string) *wire.Error {
	settings := g.merge(requested)
	if err := m.checkShardQuota(g, settings.ShardCount, principal); err != nil {
		return err
	}
	if settings.ShardCount > g.ShardCount {
		m.setGroupPrincipal(g, principal)
	} else if settings.ShardCount < g.ShardCount && m.hasFormat5() {
		m.removeShardFailuresFrom(g, settings.ShardCount) // The planner forgets only those of the shards that it sees.
	}
	if settings.GroupSize != g.GroupSize {
		g.formerSizes = append(deleteElement(g.formerSizes, g.GroupSize), g.GroupSize)
		g.formerSizes = g.formerSizes[max(len(g.formerSizes)-maxFormerSizeCount, 0):]
	}
	m.removePinsFrom(g, settings.ShardCount)
	m.rescheduleStart(g, settings.StartDelay)
	m.applyGroupSettings(g, settings)
	return nil
}

// merge returns s with the fields that are set in requested.
func (s GroupSettings) merge(requested *wire.GroupSettings) GroupSettings {
	current := s.describe()
	getDuration := func(requested, current *uint32) time.Duration {
		return time.Duration(*cmp.Or(requested, current)) * time.Millisecond
	}
	return GroupSettings{
		GroupSize:          GroupSize{*cmp.Or(requested.ShardCount, current.ShardCount), *cmp.Or(requested.MaxShardsPerWorker, current.MaxShardsPerWorker)},
		MaxConcurrentMoves: *cmp.Or(requested.MaxConcurrentMoves, current.MaxConcurrentMoves),
		StartDelay:         getDuration(requested.StartDelayMs, current.StartDelayMs),
		RebalanceDelay:     getDuration(requested.RebalanceDelayMs, current.RebalanceDelayMs),
		ReleaseTimeout:     getDuration(requested.ReleaseTimeoutMs, current.ReleaseTimeoutMs),
		PrepareTimeout:     getDuration(requested.PrepareTimeoutMs, current.PrepareTimeoutMs),
	}
}

func (s GroupSettings) describe() *wire.GroupSettings {
	return &wire.GroupSettings{
		ShardCount: &s.ShardCount, MaxShardsPerWorker: &s.MaxShardsPerWorker, MaxConcurrentMoves: &s.MaxConcurrentMoves,
		StartDelayMs:     new(uint32(s.StartDelay.Milliseconds())),
		RebalanceDelayMs: new(uint32(s.RebalanceDelay.Milliseconds())),
		ReleaseTimeoutMs: new(uint32(s.ReleaseTimeout.Milliseconds())),
		PrepareTimeoutMs: new(uint32(s.PrepareTimeout.Milliseconds())),
	}
}

func (m *Machine) applyGroupSettings(g *group, settings GroupSettings) {
	m.writePrepareTimeout(g, settings.PrepareTimeout)
	t := &m.groups
	t.shardCount += uint64(settings.ShardCount) - uint64(g.ShardCount)
	g.GroupSettings = settings
	g.trimBlocks()
	if g.scannedCount < g.ShardCount && !slices.Contains(t.unscanned, g) {
		t.unscanned = append(t.unscanned, g)
	}
}

// getChargedBytes returns the stored bytes of a cordon or a pin of workerName, or with "" those of g itself.
// A worker is not charged, so that a cell whose storage is full keeps its shards owned.
func (g *group) getChargedBytes(workerName string) uint64 {
	return uint64(recordOverheadBytes + len(g.path) + len(workerName))
}

func (m *Machine) deleteGroup(g *group) *wire.Error {
	if len(g.workers) > 0 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "shard group %q still has workers (%d), such as %q; stop them first",
			g.path, len(g.workers), g.workers[0].name)
	}
	for _, name := range slices.Sorted(maps.Keys(g.cordons)) {
		m.removeCordon(g, name)
	}
	m.removePinsFrom(g, 0)
	for _, index := range slices.Sorted(maps.Keys(g.shardSettings)) {
		m.setShardSettings(g, index, shardSettings{})
	}
	m.removeShardFailuresFrom(g, 0)
	m.setGroupPrincipal(g, "")
	m.writes.delete(m.buildGroupKey(g, tagGroup))
	m.header.StoredBytes -= g.getChargedBytes("")
	m.applyGroupSettings(g, GroupSettings{PrepareTimeout: defaultPrepareTimeout})
	m.groups.removeGroup(g)
	m.emitGroupChange(g)
	return nil
}

func (g *group) hasCordonOf(w *worker) bool {
	if len(g.cordons) == 0 {
		return false
	}
	return g.cordons[w.name] || slices.ContainsFunc(w.labels, func(label string) bool { return g.cordons[labelCordonPrefix+label] })
}

// addCordon and removeCordon also take labelCordonPrefix and a label as workerName.
func (m *Machine) addCordon(g *group, workerName string) *wire.Error {
	if g.cordons[workerName] {
		return nil
	}
	if err := cmp.Or(checkQuota("the limit of cordons per group", uint64(len(g.cordons))+1, maxCordonsPerGroup),
		m.checkCordonAndPinQuota(g, 1), m.checkPlacementStorage(g.getChargedBytes(workerName))); err != nil {
		return err
	}
	g.cordons[strings.Clone(workerName)] = true
	m.groups.cordonAndPinCount++
	m.header.StoredBytes += g.getChargedBytes(workerName)
	m.writes.replace(m.buildCordonKey(g, workerName), nil, absentRecord)
	return nil
}

func (m *Machine) removeCordon(g *group, workerName string) {
	if g.cordons[workerName] {
		delete(g.cordons, workerName)
		m.groups.cordonAndPinCount--
		m.header.StoredBytes -= g.getChargedBytes(workerName)
		key := m.buildCordonKey(g, workerName)
		m.writes.remove(key, hashRecord(key, nil))
	}
}

func (m *Machine) addPin(g *group, index uint32, workerName string) *wire.Error {
	if err := g.checkShardIndex(index); err != nil {
		return err
	}
	addedCount := encodeBool(g.pins[index] == "")
	if err := cmp.Or(checkQuota("the limit of pins per group", uint64(len(g.pins))+addedCount, maxPinsPerGroup),
		m.checkCordonAndPinQuota(g, addedCount), m.checkPlacementStorage(g.getChargedBytes(workerName))); err != nil {
		return err
	}
	m.removePin(g, index)
	g.pins[index] = strings.Clone(workerName)
	m.groups.cordonAndPinCount++
	m.header.StoredBytes += g.getChargedBytes(workerName)
	m.writes.replace(m.buildGroupNumberKey(g, tagPin, uint64(index)), []byte(workerName), absentRecord)
	return nil
}

func (m *Machine) removePin(g *group, index uint32) {
	if workerName, isPinned := g.pins[index]; isPinned {
		delete(g.pins, index)
		m.groups.cordonAndPinCount--
		m.header.StoredBytes -= g.getChargedBytes(workerName)
		key := m.buildGroupNumberKey(g, tagPin, uint64(index))
		m.writes.remove(key, hashRecord(key, []byte(workerName)))
	}
}

func (m *Machine) removePinsFrom(g *group, firstIndex uint32) {
	for _, index := range listIndexesFrom(g.pins, firstIndex) {
		m.removePin(g, index)
	}
}

func (m *Machine) removeShardFailuresFrom(g *group, firstIndex uint32) {
	for _, index := range listIndexesFrom(g.shardFailures, firstIndex) {
		m.setShardFailure(g, index, shardFailure{})
	}
}

// listIndexesFrom returns the keys of records from firstIndex on, in order.
func listIndexesFrom[Record any](records map[uint32]Record, firstIndex uint32) (indexes []uint32) {
	for index := range records {
		if index >= firstIndex {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}
