package results

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// SpareResultSlots is how many slots a session keeps however few requests it has outstanding.
const SpareResultSlots = 8

// sessionResult says under which key the result of a request with a session-form ID is stored. A
// session's results form a list in order of number.
//
// A result below the lowest outstanding number is not deleted: the next result overwrites its key.
// A request thus costs one write and leaves no tombstone.
type sessionResult struct {
	number uint64
	// slot is the number of the first request that used the key.
	slot  uint64
	links slab.Links
	hash  codec.RecordHash
}

func (t *Table) getResultLinks(r slab.Reference) *slab.Links { return &t.slots.Get(r).links }

// applySessionRequest completes t.tx.reply, or returns an error that is not stored as the result.
func (t *Table) applySessionRequest(request *wire.Request, caller *logwire.Caller) *wire.Error {
	id := request.Id
	_, owner, err := t.sessions.Authenticate(id.SessionId, caller, t.tx.Secret)
	if err != nil {
		return err
	}
	if id.Number < owner.LowestOutstanding {
		return wire.NewError(wire.Code_OUTCOME_UNKNOWN,
			"the result of request %d was dropped: session %d acknowledged all below %d",
			id.Number, id.SessionId, owner.LowestOutstanding)
	}
	fingerprint := t.computeFingerprint(request)
	if stored, found := t.seekResult(owner, id.Number); found {
		t.key = codec.BuildNumberKey(t.key, codec.KindSessionResult, owner.ID, t.slots.Get(stored).slot)
		value, _ := t.tx.Writes.Get(t.key)
		record := codec.NewDecoder(value)
		record.ReadNumber()
		record.ReadNumber()
		return t.replayResult(record, fingerprint)
	}
	lowestOutstanding := max(owner.LowestOutstanding, id.LowestOutstanding)
	if err := t.checkResultCapacity(owner, id.Number, lowestOutstanding, t.tx.Bounds.MaxResultsPerSession); err != nil {
		return err
	}
	if t.tx.IsRefusingGrowth() {
		err = shortenError(t.executeWithoutGrowth(request, caller,
			t.checkResultCapacity(owner, id.Number, lowestOutstanding, exhaustedDiskSessionResultCount) == nil))
	} else {
		err = t.executor.Execute(request, caller)
	}
	if err.GetCode().IsRetryable() {
		return err
	}
	t.tx.CompleteReply(err)
	if owner.ID == id.SessionId { // The request may have closed the session.
		owner.LowestOutstanding = lowestOutstanding
		t.storeSessionResult(owner, id.Number, t.getReplyAsResult(fingerprint))
	}
	return nil
}

func (t *Table) storeSessionResultIfAbsent(
	id *wire.RequestId, caller *logwire.Caller, result storedResult,
) *wire.Error {
	_, owner, err := t.sessions.Authenticate(id.SessionId, caller, t.tx.Secret)
	if err.GetCode() == wire.Code_SESSION_EXPIRED {
		return nil
	}
	if err != nil {
		return err
	}
	if _, found := t.seekResult(owner, id.Number); found || id.Number < owner.LowestOutstanding {
		return nil
	}
	// A cancellation may exceed the ordinary bound, so that it succeeds whenever it is admitted itself.
	if err := t.checkResultCapacity(owner, id.Number, owner.LowestOutstanding,
		2*t.tx.Bounds.MaxResultsPerSession); err != nil {
		return err
	}
	if t.tx.IsRefusingGrowth() &&
		t.checkResultCapacity(owner, id.Number, owner.LowestOutstanding, 2*exhaustedDiskSessionResultCount) != nil {
		return newResultSpaceError()
	}
	t.storeSessionResult(owner, id.Number, result)
	return nil
}

// checkResultCapacity always admits the lowest outstanding request, whose completion frees the others.
func (t *Table) checkResultCapacity(
	owner *sessions.Session, number, lowestOutstanding uint64, limit uint32,
) *wire.Error {
	if owner.ResultCount < limit || number == lowestOutstanding || t.hasResultBelow(owner, lowestOutstanding) {
		return nil
	}
	return wire.NewError(wire.Code_OVERLOADED, "session %d retains %d results while request %d is outstanding",
		owner.ID, owner.ResultCount, lowestOutstanding)
}

func (t *Table) hasResultBelow(owner *sessions.Session, number uint64) bool {
	return owner.Results.First != slab.None && t.slots.Get(owner.Results.First).number < number
}

// seekResult returns the last result whose number is at most number, and whether the two are equal.
// It starts from its previous position, so a series of resent requests takes constant time each.
func (t *Table) seekResult(owner *sessions.Session, number uint64) (slab.Reference, bool) {
	current := owner.Results.Last
	if current == slab.None || t.slots.Get(current).number < number {
		return current, false
	}
	if owner.ResultCursor != slab.None {
		current = owner.ResultCursor
	}
	for t.slots.Get(current).number < number {
		current = t.getResultLinks(current).Next
	}
	for current != slab.None && t.slots.Get(current).number > number {
		owner.ResultCursor, current = current, t.getResultLinks(current).Previous
	}
	if current == slab.None {
		return slab.None, false
	}
	owner.ResultCursor = current
	return current, t.slots.Get(current).number == number
}

func (t *Table) storeSessionResult(owner *sessions.Session, number uint64, result storedResult) {
	slot, previous := number, codec.AbsentRecord
	if t.hasResultBelow(owner, owner.LowestOutstanding) {
		slot, previous = t.removeFirstResult(owner)
	}
	if owner.ResultCount >= SpareResultSlots && t.hasResultBelow(owner, owner.LowestOutstanding) {
		t.deleteFirstResult(owner)
	}
	t.key = codec.BuildNumberKey(t.key, codec.KindSessionResult, owner.ID, slot)
	t.insertResult(owner, number, slot,
		t.writeResult(t.key, codec.AppendNumbers(t.value[:0], number, owner.LowestOutstanding), result, previous))
}

func (t *Table) insertResult(owner *sessions.Session, number, slot uint64, hash codec.RecordHash) {
	previous, _ := t.seekResult(owner, number)
	inserted, result := t.slots.Allocate()
	result.number, result.slot, result.hash = number, slot, hash
	owner.Results.InsertAfter(previous, inserted, t.getResultLinks)
	owner.ResultCount++
}

func (t *Table) removeFirstResult(owner *sessions.Session) (slot uint64, hash codec.RecordHash) {
	first := owner.Results.First
	slot, hash = t.slots.Get(first).slot, t.slots.Get(first).hash
	if owner.ResultCursor == first {
		owner.ResultCursor = slab.None
	}
	owner.Results.Remove(first, t.getResultLinks)
	owner.ResultCount--
	t.slots.Release(first)
	return slot, hash
}

func (t *Table) deleteFirstResult(owner *sessions.Session) {
	slot, hash := t.removeFirstResult(owner)
	t.key = codec.BuildNumberKey(t.key, codec.KindSessionResult, owner.ID, slot)
	t.tx.Writes.Remove(t.key, hash)
}

// DeleteSessionResults deletes results of an ended session until the current step is over.
func (t *Table) DeleteSessionResults(owner *sessions.Session) {
	for owner.Results.First != slab.None && !t.tx.Work.IsStepOver() {
		t.deleteFirstResult(owner)
		t.tx.Work.AddDeletion()
	}
}
