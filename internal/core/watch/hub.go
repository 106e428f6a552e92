// Package watch delivers the events of the state machine to watches, in revision order.
//
// The apply loop only appends to a bounded queue. One dispatcher goroutine moves events from there
// to the recent history and to the live watches that match. A watch that resumes from an older
// cursor, or whose client reads too slowly, is not live: it reads the history at its client's pace
// and becomes live when it has caught up.
package watch

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/wakeup"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	maxQueuedEventCount = 1 << 16
	// One dispatch ends at the first revision boundary after dispatchEventCount events.
	dispatchEventCount = 256
	// Progress notifications go to one of progressBucketCount sets of watches at a time, after
	// each step of time or of events. The second keeps cursors within the retained history under
	// any write rate.
	progressBucketCount    = 50
	progressStepDuration   = 100 * time.Millisecond
	progressStepEventCount = 1000
)

// ReadEventsFunc returns the stored events of the revisions in (afterRevision, cursor].
type ReadEventsFunc func(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error)

// Config connects a Hub to its replica. All fields are required.
type Config struct {
	ReadEvents ReadEventsFunc
	// HandleEvents receives every event on the dispatcher goroutine and must not block or retain
	// the slice. followsGap says that events before these were skipped.
	HandleEvents func(events []*wire.Event, followsGap bool)
}

// publication is what the apply loop has published since the last dispatch.
type publication struct {
	events   []*wire.Event
	revision uint64
	// If followsGap is set, the events up to gapRevision are unknown.
	followsGap  bool
	gapRevision uint64
}

// append adds the publication that follows p. If p is full, its events become a gap.
func (p *publication) append(next publication) {
	switch {
	case next.followsGap:
		*p = publication{followsGap: true, gapRevision: next.gapRevision}
	case len(p.events) > maxQueuedEventCount && len(next.events) > 0:
		*p = publication{followsGap: true, gapRevision: p.revision}
	}
	p.events, p.revision = append(p.events, next.events...), next.revision
}

// takePrefix removes and returns whole revisions with at least eventCount events, or all.
func (p *publication) takePrefix(eventCount int) publication {
	for eventCount < len(p.events) && p.events[eventCount].Revision == p.events[eventCount-1].Revision {
		eventCount++
	}
	prefix := *p
	*p = publication{revision: p.revision}
	if eventCount < len(prefix.events) {
		prefix.events, p.events = prefix.events[:eventCount], prefix.events[eventCount:]
		prefix.revision = prefix.events[eventCount-1].Revision
	}
	return prefix
}

type watchSet map[*Watch]struct{}

// Hub holds the watches of one replica.
type Hub struct {
	config    Config
	persisted persistedHistory
	published chan struct{}
	// decodeSemaphore leaves processors to the requests while thousands of subscribers catch up.
	decodeSemaphore chan struct{}
	stop            context.CancelFunc
	goroutines      sync.WaitGroup

	queueMutex sync.Mutex
	queue      publication

	// mutex guards the fields below and those of every Subscriber and Watch.
	mutex           sync.Mutex
	recent          recentHistory
	watches         map[Selector]watchSet
	progressBuckets [progressBucketCount]watchSet
	createdCount    int
	advanced        chan struct{} // if not nil, closed after the next dispatch
	// selectors and matches are scratch space of dispatch.
	selectors []Selector
	matches   map[Selector][]*wire.Event
}

// NewHub starts a hub at revision 0.
func NewHub(config Config) *Hub {
	ctx, cancel := context.WithCancel(context.Background())
	h := &Hub{
		config:          config,
		persisted:       persistedHistory{readEvents: config.ReadEvents},
		published:       make(chan struct{}, 1),
		decodeSemaphore: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
		stop:            cancel,
		recent:          newRecentHistory(0),
		watches:         map[Selector]watchSet{},
		matches:         map[Selector][]*wire.Event{},
	}
	for index := range h.progressBuckets {
		h.progressBuckets[index] = watchSet{}
	}
	h.goroutines.Go(func() { h.runDispatcher(ctx) })
	return h
}

// Close waits for the hub's goroutines. Every Send in progress must be about to return, and no
// watch may be added afterwards.
func (h *Hub) Close() {
	h.stop()
	h.goroutines.Wait()
}

// Publish queues all events since the previous call, up to revision. It never waits for a watch.
// It retains the events, which must not change, but not the slice.
func (h *Hub) Publish(events []*wire.Event, revision uint64) {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	if revision == h.queue.revision {
		return
	}
	h.queue.append(publication{events: events, revision: revision})
	wakeup.Notify(h.published)
}

// Reset says that the state has moved to revision, in either direction, without its events.
func (h *Hub) Reset(revision uint64) {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	h.queue = publication{revision: revision, followsGap: true, gapRevision: revision}
	wakeup.Notify(h.published)
}

// WaitForRevision blocks until the local state has reached revision or ctx ends.
func (h *Hub) WaitForRevision(ctx context.Context, revision uint64) error {
	for {
		h.mutex.Lock()
		if h.getDispatchedRevisionLocked() >= revision {
			h.mutex.Unlock()
			return nil
		}
		if h.advanced == nil {
			h.advanced = make(chan struct{})
		}
		advanced := h.advanced
		h.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (h *Hub) getDispatchedRevisionLocked() uint64 { return h.recent.open.lastRevision }

func (h *Hub) runDispatcher(ctx context.Context) {
	ticker := time.NewTicker(progressStepDuration)
	defer ticker.Stop()
	var stepEventCount, bucketIndex int
	// backlog has been passed to HandleEvents, which therefore waits for at most one dispatch.
	var backlog publication
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			stepEventCount = progressStepEventCount
		case <-h.published:
			next := h.takeQueue()
			h.config.HandleEvents(next.events, next.followsGap)
			backlog.append(next)
			if next = backlog.takePrefix(dispatchEventCount); len(backlog.events) > 0 {
				wakeup.Notify(h.published)
			}
			h.dispatch(next)
			stepEventCount += len(next.events)
		}
		for ; stepEventCount >= progressStepEventCount; stepEventCount -= progressStepEventCount {
			h.requestProgress(bucketIndex)
			bucketIndex = (bucketIndex + 1) % progressBucketCount
		}
	}
}

func (h *Hub) takeQueue() publication {
	h.queueMutex.Lock()
	defer h.queueMutex.Unlock()
	taken := h.queue
	h.queue = publication{revision: taken.revision}
	return taken
}

func (h *Hub) dispatch(next publication) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if next.followsGap {
		for _, bucket := range &h.progressBuckets {
			for w := range bucket {
				w.startCatchUpLocked()
			}
		}
		h.recent = newRecentHistory(next.gapRevision)
	}
	for _, event := range next.events {
		h.selectors = appendSelectors(h.selectors[:0], event)
		h.recent.prepareSegment(event.Revision).appendEvent(event, h.selectors)
		for _, selector := range h.selectors {
			if h.watches[selector] != nil {
				h.matches[selector] = append(h.matches[selector], event)
			}
		}
	}
	// Each watch is visited once, however many events it matches.
	for selector, events := range h.matches {
		for w := range h.watches[selector] {
			w.enqueueLocked(events)
		}
	}
	clear(h.matches)
	h.recent.open.lastRevision = next.revision
	if h.advanced != nil {
		close(h.advanced)
		h.advanced = nil
	}
}

func (h *Hub) requestProgress(bucketIndex int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for w := range h.progressBuckets[bucketIndex] {
		w.isProgressDue = true
		w.scheduleLocked()
	}
}
