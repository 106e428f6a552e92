package sim

import (
	"container/heap"
	"math/rand/v2"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

// taskGroup owns the scheduled tasks of a process, or of a part of one, so that they pause and end together.
type taskGroup struct {
	parent     *taskGroup
	hasEnded   bool
	pauseCount int
	deferred   []*task
}

type task struct {
	dueAt    time.Duration
	sequence uint64
	group    *taskGroup
	run      func()
}

type taskHeap []*task

func (h taskHeap) Len() int      { return len(h) }
func (h taskHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)   { *h = append(*h, t.(*task)) }

func (h taskHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || h[i].dueAt == h[j].dueAt && h[i].sequence < h[j].sequence
}

func (h *taskHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// scheduler is the only source of time and randomness. now is the true time, which no replica or client reads.
type scheduler struct {
	now       time.Duration
	random    *rand.Rand
	tasks     taskHeap
	taskCount uint64
}

// schedule calls run after delay. group may be nil.
func (s *scheduler) schedule(group *taskGroup, delay time.Duration, run func()) {
	s.taskCount++
	heap.Push(&s.tasks, &task{s.now + delay, s.taskCount, group, run})
}

// runNextTask returns false, and advances to deadline, if no task is due by then.
func (s *scheduler) runNextTask(deadline time.Duration) bool {
	if len(s.tasks) == 0 || s.tasks[0].dueAt > deadline {
		s.now = deadline
		return false
	}
	next := heap.Pop(&s.tasks).(*task)
	s.now = next.dueAt
	for group := next.group; group != nil; group = group.parent {
		if group.hasEnded {
			return true
		}
		if group.pauseCount > 0 {
			group.deferred = append(group.deferred, next)
			return true
		}
	}
	next.run()
	return true
}

// pause defers the tasks of group until the returned function is called.
func (s *scheduler) pause(group *taskGroup) (resume func()) {
	group.pauseCount++
	return func() {
		group.pauseCount--
		for _, deferred := range group.deferred {
			s.schedule(deferred.group, 0, deferred.run)
		}
		group.deferred = nil
	}
}

func (s *scheduler) drawBool(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration returns a uniform value in [low, high].
func (s *scheduler) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(s.random.Int64N(int64(high-low)+1))
}

// drawSkewedDuration returns a value up to high whose order of magnitude is uniform over octaveCount octaves.
func (s *scheduler) drawSkewedDuration(high time.Duration, octaveCount int) time.Duration {
	high >>= s.random.IntN(octaveCount)
	return s.drawDuration(high/2, high)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

const (
	partsPerMillion = 1_000_000
	maxDriftPPM     = clock.MaxDriftPercent * partsPerMillion / 100
)

// driftingClock is the CLOCK_BOOTTIME of one machine.
type driftingClock struct {
	bootedAt time.Duration
	driftPPM int64
}

func (s *scheduler) bootClock() driftingClock {
	return driftingClock{s.now - s.drawSkewedDuration(time.Minute, 8), drawElement[int64](s.random, -maxDriftPPM, 0, maxDriftPPM)}
}

func (c driftingClock) read(now time.Duration) time.Duration {
	uptime := int64(now - c.bootedAt)
	return time.Duration(uptime + uptime*c.driftPPM/partsPerMillion)
}

// getDelayUntil returns the true time from now until the clock shows at least reading.
func (c driftingClock) getDelayUntil(now, reading time.Duration) time.Duration {
	remaining := int64(max(reading-c.read(now), 0))
	return time.Duration(remaining*partsPerMillion/(partsPerMillion+c.driftPPM)) + time.Microsecond
}
