package eventrecord

import (
	"encoding/binary"
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
)

const (
	// recentDirectoryCount covers the shards and the workers of a group, and the files that a session owns beside them.
	recentDirectoryCount = 4
	// maxOmittedNumberBytes bounds what the differences save on the numbers of one event.
	maxOmittedNumberBytes = 3 * binary.MaxVarintLen64
)

// Builder encodes the events of one record. Its output is part of the state format. The zero value is empty.
type Builder struct {
	record Record
	// lastOffset is that of the last event.
	lastOffset int
	// omittedBytes is at least the difference from the size of a plain record.
	omittedBytes int
	// recentDirectories are the last that were encoded, and directoryCount counts all of them.
	recentDirectories [recentDirectoryCount]encodedDirectory
	directoryCount    int
	hasBaseSessionID  bool
}

// encodedDirectory occupies [offset, end) of a record: its length, and then its text.
type encodedDirectory struct{ offset, end, length int }

// Reset empties b, and keeps its buffer.
func (b *Builder) Reset() { *b = Builder{record: Record{data: b.record.data[:0]}} }

// GetCount returns the number of the events.
func (b *Builder) GetCount() int { return b.record.GetCount() }

// GetPlainBytes returns the size of the events in a plain record, or an upper bound of it.
func (b *Builder) GetPlainBytes() int { return len(b.record.data) + b.omittedBytes }

// Append adds the exported fields of e, apart from its offsets. The first event's isCompact applies to the record.
func (b *Builder) Append(e *Event, isCompact bool) {
	r := &b.record
	if r.count == 0 && isCompact {
		r.layout = layout{isCompact: true, baseRevision: e.Revision}
	}
	r.count, b.lastOffset = r.count+1, len(r.data)
	r.data = codec.AppendNumbers(r.data, uint64(e.Type), uint64(e.Cause), e.Revision-r.baseRevision)
	if r.isCompact {
		b.appendCompactFields(e)
		return
	}
	r.data = binary.AppendUvarint(r.data, uint64(len(e.Directory)+len(e.Name)))
	r.data = append(append(r.data, e.Directory...), e.Name...)
	if e.IsLockEvent() {
		r.data = codec.AppendNumbers(r.data, e.Sequencer, e.SessionID, uint64(e.Mode))
	}
}

func (b *Builder) appendCompactFields(e *Event) {
	r := &b.record
	b.appendDirectory(e.Directory)
	r.data = codec.AppendBytes(r.data, e.Name)
	b.omittedBytes += len(e.Directory) + maxOmittedNumberBytes
	if !e.IsLockEvent() {
		return
	}
	r.data = binary.AppendUvarint(r.data, uint64(e.Mode)<<1|codec.EncodeBool(e.Sequencer != 0))
	if e.Sequencer != 0 {
		if r.baseSequencer == 0 {
			r.baseSequencer = e.Sequencer
		}
		r.data = binary.AppendVarint(r.data, int64(e.Sequencer-r.baseSequencer))
	}
	if !b.hasBaseSessionID {
		r.baseSessionID, b.hasBaseSessionID = e.SessionID, true
	}
	r.data = binary.AppendVarint(r.data, int64(e.SessionID-r.baseSessionID))
}

func (b *Builder) appendDirectory(directory []byte) {
	r := &b.record
	for _, recent := range b.recentDirectories[:min(b.directoryCount, recentDirectoryCount)] {
		if recent.length == len(directory) && string(r.data[recent.end-recent.length:recent.end]) == string(directory) {
			r.data = binary.AppendUvarint(r.data, uint64(recent.offset))
			return
		}
	}
	offset := len(r.data) + 1
	r.data = codec.AppendBytes(append(r.data, 0), directory)
	b.recentDirectories[b.directoryCount%recentDirectoryCount] = encodedDirectory{offset, len(r.data), len(directory)}
	b.directoryCount++
}

// AppendGroupFields adds the fields of wire.GroupEvent to the last event, which must be a lock event.
func (b *Builder) AppendGroupFields(index, shardCount uint32, workerName string, value []byte) {
	r := &b.record
	r.data[b.lastOffset] |= hasGroupFields
	r.data = codec.AppendNumbers(r.data, uint64(index), uint64(shardCount))
	r.data = codec.AppendBytes(codec.AppendBytes(r.data, workerName), value)
}

// AppendStored appends the stored record to value, without its checksum.
func (b *Builder) AppendStored(value []byte) []byte {
	r := &b.record
	if r.isCompact {
		value = codec.AppendNumbers(value, 0, uint64(r.count), r.baseRevision, r.baseSequencer, r.baseSessionID)
	} else {
		value = codec.AppendNumbers(value, uint64(r.count))
	}
	return append(value, r.data...)
}

// CopyRecord returns the events so far.
func (b *Builder) CopyRecord() Record {
	record := b.record
	record.data = slices.Clone(record.data)
	return record
}
