package gateway

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A watch with tree_updates receives the changed files instead of events, which saves its mirror a request. The
// watches of one path and caller that have an event wait in one queue. One ReadTree at a time serves the first of
// them, from their lowest revision. If the result is incomplete, or does not fit a client's share of the memory, the
// batch has no update, and the mirror reads at its own rate.

type mirrorKey struct {
	path, principal string
	isOperator      bool
}

type mirrorState struct {
	// revision is one that the mirror reaches through the batches sent so far.
	revision, lastEventRevision uint64
	isEnabled, isQueued         bool
}

// enqueueMirror makes w wait for an update that includes eventRevision.
func (g *Gateway) enqueueMirror(w *watchCall, eventRevision uint64) {
	if w.mirror.lastEventRevision = eventRevision; w.mirror.isQueued || w.isEnded || eventRevision <= w.mirror.revision {
		return
	}
	key := mirrorKey{w.selector.Path, w.Client.Caller.GetPrincipal(), w.Client.Caller.GetOperator()}
	_, isReading := g.mirrorQueues[key]
	if g.mirrorQueues[key], w.mirror.isQueued = append(g.mirrorQueues[key], w), true; !isReading {
		g.readMirrorUpdate(key)
	}
}

// getFirstMirrors returns the watches that one read serves. The next read needs a message to another replica, which waits
// behind their packets. See journal/decisions/mirrors.md.
func (g *Gateway) getFirstMirrors(key mirrorKey) []*watchCall {
	watches := g.mirrorQueues[key]
	return watches[:min(len(watches), maxStepsPerRound)]
}

func (g *Gateway) readMirrorUpdate(key mirrorKey) {
	oldest := slices.MinFunc(g.getFirstMirrors(key), func(a, b *watchCall) int { return cmp.Compare(a.mirror.revision, b.mirror.revision) })
	afterRevision := oldest.mirror.revision
	request := &wire.Request_ReadTree{ReadTree: &wire.ReadTree{Path: key.path, Cursor: &wire.TreeCursor{Revision: afterRevision}}}
	g.startRead(&wire.Request{Operation: request}, oldest.Client.Caller, func(response *wire.Response) {
		batch := new(wire.WatchBatch)
		if update := response.GetTree(); update.GetCursor().IsComplete() && !update.ClearsCopy && update.Cursor.Revision > afterRevision {
			batch = &wire.WatchBatch{Cursor: update.Cursor.Revision, Update: update, UpdateAfterRevision: afterRevision}
		}
		watches, isSmall := g.getFirstMirrors(key), batch.SizeVT() <= SmallMessageBytes
		g.mirrorQueues[key] = g.mirrorQueues[key][len(watches):]
		for _, w := range watches {
			w.sendMirrorBatch(g, batch, g.canReceiveStream(w.Client) && (isSmall || g.hasMemory(w.Client.account)))
		}
		if len(g.mirrorQueues[key]) > 0 {
			g.readMirrorUpdate(key)
		} else {
			delete(g.mirrorQueues, key)
		}
	})
}

// sendMirrorBatch returns w to the end of its queue if it still lacks its last event.
func (w *watchCall) sendMirrorBatch(g *Gateway, batch *wire.WatchBatch, hasMemory bool) {
	m := &w.mirror
	switch m.isQueued = false; {
	case batch.Update == nil || !hasMemory || g.confirmedIndex == 0:
		// The cursor has passed the event, so a progress notification makes the mirror read.
		m.revision, w.isProgressDue = max(m.revision, m.lastEventRevision), true
		g.schedule(w)
	case batch.UpdateAfterRevision <= m.revision && m.revision < batch.Cursor:
		w.sendBatch(g, batch)
	}
	g.enqueueMirror(w, m.lastEventRevision)
}
