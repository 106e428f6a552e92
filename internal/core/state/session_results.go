package state

import (
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// spareResultSlots is how many slots a session keeps however few requests it has outstanding.
const spareResultSlots = 8

// sessionResult says under which key the result of a request with a session-form ID is stored. A
// session's results form a list in order of number.
//
// A result below the lowest outstanding number is not deleted: the next result overwrites its key.
// A request thus costs one write and leaves no tombstone.
type sessionResult struct {
	number uint64
	// slot is the number of the first request that used the key.
	slot  uint64
	links links
	hash  recordHash
}

func (m *Machine) getResultLinks(r reference) *links { return &m.results.get(r).links }

// applySessionRequest completes m.reply, or returns an error that is not stored as the result.
func (m *Machine) applySessionRequest(request *wire.Request, caller *logwire.Caller) *wire.Error {
	id := request.Id
	_, owner, err := m.authenticateSession(id.SessionId, caller, m.secret)
	if err != nil {
		return err
	}
	if id.Number < owner.lowestOutstanding {
		return wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the result of request %d was dropped: session %d acknowledged all below %d",
			id.Number, id.SessionId, owner.lowestOutstanding)
	}
	fingerprint := m.computeFingerprint(request)
	if stored, found := m.seekResult(owner, id.Number); found {
		m.key = buildNumberKey(m.key, kindSessionResult, owner.id, m.results.get(stored).slot)
		value, _ := m.writes.get(m.key)
		record := decoder{data: value}
		record.readNumber()
		record.readNumber()
		return m.replayResult(record, fingerprint)
	}
	lowestOutstanding := max(owner.lowestOutstanding, id.LowestOutstanding)
	if err := m.checkResultCapacity(owner, id.Number, lowestOutstanding, m.bounds.maxResultsPerSession); err != nil {
		return err
	}
	if m.isRefusingGrowth() {
		err = shortenError(m.executeWithoutGrowth(request, caller,
			m.checkResultCapacity(owner, id.Number, lowestOutstanding, exhaustedDiskSessionResultCount) == nil))
	} else {
		err = m.execute(request, caller)
	}
	if err.GetCode().IsRetryable() {
		return err
	}
	m.completeReply(err)
	if owner.id == id.SessionId { // The request may have closed the session.
		owner.lowestOutstanding = lowestOutstanding
		m.storeSessionResult(owner, id.Number, m.getReplyAsResult(fingerprint))
	}
	return nil
}

// executeWithoutGrowth returns OVERLOADED unless request has a result slot or removes something.
func (m *Machine) executeWithoutGrowth(request *wire.Request, caller *logwire.Caller, hasResultSlot bool) *wire.Error {
	if hasResultSlot {
		return m.execute(request, caller)
	}
	if hashBefore := m.writes.effectHash; m.isRemoval(request) {
		if err := m.execute(request, caller); m.writes.effectHash != hashBefore {
			return err
		}
		m.reply.reset()
	}
	return newResultSpaceError()
}

func (m *Machine) storeSessionResultIfAbsent(id *wire.RequestId, caller *logwire.Caller, result storedResult) *wire.Error {
	_, owner, err := m.authenticateSession(id.SessionId, caller, m.secret)
	if err.GetCode() == wire.Code_SESSION_EXPIRED {
		return nil
	}
	if err != nil {
		return err
	}
	if _, found := m.seekResult(owner, id.Number); found || id.Number < owner.lowestOutstanding {
		return nil
	}
	// A cancellation may exceed the ordinary bound, so that it succeeds whenever it is admitted itself.
	if err := m.checkResultCapacity(owner, id.Number, owner.lowestOutstanding, 2*m.bounds.maxResultsPerSession); err != nil {
		return err
	}
	if m.isRefusingGrowth() && m.checkResultCapacity(owner, id.Number, owner.lowestOutstanding, 2*exhaustedDiskSessionResultCount) != nil {
		return newResultSpaceError()
	}
	m.storeSessionResult(owner, id.Number, result)
	return nil
}

// checkResultCapacity always admits the lowest outstanding request, whose completion frees the others.
func (m *Machine) checkResultCapacity(owner *session, number, lowestOutstanding uint64, limit uint32) *wire.Error {
	if owner.resultCount < limit || number == lowestOutstanding || m.hasResultBelow(owner, lowestOutstanding) {
		return nil
	}
	return wire.NewError(wire.Code_OVERLOADED, "session %d retains %d results while request %d is outstanding",
		owner.id, owner.resultCount, lowestOutstanding)
}

func (m *Machine) hasResultBelow(owner *session, number uint64) bool {
	return owner.results.first != none && m.results.get(owner.results.first).number < number
}

// seekResult returns the last result whose number is at most number, and whether the two are equal.
// It starts from its previous position, so a series of resent requests takes constant time each.
func (m *Machine) seekResult(owner *session, number uint64) (reference, bool) {
	current := owner.results.last
	if current == none || m.results.get(current).number < number {
		return current, false
	}
	if owner.resultCursor != none {
		current = owner.resultCursor
	}
	for m.results.get(current).number < number {
		current = m.getResultLinks(current).next
	}
	for current != none && m.results.get(current).number > number {
		owner.resultCursor, current = current, m.getResultLinks(current).previous
	}
	if current == none {
		return none, false
	}
	owner.resultCursor = current
	return current, m.results.get(current).number == number
}

func (m *Machine) storeSessionResult(owner *session, number uint64, result storedResult) {
	slot, previous := number, absentRecord
	if m.hasResultBelow(owner, owner.lowestOutstanding) {
		slot, previous = m.removeFirstResult(owner)
	}
	if owner.resultCount >= spareResultSlots && m.hasResultBelow(owner, owner.lowestOutstanding) {
		m.deleteFirstResult(owner)
	}
	m.key = buildNumberKey(m.key, kindSessionResult, owner.id, slot)
	m.insertResult(owner, number, slot, m.writeResult(m.key, appendNumbers(m.value[:0], number, owner.lowestOutstanding), result, previous))
}

func (m *Machine) insertResult(owner *session, number, slot uint64, hash recordHash) {
	previous, _ := m.seekResult(owner, number)
	inserted, result := m.results.allocate()
	result.number, result.slot, result.hash = number, slot, hash
	owner.results.insertAfter(previous, inserted, m.getResultLinks)
	owner.resultCount++
}

func (m *Machine) removeFirstResult(owner *session) (slot uint64, hash recordHash) {
	first := owner.results.first
	slot, hash = m.results.get(first).slot, m.results.get(first).hash
	if owner.resultCursor == first {
		owner.resultCursor = none
	}
	owner.results.remove(first, m.getResultLinks)
	owner.resultCount--
	m.results.release(first)
	return slot, hash
}

func (m *Machine) deleteFirstResult(owner *session) {
	slot, hash := m.removeFirstResult(owner)
	m.key = buildNumberKey(m.key, kindSessionResult, owner.id, slot)
	m.writes.remove(m.key, hash)
}

func (m *Machine) deleteSessionResults(owner *session) {
	for ; owner.results.first != none && !m.work.isStepOver(); m.work.done += recordWork {
		m.deleteFirstResult(owner)
	}
}
