package lockhistory

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// The history before the upgrade to format 6. Its rules must never change.
//
// In a generation each lock has a head, with its event count and its newest events, and a ring of full chunks of
// events. An event that displaces another adds nothing to GenerationBytes.

// EventsPerHistoryChunk divides the number of keys that the store has to compact.
const EventsPerHistoryChunk = 8

func buildHistoryHeadKey[Path string | []byte](buffer []byte, generation uint64, path Path) []byte {
	return append(append(codec.BuildNumberKey(buffer, codec.KindLockHistory, generation), path...), 0)
}

// appendRingIndex turns the key of a lock's head into the key of the chunk with chunkIndex.
func (t *Table) appendRingIndex(headKey []byte, chunkIndex uint64) []byte {
	chunkCount := (t.tx.Bounds.LockHistoryRingSize + EventsPerHistoryChunk - 1) / EventsPerHistoryChunk
	return binary.AppendUvarint(headKey, 1+chunkIndex%chunkCount)
}

// appendInFormat5 writes a head and a chunk alike: the lock's event count, then the events.
func (t *Table) appendInFormat5(event *Event) {
	history := &t.tx.Header.LockHistory
	t.key = buildHistoryHeadKey(t.key, history.Generation, event.Path)
	var eventCount uint64
	headHash := t.tx.Writes.FindHash(t.key)
	value, _ := t.tx.Writes.Get(t.key)
	fields, mismatch := splitHistoryRecord(t.key, value)
	head := codec.NewDecoder(fields)
	if len(value) > 0 {
		eventCount = head.ReadNumber()
		t.tx.Writes.RecordError(head.GetError("lock history head"))
	}
	t.beginHistoryRecord(eventCount + 1)
	t.value = append(t.value, head.GetRest()...)
	eventStart := len(t.value)
	t.value = codec.AppendNumbers(t.value, uint64(event.Type), uint64(event.Cause), event.Revision, event.Sequencer,
		event.SessionID, uint64(event.Mode), uint64(event.TimeUnixUs))
	t.value = codec.AppendBytes(t.value, event.SessionName)
	isRingFull := eventCount >= t.tx.Bounds.LockHistoryRingSize
	if !isRingFull {
		history.GenerationBytes += uint64(len(t.key) + len(t.value) - eventStart)
	}
	if (eventCount+1)%EventsPerHistoryChunk == 0 {
		chunkKey := t.appendRingIndex(t.key, eventCount/EventsPerHistoryChunk)
		t.sealHistoryRecord(chunkKey, mismatch)
		chunkHash := codec.AbsentRecord
		if isRingFull {
			chunkHash = t.tx.Writes.FindHash(chunkKey)
		}
		t.tx.Writes.Replace(chunkKey, t.value, chunkHash)
		t.beginHistoryRecord(eventCount + 1)
		mismatch = 0
	}
	t.sealHistoryRecord(t.key, mismatch)
	t.tx.Writes.Replace(t.key, t.value, headHash)
	t.rotateIfFull()
}

// historyChunk is a decoded head or chunk. It has the events with indexes from startIndex.
type historyChunk struct {
	startIndex uint64
	events     []*wire.Event
}

func (c *historyChunk) getEndIndex() uint64 { return c.startIndex + uint64(len(c.events)) }

func readHistoryChunk(view kv.Reader, key []byte, path string) (chunk historyChunk, err error) {
	_, err = view.Get(key, func(value []byte) error {
		fields, mismatch := splitHistoryRecord(key, value)
		if mismatch != 0 {
			return fmt.Errorf("%w: the history of lock %q fails its checksum", kv.ErrCorrupt, path)
		}
		record := codec.NewDecoder(fields)
		for chunk.startIndex = record.ReadNumber(); record.HasMore(); chunk.startIndex-- {
			chunk.events = append(chunk.events, &wire.Event{
				Path: path, Type: wire.Event_Type(record.ReadNumber()), Cause: wire.Event_Cause(record.ReadNumber()),
				Revision: record.ReadNumber(), Sequencer: record.ReadNumber(), SessionId: record.ReadNumber(),
				Mode: wire.LockMode(record.ReadNumber()), TimeUnixUs: int64(record.ReadNumber()),
				SessionName: string(record.ReadBytes()),
			})
		}
		return record.GetError("lock history chunk")
	})
	return chunk, err
}

// historyTokenFormat gives a generation and the index above the next event to return.
const historyTokenFormat = "%d-%d"

// readInFormat5 fills the rest of page, from token on.
func (t *Table) readInFormat5(
	view kv.Reader, h *txn.Header, request *wire.GetLockHistory, token string, page *wire.LockHistory,
) (*wire.Response, error) {
	generation, endIndex := h.LockHistory.Generation, uint64(math.MaxUint64)
	if token != "" {
		_, err := fmt.Sscanf(token, historyTokenFormat, &generation, &endIndex)
		if isValid := err == nil && generation <= h.LockHistory.Generation; !isValid {
			return codec.NewInvalidTokenResponse(token), nil
		}
	}
	for ; generation+1 >= max(h.LockHistory.Generation, 1) && page.NextPageToken == ""; generation-- {
		if err := t.readHistoryGeneration(view, request, generation, endIndex, page); err != nil {
			return nil, err
		}
		endIndex = math.MaxUint64
	}
	return newPageResponse(page), nil
}

// readHistoryGeneration adds to page, newest first, the retained events with indexes below endIndex.
func (t *Table) readHistoryGeneration(
	view kv.Reader, request *wire.GetLockHistory, generation, endIndex uint64, page *wire.LockHistory,
) error {
	headKey := buildHistoryHeadKey(nil, generation, request.Path)
	chunk, err := readHistoryChunk(view, headKey, request.Path)
	eventCount := chunk.getEndIndex()
	oldestIndex := eventCount - min(eventCount, t.tx.Bounds.LockHistoryRingSize)
	for endIndex = min(endIndex, eventCount); endIndex > oldestIndex && err == nil; endIndex-- {
		if len(page.Events) == codec.GetPageSize(request.PageSize) {
			page.NextPageToken = fmt.Sprintf(historyTokenFormat, generation, endIndex)
			break
		}
		eventIndex := endIndex - 1
		if eventIndex < chunk.startIndex {
			chunk, err = readHistoryChunk(view, t.appendRingIndex(headKey, eventIndex/EventsPerHistoryChunk),
				request.Path)
		}
		if err != nil || eventIndex < chunk.startIndex || eventIndex >= chunk.getEndIndex() {
			return cmp.Or(err,
				fmt.Errorf("%w: the history of lock %q lacks event %d", kv.ErrCorrupt, request.Path, eventIndex))
		}
		page.Events = append(page.Events, chunk.events[eventIndex-chunk.startIndex])
	}
	return err
}
