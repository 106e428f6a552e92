package gateway

import "github.com/rookline/lockcell/internal/protocol/wire"

// maxWaitsPerClaim bounds the calls that wait for the same session and lock.
const maxWaitsPerClaim = 256

// claim identifies a session's position in a lock.
type claim struct {
	path      string
	sessionID uint64
}

// lockWaitState is the state of a WaitLock call, guarded by the mutex of the openReadTable.
//
// A wait has no goroutine. It registers for the events of its claim and only then reads the claim,
// so a grant is either in the result of the read or in an event with a later revision. After any
// other change to the claim, or a gap in the events, it reads again.
type lockWaitState struct {
	// claim never changes. next is another call with the same claim.
	claim claim
	next  *openRead
	// queuedRevision is the revision at which the last read found the session queued.
	queuedRevision uint64
	lastEvent      *wire.Event
	isReading      bool
	// followsGap says that events were skipped since the last read began.
	followsGap bool
}

func (s *Service) startLockWait(call *openRead) *wire.Error {
	request := call.request
	call.request, call.wait.claim = nil, claim{request.GetWaitLock().Path, request.GetWaitLock().SessionId}
	err := s.registerLockWait(call)
	if err == nil {
		s.readClaim(call)
	}
	return err
}

func (s *Service) registerLockWait(call *openRead) *wire.Error {
	table, key := &s.openReads, call.wait.claim
	table.mutex.Lock()
	defer table.mutex.Unlock()
	first, waitCount := table.lockWaits[key], 0
	for other := first; other != nil; other = other.wait.next {
		waitCount++
	}
	if waitCount >= maxWaitsPerClaim {
		return wire.NewError(wire.Code_OVERLOADED, "%d calls already wait for lock %q in session %d", maxWaitsPerClaim, key.path, key.sessionID)
	}
	if err := s.registerOpenReadLocked(call); err != nil {
		return err
	}
	table.lockWaits[key], call.wait.next = call, first
	call.wait.isReading = true
	return nil
}

// removeLockWaitLocked leaves the release of the charge to a read in progress, if there is one.
func (s *Service) removeLockWaitLocked(call *openRead) {
	waits, key := s.openReads.lockWaits, call.wait.claim
	first := waits[key]
	link := &first
	for *link != call {
		link = &(*link).wait.next
	}
	if *link = call.wait.next; first != nil {
		waits[key] = first
	} else {
		delete(waits, key)
	}
	if !call.wait.isReading {
		s.release(call.held)
	}
}

func (t *openReadTable) listLockWaitsLocked() (calls []*openRead) {
	for _, call := range t.lockWaits {
		for ; call != nil; call = call.wait.next {
			calls = append(calls, call)
		}
	}
	return calls
}

// readClaim requires that the caller has set isReading.
func (s *Service) readClaim(call *openRead) {
	wait := &wire.WaitLock{Path: call.wait.claim.path, SessionId: call.wait.claim.sessionID}
	s.backend.Submit(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}}, call.caller, func(response *wire.Response) {
		revision := response.Revision
		if response.Error != nil || response.GetAcquire().GetSequencer() != 0 {
			s.endOpenRead(call, response)
		}
		s.openReads.mutex.Lock()
		call.wait.isReading, call.wait.queuedRevision = false, revision
		isOpen := call.isOpen
		s.openReads.mutex.Unlock()
		if !isOpen {
			s.release(call.held)
		} else if s.advanceLockWait(call) {
			// A backend need not support Submit from inside done.
			s.startTask(func() { s.readClaim(call) })
		}
	})
}

// advanceLockWait acts on what happened since the last read. If it returns true, the caller must
// call readClaim.
func (s *Service) advanceLockWait(call *openRead) (needsRead bool) {
	s.openReads.mutex.Lock()
	wait := &call.wait
	if !call.isOpen || wait.isReading {
		s.openReads.mutex.Unlock()
		return false
	}
	event := wait.lastEvent
	isChanged := event.GetRevision() > wait.queuedRevision
	isGranted := isChanged && event.Type == wire.Event_LOCK_ACQUIRED
	needsRead = !isGranted && (isChanged || wait.followsGap)
	wait.isReading, wait.followsGap = needsRead, false
	s.openReads.mutex.Unlock()
	if isGranted {
		result := &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: event.Sequencer}}
		s.endOpenRead(call, &wire.Response{Revision: event.Revision, Result: result})
	}
	return needsRead
}

// notifyLockWaits is watch.Config.HandleEvents.
func (s *Service) notifyLockWaits(events []*wire.Event, followsGap bool) {
	for _, call := range s.openReads.recordEvents(events, followsGap) {
		if s.advanceLockWait(call) {
			s.readClaim(call)
		}
	}
}

// recordEvents returns the lock waits whose state it changed.
func (t *openReadTable) recordEvents(events []*wire.Event, followsGap bool) (affected []*openRead) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if followsGap {
		affected = t.listLockWaitsLocked()
		for _, call := range affected {
			call.wait.followsGap = true
		}
	}
	for _, event := range events {
		if !event.IsLockEvent() {
			continue
		}
		for call := t.lockWaits[claim{event.Path, event.SessionId}]; call != nil; call = call.wait.next {
			call.wait.lastEvent = event
			affected = append(affected, call)
		}
	}
	return affected
}
