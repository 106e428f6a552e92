package groups

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// CountChangedSettings returns what change counts against the limit of settings while growth is refused.
func CountChangedSettings(change *wire.ChangeGroup) uint64 { return uint64(max(len(change.Costs), 1)) }

const (
	defaultPrepareTimeout = 30 * time.Second
	// By default one in shardsPerDefaultMove shards can move at a time, and at least minDefaultMoveLimit.
	minDefaultMoveLimit, shardsPerDefaultMove = 256, 50
	// labelCordonPrefix is a control character, which no worker name contains.
	labelCordonPrefix = "\x01"
)

var defaultGroupSettings = GroupSettings{
	StartDelay: 3 * time.Second, RebalanceDelay: 5 * time.Second, ReleaseTimeout: 30 * time.Second,
	PrepareTimeout: defaultPrepareTimeout,
}

// ExecuteMutation performs a mutation of a shard group. If it returns an error, it has changed nothing.
func (t *Table) ExecuteMutation(request *wire.Request, caller *logwire.Caller) *wire.Error {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_ChangeGroup:
		return t.changeGroup(operation.ChangeGroup, caller)
	case *wire.Request_JoinGroup:
		return t.joinGroup(operation.JoinGroup, caller)
	case *wire.Request_LeaveGroup:
		return t.leaveGroup(operation.LeaveGroup, caller)
	case *wire.Request_ReleaseShards:
		return t.releaseShards(operation.ReleaseShards, caller)
	case *wire.Request_ReportShardFailure:
		return t.reportShardFailure(operation.ReportShardFailure, caller)
	case *wire.Request_ReportPreparations:
		return t.reportPreparations(operation.ReportPreparations, caller)
	case *wire.Request_AssignShards:
		return t.assignShards(operation.AssignShards)
	default:
		return wire.NewError(wire.Code_INVALID_ARGUMENT, "the operation is not a mutation")
	}
}

func (t *Table) changeGroup(request *wire.ChangeGroup, caller *logwire.Caller) *wire.Error {
	if request.Action == wire.ChangeGroup_CREATE {
		return t.createGroup(request.Path, request.Settings, caller.GetPrincipal())
	}
	g, err := t.findGroup(request.Path)
	if err != nil {
		return err
	}
	switch request.Action { //nolint:exhaustive // Validation has rejected ACTION_UNSPECIFIED.
	case wire.ChangeGroup_DELETE:
		return t.deleteGroup(g)
	case wire.ChangeGroup_CONFIGURE:
		err = t.configureGroup(g, request.Settings, caller.GetPrincipal())
	case wire.ChangeGroup_CORDON:
		err = t.addCordon(g, cmp.Or(request.WorkerName, labelCordonPrefix+request.Label))
	case wire.ChangeGroup_UNCORDON:
		t.removeCordon(g, cmp.Or(request.WorkerName, labelCordonPrefix+request.Label))
	case wire.ChangeGroup_PIN:
		err = t.addPin(g, request.Index, request.WorkerName)
	case wire.ChangeGroup_UNPIN:
		t.removePin(g, request.Index)
	case wire.ChangeGroup_DISABLE, wire.ChangeGroup_ENABLE:
		err = t.setShardDisabled(g, request.Index, request.Action == wire.ChangeGroup_DISABLE)
	case wire.ChangeGroup_SET_COSTS:
		err = t.setShardCosts(g, request.Costs)
	}
	if err == nil {
		t.tx.RecordSettingGrowth(CountChangedSettings(request))
		t.finishGroupChange(g)
	}
	return err
}

func (t *Table) finishGroupChange(g *group) {
	t.invalidatePlans(g)
	t.writeGroup(g)
	t.emitGroupChange(g)
}

func (t *Table) createGroup(path string, requested *wire.GroupSettings, principal string) *wire.Error {
	if existing := t.byPath[path]; existing != nil {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "shard group %q already exists, with %d shards", path,
			existing.ShardCount)
	}
	if !t.tx.HasFormat3() {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "state format %d has no shard groups", t.tx.Header.Format)
	}
	g, settings := newGroup(strings.Clone(path)), defaultGroupSettings.merge(requested)
	g.principal = principal
	if t.tx.Header.Format < wire.StateFormat6 {
		settings.MaxConcurrentMoves = cmp.Or(settings.MaxConcurrentMoves, minDefaultMoveLimit)
	}
	if err := cmp.Or(t.checkGroupLimit(groupCountLimit, uint64(len(t.sorted))+1, g, 1),
		t.checkShardQuota(g, settings.ShardCount, principal), t.checkGroupStorage(g.getChargedBytes(""))); err != nil {
		return err
	}
	t.tx.Header.StoredBytes += g.getChargedBytes("")
	t.insertGroup(g)
	t.setGroupPrincipal(g, principal)
	t.applyGroupSettings(g, settings)
	t.finishGroupChange(g)
	return nil
}

func (t *Table) configureGroup(g *group, requested *wire.GroupSettings, principal string) *wire.Error {
	settings := g.merge(requested)
	if err := t.checkShardQuota(g, settings.ShardCount, principal); err != nil {
		return err
	}
	if settings.ShardCount > g.ShardCount {
		t.setGroupPrincipal(g, principal)
	} else if settings.ShardCount < g.ShardCount && t.tx.HasFormat5() {
		t.removeShardFailuresFrom(g, settings.ShardCount) // The planner forgets only those of the shards that it sees.
	}
	if settings.GroupSize != g.GroupSize {
		g.formerSizes = append(deleteElement(g.formerSizes, g.GroupSize), g.GroupSize)
		g.formerSizes = g.formerSizes[max(len(g.formerSizes)-maxFormerSizeCount, 0):]
	}
	t.removePinsFrom(g, settings.ShardCount)
	t.rescheduleStart(g, settings.StartDelay)
	t.applyGroupSettings(g, settings)
	return nil
}

// merge returns s with the fields that are set in requested.
func (s GroupSettings) merge(requested *wire.GroupSettings) GroupSettings {
	current := s.describe()
	getDuration := func(requested, current *uint32) time.Duration {
		return time.Duration(*cmp.Or(requested, current)) * time.Millisecond
	}
	return GroupSettings{
		GroupSize: GroupSize{
			*cmp.Or(requested.ShardCount, current.ShardCount),
			*cmp.Or(requested.MaxShardsPerWorker, current.MaxShardsPerWorker),
		},
		MaxConcurrentMoves: *cmp.Or(requested.MaxConcurrentMoves, &s.MaxConcurrentMoves),
		StartDelay:         getDuration(requested.StartDelayMs, current.StartDelayMs),
		RebalanceDelay:     getDuration(requested.RebalanceDelayMs, current.RebalanceDelayMs),
		ReleaseTimeout:     getDuration(requested.ReleaseTimeoutMs, current.ReleaseTimeoutMs),
		PrepareTimeout:     getDuration(requested.PrepareTimeoutMs, current.PrepareTimeoutMs),
	}
}

// GetMoveLimit returns the effective MaxConcurrentMoves.
func (s GroupSettings) GetMoveLimit() uint32 {
	return cmp.Or(s.MaxConcurrentMoves, max(s.ShardCount/shardsPerDefaultMove, minDefaultMoveLimit))
}

func (s GroupSettings) describe() *wire.GroupSettings {
	return &wire.GroupSettings{
		ShardCount: &s.ShardCount, MaxShardsPerWorker: &s.MaxShardsPerWorker,
		MaxConcurrentMoves: new(s.GetMoveLimit()),
		StartDelayMs:       new(uint32(s.StartDelay.Milliseconds())),
		RebalanceDelayMs:   new(uint32(s.RebalanceDelay.Milliseconds())),
		ReleaseTimeoutMs:   new(uint32(s.ReleaseTimeout.Milliseconds())),
		PrepareTimeoutMs:   new(uint32(s.PrepareTimeout.Milliseconds())),
	}
}

func (t *Table) applyGroupSettings(g *group, settings GroupSettings) {
	t.writePrepareTimeout(g, settings.PrepareTimeout)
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
	return uint64(txn.RecordOverheadBytes + len(g.path) + len(workerName))
}

func (t *Table) deleteGroup(g *group) *wire.Error {
	if len(g.workers) > 0 {
		return wire.NewError(wire.Code_FAILED_PRECONDITION,
			"shard group %q still has workers (%d), such as %q; stop them first",
			g.path, len(g.workers), g.workers[0].name)
	}
	for _, name := range slices.Sorted(maps.Keys(g.cordons)) {
		t.removeCordon(g, name)
	}
	t.removePinsFrom(g, 0)
	for _, index := range slices.Sorted(maps.Keys(g.shardSettings)) {
		t.setShardSettings(g, index, shardSettings{})
	}
	t.removeShardFailuresFrom(g, 0)
	t.setGroupPrincipal(g, "")
	t.tx.Writes.Delete(t.buildGroupKey(g, tagGroup))
	t.tx.Header.StoredBytes -= g.getChargedBytes("")
	t.applyGroupSettings(g, GroupSettings{PrepareTimeout: defaultPrepareTimeout})
	t.removeGroup(g)
	t.emitGroupChange(g)
	return nil
}

func (g *group) hasCordonOf(w *worker) bool {
	if len(g.cordons) == 0 {
		return false
	}
	return g.cordons[w.name] ||
		slices.ContainsFunc(w.labels, func(label string) bool { return g.cordons[labelCordonPrefix+label] })
}

// addCordon and removeCordon also take labelCordonPrefix and a label as workerName.
func (t *Table) addCordon(g *group, workerName string) *wire.Error {
	if g.cordons[workerName] {
		return nil
	}
	if err := cmp.Or(txn.CheckQuota("the limit of cordons per group", uint64(len(g.cordons))+1, MaxCordonsPerGroup),
		t.checkCordonAndPinQuota(g, 1), t.checkPlacementStorage(g.getChargedBytes(workerName))); err != nil {
		return err
	}
	g.cordons[strings.Clone(workerName)] = true
	t.cordonAndPinCount++
	t.tx.Header.StoredBytes += g.getChargedBytes(workerName)
	t.tx.Writes.Replace(t.buildCordonKey(g, workerName), nil, codec.AbsentRecord)
	return nil
}

func (t *Table) removeCordon(g *group, workerName string) {
	if g.cordons[workerName] {
		delete(g.cordons, workerName)
		t.cordonAndPinCount--
		t.tx.Header.StoredBytes -= g.getChargedBytes(workerName)
		key := t.buildCordonKey(g, workerName)
		t.tx.Writes.Remove(key, codec.HashRecord(key, nil))
	}
}

func (t *Table) addPin(g *group, index uint32, workerName string) *wire.Error {
	if err := g.checkShardIndex(index); err != nil {
		return err
	}
	addedCount := codec.EncodeBool(g.pins[index] == "")
	if err := cmp.Or(txn.CheckQuota("the limit of pins per group", uint64(len(g.pins))+addedCount, maxPinsPerGroup),
		t.checkCordonAndPinQuota(g, addedCount), t.checkPlacementStorage(g.getChargedBytes(workerName))); err != nil {
		return err
	}
	t.removePin(g, index)
	g.pins[index] = strings.Clone(workerName)
	t.cordonAndPinCount++
	t.tx.Header.StoredBytes += g.getChargedBytes(workerName)
	t.tx.Writes.Replace(t.buildGroupNumberKey(g, tagPin, uint64(index)), []byte(workerName), codec.AbsentRecord)
	return nil
}

func (t *Table) removePin(g *group, index uint32) {
	if workerName, isPinned := g.pins[index]; isPinned {
		delete(g.pins, index)
		t.cordonAndPinCount--
		t.tx.Header.StoredBytes -= g.getChargedBytes(workerName)
		key := t.buildGroupNumberKey(g, tagPin, uint64(index))
		t.tx.Writes.Remove(key, codec.HashRecord(key, []byte(workerName)))
	}
}

func (t *Table) removePinsFrom(g *group, firstIndex uint32) {
	for _, index := range listIndexesFrom(g.pins, firstIndex) {
		t.removePin(g, index)
	}
}

func (t *Table) removeShardFailuresFrom(g *group, firstIndex uint32) {
	for _, index := range listIndexesFrom(g.shardFailures, firstIndex) {
		t.setShardFailure(g, index, shardFailure{})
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
