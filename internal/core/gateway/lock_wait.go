package gateway

import (
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxWaitsPerClaim bounds the calls that wait for the same session and lock.
const maxWaitsPerClaim = 256

// claim identifies a session's position in a lock.
type claim struct {
	path      string
	sessionID uint64
}

// lockWait registers for the events of its claim and only then reads the claim, so a grant is either in the result of
// the read or in an event with a later revision. After any other change to the claim, or a gap in the events, it reads again.
type lockWait struct {
	openState
	claim claim
	// queuedRevision is the revision at which the last read found the session queued.
	queuedRevision uint64
	lastEvent      *wire.Event
	// needsRead is set before the first read, and if events were skipped since the last one began.
	needsRead bool
}

func (g *Gateway) addLockWait(request *wire.WaitLock) (*lockWait, *wire.Error) {
	w := &lockWait{openState: openState{kind: budgetLockWaits}, claim: claim{request.Path, request.SessionId}, needsRead: true}
	others := g.lockWaits[w.claim]
	if g.lockWaits[w.claim] = append(g.lockWaits[w.claim], w); len(others) >= maxWaitsPerClaim {
		return w, wire.NewError(wire.Code_OVERLOADED, "%d calls already wait for lock %q in session %d", maxWaitsPerClaim, request.Path, request.SessionId)
	}
	return w, nil
}

func (w *lockWait) remove(g *Gateway) {
	waits := g.lockWaits[w.claim]
	if swapRemove(&waits, slices.Index(waits, w)); len(waits) > 0 {
		g.lockWaits[w.claim] = waits
	} else {
		delete(g.lockWaits, w.claim)
	}
}

// notifyLockWaits answers a grant at once, ahead of any due watches.
func (g *Gateway) notifyLockWaits(event *eventrecord.Event) {
	g.pathBuffer = append(append(g.pathBuffer[:0], event.Directory...), event.Name...)
	for _, w := range slices.Backward(g.lockWaits[claim{string(g.pathBuffer), event.SessionID}]) {
		w.lastEvent = event.NewMessage()
		if !w.isBusy {
			w.advance(g)
		}
	}
}

func (w *lockWait) advance(g *Gateway) {
	event := w.lastEvent
	switch isChanged := event.GetRevision() > w.queuedRevision; {
	case isChanged && event.Type == wire.Event_LOCK_ACQUIRED && !w.needsRead:
		result := &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: event.Sequencer}}
		g.endOpenRead(w, &wire.Response{Revision: event.Revision, Result: result})
	case isChanged && !defect.IsEnabled(defect.KeepCancelledWait) || w.needsRead:
		w.isBusy, w.needsRead = true, false
		request := &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: w.claim.path, SessionId: w.claim.sessionID}}
		g.startRead(&wire.Request{Operation: request}, w.Client.Caller, func(response *wire.Response) {
			if w.queuedRevision = response.Revision; response.Error != nil || response.GetAcquire().GetSequencer() != 0 {
				g.endOpenRead(w, response)
			}
			g.finishWork(w, nil)
		})
	}
}
