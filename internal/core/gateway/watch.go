package gateway

import (
	"cmp"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/core/watch"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const maxBatchBytes = wire.MaxClientFrameBytes * 3 / 4

const resumeAdvice = "read the current state and watch from its revision"

func newCompactedError(oldestRevision uint64) *wire.Error {
	failure := wire.NewError(wire.Code_HISTORY_COMPACTED,
		"the watch cursor is older than the retained history, whose oldest revision is %d; "+resumeAdvice,
		oldestRevision)
	failure.OldestRevision = oldestRevision
	return failure
}

// watchCall has a cursor and no queue of events: it reads the history at its client's pace.
type watchCall struct {
	openState
	selector watch.Selector
	// cursor is the revision up to which the events have been handled. While isIdle is set, no later one matches.
	cursor    uint64
	idleIndex int
	// authorizedIndex is the newest state whose rules have applied. A change of the rules has no revision.
	authorizedIndex uint64
	// isStarted is set once the cursor is valid, and hasSentCursor after the first batch.
	isStarted, hasSentCursor bool
	isIdle, isProgressDue    bool
	mirror                   mirrorState
}

type watchTable struct {
	history watch.History
	// These maps are keyed by the hash of a selector.
	// An event has a recursive selector for each of its ancestors. Those watches are few, so their map stays in the cache.
	idleExactWatches, idleRecursiveWatches map[uint64][]*watchCall
	// pathBuffer is scratch space.
	pathBuffer []byte
	historyLoader
	mirrorQueues map[mirrorKey][]*watchCall
	progressWheel
}

func newWatchTable() watchTable {
	return watchTable{
		idleExactWatches: map[uint64][]*watchCall{}, idleRecursiveWatches: map[uint64][]*watchCall{},
		mirrorQueues: map[mirrorKey][]*watchCall{},
	}
}

// getIdleWatches returns the map that has the hash of selector while one of its watches is idle.
func (t *watchTable) getIdleWatches(selector watch.Selector) map[uint64][]*watchCall {
	if selector.Recursive {
		return t.idleRecursiveWatches
	}
	return t.idleExactWatches
}

func newWatchCall(request *wire.Watch) *watchCall {
	return &watchCall{
		openState: openState{kind: budgetWatches}, cursor: request.AfterRevision, mirror: mirrorState{isEnabled: request.TreeUpdates},
		selector: watch.NewSelector(request.Path, request.Recursive, request.Locks),
	}
}

func (g *Gateway) publishEvents(events eventrecord.List) {
	for index := range events {
		g.stepEventBytes += recordOverheadBytes + events[index].GetSizeBytes()
	}
	g.history.Append(events, g.confirmedRevision, func(event *eventrecord.Event, ownHash uint64, ancestorHashes []uint64) {
		if event.IsLockEvent() && len(g.lockWaits) > 0 {
			g.notifyLockWaits(event)
		}
		g.wakeWatches(g.idleExactWatches, ownHash, event.Revision)
		g.wakeWatches(g.idleRecursiveWatches, ownHash, event.Revision)
		for _, hash := range ancestorHashes {
			g.wakeWatches(g.idleRecursiveWatches, hash, event.Revision)
		}
	})
}

// wakeWatches schedules the idle watches whose selectors have hash. An event at revision probably matches them.
func (g *Gateway) wakeWatches(idleWatches map[uint64][]*watchCall, hash, revision uint64) {
	if watches := idleWatches[hash]; watches != nil {
		delete(idleWatches, hash)
		for _, w := range watches {
			w.isIdle, w.cursor = false, max(w.cursor, revision-1)
			g.schedule(w)
		}
	}
}

// skipEvents makes the watches continue from the stored history, and the lock waits read again.
func (g *Gateway) skipEvents() {
	g.visitOpenReads(func(open openRead) {
		switch open := open.(type) {
		case *watchCall:
			if !defect.IsEnabled(defect.SkipWatchOverGap) {
				open.remove(g)
			}
		case *lockWait:
			open.needsRead = true
		}
		g.schedule(open)
	})
	g.history.Reset(g.confirmedRevision)
}

// remove ends the idle state.
func (w *watchCall) remove(g *Gateway) {
	if !w.isIdle {
		return
	}
	w.isIdle, w.cursor = false, max(w.cursor, g.history.GetRevision())
	idleWatches := g.getIdleWatches(w.selector)
	watches := idleWatches[w.selector.Hash]
	if swapRemove(&watches, w.idleIndex).idleIndex = w.idleIndex; len(watches) > 0 {
		idleWatches[w.selector.Hash] = watches
	} else {
		delete(idleWatches, w.selector.Hash)
	}
}

func (w *watchCall) advance(g *Gateway) {
	switch {
	case !w.isStarted:
		g.synchronizeState(w, nil, func(usage *wire.Response) { w.start(g, usage.Revision) })
	case g.confirmedIndex == 0: // The state has been replaced, and its rules are unconfirmed.
		w.isBusy = true
		g.AwaitIndex(nil, 1, func(failure *wire.Error) { g.finishWork(w, failure) })
	case g.maybeBlockStream(w, 0):
	case !w.hasSentCursor:
		w.hasSentCursor = true
		w.sendBatch(g, &wire.WatchBatch{Cursor: w.cursor})
		g.schedule(w)
	default:
		w.remove(g)
		w.readHistory(g)
	}
}

// start asks the state about compaction even if the history in memory covers the cursor, because only the former
// knows that a restore has invalidated it.
func (w *watchCall) start(g *Gateway, cellRevision uint64) {
	w.isStarted, w.cursor, w.mirror.revision = true, cmp.Or(w.cursor, cellRevision), cellRevision
	if w.authorizedIndex = g.confirmedIndex; w.cursor > cellRevision {
		g.failOpenRead(w, wire.NewError(wire.Code_HISTORY_COMPACTED, "after_revision %d is ahead of the cell's revision %d; "+resumeAdvice, w.cursor, cellRevision))
	} else if oldestRevision := g.machine.GetCompactedRevision(); w.cursor < oldestRevision {
		g.failOpenRead(w, newCompactedError(oldestRevision))
	}
}

// readHistory advances the cursor by at most one segment of matching events.
func (w *watchCall) readHistory(g *Gateway) {
	events, cursor := g.history.Read(w.selector, w.cursor)
	if cursor == w.cursor && cursor < g.history.GetRevision() {
		enqueueOpenRead(&g.awaitingHistory, w)
		return
	}
	if len(events) > 0 && w.mirror.isEnabled {
		g.enqueueMirror(w, events[len(events)-1].Revision)
		events = nil
	}
	if (len(events) > 0 || w.isProgressDue) && !w.sendEvents(g, events, cursor) {
		return
	}
	if w.cursor = cursor; cursor < g.history.GetRevision() {
		g.schedule(w)
	} else if !w.isEnded {
		idleWatches := g.getIdleWatches(w.selector)
		w.isIdle, w.idleIndex = true, len(idleWatches[w.selector.Hash])
		idleWatches[w.selector.Hash] = append(idleWatches[w.selector.Hash], w)
	}
}

func (w *watchCall) sendEvents(g *Gateway, events []*wire.Event, cursor uint64) (isSent bool) {
	count, sizeBytes := measureBatch(events)
	if g.maybeBlockStream(w, sizeBytes) {
		return false
	}
	g.stepCount += len(events) / eventsPerStep
	for ; count < len(events); count, _ = measureBatch(events) {
		w.sendBatch(g, &wire.WatchBatch{Events: events[:count:count], Cursor: events[count].Revision - 1})
		events = events[count:]
	}
	w.sendBatch(g, &wire.WatchBatch{Events: events, Cursor: cursor})
	return true
}

// measureBatch returns how many events fit one frame. It splits a revision only if that revision alone is too large.
func measureBatch(events []*wire.Event) (count, sizeBytes int) {
	for index, event := range events {
		if event.Revision != events[count].Revision {
			count = index
		}
		if sizeBytes += (&wire.WatchBatch{Events: events[index : index+1]}).SizeVT(); sizeBytes > maxBatchBytes {
			return cmp.Or(count, index), sizeBytes
		}
	}
	return len(events), sizeBytes
}

func getWatchPermission(watchesLocks bool) uint32 {
	if watchesLocks {
		return wire.PermissionObserveLock
	}
	return wire.PermissionRead
}

// sendBatch authorizes every batch, so removing a rule ends the watches that relied on it. A permission covers the
// whole subtree of its path, and therefore every event of the watch.
func (w *watchCall) sendBatch(g *Gateway, batch *wire.WatchBatch) {
	caller := w.Client.Caller
	switch isPermitted := g.rules.IsPermitted(caller, w.selector.Path, getWatchPermission(w.selector.Locks)); {
	case !isPermitted && g.confirmedIndex < w.authorizedIndex:
		g.failOpenRead(w, replacedError) // The state that has replaced the watch's own can be too old to have the rule.
	case !isPermitted:
		g.failOpenRead(w, wire.NewError(wire.Code_PERMISSION_DENIED, "principal %q may not watch %q", caller.Principal, w.selector.Path))
	case !w.isEnded:
		w.authorizedIndex = max(w.authorizedIndex, g.confirmedIndex)
		reply := w.newPart(&wire.Response{Revision: batch.Cursor, Result: &wire.Response_Watch{Watch: batch}})
		reply.canWait = w.isProgressDue && len(batch.Events) == 0 && !w.mirror.isEnabled
		w.isProgressDue, w.mirror.revision = false, max(w.mirror.revision, batch.Cursor)
		g.send(reply)
	}
}
