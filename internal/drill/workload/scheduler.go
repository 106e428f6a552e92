package workload

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/network/nonblocking"
)

// maxSchedulerSleep bounds how long the scheduler takes to notice an earlier end time.
const maxSchedulerSleep = 20 * time.Millisecond

// scheduler calls functions at their intended times, on one goroutine. When it runs late, it still
// makes every call, with the original intended time.
type scheduler struct {
	events eventHeap
	// endTime is when arrivals stop. Only it may be used by other goroutines.
	endTime atomic.Int64
	// pendingSignalCount counts the events of signalAt, which also fire after endTime.
	pendingSignalCount int
}

type event struct {
	intended time.Duration
	fire     func(intended time.Duration)
}

func newScheduler() *scheduler {
	s := new(scheduler)
	s.endTime.Store(math.MaxInt64)
	return s
}

// endAt stops the arrivals at endTime, unless they stop earlier.
func (s *scheduler) endAt(endTime time.Duration) {
	for current := s.endTime.Load(); int64(endTime) < current; current = s.endTime.Load() {
		s.endTime.CompareAndSwap(current, int64(endTime))
	}
}

func (s *scheduler) hasEndedAt(instant time.Duration) bool { return int64(instant) >= s.endTime.Load() }

// addArrivals calls arrive at first and then after each interval, until the end time. arrive must not block.
func (s *scheduler) addArrivals(first time.Duration, getInterval func() time.Duration, arrive func(intended time.Duration)) {
	next := &event{intended: first}
	next.fire = func(intended time.Duration) {
		if s.hasEndedAt(intended) {
			return
		}
		arrive(intended)
		next.intended += getInterval()
		heap.Push(&s.events, next)
	}
	heap.Push(&s.events, next)
}

// addPoissonArrivals adds a Poisson process with ratePerSecond that begins at start.
func (s *scheduler) addPoissonArrivals(start time.Duration, ratePerSecond float64, random *rand.Rand, arrive func(time.Duration)) {
	const maxInterval = 1000 * time.Hour
	getInterval := func() time.Duration {
		return time.Duration(min(random.ExpFloat64()/ratePerSecond*float64(time.Second), float64(maxInterval)))
	}
	s.addArrivals(start+getInterval(), getInterval, arrive)
}

// deadline is an intended time and a channel that is closed at that time.
type deadline struct {
	intended time.Duration
	reached  chan struct{}
}

func (s *scheduler) signalAt(intended time.Duration) deadline {
	reached := make(chan struct{})
	s.pendingSignalCount++
	heap.Push(&s.events, &event{intended, func(time.Duration) {
		s.pendingSignalCount--
		close(reached)
	}})
	return deadline{intended, reached}
}

// wait blocks until the deadline. It returns the intended time of an operation that depends both on
// the deadline and on the caller's previous operation.
func (d deadline) wait() time.Duration {
	readyTime := clock.Now()
	<-d.reached
	return max(d.intended, readyTime)
}

// run returns after the end time and the last signal. It sleeps on a timerfd, because an idle Go
// runtime rounds its own timers up to a millisecond, which would be added to the measured latency.
func (s *scheduler) run() error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create timerfd: %w", err)
	}
	timer := os.NewFile(uintptr(descriptor), "timerfd")
	defer timer.Close()
	expirations := nonblocking.NewReader(timer)
	var expirationCount [8]byte
	for len(s.events) > 0 {
		now := clock.Now()
		if s.fireDueEvents(now) {
			continue
		}
		if s.hasEndedAt(now) && s.pendingSignalCount == 0 {
			break
		}
		timeout := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(s.events[0].intended-now, maxSchedulerSleep)))}
		if err := unix.TimerfdSettime(descriptor, 0, &timeout, nil); err != nil {
			return fmt.Errorf("set timerfd: %w", err)
		}
		if _, err := expirations.Read(expirationCount[:]); err != nil {
			return err
		}
	}
	return nil
}

// fireDueEvents reports whether any event was due at now.
func (s *scheduler) fireDueEvents(now time.Duration) (hasFired bool) {
	for len(s.events) > 0 && s.events[0].intended <= now {
		due := heap.Pop(&s.events).(*event)
		due.fire(due.intended)
		hasFired = true
	}
	return hasFired
}

// fireRemainingEvents fires the pending signals at once, after run has failed.
func (s *scheduler) fireRemainingEvents() {
	s.endAt(0)
	s.fireDueEvents(math.MaxInt64)
}

type eventHeap []*event

func (h eventHeap) Len() int           { return len(h) }
func (h eventHeap) Less(i, j int) bool { return h[i].intended < h[j].intended }
func (h eventHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(element any)  { *h = append(*h, element.(*event)) }

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
