package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

// misbehavior is a defect of every generation of a worker. The zero value is a healthy worker.
type misbehavior struct {
	// lifetime, unless it is 0, is how long after its join the worker crashes. It restarts at once, with a new name.
	lifetime time.Duration

	failsToServe, failsToPrepare, neverPrepares bool
}

// misbehaviors go to the selected workers in turn.
var misbehaviors = []misbehavior{
	{lifetime: time.Second},
	// This one lives long enough to prepare for shards and to serve them.
	{lifetime: 20 * time.Second},
	{failsToServe: true},
	{failsToPrepare: true},
	{neverPrepares: true},
}

var errInjectedFailure = errors.New("the drill has injected this failure")

func (t *shardsTask) getMisbehavior(w *worker) misbehavior {
	stored, _ := t.misbehaviors.Load(w.index)
	defect, _ := stored.(misbehavior)
	return defect
}

// describeWorker gives the generations of a worker one host and different names, as the default HOST:PID does.
func (t *shardsTask) describeWorker(w *worker) GroupWorker {
	defect, host := t.getMisbehavior(w), fmt.Sprint("host-", w.index)
	return GroupWorker{
		Name: fmt.Sprint(host, ":", w.generation), Host: host, Zone: w.index % zoneCount,
		Prepare: func(ctx context.Context, _ int) error {
			switch {
			case defect.failsToPrepare:
				return errInjectedFailure
			case defect.neverPrepares:
				<-ctx.Done()
				return ctx.Err()
			default:
				return clock.Sleep(ctx, t.Task.PreloadTime)
			}
		},
		Start: func(shardIndex int) error {
			if defect.failsToServe || shardIndex < int(t.failingShardCount.Load()) {
				return errInjectedFailure
			}
			return nil
		},
		Serve: w.member.serveShard,
	}
}

func (t *shardsTask) scheduleMisbehavingCrash(w *worker) {
	lifetime := t.getMisbehavior(w).lifetime
	if lifetime == 0 {
		return
	}
	t.startBackground(func() {
		if clock.Sleep(t.backgroundContext, lifetime) == nil {
			t.crashAndReplaceWorker(w)
		}
	})
}

func (t *shardsTask) breakWorkers(workerCount int) {
	for position, w := range t.selectFaultedWorkers(workerCount) {
		t.misbehaviors.Store(w.index, misbehaviors[position%len(misbehaviors)])
		t.crashAndReplaceWorker(w)
	}
}

// breakShards stops the handlers of the shards below shardCount, and makes all later ones fail.
func (t *shardsTask) breakShards(shardCount int) {
	t.host.history.Write(&history.Record{
		Kind: history.KindShardsBroken, Path: t.getGroup().Path, Value: uint64(shardCount), Completed: clock.Now(),
	})
	t.failingShardCount.Store(max(t.failingShardCount.Load(), int64(shardCount)))
	for _, w := range t.listLiveWorkers() {
		for _, shard := range w.member.listShards() {
			if shard.index < shardCount {
				shard.stop()
			}
		}
	}
}
