package sim

import (
	"time"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/planner"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// Every groupSeedInterval-th seed has a shard group.
	groupSeedInterval = 5
	planInterval      = 20 * time.Millisecond
	workerThinkTime   = 100 * time.Millisecond
	workerLease       = 2 * time.Second
	prepareTimeoutMs  = 600
	// maxUnownedTime, on the lease clock, covers an extended lease of a crashed worker, a lock-delay and a group's start.
	maxUnownedTime = 8 * time.Second
	// maxRetryDelay follows the backoff of a failing shard, which can outlast maxUnownedTime.
	maxRetryDelay   = time.Second
	maxShardBackoff = time.Minute
)

// workerNames are those that the operator cordons and pins.
var workerNames = [...]string{"a", "b", "c"}

func formatZoneLabel(workerName string) string { return "zone=" + workerName }

// shardWorker is a worker that polls for its shards. It joins again with a new session when it has left.
type shardWorker struct {
	*workload
	workerName string
	// isSteady keeps the worker from leaving and from reporting failures.
	isSteady bool
	// The remaining fields belong to sessionID. sequencers holds the latest grant of each shard.
	sessionID  uint64
	hasJoined  bool
	sequencers [maxShardCount]uint64
	isServing  [maxShardCount]bool
}

// startGroup starts the planners, the workers of a group, its operator and a client that takes the shards' locks itself.
func (s *simulation) startGroup() {
	s.startPlanners(map[*process]bool{})
	for range 2 + s.random.IntN(3) {
		s.startShardWorker(drawElement(s.random, workerNames[:]...))
	}
	s.addGroupClient().operateGroup(wire.ChangeGroup_CREATE)
	if s.drawBool(0.4) {
		s.addGroupClient().takeShardLocks()
	}
}

func (s *simulation) addGroupClient() *workload {
	w := &workload{client: s.addClient(), lease: workerLease}
	w.secret = []byte("session secret of " + w.name)
	return w
}

// continueWith returns a callback that runs next after a pause of up to maxDelay.
func (w *workload) continueWith(maxDelay time.Duration, next func()) func(*operation) {
	return func(*operation) { w.simulation.schedule(&w.tasks, w.simulation.drawDuration(0, maxDelay), next) }
}

// startPlanners gives each new process the loop of the server's runPlanner.
func (s *simulation) startPlanners(hasPlanner map[*process]bool) {
	for _, h := range s.hosts {
		if p := h.process; p != nil && !hasPlanner[p] {
			hasPlanner[p] = true
			s.schedule(&p.tasks, 0, func() { p.runPlanner(new(planner.Planner)) })
		}
	}
	s.schedule(nil, planInterval, func() { s.startPlanners(hasPlanner) })
}

func (p *process) runPlanner(shardPlanner *planner.Planner) {
	s, repeat := p.simulation, func() { p.runPlanner(shardPlanner) }
	if e := p.getAttachedEngine(); e.isPrimary() {
		if requests := shardPlanner.Plan(p.machine); len(requests) > 0 { // There is one group.
			s.schedule(&p.tasks, s.drawWakeupLatency(), func() {
				p.submit(s.model.beginOperation(requests[0]).request, func(*wire.Response) { s.schedule(&p.tasks, 0, repeat) })
			})
			return
		}
	}
	s.schedule(&p.tasks, planInterval, repeat)
}

func (w *workload) newGroupChange(action wire.ChangeGroup_Action) *wire.Request {
	s, change := w.simulation, &wire.ChangeGroup{Action: action, Path: groupPath}
	if action == wire.ChangeGroup_CREATE || action == wire.ChangeGroup_CONFIGURE {
		change.Settings = &wire.GroupSettings{
			ShardCount: new(1 + s.random.Uint32N(maxShardCount)), MaxShardsPerWorker: new(drawElement[uint32](s.random, 0, maxShardCount/2)),
			MaxConcurrentMoves: new(1 + s.random.Uint32N(4)), StartDelayMs: new(s.random.Uint32N(200)),
			RebalanceDelayMs: new(s.random.Uint32N(200)), ReleaseTimeoutMs: new(drawElement[uint32](s.random, 100, 30_000)),
			PrepareTimeoutMs: new(uint32(prepareTimeoutMs)),
		}
	}
	if action == wire.ChangeGroup_CORDON || action == wire.ChangeGroup_UNCORDON || action == wire.ChangeGroup_PIN {
		change.WorkerName = drawElement(s.random, workerNames[:]...)
	}
	if action != wire.ChangeGroup_PIN && change.WorkerName != "" && s.drawBool(0.5) {
		change.Label, change.WorkerName = formatZoneLabel(change.WorkerName), ""
	}
	if action == wire.ChangeGroup_SET_COSTS {
		change.Costs = []*wire.ShardCost{{Index: s.random.Uint32N(maxShardCount), Cost: 1 + s.random.Uint32N(5)}}
	} else if action >= wire.ChangeGroup_PIN {
		change.Index = s.random.Uint32N(maxShardCount)
	}
	return &wire.Request{Operation: &wire.Request_ChangeGroup{ChangeGroup: change}}
}

func (w *workload) operateGroup(action wire.ChangeGroup_Action) {
	w.startMutation(w.newGroupChange(action), w.continueWith(time.Second, func() {
		w.operateGroup(wire.ChangeGroup_CREATE + wire.ChangeGroup_Action(w.simulation.random.Int32N(int32(wire.ChangeGroup_SET_COSTS))))
	}))
}

// takeShardLocks queues for shards without being a worker, as a client with its own coordinator does.
func (w *workload) takeShardLocks() {
	s, next := w.simulation, w.continueWith(time.Second, w.takeShardLocks)
	switch {
	case w.session == nil:
		w.createSession(w.lease, func() { next(nil) })
	case s.drawBool(0.3):
		w.closeGroupSession(next)
	default:
		request := newAcquireRequest(w.session.id, drawElement(s.random, shardPaths[:]...), true)
		request.GetAcquire().Value, request.GetAcquire().LockDelayMs = []byte(w.name), drawElement[uint32](s.random, 0, 500)
		w.startMutation(request, next)
	}
}

func (w *workload) closeGroupSession(done func(*operation)) {
	w.leases.Remove(w.session.id)
	w.startMutation(newCloseRequest(w.session.id), done)
	w.session = nil
}

func (s *simulation) startShardWorker(name string) *shardWorker {
	w := &shardWorker{workload: s.addGroupClient(), workerName: name}
	s.shardWorkers = append(s.shardWorkers, w)
	w.startStep()
	return w
}

func (w *shardWorker) startStep() {
	s, next := w.simulation, w.continueWith(2*workerThinkTime, w.startStep)
	if w.session == nil {
		w.createSession(w.lease, func() { next(nil) })
		return
	}
	if w.sessionID != w.session.id {
		*w = shardWorker{workload: w.workload, workerName: w.workerName, isSteady: w.isSteady, sessionID: w.session.id}
	}
	switch index := s.random.Uint32N(maxShardCount); {
	case !w.hasJoined:
		join := &wire.JoinGroup{
			Path: groupPath, SessionId: w.sessionID, Name: w.workerName, Weight: uint32(w.sessionID % 3), Value: []byte(w.name),
			Labels: []string{formatZoneLabel(w.workerName)}, Prepares: w.sessionID%4 != 0,
		}
		w.startMutation(&wire.Request{Operation: &wire.Request_JoinGroup{JoinGroup: join}}, func(op *operation) {
			w.hasJoined = op.outcome == clientcore.Succeeded
			next(op)
		})
	case !w.isSteady && s.drawBool(0.03):
		w.startMutation(&wire.Request{Operation: &wire.Request_LeaveGroup{LeaveGroup: &wire.LeaveGroup{Path: groupPath, SessionId: w.sessionID}}}, next)
	case !w.isSteady && w.sequencers[index] != 0 && s.drawBool(0.05):
		report := &wire.ReportShardFailure{Path: groupPath, SessionId: w.sessionID, Index: index, Sequencer: w.sequencers[index]}
		w.startMutation(&wire.Request{Operation: &wire.Request_ReportShardFailure{ReportShardFailure: report}}, next)
	default:
		read := &wire.GetWorkerShards{Path: groupPath, SessionId: w.sessionID}
		w.startCall(&wire.Request{Operation: &wire.Request_GetWorkerShards{GetWorkerShards: read}}, w.drawTimeout(), func(op *operation) {
			w.applyShards(op.response, next)
		})
	}
}

// applyShards starts the granted shards of response, which may be nil, and releases the revoked ones.
func (w *shardWorker) applyShards(response *wire.Response, next func(*operation)) {
	release := &wire.ReleaseShards{Path: groupPath, SessionId: w.sessionID}
	for _, grant := range response.GetWorkerShards().GetGrants() {
		if w.sequencers[grant.Index], w.isServing[grant.Index] = grant.Sequencer, !grant.Revoked; grant.Revoked {
			release.Grants = append(release.Grants, grant)
		}
	}
	switch {
	case w.session != nil && response.GetError().GetCode() == wire.Code_NOT_FOUND:
		w.closeGroupSession(next)
	case w.session != nil && len(release.Grants) > 0:
		w.startMutation(&wire.Request{Operation: &wire.Request_ReleaseShards{ReleaseShards: release}}, next)
	case w.session != nil && len(response.GetWorkerShards().GetPreparations()) > 0:
		w.reportPreparations(response.GetWorkerShards().GetPreparations(), next)
	default:
		next(nil)
	}
}

// reportPreparations also repeats the reports that it has sent before, with or without a failure.
func (w *shardWorker) reportPreparations(preparations []*wire.ShardPreparation, next func(*operation)) {
	request := &wire.ReportPreparations{Path: groupPath, SessionId: w.sessionID}
	for _, preparation := range preparations {
		report := &wire.ShardPreparation{Index: preparation.Index, Revision: preparation.Revision}
		if !w.isSteady && w.simulation.drawBool(0.1) {
			report.Failure = "failed"
		}
		request.Preparations = append(request.Preparations, report)
	}
	w.startMutation(&wire.Request{Operation: &wire.Request_ReportPreparations{ReportPreparations: request}}, next)
}

func (s *simulation) findServingWorker(index uint32) *shardWorker {
	for _, w := range s.shardWorkers {
		if w.isServing[index] && !w.tasks.hasEnded && w.isValid(w.sessionID) {
			return w
		}
	}
	return nil
}

// checkShardIsUnused is called when a grant of the shard commits.
func (s *simulation) checkShardIsUnused(index uint32) {
	if w := s.findServingWorker(index); w != nil {
		s.failf("two shard owners", "shard %d is granted while %s serves it with sequencer %d", index, w.name, w.sequencers[index])
	}
}

// findShardsInBackoff returns the enabled shards whose backoff has not ended maxRetryDelay ago, by the state of any replica.
func (s *simulation) findShardsInBackoff() map[uint32]bool {
	isInBackoff := map[uint32]bool{}
	for _, h := range s.hosts {
		if h.getEngine() != nil {
			h.process.machine.UpdateGroupView(&state.GroupView{GroupVersion: state.GroupVersion{Path: groupPath}}, func(index uint32, shard state.ShardView) {
				if shard.Failure.Backoff != 0 && !shard.IsDisabled && s.model.leaseClock <= shard.Failure.RetryAt+maxRetryDelay {
					isInBackoff[index] = true
				}
			})
		}
	}
	return isInBackoff
}

// checkGroupLiveness crashes every client, and checks that two new workers serve all enabled shards in bounded time while the
// primary keeps restarting.
func (s *simulation) checkGroupLiveness() {
	for _, c := range s.clients {
		c.crash()
	}
	for range 2 {
		s.startShardWorker("steady").isSteady = true
	}
	operator, deadline := s.addGroupClient(), s.model.leaseClock+maxUnownedTime
	areServedExcept := func(isExempt map[uint32]bool) bool {
		for index := range s.model.group.shardCount {
			if !isExempt[index] && (s.findServingWorker(index) == nil) != s.model.group.isDisabled[index] {
				return false
			}
		}
		return s.model.group.shardCount > 0
	}
	for s.waitUntilHealthy(); !s.runUntil(time.Second, func() bool { return areServedExcept(nil) }); s.waitUntilHealthy() {
		if now := s.model.leaseClock; now > deadline+maxShardBackoff || now > deadline && !areServedExcept(s.findShardsInBackoff()) {
			s.failf("shard without an owner", "after %v on the lease clock, the group is %+v and its locks are %v",
				maxUnownedTime, s.model.group, s.model.listLocks(groupPath))
		}
		if s.model.group.shardCount == 0 {
			operator.startMutation(operator.newGroupChange(wire.ChangeGroup_CREATE), func(*operation) {})
		}
		s.waitUntilHealthy()
		primary := s.findPrimary()
		primary.kill()
		primary.start()
	}
}
