package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fileModel is the reference model of one file, which is absent at the start of a run.
type fileModel struct {
	*analysis
	version fileVersion
	// unknownWrites are the writes of unknown outcome whose effect was not seen yet, by send time.
	unknownWrites []entry
	isAudited     bool
}

// fileVersion is the state of a file between two changes.
type fileVersion struct {
	// isUncertain means that some write of unknown outcome took effect. The file then counts as
	// existing until a record shows otherwise.
	isUncertain bool
	exists      bool
	// revision is that of the change that began this state. It and createRevision are 0 if unknown.
	revision, createRevision uint64
	checksum, owner          uint64
	counter                  uint64
	isCounter                bool
	source                   reference
	// The state lasted at least until confirmedRevision, as the record confirmedBy shows.
	confirmedRevision uint64
	confirmedBy       reference
	confirmedAt       time.Duration
	// confirmationPromise is the promise that confirmedBy breaks if it missed a change.
	confirmationPromise Promise
	// miss is the latest read that lacked this state, unless a later reply confirmed the state.
	miss missedWrite
}

func (v *fileVersion) formatDescription() string {
	if v.exists {
		return fmt.Sprintf("the file had modify revision %d", v.revision)
	}
	return "the file was absent"
}

func (v *fileVersion) recordConfirmation(e *entry) {
	if e.revision > v.confirmedRevision && !v.isUncertain {
		v.confirmedRevision, v.confirmedBy, v.confirmedAt = e.revision, e.source, e.completed
		v.confirmationPromise = getStalenessPromise(e)
	}
	if e.revision >= v.miss.revision {
		v.miss = missedWrite{}
	}
}

// isPast reports whether write requires a modify revision that was replaced before v began. No write
// of unknown outcome can bring such a revision back.
func (v *fileVersion) isPast(write *entry) bool {
	return write.getCondition() == wire.Condition_MODIFY_REVISION && write.argument < v.revision
}

func (v *fileVersion) mayBeDeletedBy(write *entry) bool {
	return write.kind == history.KindDelete && write.getCondition() != wire.Condition_ABSENT && !v.isPast(write)
}

// predictResult returns the code that write gets from a file that exists, or not, with modifyRevision.
func predictResult(write *entry, exists bool, modifyRevision uint64) wire.Code {
	switch condition := write.getCondition(); {
	case condition == wire.Condition_MODIFY_REVISION && (!exists || modifyRevision != write.argument),
		condition == wire.Condition_ABSENT && exists,
		condition == wire.Condition_EXISTS && !exists:
		return wire.Code_REVISION_MISMATCH
	case write.kind == history.KindDelete && !exists:
		return wire.Code_NOT_FOUND
	default:
		return 0
	}
}

func (m *fileModel) apply(e *entry) {
	switch {
	case e.isUnknown():
		m.unknownWrites = append(m.unknownWrites, *e)
	case e.rank == rankMutation:
		m.applyWrite(e)
	case e.kind == history.KindWatchEvent:
		m.applyEvent(e)
	case e.rank == rankObserved:
		m.applyGet(e)
	case e.getCode() == wire.Code_NOT_FOUND, e.getCode() == wire.Code_REVISION_MISMATCH && e.getCondition() == wire.Condition_EXISTS:
		m.applyAbsence(e)
	case e.getCode() == wire.Code_REVISION_MISMATCH:
		m.applyMismatch(e)
	}
}

func (m *fileModel) finishKey() {
	if m.audit != nil && !m.isAudited && m.version.revision <= m.audit.revision {
		m.applyAbsence(m.audit)
	}
	m.reportLostWrite()
	*m = fileModel{analysis: m.analysis, unknownWrites: m.unknownWrites[:0]}
}

// findUnknownWrite returns the index of the first matching write of unknown outcome that can have
// taken effect after the current state was last confirmed and by revision, or -1.
func (m *fileModel) findUnknownWrite(revision uint64, matches func(*entry) bool) int {
	if len(m.unknownWrites) == 0 || revision <= m.version.confirmedRevision {
		return -1
	}
	commitBound := m.frontier.findCommitBound(revision)
	for index := range m.unknownWrites {
		if write := &m.unknownWrites[index]; write.sent > commitBound {
			break
		} else if matches(write) {
			return index
		}
	}
	return -1
}

// mayOwnerHaveEnded reports whether the end of a session can have deleted the file by revision.
func (m *fileModel) mayOwnerHaveEnded(e *entry, revision uint64) bool {
	return m.version.owner != 0 && revision >= m.version.confirmedRevision &&
		m.sessions.get(m.version.owner).mayHaveEnded(e.completed, revision)
}

// mayHaveChanged reports whether the state at revision, which e saw, can differ from m.version.
func (m *fileModel) mayHaveChanged(e *entry, revision uint64) bool {
	return m.version.isUncertain || m.mayOwnerHaveEnded(e, revision) || m.findUnknownWrite(revision, func(write *entry) bool {
		return predictResult(write, m.version.exists, m.version.revision) == 0
	}) >= 0
}

// applyWrite applies a put or delete that took effect at write.revision.
func (m *fileModel) applyWrite(write *entry) {
	if write.revision == m.version.revision {
		return // another reply to the same request, or else revisionModel reports it
	}
	if write.flags.Has(history.FlagDiscarded) && write.requestID != 0 {
		m.unknownWrites = slices.DeleteFunc(m.unknownWrites, func(unknown entry) bool { return unknown.requestID == write.requestID })
	}
	isCreation := write.getCondition() == wire.Condition_ABSENT
	if isCreation {
		m.assumeAbsence(write, write.revision-1)
	}
	previous := m.version
	if previous.confirmedRevision >= write.revision {
		m.findings.add(previous.confirmationPromise, write.completed, listSources(previous.confirmedBy, write.source, previous.source),
			"a read at revision %d found that %s, but a %v took effect at revision %d",
			previous.confirmedRevision, previous.formatDescription(), write.kind, write.revision)
	}
	next := fileVersion{
		exists: write.kind == history.KindPut, revision: write.revision, checksum: write.identity, owner: write.session,
		counter: write.value, isCounter: write.flags.Has(history.FlagCounter), source: write.source, confirmedRevision: write.revision,
	}
	switch {
	case previous.confirmedRevision >= write.revision:
		read := occurrence{previous.confirmedAt, previous.confirmedBy}
		next.recordMiss(previous.confirmationPromise, read, previous.confirmedRevision)
	case previous.miss.revision >= write.revision:
		next.miss = previous.miss // The same read lacked this write too.
	case !previous.isShownBy(write):
		m.reportLostWrite()
	}
	isPreviousKnown := isCreation || !m.mayHaveChanged(write, write.revision-1)
	if isPreviousKnown || previous.isPast(write) {
		m.checkPrecondition(write)
	}
	if isPreviousKnown && previous.exists {
		next.createRevision = previous.createRevision
	} else if isPreviousKnown {
		next.createRevision = write.revision
	}
	m.version = next
}

func (m *fileModel) checkPrecondition(write *entry) {
	previous := &m.version
	if predictResult(write, previous.exists, previous.revision) != 0 {
		m.findings.add(Durability, write.completed, listSources(write.source, previous.source),
			"a %v took effect at revision %d, but had to be rejected because %s", write.kind, write.revision, previous.formatDescription())
	}
	if write.flags.Has(history.FlagCounter) && previous.isCounter && write.value != previous.counter+1 {
		m.findings.add(MutualExclusion, write.completed, listSources(write.source, previous.source),
			"an increment under the lock changed the counter from %d to %d", previous.counter, write.value)
	}
}

// applyGet applies a get that returned the version with modify revision e.position.
func (m *fileModel) applyGet(e *entry) {
	m.isAudited = m.isAudited || e.flags.Has(history.FlagAudit)
	if e.position != m.version.revision {
		m.resolveUnknownPut(e)
	}
	v := &m.version
	switch {
	case !v.exists || v.checksum != e.identity || e.position > e.revision:
		m.findings.add(getStalenessPromise(e), e.completed, listSources(e.source, v.source),
			"a read at revision %d returned content %016x with modify revision %d, which was not the file's state",
			e.revision, e.identity, e.position)
	case e.argument != 0 && v.createRevision != 0 && e.argument != v.createRevision:
		m.findings.add(getStalenessPromise(e), e.completed, listSources(e.source, v.source),
			"a read returned create revision %d, expected %d", e.argument, v.createRevision)
	case v.owner != 0 && m.sessions.get(v.owner).isRemovedFor(e, e.revision):
		m.findings.add(getStalenessPromise(e), e.completed, listSources(e.source, v.source, m.sessions.get(v.owner).closeSent.source),
			"an ephemeral file was read at revision %d, after its session %d was closed", e.revision, v.owner)
	}
	if e.argument != 0 {
		v.createRevision = e.argument
	}
	v.recordConfirmation(e)
}

// resolveUnknownPut finds the put that wrote the version that get returned, which no reply acknowledged.
func (m *fileModel) resolveUnknownPut(get *entry) {
	hasSameContent := func(write *entry) bool { return write.kind == history.KindPut && write.identity == get.identity }
	put := entry{kind: history.KindPut, identity: get.identity, source: get.source}
	if index := m.findUnknownWrite(get.position, hasSameContent); index >= 0 {
		put = m.unknownWrites[index]
		m.unknownWrites = slices.Delete(m.unknownWrites, index, index+1)
		// Puts of one content cannot be told apart, so none of their conditions can be relied on.
		for other := range m.unknownWrites {
			if write := &m.unknownWrites[other]; hasSameContent(write) {
				put.condition, write.condition = 0, 0
			}
		}
	} else if m.version.confirmedRevision < get.position {
		m.findings.addFinding(finding{
			promise: AtMostOnce, time: get.completed, sources: listSources(get.source), content: &contentKey{get.key, get.identity},
			message: fmt.Sprintf("content %016x was written at revision %d, but every put of it was rejected, was sent later or took effect at another revision",
				get.identity, get.position),
		})
	}
	put.revision, put.completed = get.position, get.completed
	m.applyWrite(&put)
}

// applyAbsence applies a record that shows the file to be absent at e.revision.
func (m *fileModel) applyAbsence(e *entry) {
	v := &m.version
	if m.assumeAbsence(e, e.revision) {
		v.recordConfirmation(e)
		return
	}
	m.findings.add(getStalenessPromise(e), e.completed, listSources(e.source, v.source, v.confirmedBy),
		"%v found no file at revision %d, but %s and nothing deleted it", e.kind, e.revision, v.formatDescription())
	v.recordMiss(getStalenessPromise(e), occurrence{e.completed, e.source}, e.revision)
}

// assumeAbsence removes the file from the model, and reports whether it can be absent at revision.
func (m *fileModel) assumeAbsence(e *entry, revision uint64) bool {
	v := &m.version
	if v.exists && !m.mayOwnerHaveEnded(e, revision) {
		// An ephemeral put of unknown outcome can remove the file too, when its session ends.
		index := m.findUnknownWrite(revision, func(write *entry) bool {
			return write.session != 0 && m.sessions.get(write.session).mayHaveEnded(e.completed, revision)
		})
		if index < 0 {
			if index = m.findUnknownWrite(revision, v.mayBeDeletedBy); index < 0 {
				return false
			}
			m.removeUnknownDelete(index)
		}
	}
	if v.exists {
		*v = fileVersion{source: e.source}
	}
	return true
}

// removeUnknownDelete records that one of the deletes of unknown outcome took effect. The history
// does not say which, so the conditions of the others cannot be relied on.
func (m *fileModel) removeUnknownDelete(index int) {
	m.unknownWrites = slices.Delete(m.unknownWrites, index, index+1)
	for other := range m.unknownWrites {
		if write := &m.unknownWrites[other]; write.kind == history.KindDelete {
			write.condition, write.requestID = 0, 0
		}
	}
}

func (m *fileModel) applyMismatch(e *entry) {
	v := &m.version
	switch {
	case predictResult(e, v.exists, v.revision) == wire.Code_REVISION_MISMATCH:
	case e.condition != 0 && m.mayHaveChanged(e, e.revision):
		v.isUncertain, v.exists = true, true
	default:
		// A retry that is executed again fails its own condition.
		m.findings.add(AtMostOnce, e.completed, listSources(e.source, v.source, v.confirmedBy),
			"a %v was rejected at revision %d, but its condition held: %s", e.kind, e.revision, v.formatDescription())
	}
}

// applyEvent checks that a change of the event's type happened at its revision.
func (m *fileModel) applyEvent(e *entry) {
	v := &m.version
	eventType := e.getEventType()
	if e.revision != v.revision {
		if !m.mayHaveChanged(e, e.revision) {
			m.findings.add(WatchDelivery, e.completed, listSources(e.source, v.source),
				"a watch reported a change at revision %d that no request made", e.revision)
		}
		exists := eventType != wire.Event_FILE_DELETED
		*v = fileVersion{isUncertain: exists, exists: exists, revision: e.revision, source: e.source, confirmedRevision: e.revision}
		return
	}
	isWrongCreation := v.exists && v.createRevision != 0 && (v.createRevision == v.revision) != (eventType == wire.Event_FILE_CREATED)
	if !v.isUncertain && (v.exists == (eventType == wire.Event_FILE_DELETED) || isWrongCreation) {
		m.findings.add(WatchDelivery, e.completed, listSources(e.source, v.source),
			"a watch reported %v, which is not the change made at revision %d", eventType, e.revision)
	}
}
