package watch

import (
	"sort"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Options describe one watch.
type Options struct {
	Selector      Selector
	AfterRevision uint64
	// Send delivers a batch. It owns the batch and its slice, but shares the events. It may block,
	// which delays only the watches of the same Subscriber.
	Send func(batch *wire.WatchBatch) error
	// HandleError receives the error of Send or Config.ReadEvents that ended the watch.
	HandleError func(err error)
}

// Watch is one registered watch.
type Watch struct {
	options     Options
	subscriber  *Subscriber
	bucketIndex int

	// cursor is the revision up to which events have been taken for delivery.
	cursor uint64
	// While isLive is set, pending holds every dispatched event after cursor that matches.
	pending       []*wire.Event
	isLive        bool
	isScheduled   bool
	isProgressDue bool
	isCancelled   bool
}

// Watch starts a watch. It sends nothing until there are events or a progress notification is due.
func (s *Subscriber) Watch(options Options) *Watch {
	h := s.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	w := &Watch{options: options, subscriber: s, cursor: options.AfterRevision, bucketIndex: h.createdCount % progressBucketCount}
	h.createdCount++
	if h.watches[options.Selector] == nil {
		h.watches[options.Selector] = watchSet{}
	}
	h.watches[options.Selector][w] = struct{}{}
	h.progressBuckets[w.bucketIndex][w] = struct{}{}
	w.scheduleLocked()
	return w
}

// Cancel ends the watch. One more call of Send may be in progress or about to start.
func (w *Watch) Cancel() {
	h := w.subscriber.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	w.isCancelled = true
	w.takePendingLocked()
	delete(h.progressBuckets[w.bucketIndex], w)
	delete(h.watches[w.options.Selector], w)
	if len(h.watches[w.options.Selector]) == 0 {
		delete(h.watches, w.options.Selector)
	}
}

func (w *Watch) enqueueLocked(events []*wire.Event) {
	events = events[sort.Search(len(events), func(index int) bool { return events[index].Revision > w.cursor }):]
	switch {
	case !w.isLive || len(events) == 0:
	case w.subscriber.pendingCount+len(events) > maxPendingEventCount:
		w.startCatchUpLocked()
	default:
		w.pending = append(w.pending, events...)
		w.subscriber.pendingCount += len(events)
		w.scheduleLocked()
	}
}

// startCatchUpLocked makes the watch continue from the history.
func (w *Watch) startCatchUpLocked() {
	w.takePendingLocked()
	w.isLive = false
	w.scheduleLocked()
}

func (w *Watch) takePendingLocked() []*wire.Event {
	pending := w.pending
	w.pending = nil
	w.subscriber.pendingCount -= len(pending)
	return pending
}

func (w *Watch) scheduleLocked() {
	if w.isScheduled {
		return
	}
	w.isScheduled = true
	s := w.subscriber
	s.scheduled = append(s.scheduled, w)
	if !s.isDelivering {
		s.isDelivering = true
		s.hub.goroutines.Go(s.deliverScheduled)
	}
}
