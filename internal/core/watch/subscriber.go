package watch

import "github.com/rookline/lockcell/internal/protocol/wire"

const (
	// maxPendingEventCount bounds the events that wait for one Subscriber.
	maxPendingEventCount = 4096
	maxBatchBytes        = wire.MaxClientFrameBytes * 3 / 4
	eventHeaderBytes     = 3 // field number and length in a WatchBatch
)

// Subscriber is the set of watches of one client connection. At most one goroutine delivers to
// them, in turn, so an idle subscriber has no goroutine and a blocked one holds a single batch.
type Subscriber struct {
	hub          *Hub
	scheduled    []*Watch
	pendingCount int
	isDelivering bool
}

// NewSubscriber returns an empty Subscriber, which needs no cleanup.
func (h *Hub) NewSubscriber() *Subscriber { return &Subscriber{hub: h} }

func (s *Subscriber) deliverScheduled() {
	for w := s.takeScheduled(); w != nil; w = s.takeScheduled() {
		if err := w.deliverNext(); err != nil {
			w.Cancel()
			w.options.HandleError(err)
		}
	}
}

func (s *Subscriber) takeScheduled() *Watch {
	s.hub.mutex.Lock()
	defer s.hub.mutex.Unlock()
	for len(s.scheduled) > 0 {
		w := s.scheduled[0]
		s.scheduled = s.scheduled[1:]
		w.isScheduled = false
		if !w.isCancelled {
			return w
		}
	}
	s.scheduled, s.isDelivering = nil, false
	return nil
}

// deliverNext sends the pending events of a live watch, or the next part of the history.
func (w *Watch) deliverNext() error {
	h := w.subscriber.hub
	h.mutex.Lock()
	if w.isLive || w.cursor >= h.getDispatchedRevisionLocked() {
		w.isLive = true
		w.cursor = max(w.cursor, h.getDispatchedRevisionLocked())
	}
	events, cursor, isLive, isProgressDue := w.takePendingLocked(), w.cursor, w.isLive, w.isProgressDue
	w.isProgressDue = false
	h.mutex.Unlock()

	if !isLive {
		var err error
		if events, cursor, err = w.readHistory(cursor); err != nil {
			return err
		}
	}
	if len(events) == 0 && !isProgressDue {
		return nil
	}
	return w.sendEvents(events, cursor)
}

// readHistory advances a watch that is not live by at most one segment of matching events.
func (w *Watch) readHistory(cursor uint64) (events []*wire.Event, nextCursor uint64, err error) {
	h, selector := w.subscriber.hub, w.options.Selector
	h.mutex.Lock()
	encoded, nextCursor, isCovered := h.recent.findCandidates(selector, cursor)
	h.mutex.Unlock()
	if !isCovered {
		if encoded, nextCursor, err = h.persisted.findCandidates(selector, cursor); err != nil {
			return nil, 0, err
		}
	}
	nextCursor = max(nextCursor, cursor) // a Reset can move the hub backward

	h.mutex.Lock()
	w.cursor = nextCursor
	w.isLive = nextCursor >= h.getDispatchedRevisionLocked()
	if !w.isLive {
		w.scheduleLocked()
	}
	h.mutex.Unlock()

	h.decodeSemaphore <- struct{}{}
	defer func() { <-h.decodeSemaphore }()
	return decodeEvents(encoded, selector, cursor), nextCursor, nil
}

func (w *Watch) sendEvents(events []*wire.Event, cursor uint64) error {
	for count := countBatchEvents(events); count < len(events); count = countBatchEvents(events) {
		if err := w.options.Send(&wire.WatchBatch{Events: events[:count:count], Cursor: events[count].Revision - 1}); err != nil {
			return err
		}
		events = events[count:]
	}
	return w.options.Send(&wire.WatchBatch{Events: events, Cursor: cursor})
}

// countBatchEvents returns how many events fit one frame. It splits a revision only if that revision
// alone is too large.
func countBatchEvents(events []*wire.Event) int {
	var sizeBytes, revisionStart int
	for index, event := range events {
		if event.Revision != events[revisionStart].Revision {
			revisionStart = index
		}
		if sizeBytes += eventHeaderBytes + event.SizeVT(); sizeBytes > maxBatchBytes {
			if revisionStart > 0 {
				return revisionStart
			}
			return index
		}
	}
	return len(events)
}
