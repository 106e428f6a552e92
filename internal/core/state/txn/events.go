package txn

import (
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// DecodedEventBytes is about the size of a wire.Event.
const DecodedEventBytes = 128

// hasGroupFields is set in the stored type of an event that ends with the fields of wire.GroupEvent.
const hasGroupFields = 0x40

// WatchHistory describes two segments of stored events: the revisions in (CompactedRevision,
// SegmentStartRevision], and all later ones. When the second is full, one range deletion drops the first.
type WatchHistory struct {
	CompactedRevision, SegmentStartRevision, SegmentBytes uint64
}

// eventBuffer holds the encoded events of the current entry.
type eventBuffer struct {
	data  []byte
	count int
	// lastEventStart is the offset in data of the last event.
	lastEventStart int
	// isRevisionOpen is true if the next event joins the revision that starts at data[revisionStart].
	isRevisionOpen bool
	revisionStart  int
}

func (b *eventBuffer) reset() { *b = eventBuffer{data: b.data[:0]} }

// CloseRevision makes the next event start a new revision.
func (t *Txn) CloseRevision() { t.events.isRevisionOpen = false }

// DiscardEvents forgets the events that the current entry has had so far.
func (t *Txn) DiscardEvents() { t.events.reset() }

// GetEventBytes estimates the memory of the events that FlushEvents will return.
func (t *Txn) GetEventBytes() int {
	return len(t.events.data) + t.events.count*DecodedEventBytes
}

// beginEvent assigns the next event its revision and appends the fields that all events have.
func (t *Txn) beginEvent(eventType wire.Event_Type, cause wire.Event_Cause) {
	b := &t.events
	if !b.isRevisionOpen || len(b.data)-b.revisionStart >= t.Bounds.MaxRevisionEventBytes {
		t.Header.Revision++
		b.isRevisionOpen, b.revisionStart = true, len(b.data)
	}
	b.count++
	b.lastEventStart = len(b.data)
	b.data = codec.AppendNumbers(b.data, uint64(eventType), uint64(cause), t.Header.Revision)
}

// EmitFileEvent appends an event of the file at path, and returns its revision.
func (t *Txn) EmitFileEvent(eventType wire.Event_Type, path string, cause wire.Event_Cause) (revision uint64) {
	t.beginEvent(eventType, cause)
	t.events.data = codec.AppendBytes(t.events.data, path)
	return t.Header.Revision
}

// EmitLockEvent appends an event of a lock, a worker or a group.
func (t *Txn) EmitLockEvent(
	eventType wire.Event_Type, cause wire.Event_Cause, path []byte, sequencer, sessionID uint64, mode wire.LockMode,
) {
	t.beginEvent(eventType, cause)
	t.events.data = codec.AppendNumbers(codec.AppendBytes(t.events.data, path), sequencer, sessionID, uint64(mode))
}

// AppendGroupFields adds the fields of wire.GroupEvent to the last event, which must be from EmitLockEvent.
func (t *Txn) AppendGroupFields(index, shardCount uint32, workerName string, value []byte) {
	b := &t.events
	b.data[b.lastEventStart] |= hasGroupFields
	b.data = codec.AppendBytes(codec.AppendBytes(codec.AppendNumbers(b.data, uint64(index), uint64(shardCount)),
		workerName), value)
}

// FlushEvents stores the current entry's events as one record and appends them to events.
func (t *Txn) FlushEvents(events []*wire.Event) []*wire.Event {
	b, history := &t.events, &t.Header.WatchHistory
	if b.count == 0 {
		return events
	}
	t.key = codec.BuildNumberKey(t.key, codec.KindWatchHistory, t.Header.Revision)
	t.value = append(codec.AppendNumbers(t.value[:0], uint64(b.count)), b.data...)
	t.value = t.AppendRecordChecksum(t.key, t.value)
	t.Writes.Replace(t.key, t.value, codec.AbsentRecord)
	b.reset()
	history.SegmentBytes += uint64(len(t.key) + len(t.value))
	if history.SegmentBytes >= t.Bounds.WatchSegmentBytes {
		t.compactWatchHistory(history.SegmentStartRevision)
	}
	events, err := AppendDecodedEvents(events, t.key, t.value)
	t.Writes.RecordError(err)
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

// AppendDecodedEvents decodes a record of KindWatchHistory with two allocations, which its events share.
func AppendDecodedEvents(events []*wire.Event, key, value []byte) ([]*wire.Event, error) {
	record, text := codec.NewDecoder(value), string(value)
	decoded := make([]wire.Event, min(record.ReadNumber(), uint64(len(value))))
	events = slices.Grow(events, len(decoded))
	for index := range decoded {
		event := &decoded[index]
		event.Type, event.Cause = wire.Event_Type(record.ReadNumber()), wire.Event_Cause(record.ReadNumber())
		event.Revision = record.ReadNumber()
		pathLength := len(record.ReadBytes())
		pathEnd := len(text) - len(record.GetRest())
		event.Path = text[pathEnd-pathLength : pathEnd]
		if event.IsLockEvent() {
			event.Sequencer, event.SessionId, event.Mode = record.ReadNumber(), record.ReadNumber(),
				wire.LockMode(record.ReadNumber())
			decodeGroupFields(event, &record)
		}
		events = append(events, event)
	}
	if fields := value[:len(value)-len(record.GetRest())]; !codec.MatchesRecordChecksum(key, fields, record.GetRest()) {
		return events, fmt.Errorf("%w: the watch history at revision %d fails its checksum", kv.ErrCorrupt,
			codec.ParseKeyNumber(key, 0))
	}
	return events, record.GetError("watch history record")
}

// decodeGroupFields follows the other fields of event.
func decodeGroupFields(event *wire.Event, record *codec.Decoder) {
	if event.Type&hasGroupFields != 0 {
		event.Type &^= hasGroupFields
		event.Group = &wire.GroupEvent{
			Index: uint32(record.ReadNumber()), ShardCount: uint32(record.ReadNumber()),
			WorkerName: string(record.ReadBytes()), Value: append([]byte(nil), record.ReadBytes()...),
		}
	}
}
