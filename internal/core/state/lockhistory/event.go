package lockhistory

import (
	"encoding/binary"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Event is a grant or a release.
type Event struct {
	Type                           wire.Event_Type
	Cause                          wire.Event_Cause
	Mode                           wire.LockMode
	Revision, Sequencer, SessionID uint64
	TimeUnixUs                     int64
	Path, SessionName              []byte
}

func (e *Event) newMessage(path string) *wire.Event {
	return &wire.Event{
		Type: e.Type, Cause: e.Cause, Mode: e.Mode, Revision: e.Revision, Sequencer: e.Sequencer,
		SessionId: e.SessionID, TimeUnixUs: e.TimeUnixUs, Path: path, SessionName: string(e.SessionName),
	}
}

// The first number of an encoded event holds its cause, mode and type.
const (
	typeBits = 4
	modeBits = 1
)

// encoder stores each event as its difference from the previous one, which takes about a third of its size. It has no
// pointer, and fills two cache lines.
type encoder struct {
	revision, sequencer, sessionID uint64
	timeUnixUs                     int64
	eventCount                     uint32
	// These hold the start of the previous path and session name, and then a zero byte, which no text contains.
	path        [64]byte
	sessionName [28]byte
}

func (c *encoder) appendEvent(data []byte, e *Event) []byte {
	data = binary.AppendUvarint(data, (uint64(e.Cause)<<modeBits|uint64(e.Mode))<<typeBits|uint64(e.Type))
	data = binary.AppendVarint(data, int64(e.Revision-c.revision))
	data = binary.AppendVarint(data, int64(e.Sequencer-c.sequencer))
	data = binary.AppendVarint(data, int64(e.SessionID-c.sessionID))
	data = binary.AppendVarint(data, e.TimeUnixUs-c.timeUnixUs)
	c.revision, c.sequencer, c.sessionID, c.timeUnixUs = e.Revision, e.Sequencer, e.SessionID, e.TimeUnixUs
	c.eventCount++
	return appendText(appendText(data, c.path[:], e.Path), c.sessionName[:], e.SessionName)
}

// appendText appends the length of the prefix that text shares with previous, and the rest of text. It overwrites
// previous with the start of text.
func appendText(data, previous, text []byte) []byte {
	sharedLength := 0
	maxLength := min(len(previous), len(text))
	for sharedLength+8 <= maxLength && [8]byte(previous[sharedLength:]) == [8]byte(text[sharedLength:]) {
		sharedLength += 8
	}
	for sharedLength < maxLength && previous[sharedLength] == text[sharedLength] {
		sharedLength++
	}
	suffix := text[sharedLength:]
	if end := sharedLength + copy(previous[sharedLength:], suffix); end < len(previous) {
		previous[end] = 0
	}
	return codec.AppendBytes(binary.AppendUvarint(data, uint64(sharedLength)), suffix)
}

// eventRun is a sequence of encoded events.
type eventRun struct {
	encoder encoder
	data    []byte
}

func (r *eventRun) appendEvent(e *Event) { r.data = r.encoder.appendEvent(r.data, e) }

// reset keeps the buffer.
func (r *eventRun) reset() { *r = eventRun{data: r.data[:0]} }

// decodeEvents passes each event in the data of an encoder to visit, which must neither change nor retain it.
func decodeEvents(data []byte, visit func(*Event)) error {
	var e Event
	for record := codec.NewDecoder(data); record.HasMore(); {
		kinds := record.ReadNumber()
		e.Type, e.Mode = wire.Event_Type(kinds%(1<<typeBits)), wire.LockMode(kinds>>typeBits%(1<<modeBits))
		e.Cause = wire.Event_Cause(kinds >> (typeBits + modeBits))
		e.Revision += record.ReadDifference()
		e.Sequencer += record.ReadDifference()
		e.SessionID += record.ReadDifference()
		e.TimeUnixUs += int64(record.ReadDifference())
		e.Path, e.SessionName = readText(&record, e.Path), readText(&record, e.SessionName)
		if err := record.GetError("lock history event"); err != nil {
			return err
		}
		visit(&e)
	}
	return nil
}

// readText overwrites previous with the text of appendText.
func readText(record *codec.Decoder, previous []byte) []byte {
	sharedLength := min(record.ReadNumber(), uint64(len(previous)))
	return append(previous[:sharedLength], record.ReadBytes()...)
}
