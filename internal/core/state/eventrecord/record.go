// Package eventrecord encodes the events of one entry, for the watch history. Most events match no watch of a member,
// so they stay encoded in its memory too, and only a match becomes a wire.Event.
// See journal/decisions/mass-takeover.md.
//
// A plain record, which is that of the formats up to 5, has the number of its events and then all fields of each. A
// compact record starts with 0, that number and its bases. Its events have differences from the bases, and refer to the
// directory of an earlier event's path. In both, an event can be read without the events before it.
package eventrecord

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// hasGroupFields is set in the stored type of an event that ends with the fields of wire.GroupEvent.
const hasGroupFields = 0x40

// Event refers to the memory of its record.
type Event struct {
	Type                           wire.Event_Type
	Cause                          wire.Event_Cause
	Mode                           wire.LockMode
	Revision, Sequencer, SessionID uint64
	// The path is Directory, which ends with a slash, and then Name.
	Directory, Name []byte
	// The event occupies [Offset, EndOffset) of its record.
	Offset, EndOffset uint32

	hasGroupFields         bool
	shardIndex, shardCount uint32
	workerName, value      []byte
}

// IsLockEvent is wire.Event.IsLockEvent.
func (e *Event) IsLockEvent() bool { return e.Type >= wire.Event_LOCK_ACQUIRED }

// GetPath returns a copy of the event's path.
func (e *Event) GetPath() string { return string(e.Directory) + string(e.Name) }

// NewMessage returns a copy of the event.
func (e *Event) NewMessage() *wire.Event {
	message := &wire.Event{
		Type: e.Type, Cause: e.Cause, Mode: e.Mode, Revision: e.Revision, Sequencer: e.Sequencer,
		SessionId: e.SessionID, Path: e.GetPath(),
	}
	if e.hasGroupFields {
		message.Group = &wire.GroupEvent{
			Index: e.shardIndex, ShardCount: e.shardCount, WorkerName: string(e.workerName),
			Value: append([]byte(nil), e.value...),
		}
	}
	return message
}

// SplitPath returns the parts of Event.
func SplitPath(path []byte) (directory, name []byte) {
	nameStart := bytes.LastIndexByte(path, '/') + 1
	return path[:nameStart], path[nameStart:]
}

// layout says how the events of a record are encoded. The bases are 0 in a plain record.
type layout struct {
	isCompact                                  bool
	baseRevision, baseSequencer, baseSessionID uint64
}

// Record holds consecutive events of one entry. It is immutable.
type Record struct {
	// data ends with the last event, and the first one is at firstOffset.
	data               []byte
	firstOffset, count uint32
	layout
}

// Parse verifies a stored record. The result refers to the memory of value.
func Parse(key, value []byte) (r Record, err error) {
	prefix := codec.NewDecoder(value)
	count := prefix.ReadNumber()
	if count == 0 {
		count = prefix.ReadNumber()
		r.layout = layout{true, prefix.ReadNumber(), prefix.ReadNumber(), prefix.ReadNumber()}
	}
	r.data, err = prefix.GetRest(), prefix.GetError("watch history record")
	var event Event
	for ; uint64(r.count) < count && err == nil; r.count++ {
		err = r.ReadEvent(event.EndOffset, &event)
	}
	checksum := r.data[event.EndOffset:]
	isIntact := codec.MatchesRecordChecksum(key, value[:len(value)-len(checksum)], checksum) &&
		(len(checksum) > 0 || !r.isCompact)
	if err == nil && !isIntact {
		err = fmt.Errorf("%w: the watch history at revision %d fails its checksum", kv.ErrCorrupt,
			codec.ParseKeyNumber(key, 0))
	}
	r.data = r.data[:event.EndOffset]
	return r, err
}

// GetCount returns the number of the events.
func (r *Record) GetCount() int { return int(r.count) }

// GetSizeBytes returns the size of the encoded events.
func (r *Record) GetSizeBytes() int { return len(r.data) - int(r.firstOffset) }

// Slice returns the count events in [firstOffset, endOffset).
func (r *Record) Slice(firstOffset, endOffset uint32, count int) Record {
	return Record{r.data[:endOffset], firstOffset, uint32(count), r.layout}
}

// ReadEvent overwrites e with the event at offset. It fails only in a record that Parse rejects.
func (r *Record) ReadEvent(offset uint32, e *Event) error {
	fields := codec.NewDecoder(r.data[offset:])
	storedType := wire.Event_Type(fields.ReadNumber())
	e.Type, e.hasGroupFields = storedType&^hasGroupFields, storedType&hasGroupFields != 0
	e.Cause, e.Revision = wire.Event_Cause(fields.ReadNumber()), r.baseRevision+fields.ReadNumber()
	if r.isCompact {
		e.Directory, e.Name = r.readDirectory(&fields), fields.ReadBytes()
	} else {
		e.Directory, e.Name = SplitPath(fields.ReadBytes())
	}
	switch {
	case !e.IsLockEvent():
		e.Sequencer, e.SessionID, e.Mode = 0, 0, 0
	case r.isCompact:
		modeAndFlag := fields.ReadNumber()
		e.Sequencer, e.Mode = 0, wire.LockMode(modeAndFlag>>1)
		if modeAndFlag&1 != 0 {
			e.Sequencer = r.baseSequencer + fields.ReadDifference()
		}
		e.SessionID = r.baseSessionID + fields.ReadDifference()
	default:
		e.Sequencer, e.SessionID, e.Mode = fields.ReadNumber(), fields.ReadNumber(), wire.LockMode(fields.ReadNumber())
	}
	if e.hasGroupFields {
		e.shardIndex, e.shardCount = uint32(fields.ReadNumber()), uint32(fields.ReadNumber())
		e.workerName, e.value = fields.ReadBytes(), fields.ReadBytes()
	}
	e.Offset, e.EndOffset = offset, uint32(len(r.data)-len(fields.GetRest()))
	return fields.GetError("watch history record")
}

// readDirectory reads 0 and a directory, or else the offset of an earlier one.
func (r *Record) readDirectory(fields *codec.Decoder) []byte {
	offset := fields.ReadNumber()
	if offset == 0 {
		return fields.ReadBytes()
	}
	earlier := codec.NewDecoder(r.data[min(offset, uint64(len(r.data))):])
	return earlier.ReadBytes()
}

// IterateEvents yields the events in order. Each overwrites the previous one.
func (r *Record) IterateEvents() iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		event := Event{EndOffset: r.firstOffset}
		for range r.count {
			_ = r.ReadEvent(event.EndOffset, &event) // The record is valid.
			if !yield(&event) {
				return
			}
		}
	}
}

// List holds events in order.
type List []Record

// GetCount returns the number of the events.
func (l List) GetCount() (count int) {
	for index := range l {
		count += l[index].GetCount()
	}
	return count
}

// IterateEvents is Record.IterateEvents for each record.
func (l List) IterateEvents() iter.Seq[*Event] {
	return func(yield func(*Event) bool) {
		for index := range l {
			for event := range l[index].IterateEvents() {
				if !yield(event) {
					return
				}
			}
		}
	}
}

// NewMessages returns copies of the events.
func (l List) NewMessages() (messages []*wire.Event) {
	for event := range l.IterateEvents() {
		messages = append(messages, event.NewMessage())
	}
	return messages
}
