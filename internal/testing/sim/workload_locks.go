package sim

import (
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newAcquireRequest(sessionID uint64, path string, wait bool) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: path, SessionId: sessionID, Wait: wait}}}
}

func newReleaseRequest(sessionID uint64, path string, sequencer uint64) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{Path: path, SessionId: sessionID, Sequencer: sequencer}}}
}

func newWaitRequest(sessionID uint64, path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: path, SessionId: sessionID}}}
}

// drawGrant returns a current or a stale grant of some lock. Its sequencer is never 0.
func (w *workload) drawGrant() (path string, sequencer uint64) {
	s, history := w.simulation, w.simulation.model.history
	path = drawElement(s.random, lockPaths[:]...)
	if holders := history[max(0, len(history)-1-s.random.IntN(16))].describeLock(path).Holders; len(holders) > 0 {
		return path, drawElement(s.random, holders...).Sequencer
	}
	return path, 1
}

func (w *workload) startLockOperation(lockIndex int) {
	s, session, path := w.simulation, w.session, lockPaths[lockIndex]
	startWait := func() {
		w.startOpenRead(newWaitRequest(session.id, path), func(op *operation) { w.recordGrant(session, lockIndex, op) })
	}
	recordGrant := func(op *operation) {
		if w.recordGrant(session, lockIndex, op); op.response.GetAcquire() != nil && op.response.GetAcquire().Sequencer == 0 {
			startWait()
		}
		w.scheduleNext(op)
	}
	switch lock := &session.locks[lockIndex]; {
	case lock.isHeld:
		lock.isHeld = false
		w.startSessionCall(newReleaseRequest(session.id, path, lock.sequencer), w.drawTimeout(), w.scheduleNext)
	case s.drawBool(0.25):
		startWait()
		w.scheduleNext(nil)
	default:
		request := w.drawAcquire(path)
		w.startMutation(request, recordGrant)
		if s.drawBool(0.25) { // After the shortest delays, the cancellation can overtake the acquire.
			s.schedule(&w.generators, s.drawSkewedDuration(4*w.thinkTime, 14), func() { w.cancelAcquire(session, lockIndex, request.Id) })
		}
	}
}

func (w *workload) drawAcquire(path string) *wire.Request {
	s := w.simulation
	request := newAcquireRequest(w.session.id, path, s.drawBool(0.6))
	acquire := request.GetAcquire()
	acquire.Value, acquire.LockDelayMs = []byte(w.name), w.lockDelayMs
	if s.drawBool(s.sharedLockProbability) {
		acquire.Mode = wire.LockMode_SHARED
	}
	return request
}

func (w *workload) cancelAcquire(session *clientSession, lockIndex int, acquireID *wire.RequestId) {
	if w.session != session {
		return
	}
	s := w.simulation
	cancel := &wire.CancelAcquire{Path: lockPaths[lockIndex], SessionId: session.id, AcquireId: acquireID, KeepGrant: s.drawBool(0.3)}
	if cancel.KeepGrant && s.drawBool(0.5) {
		cancel.AcquireId = nil
	}
	request := &wire.Request{Operation: &wire.Request_CancelAcquire{CancelAcquire: cancel}, SessionSecret: w.secret}
	if gateway := drawElement(s.random, s.listAllHosts()...); gateway.process != nil && s.drawBool(0.5) { // One connection keeps the order.
		s.sendOnce(gateway, request).caller = w.caller
	} else {
		w.startMutation(request, func(op *operation) { w.recordGrant(session, lockIndex, op) })
	}
}
