package planner_test

import (
	"math/rand/v2"
	"time"
)

// A schedule is a random history of faults. It does not depend on the failure policy, so two policies can run on the
// same seeds. Changing how a schedule is drawn outdates the figures in journal/decisions/failure-schedules.md.

const (
	// Faults begin within faultPeriod and last at most maxFaultDuration. A schedule ends recoveryPeriod after that.
	faultPeriod      = 3 * time.Minute
	maxFaultDuration = 3 * time.Minute
	recoveryPeriod   = 2 * time.Minute
	scheduleDuration = faultPeriod + maxFaultDuration + recoveryPeriod
)

type faultKind string

// These faults last for a duration.
const (
	badWorker     faultKind = "bad_worker"     // Every shard fails on the workers with one name.
	hangingWorker faultKind = "hanging_worker" // Their preparations never end.
	crashLoop     faultKind = "crash_loop"     // They crash and restart every crashInterval.
	badShards     faultKind = "bad_shards"     // Up to three shards fail on every worker.
	outage        faultKind = "outage"         // Every shard fails on every worker.
)

// These changes take one step.
const (
	workerCrash       faultKind = "crash"
	workerReplacement faultKind = "replacement"
	workerAddition    faultKind = "addition"
	groupResize       faultKind = "resize"
)

var faultKinds = []faultKind{
	badWorker, hangingWorker, crashLoop, badShards, outage, workerCrash, workerReplacement, workerAddition, groupResize,
}

type fault struct {
	kind             faultKind
	startsAt, endsAt time.Duration
	// slot identifies a worker and its restarts.
	slot          int
	crashInterval time.Duration
	shardIndexes  []uint32
	shardCount    uint32
}

type schedule struct {
	workerCount int
	shardCount  uint32
	prepareTime time.Duration
	// A handler that cannot serve its shard reports that after failureDelay.
	failureDelay time.Duration
	// failsInPrepare makes the preparation of such a shard fail too.
	failsInPrepare bool
	faults         []fault
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

func drawSeconds(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(1+random.Int64N(int64(limit/time.Second))) * time.Second
}

func drawSchedule(seed uint64) schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	s := schedule{
		workerCount: drawElement(random, 2, 2, 3, 4, 6, 12), shardCount: drawElement[uint32](random, 2, 3, 8, 24, 60),
		prepareTime:    drawElement(random, 0, time.Second, 3*time.Second),
		failureDelay:   drawElement(random, 0, 2*time.Second, 5*time.Second, 25*time.Second),
		failsInPrepare: random.IntN(2) == 0,
	}
	for range 1 + random.IntN(4) {
		drawn := fault{
			kind: drawElement(random, faultKinds...), startsAt: drawSeconds(random, faultPeriod),
			slot: random.IntN(s.workerCount), crashInterval: drawElement(random, time.Second, 20*time.Second),
			shardCount: 1 + random.Uint32N(2*s.shardCount),
		}
		drawn.endsAt = drawn.startsAt + drawSeconds(random, maxFaultDuration)
		for range 1 + random.IntN(3) {
			drawn.shardIndexes = append(drawn.shardIndexes, random.Uint32N(s.shardCount))
		}
		s.faults = append(s.faults, drawn)
	}
	return s
}
