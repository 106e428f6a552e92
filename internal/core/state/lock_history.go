package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// eventsPerHistoryChunk divides the number of keys that the store has to compact.
const eventsPerHistoryChunk = 8

// maxChunkHashCount covers 12,000 busy locks, in about 5 MB.
const maxChunkHashCount = 200_000

// lockHistory describes the current generation of the history of grants and releases. The previous
// generation is retained too.
//
// In a generation each lock has a head, with its event count and its newest events, and a ring of
// full chunks of events. An event that displaces another adds nothing to GenerationBytes, so a hot
// lock replaces only its own history.
type lockHistory struct {
	Generation, GenerationBytes uint64
}

func buildHistoryHeadKey[Path string | []byte](buffer []byte, generation uint64, path Path) []byte {
	return append(append(buildNumberKey(buffer, kindLockHistory, generation), path...), 0)
}

// appendRingIndex turns the key of a lock's head into the key of the chunk with chunkIndex.
func (m *Machine) appendRingIndex(headKey []byte, chunkIndex uint64) []byte {
	chunkCount := (m.bounds.lockHistoryRingSize + eventsPerHistoryChunk - 1) / eventsPerHistoryChunk
	return binary.AppendUvarint(headKey, 1+chunkIndex%chunkCount)
}

// appendLockHistory writes a head and a chunk alike: the lock's event count, then the events.
func (m *Machine) appendLockHistory(eventType wire.Event_Type, c *claim, cause wire.Event_Cause) {
	history, owner := &m.header.LockHistory, m.sessions.get(c.session)
	m.key = buildHistoryHeadKey(m.key, history.Generation, m.locks.getPath(c.lock))
	var eventCount uint64
	value, found := m.writes.get(m.key)
	fields, mismatch := splitHistoryRecord(m.key, value)
	head, headHash := decoder{data: fields}, absentRecord
	if found {
		eventCount, headHash = head.readNumber(), hashRecord(m.key, value)
		m.writes.recordError(head.getError("lock history head"))
	}
	m.beginHistoryRecord(eventCount + 1)
	m.value = append(m.value, head.data...)
	eventStart := len(m.value)
	m.value = appendNumbers(m.value, uint64(eventType), uint64(cause), m.header.Revision,
		c.sequencer, owner.id, uint64(c.mode), uint64(m.timeUnixUs))
	m.value = appendBytes(m.value, m.sessions.text.get(owner.name))
	isRingFull := eventCount >= m.bounds.lockHistoryRingSize
	if !isRingFull {
		history.GenerationBytes += uint64(len(m.key) + len(m.value) - eventStart)
	}
	if (eventCount+1)%eventsPerHistoryChunk == 0 {
		chunkKey := m.appendRingIndex(m.key, eventCount/eventsPerHistoryChunk)
		m.sealHistoryRecord(chunkKey, mismatch)
		m.writeHistoryChunk(chunkKey, m.value, isRingFull)
		m.beginHistoryRecord(eventCount + 1)
		mismatch = 0
	}
	m.sealHistoryRecord(m.key, mismatch)
	m.writes.replace(m.key, m.value, headHash)

	if history.GenerationBytes >= m.bounds.lockHistoryGenerationBytes {
		m.writes.deleteRange([]byte{kindLockHistory}, buildNumberKey(nil, kindLockHistory, history.Generation))
		*history = lockHistory{Generation: history.Generation + 1}
	}
}

// writeHistoryChunk remembers the chunk's hash. A busy lock would otherwise read each chunk from the disk to replace it.
// Only a full ring can have a record at key.
func (m *Machine) writeHistoryChunk(key, value []byte, isRingFull bool) {
	keyHash := maphash.Bytes(indexSeed, key)
	previous, isKnown := m.chunkHashes[keyHash]
	if !isRingFull {
		previous = absentRecord
	} else if !isKnown {
		previous = m.writes.findHash(key)
	}
	if m.chunkHashes == nil || len(m.chunkHashes) == maxChunkHashCount {
		m.chunkHashes = map[uint64]recordHash{}
	}
	m.chunkHashes[keyHash] = m.writes.replace(key, value, previous)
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
		record := decoder{data: fields}
		for chunk.startIndex = record.readNumber(); len(record.data) > 0; chunk.startIndex-- {
			chunk.events = append(chunk.events, &wire.Event{
				Path: path, Type: wire.Event_Type(record.readNumber()), Cause: wire.Event_Cause(record.readNumber()),
				Revision: record.readNumber(), Sequencer: record.readNumber(), SessionId: record.readNumber(),
				Mode: wire.LockMode(record.readNumber()), TimeUnixUs: int64(record.readNumber()),
				SessionName: string(record.readBytes()),
			})
		}
		return record.getError("lock history chunk")
	})
	return chunk, err
}

// historyTokenFormat gives a generation and the index above the next event to return.
const historyTokenFormat = "%d-%d"

func (m *Machine) readLockHistory(view kv.Reader, h *header, request *wire.GetLockHistory) (*wire.Response, error) {
	generation, endIndex := h.LockHistory.Generation, uint64(math.MaxUint64)
	if token := request.PageToken; token != "" {
		_, err := fmt.Sscanf(token, historyTokenFormat, &generation, &endIndex)
		if isValid := err == nil && generation <= h.LockHistory.Generation; !isValid {
			return newInvalidTokenResponse(token), nil
		}
	}
	page := new(wire.LockHistory)
	for ; generation+1 >= max(h.LockHistory.Generation, 1) && page.NextPageToken == ""; generation-- {
		if err := m.readHistoryGeneration(view, request, generation, endIndex, page); err != nil {
			return nil, err
		}
		endIndex = math.MaxUint64
	}
	return &wire.Response{Result: &wire.Response_LockHistory{LockHistory: page}}, nil
}

// readHistoryGeneration adds to page, newest first, the retained events with indexes below endIndex.
func (m *Machine) readHistoryGeneration(view kv.Reader, request *wire.GetLockHistory, generation, endIndex uint64, page *wire.LockHistory) error {
	headKey := buildHistoryHeadKey(nil, generation, request.Path)
	chunk, err := readHistoryChunk(view, headKey, request.Path)
	eventCount := chunk.getEndIndex()
	oldestIndex := eventCount - min(eventCount, m.bounds.lockHistoryRingSize)
	for endIndex = min(endIndex, eventCount); endIndex > oldestIndex && err == nil; endIndex-- {
		if len(page.Events) == getPageSize(request.PageSize) {
			page.NextPageToken = fmt.Sprintf(historyTokenFormat, generation, endIndex)
			break
		}
		eventIndex := endIndex - 1
		if eventIndex < chunk.startIndex {
			chunk, err = readHistoryChunk(view, m.appendRingIndex(headKey, eventIndex/eventsPerHistoryChunk), request.Path)
		}
		if err != nil || eventIndex < chunk.startIndex || eventIndex >= chunk.getEndIndex() {
			return cmp.Or(err, fmt.Errorf("%w: the history of lock %q lacks event %d", kv.ErrCorrupt, request.Path, eventIndex))
		}
		page.Events = append(page.Events, chunk.events[eventIndex-chunk.startIndex])
	}
	return err
}
