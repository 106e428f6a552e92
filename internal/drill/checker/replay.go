package checker

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// model replays the entries of one key after another.
type model interface {
	// apply receives the next entry of the current key. It must not retain e.
	apply(e *entry)
	// finishKey makes the checks that need all entries of the key, and resets the model.
	finishKey()
}

// replayer feeds the entries of one partition to the models.
type replayer struct {
	modelsByDomain [domainLimit][]model
	locks          *lockModel
	crossChecker   *crossChecker
	key            groupKey
	appliedCount   int64
}

func newReplayer(a *analysis) *replayer {
	r := &replayer{locks: &lockModel{analysis: a}, crossChecker: &crossChecker{analysis: a}}
	deliveries := &deliveryModel{analysis: a}
	r.modelsByDomain = [domainLimit][]model{
		domainFile:     {&fileModel{analysis: a}, deliveries, r.crossChecker},
		domainLock:     {r.locks, deliveries, r.crossChecker},
		domainValidity: {&validityModel{findings: a.findings}},
		domainGrant:    {&grantModel{findings: a.findings}},
		domainRequest:  {&requestModel{findings: a.findings}},
		domainRevision: {&revisionModel{findings: a.findings}},
	}
	return r
}

func (r *replayer) apply(e *entry) {
	if e.key != r.key {
		r.finishKey()
		r.key = e.key
	}
	for _, m := range r.modelsByDomain[e.key.domain] {
		m.apply(e)
	}
}

func (r *replayer) finishKey() {
	for _, m := range r.modelsByDomain[r.key.domain] {
		m.finishKey()
	}
}

func (a *analysis) replayEntries(ctx context.Context, entries *sorter, result *Result) error {
	a.progress.startStage("step 3 of 3, replaying", entries.entryCount.Load())
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var replayers [partitionCount]*replayer
	for partitionIndex := range replayers {
		r := newReplayer(a)
		replayers[partitionIndex] = r
		group.Go(func() error {
			defer r.finishKey()
			return entries.mergePartition(partitionIndex, func(e *entry) error {
				r.apply(e)
				a.progress.countItem(&r.appliedCount)
				return ctx.Err()
			})
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, r := range replayers {
		result.Takeovers = append(result.Takeovers, r.locks.takeovers...)
		result.Evidence.Expiries += int64(len(r.locks.takeovers))
		result.CrossCheckedCount += r.crossChecker.checkedCount
	}
	return nil
}
