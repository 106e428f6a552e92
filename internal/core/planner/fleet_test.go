package planner_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	groupPath = "/g"
	clockStep = 250 * time.Millisecond
	// settleTime exceeds the start and the rebalance delay of a group with the default settings.
	settleTime = 16 * time.Second
)

// fleet is one group on a real state machine, whose workers know only the events.
type fleet struct {
	tb      testing.TB
	store   kv.Store
	machine *state.Machine
	planner planner.Planner
	log     []state.Entry
	// diskPressure is set in every entry.
	diskPressure logwire.DiskPressure

	workers map[uint64]*worker
	owners  map[uint32]uint64
	// grantCounts and unownedReleaseCount count the grants of each shard, and the releases whose revision granted nothing.
	grantCounts                       map[uint32]int
	unownedReleaseCount, refusalCount int
	// releaseCauses holds the cause of the last release of each shard.
	releaseCauses map[uint32]wire.Event_Cause
	// observeEvent may be nil.
	observeEvent func(*wire.Event)
}

type worker struct {
	id                 uint64
	isCrashed, isStuck bool
	shardCount         int
	revoked            []*wire.ShardGrant
	// The worker answers each of its preparations after prepareTime. They are by index, with their start.
	prepareTime  time.Duration
	preparations map[uint32]preparation
	// prepareFailure, unless it is empty, is the failure in those answers.
	prepareFailure string
	// The worker reports a failure for each of its new grants for which fails is true, and repeats that every
	// reportInterval while it is. dueReports is by index.
	fails      func(index uint32) bool
	dueReports map[uint32]dueReport
	// The preparation of a shard for which isUnloadable is true fails at once.
	isUnloadable func(index uint32) bool
}

type dueReport struct {
	sequencer uint64
	dueAt     time.Duration
}

// reportInterval is the interval at which the clients repeat the report of a failure.
const reportInterval = 30 * time.Second

type preparation struct {
	revision  uint64
	startedAt time.Duration
}

// newFleet creates a group with settings, a wire.GroupSettings in text format.
func newFleet(tb testing.TB, settings string) *fleet {
	tb.Helper()
	return newFleetWithFormat(tb, settings, state.FormatVersion)
}

func newFleetWithFormat(tb testing.TB, settings string, format uint32) *fleet {
	tb.Helper()
	f := &fleet{
		tb: tb, store: kv.NewMemoryStore(), workers: map[uint64]*worker{}, owners: map[uint32]uint64{},
		grantCounts: map[uint32]int{}, releaseCauses: map[uint32]wire.Event_Cause{},
	}
	f.reopen()
	f.apply(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1, StateFormat: format}})
	f.changeGroup("CREATE settings{" + settings + "}")
	return f
}

// reopen also makes the planner start again, like that of a new primary.
func (f *fleet) reopen() {
	var err error
	f.machine, err = state.Open(f.store)
	require.NoError(f.tb, err)
}

func (f *fleet) applyUnobserved(body *logwire.Entry) state.Output {
	body.DiskPressure = f.diskPressure
	f.log = append(f.log, state.Entry{Index: uint64(len(f.log) + 1), Term: 1, Body: body})
	output, err := f.machine.Apply(f.log[len(f.log)-1:], 0)
	require.NoError(f.tb, err)
	return output
}

func (f *fleet) apply(body *logwire.Entry) state.Output {
	output := f.applyUnobserved(body)
	events := output.Events.NewMessages()
	for position, event := range events {
		if f.observeEvent != nil {
			f.observeEvent(event)
		}
		switch w, index := f.workers[event.SessionId], event.Group.GetIndex(); event.Type {
		case wire.Event_LOCK_ACQUIRED:
			require.Zero(f.tb, f.owners[index])
			f.owners[index] = event.SessionId
			f.grantCounts[index]++
			w.shardCount++
			if w.fails != nil {
				w.dueReports[index] = dueReport{sequencer: event.Sequencer}
			}
		case wire.Event_LOCK_RELEASED:
			delete(f.owners, index)
			delete(w.dueReports, index)
			w.shardCount--
			f.releaseCauses[index] = event.Cause
			if !slices.ContainsFunc(events[position+1:], func(next *wire.Event) bool { return next.Path == event.Path && next.Sequencer != 0 }) {
				f.unownedReleaseCount++
			}
		case wire.Event_SHARD_REVOKED:
			w.revoked = append(w.revoked, &wire.ShardGrant{Index: index, Sequencer: event.Sequencer})
		case wire.Event_SHARD_PREPARE:
			w.preparations[index] = preparation{event.Revision, output.Position.LeaseClock}
		case wire.Event_SHARD_PREPARE_CANCELLED, wire.Event_SHARD_GRANTED:
			delete(w.preparations, index)
		default:
		}
	}
	return output
}

func (f *fleet) submit(request *wire.Request) *wire.Response {
	require.Nil(f.tb, wire.ValidateRequest(request))
	return f.apply(newEntry(request)).Results[0].Response
}

func newEntry(request *wire.Request) *logwire.Entry {
	return &logwire.Entry{Batches: []*logwire.CommandBatch{{Commands: []*logwire.Command{{Request: request}}}}}
}

// execute requires the success of a request in text format.
func (f *fleet) execute(text string) *wire.Response {
	request := new(wire.Request)
	require.NoError(f.tb, prototext.Unmarshal([]byte(text), request))
	response := f.machine.Read(request, nil)
	if request.Class() == wire.ClassMutation {
		response = f.submit(request)
	}
	require.Nil(f.tb, response.Error, text)
	return response
}

// executeAs is execute for an operation that names the group and the session of w.
func (f *fleet) executeAs(w *worker, operation, fields string) *wire.Response {
	return f.execute(operation + `{path:"/g" session_id:` + strconv.FormatUint(w.id, 10) + " " + fields + "}")
}

func (f *fleet) changeGroup(text string) { f.execute(`change_group{path:"/g" action:` + text + "}") }

func (f *fleet) getInfo() *wire.GroupInfo { return f.machine.DescribeGroups()[0] }

func (f *fleet) addSession() *worker {
	w := &worker{id: f.execute("create_session{}").GetSession().Id}
	w.preparations, w.dueReports = map[uint32]preparation{}, map[uint32]dueReport{}
	f.workers[w.id] = w
	return w
}

func (f *fleet) join(fields string) *worker {
	w := f.addSession()
	f.executeAs(w, "join_group", fields)
	return w
}

// start adds workers with the names w0, w1 and so on, and waits until they have their shards.
func (f *fleet) start(workerCount int) (workers []*worker) {
	for index := range workerCount {
		workers = append(workers, f.join(`name:"w`+strconv.Itoa(index)+`"`))
	}
	f.runFor(settleTime)
	f.takeGrantCount()
	return workers
}

func (f *fleet) reportFailures(w *worker) {
	for _, grant := range f.executeAs(w, "get_worker_shards", "").GetWorkerShards().Grants {
		f.reportFailure(w, grant)
	}
}

func (f *fleet) reportFailure(w *worker, grant *wire.ShardGrant) {
	f.executeAs(w, "report_shard_failure", fmt.Sprintf("index:%d sequencer:%d", grant.Index, grant.Sequencer))
	w.dueReports[grant.Index] = dueReport{grant.Sequencer, f.machine.Position().LeaseClock + reportInterval}
}

// failShard makes the owner of a shard report a failure.
func (f *fleet) failShard(index uint32) {
	owner := f.workers[f.owners[index]]
	grants := f.listGrants(owner)
	f.reportFailure(owner, grants[slices.IndexFunc(grants, func(g *wire.ShardGrant) bool { return g.Index == index })])
}

// failShardUntilItMoves repeats failShard at the interval of the clients.
func (f *fleet) failShardUntilItMoves(index uint32) {
	for elapsed, ownerID := time.Duration(0), f.owners[index]; f.owners[index] == ownerID; elapsed += clockStep {
		require.LessOrEqual(f.tb, elapsed, time.Minute)
		if elapsed%reportInterval == 0 {
			f.failShard(index)
		}
		f.runFor(clockStep)
	}
}

// runFor advances the lease clock while the workers renew and release.
func (f *fleet) runFor(duration time.Duration) {
	for f.settle(); duration > 0; duration -= clockStep {
		ids := slices.DeleteFunc(slices.Sorted(maps.Keys(f.workers)), func(id uint64) bool { return f.workers[id].isCrashed })
		if len(ids) > 0 && f.machine.Position().LeaseClock%time.Second == 0 {
			f.submit(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: ids}}})
		}
		for output := f.apply(&logwire.Entry{ClockAdvanceNs: int64(clockStep)}); output.Position.HasDueWork; {
			output = f.apply(&logwire.Entry{})
		}
		f.settle()
	}
}

// settle runs the planner and the workers until neither has anything to do.
func (f *fleet) settle() {
	for entryCount := 0; entryCount != len(f.log); {
		entryCount = len(f.log)
		for requests := f.planner.Plan(f.machine); len(requests) > 0; requests = f.planner.Plan(f.machine) {
			require.Less(f.tb, len(f.log)-entryCount, 100_000, "the planner does not come to an end")
			if f.submit(requests[0]).Error != nil {
				f.refusalCount++
				require.Less(f.tb, f.refusalCount, 10_000, "the planner repeats a refused command")
			}
		}
		if f.getInfo().MovingCount > 0 {
			f.releaseRevokedShards()
		}
		for _, id := range slices.Sorted(maps.Keys(f.workers)) {
			if w := f.workers[id]; !w.isCrashed {
				f.sendReports(w)
			}
		}
	}
}

// sendReports reports the failures and the complete preparations of w.
func (f *fleet) sendReports(w *worker) {
	for _, index := range slices.Sorted(maps.Keys(w.dueReports)) {
		switch report := w.dueReports[index]; {
		case f.machine.Position().LeaseClock < report.dueAt:
		case w.fails != nil && w.fails(index):
			f.reportFailure(w, &wire.ShardGrant{Index: index, Sequencer: report.sequencer})
		default:
			delete(w.dueReports, index)
		}
	}
	for _, index := range slices.Sorted(maps.Keys(w.preparations)) {
		if p := w.preparations[index]; w.isUnloadable != nil && w.isUnloadable(index) {
			f.executeAs(w, "report_preparations", fmt.Sprintf(`preparations{index:%d revision:%d failure:"unloadable"}`, index, p.revision))
		} else if f.machine.Position().LeaseClock >= p.startedAt+w.prepareTime {
			delete(w.preparations, index)
			f.executeAs(w, "report_preparations", fmt.Sprintf("preparations{index:%d revision:%d failure:%q}", index, p.revision, w.prepareFailure))
		}
	}
}

func (f *fleet) releaseRevokedShards() {
	for _, id := range slices.Sorted(maps.Keys(f.workers)) {
		if w := f.workers[id]; !w.isCrashed && !w.isStuck {
			for grants := range slices.Chunk(w.revoked, wire.MaxShardsPerCommand) {
				f.submit(&wire.Request{Operation: &wire.Request_ReleaseShards{ReleaseShards: &wire.ReleaseShards{Path: groupPath, SessionId: id, Grants: grants}}})
			}
			w.revoked = nil
		}
	}
}

// takeGrantCount returns the number of grants since its previous call.
func (f *fleet) takeGrantCount() (total int) {
	for _, grantCount := range f.grantCounts {
		total += grantCount
	}
	clear(f.grantCounts)
	return total
}

func (f *fleet) listConditions() (names []string) {
	status := new(wire.ReplicaStatus)
	f.machine.AddConditions(status)
	for _, condition := range status.Conditions {
		names = append(names, condition.Name)
	}
	return names
}

func countShards(workers ...*worker) (shardCounts []int) {
	for _, w := range workers {
		shardCounts = append(shardCounts, w.shardCount)
	}
	return shardCounts
}

// requireBalance requires that workers own all shards, in numbers that differ by at most 1.
func (f *fleet) requireBalance(workers ...*worker) {
	f.tb.Helper()
	shardCounts, total := countShards(workers...), 0
	for _, shardCount := range shardCounts {
		total += shardCount
	}
	require.Len(f.tb, f.owners, total)
	require.Equal(f.tb, int(f.getInfo().Settings.GetShardCount()), total)
	require.LessOrEqual(f.tb, slices.Max(shardCounts)-slices.Min(shardCounts), 1, shardCounts)
}
