package txn

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// DecodedEventBytes is about the size of a wire.Event.
const DecodedEventBytes = 128

// WatchHistory describes two segments of stored events: the revisions in (CompactedRevision,
// SegmentStartRevision], and all later ones. When the second is full, one range deletion drops the first.
type WatchHistory struct {
	CompactedRevision, SegmentStartRevision, SegmentBytes uint64
}

// eventBuffer holds the events of the current entry.
type eventBuffer struct {
	eventrecord.Builder
	// isRevisionOpen is true if the next event joins the revision that began at a plain size of revisionStart.
	isRevisionOpen bool
	revisionStart  int
}

func (b *eventBuffer) reset() {
	b.Reset()
	b.isRevisionOpen = false
}

// CloseRevision makes the next event start a new revision.
func (t *Txn) CloseRevision() { t.events.isRevisionOpen = false }

// DiscardEvents forgets the events that the current entry has had so far.
func (t *Txn) DiscardEvents() { t.events.reset() }

// GetEventBytes estimates the memory that the events of the current entry take once they are decoded.
func (t *Txn) GetEventBytes() int {
	return t.events.GetPlainBytes() + t.events.GetCount()*DecodedEventBytes
}

// emitEvent gives event its path and its revision.
func (t *Txn) emitEvent(event *eventrecord.Event, path []byte) {
	b := &t.events
	if !b.isRevisionOpen || b.GetPlainBytes()-b.revisionStart >= t.Bounds.MaxRevisionEventBytes {
		t.Header.Revision++
		b.isRevisionOpen, b.revisionStart = true, b.GetPlainBytes()
	}
	event.Revision = t.Header.Revision
	event.Directory, event.Name = eventrecord.SplitPath(path)
	b.Append(event, t.Header.Format >= wire.StateFormat6)
}

// EmitFileEvent appends an event of the file at path, and returns its revision.
func (t *Txn) EmitFileEvent(eventType wire.Event_Type, path string, cause wire.Event_Cause) (revision uint64) {
	t.emitEvent(&eventrecord.Event{Type: eventType, Cause: cause}, []byte(path))
	return t.Header.Revision
}

// EmitLockEvent appends an event of a lock, a worker or a group.
func (t *Txn) EmitLockEvent(
	eventType wire.Event_Type, cause wire.Event_Cause, path []byte, sequencer, sessionID uint64, mode wire.LockMode,
) {
	event := eventrecord.Event{Type: eventType, Cause: cause, Sequencer: sequencer, SessionID: sessionID, Mode: mode}
	t.emitEvent(&event, path)
}

// AppendGroupFields adds the fields of wire.GroupEvent to the last event, which must be from EmitLockEvent.
func (t *Txn) AppendGroupFields(index, shardCount uint32, workerName string, value []byte) {
	t.events.AppendGroupFields(index, shardCount, workerName, value)
}

// FlushEvents stores the current entry's events as one record and appends that to events.
func (t *Txn) FlushEvents(events eventrecord.List) eventrecord.List {
	b, history := &t.events, &t.Header.WatchHistory
	if b.GetCount() == 0 {
		return events
	}
	t.key = codec.BuildNumberKey(t.key, codec.KindWatchHistory, t.Header.Revision)
	t.value = t.AppendRecordChecksum(t.key, b.AppendStored(t.value[:0]))
	t.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	events = append(events, b.CopyRecord())
	b.reset()
	history.SegmentBytes += uint64(len(t.key) + len(t.value))
	if history.SegmentBytes >= t.Bounds.WatchSegmentBytes {
		t.compactWatchHistory(history.SegmentStartRevision)
	}
	return events
}

// compactWatchHistory drops the events up to revision and starts a new segment.
func (t *Txn) compactWatchHistory(revision uint64) {
	t.Writes.DeleteRange(codec.BuildNumberKey(nil, codec.KindWatchHistory, t.Header.WatchHistory.CompactedRevision),
		codec.BuildNumberKey(nil, codec.KindWatchHistory, revision+1))
	t.Header.WatchHistory = WatchHistory{CompactedRevision: revision, SegmentStartRevision: t.Header.Revision}
}

// DropWatchHistory deletes all stored events, and those of the current entry.
func (t *Txn) DropWatchHistory() {
	t.events.reset()
	t.Writes.DiscardNewestHistory(codec.KindWatchHistory)
	t.compactWatchHistory(t.Header.Revision)
}
