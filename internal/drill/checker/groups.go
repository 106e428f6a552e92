package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// This file checks that every shard of a group has an owner in bounded time. validityModel and
// lockModel check that it never has two.

// UnownedCause says why a shard had no owner.
type UnownedCause uint8

// The causes.
const (
	// CausePlannedMove means that a healthy worker's handler returned.
	CausePlannedMove UnownedCause = iota
	// CauseCrash means that the owner crashed.
	CauseCrash
	// CauseResize means that the shard was new.
	CauseResize
	// CauseInterruption means that the previous or the next owner was paused or cut off, or that one
	// grant was invalid for a time.
	CauseInterruption
)

// UnownedPeriod is a time in which no handler of a shard was running.
type UnownedPeriod struct {
	Cause      UnownedCause
	Start, End time.Duration
	// IsMove says that different grants precede and follow the period.
	IsMove bool
}

// ShardLifetime is a time in which a shard should have been served.
type ShardLifetime struct{ Start, End time.Duration }

// ownership is one call of a shard handler. The zero value means none.
type ownership struct {
	interval
	worker, session, sequencer uint64
	source                     reference
}

type shardCountChange struct {
	interval
	shardCount int
}

// group is what the history shows of one shard group.
type group struct {
	workers           map[uint64]bool
	changes           []shardCountChange
	ownershipsByIndex map[int][]ownership
	// breakages says from when the drill made the shards below a count fail on every worker.
	breakages []shardCountChange
}

type groupTable map[string]*group

func (t groupTable) getOrAdd(path string) *group {
	if t[path] == nil {
		t[path] = &group{workers: map[uint64]bool{}, ownershipsByIndex: map[int][]ownership{}}
	}
	return t[path]
}

func (t groupTable) hasWorker(worker uint64) bool {
	for _, g := range t {
		if g.workers[worker] {
			return true
		}
	}
	return false
}

func (t groupTable) observeRecord(record *history.Record, e *entry) {
	g := t.getOrAdd(cmp.Or(record.LockPath, record.Path))
	switch record.Kind {
	case history.KindGroupJoin:
		g.workers[record.Worker] = true
	case history.KindShardCount:
		g.changes = append(g.changes, shardCountChange{interval{e.sent, e.completed}, int(record.Value)})
	case history.KindShardsBroken:
		g.breakages = append(g.breakages, shardCountChange{interval{record.Completed, never}, int(record.Value)})
	default:
		call := ownership{interval{record.Sent, max(record.Sent, record.Completed)}, record.Worker, record.Session, record.Sequencer, e.source}
		g.ownershipsByIndex[int(record.Value)] = append(g.ownershipsByIndex[int(record.Value)], call)
	}
}

func (t groupTable) merge(other groupTable) {
	for path, part := range other {
		g := t.getOrAdd(path)
		maps.Copy(g.workers, part.workers)
		g.changes = append(g.changes, part.changes...)
		g.breakages = append(g.breakages, part.breakages...)
		for index, ownerships := range part.ownershipsByIndex {
			g.ownershipsByIndex[index] = append(g.ownershipsByIndex[index], ownerships...)
		}
	}
}

// listLifetimes returns the intervals from each request that added shard index to the one that removed it,
// or until the drill broke it. g.changes must be sorted.
func (g *group) listLifetimes(index int) (lifetimes intervalSet) {
	for next := 1; next < len(g.changes); next++ {
		if change := g.changes[next-1]; index < change.shardCount {
			lifetimes = lifetimes.add(interval{change.start, g.changes[next].start})
		}
	}
	for _, breakage := range g.breakages {
		if index < breakage.shardCount {
			lifetimes = lifetimes.subtract(intervalSet{breakage.interval})
		}
	}
	return lifetimes
}

// groupCheck is the check of one group.
type groupCheck struct {
	*analysis
	*group
	path   string
	result *Result
	lease  time.Duration
	// faultFreePeriods has the times between the pauses and crashes of the group's workers in which a shard can become
	// overdue. A mass crash has a short one for each worker, which the check of each shard must not visit.
	faultFreePeriods intervalSet
	// lastCrashTime is never unless every worker crashed.
	lastCrashTime time.Duration
}

func (a *analysis) checkGroups(result *Result) {
	result.ShardCountByLifetime = map[ShardLifetime]int{}
	for path, g := range a.groups {
		// The last change ends the measurement. An aborted task lacks it, so its only change begins no lifetime.
		if len(g.changes) < 2 {
			continue
		}
		slices.SortFunc(g.changes, func(a, b shardCountChange) int { return cmp.Compare(a.start, b.start) })
		result.ShardCount += g.changes[0].shardCount
		check := &groupCheck{analysis: a, group: g, path: path, result: result}
		check.collectWorkers()
		largest := slices.MaxFunc(g.changes, func(a, b shardCountChange) int { return cmp.Compare(a.shardCount, b.shardCount) })
		for index := range largest.shardCount {
			slices.SortFunc(g.ownershipsByIndex[index], func(a, b ownership) int { return cmp.Compare(a.start, b.start) })
			for _, lifetime := range g.listLifetimes(index) {
				check.checkLifetime(index, lifetime)
				result.ShardCountByLifetime[ShardLifetime{lifetime.start, lifetime.end}]++
			}
		}
	}
}

func (c *groupCheck) collectWorkers() {
	var faults intervalSet
	for worker := range c.workers {
		crashTime := never
		for _, fault := range c.health[worker] {
			if fault.end == never {
				crashTime, fault.end = fault.start, fault.start
			}
			faults = append(faults, fault.interval)
		}
		c.lastCrashTime = max(c.lastCrashTime, crashTime)
	}
	for _, ownerships := range c.ownershipsByIndex {
		c.lease = max(c.lease, c.sessions.get(ownerships[0].session).lease)
	}
	c.faultFreePeriods = slices.DeleteFunc(intervalSet{{0, never}}.subtract(faults.normalize()), func(period interval) bool {
		return period.end-period.start <= c.lease+takeoverTolerance
	})
}

func (c *groupCheck) checkLifetime(index int, lifetime interval) {
	var previous ownership
	for _, next := range c.ownershipsByIndex[index] {
		if next.end < lifetime.start || next.start > lifetime.end {
			continue
		}
		if next.start >= lifetime.start {
			c.checkUnownedPeriod(index, previous, next, interval{max(previous.end, lifetime.start), next.start})
		}
		previous = next
	}
	if previous.end < lifetime.end {
		c.checkUnownedPeriod(index, previous, ownership{}, interval{max(previous.end, lifetime.start), lifetime.end})
	}
}

func (c *groupCheck) checkUnownedPeriod(index int, previous, next ownership, unowned interval) {
	period := UnownedPeriod{Start: unowned.start, End: unowned.end, IsMove: previous.source != 0 && next.source != 0 && previous.sequencer != next.sequencer}
	switch crash, isCrashed := c.health.findCrash(previous.worker); {
	case previous.source == 0:
		period.Cause = CauseResize
	case isCrashed && crash.start <= unowned.end:
		period.Cause, period.Start = CauseCrash, min(crash.start, unowned.start)
		countIf(&c.result.Evidence.Expiries, period.IsMove)
	case previous.sequencer == next.sequencer,
		!c.health.IsHealthy(previous.worker, unowned.start, unowned.end), !c.health.IsHealthy(next.worker, unowned.start, unowned.end):
		period.Cause = CauseInterruption
	}
	// The set-up ends when every shard is granted, so the last handlers can start after it.
	if unowned.start > c.changes[0].start || next.source == 0 {
		c.result.UnownedPeriods = append(c.result.UnownedPeriods, period)
	}
	// The shard may have been given to any worker that then had a fault, so each fault restarts the allowed time.
	unowned.end = max(min(unowned.end, c.lastCrashTime), unowned.start)
	for _, part := range c.faultFreePeriods.clip(unowned) {
		if c.isOverdue(workerFault{interval: part}, c.lease, part.end) {
			c.findings.add(LeaseExpiry, part.end, listSources(next.source, previous.source),
				"shard %d of group %q had no owner for %v in which no worker of the group had a fault; the lease is %v and the cell stalled for %v",
				index, c.path, roundDuration(part.end-part.start), c.lease, roundDuration(c.stalls.measureOverlap(part)))
			return
		}
	}
}
