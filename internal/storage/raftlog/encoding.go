package raftlog

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(appendIntegers(buffer, uint64(len(data))), data...)
}

func appendHardState(buffer []byte, state hardState) []byte {
	return appendIntegers(buffer, state.term, state.vote, state.commit)
}

func appendRuns(buffer []byte, runs []termRun) []byte {
	buffer = appendIntegers(buffer, uint64(len(runs)))
	for _, run := range runs {
		buffer = appendIntegers(buffer, run.firstIndex, run.term)
	}
	return buffer
}

func appendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	return appendBytes(appendIntegers(buffer, entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType())),
		entry.GetData())
}

// decoder reads what the append functions wrote. After invalid input it is empty and returns zeros.
type decoder struct {
	data      []byte
	isInvalid bool
}

func (d *decoder) hasData() bool { return len(d.data) > 0 }

func (d *decoder) invalidate() { d.data, d.isInvalid = nil, true }

func (d *decoder) readInteger() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.invalidate()
		return 0
	}
	d.data = d.data[length:]
	return value
}

// readCount reads the number of following elements, each of which takes at least one byte.
func (d *decoder) readCount() int {
	count := d.readInteger()
	if count > uint64(len(d.data)) {
		d.invalidate()
		return 0
	}
	return int(count)
}

// readBytes returns a part of the decoder's input, or nil.
func (d *decoder) readBytes() (data []byte) {
	if length := d.readCount(); length > 0 {
		data, d.data = d.data[:length:length], d.data[length:]
	}
	return data
}

func (d *decoder) readHardState() hardState {
	return hardState{term: d.readInteger(), vote: d.readInteger(), commit: d.readInteger()}
}

func (d *decoder) readRuns() []termRun {
	runs := make([]termRun, d.readCount())
	if len(runs) == 0 {
		d.invalidate()
	}
	for i := range runs {
		runs[i] = termRun{firstIndex: d.readInteger(), term: d.readInteger()}
	}
	return runs
}

// storedEntry is a decoded entry whose data points into the decoder's input.
type storedEntry struct {
	index, term uint64
	entryType   raftpb.EntryType
	data        []byte
}

func (d *decoder) readEntry() storedEntry {
	return storedEntry{
		index: d.readInteger(), term: d.readInteger(), entryType: raftpb.EntryType(d.readInteger()),
		data: d.readBytes(),
	}
}

func (e storedEntry) toProto() *raftpb.Entry {
	return &raftpb.Entry{Index: &e.index, Term: &e.term, Type: &e.entryType, Data: e.data}
}
