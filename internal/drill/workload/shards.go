package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// zoneCount is the number of zones. A worker's zone is its index modulo this.
const zoneCount = 3

const (
	// maxSharesDuringClose is how many times its initial share a worker can own while the workers close.
	maxSharesDuringClose = 4
	shardLimitTimeout    = 3 * time.Second
)

// shardsTask runs its workers in one group of package client/shards. Each iteration increments the
// fenced counter of an owned shard. Workers crash, drain and join on a schedule.
type shardsTask struct {
	*taskRun
	shardCount atomic.Int64
	// faultedCount is the number of workers, in all slices, that a GroupChange has crashed or made misbehave.
	faultedCount atomic.Int64
	// misbehaviors has the misbehavior of each such worker of the slice, by index.
	misbehaviors sync.Map
	// The shards below failingShardCount fail on every worker.
	failingShardCount               atomic.Int64
	hasSkewedCosts, hasCordonedZone atomic.Bool
	// replacementEnd is when the last worker of a GroupChange.ReplacementDuration is due.
	replacementEnd atomic.Int64
	// routers holds each *router of the slice as a key.
	routers sync.Map
}

func newShardsTask(r *taskRun) *shardsTask {
	t := &shardsTask{taskRun: r}
	t.shardCount.Store(int64(r.Task.ShardCount))
	return t
}

// groupMember is a worker's membership in the group.
type groupMember struct {
	drain func(context.Context) error
	// awaitsReplacement is set by a GroupChange.
	awaitsReplacement atomic.Bool

	mutex  sync.Mutex
	shards []*ownedShard
}

type ownedShard struct {
	index int
	// stop makes the handler return.
	stop context.CancelFunc
	// position is the index in groupMember.shards, whose mutex guards it.
	position int
	// mutex is held during each iteration, and so delays the handover until the iteration ends.
	mutex sync.Mutex
	// fence is nil after the ownership.
	fence Lock
}

func (t *shardsTask) getGroup() Group {
	return Group{Path: t.directory + "/group", ShardCount: int(t.shardCount.Load())}
}

func (t *shardsTask) setUpWorker(ctx context.Context, w *worker) error {
	client, err := t.connectClient(ctx, w)
	if err != nil {
		return err
	}
	groupClient, isSupported := client.(GroupClient)
	if !isSupported {
		return errors.New("task shards needs the native client of lockcell")
	}
	if w.session, err = client.OpenSession(ctx); err != nil {
		return err
	}
	t.host.history.Write(&history.Record{Kind: history.KindGroupJoin, Worker: w.id, Path: t.getGroup().Path, Completed: clock.Now()})
	w.member = new(groupMember)
	w.member.drain, err = groupClient.JoinGroup(ctx, t.getGroup(), t.describeWorker(w))
	if err == nil {
		t.scheduleMisbehavingCrash(w)
	}
	return err
}

func (m *groupMember) serveShard(ctx context.Context, shardIndex int, fence Lock) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	shard := &ownedShard{index: shardIndex, stop: stop, fence: fence}
	m.mutex.Lock()
	shard.position, m.shards = len(m.shards), append(m.shards, shard)
	m.mutex.Unlock()

	<-ctx.Done()
	m.mutex.Lock()
	last := m.shards[len(m.shards)-1]
	m.shards[shard.position], last.position = last, shard.position
	m.shards = m.shards[:len(m.shards)-1]
	m.mutex.Unlock()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.fence = nil
}

func (m *groupMember) listShards() []*ownedShard {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.shards)
}

// drawShard returns nil if the member has no shard.
func (m *groupMember) drawShard(random *rand.Rand) *ownedShard {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.shards) == 0 {
		return nil
	}
	return drawElement(random, m.shards)
}

func (t *shardsTask) finishSetup(ctx context.Context) error {
	err := t.waitForConvergence(ctx, t.getAssignmentTimeout())
	t.recordShardCount(clock.Now(), t.Task.ShardCount)
	return err
}

func (t *shardsTask) verifyState(ctx context.Context) error {
	defer func() { t.recordShardCount(clock.Now(), 0) }()
	if err := clock.Sleep(ctx, time.Duration(t.replacementEnd.Load())-clock.Now()); err != nil {
		return err
	}
	return waitForCheck(ctx, t.getAssignmentTimeout(), func(ctx context.Context) error {
		return errors.Join(t.checkConvergence(ctx), t.checkRouters())
	})
}

// prepareClose limits the shards of each worker. The last workers to close would otherwise inherit the whole group, and
// as they share one process, its handlers would starve their renewals. The slices close concurrently, so each one
// sets the limit.
func (t *shardsTask) prepareClose(ctx context.Context) {
	group := t.getGroup()
	limit := maxSharesDuringClose * (1 + group.ShardCount/t.Task.WorkerCount)
	if limit >= group.ShardCount {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, shardLimitTimeout)
	defer cancel()
	err := t.host.useClient(ctx, &t.Environment, t.Slice, 0, func(client Client) error {
		return client.(GroupClient).LimitShardsPerWorker(ctx, group, limit)
	})
	if err != nil {
		t.host.logger.Warn("the shards of each worker were not limited", "task_id", t.TaskID, "error", err)
	}
}

func (t *shardsTask) recordShardCount(sent time.Duration, shardCount int) {
	if t.Slice.Index == 0 {
		t.host.history.Write(&history.Record{Kind: history.KindShardCount, Path: t.getGroup().Path, Value: uint64(shardCount), Sent: sent, Completed: clock.Now()})
	}
}

func (t *shardsTask) scheduleLoad(start time.Duration) {
	t.scheduleArrivals(start, t.Task.Rate, t.incrementShardCounter)
	t.scheduleCrashes(start)
	// Handovers hit the odd workers, since crashes hit the even ones.
	t.scheduleReplacements(start, t.Task.HandoverInterval, 1, t.drainAndReplaceWorker)
}

func (t *shardsTask) drainAndReplaceWorker(w *worker) {
	if w.member.drain(t.backgroundContext) == nil {
		t.replaceWorker(w)
	}
}

func (t *shardsTask) incrementShardCounter(w *worker, intended time.Duration) {
	shard := w.member.drawShard(t.random)
	if shard == nil {
		return
	}
	t.submit(w, history.ClassRead, intended, func() {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		if shard.fence != nil {
			_ = t.incrementCounter(w, intended, t.formatShardStatePath(shard.index), shard.fence) // It records its errors.
		}
	})
}
