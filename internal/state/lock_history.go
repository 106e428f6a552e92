package state

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/wire"
)

// lockHistory describes the current generation of the history of grants and releases. The previous
// generation is retained too.
//
// In a generation each lock has a ring of events. An event that overwrites another adds nothing to
// GenerationBytes, so a hot lock replaces only its own history.
type lockHistory struct {
	Generation, GenerationBytes uint64
}

func buildHistoryCountKey[Path string | []byte](buffer []byte, generation uint64, path Path) []byte {
	return append(append(buildNumberKey(buffer, kindLockHistory, generation), path...), 0)
}

// appendRingIndex turns the key of a lock's event count into the key of the event with eventIndex.
func (m *Machine) appendRingIndex(countKey []byte, eventIndex uint64) []byte {
	return binary.AppendUvarint(countKey, 1+eventIndex%m.bounds.lockHistoryRingSize)
}

func decodeHistoryCount(value []byte) (uint64, error) {
	record := decoder{data: value}
	eventCount := record.readNumber()
	return eventCount, record.getError("lock history count")
}

func (m *Machine) appendLockHistory(eventType wire.Event_Type, c *claim, cause wire.Event_Cause) {
	history, owner := &m.header.LockHistory, m.sessions.get(c.session)
	m.key = buildHistoryCountKey(m.key, history.Generation, m.locks.getPath(c.lock))
	var eventCount uint64
	if value, found := m.writes.get(m.key); found {
		var err error
		eventCount, err = decodeHistoryCount(value)
		m.writes.recordError(err)
	}
	m.value = appendNumbers(m.value[:0], eventCount+1)
	m.writes.set(m.key, m.value)

	m.key = m.appendRingIndex(m.key, eventCount)
	m.value = appendNumbers(m.value[:0], uint64(eventType), uint64(cause), m.header.Revision,
		c.sequencer, owner.id, uint64(c.mode), uint64(m.timeUnixUs))
	m.value = append(m.value, m.sessions.text.get(owner.name)...)
	m.writes.set(m.key, m.value)

	if eventCount < m.bounds.lockHistoryRingSize {
		history.GenerationBytes += uint64(len(m.key) + len(m.value))
	}
	if history.GenerationBytes >= m.bounds.lockHistoryGenerationBytes {
		m.writes.deleteRange([]byte{kindLockHistory}, buildNumberKey(nil, kindLockHistory, history.Generation))
		*history = lockHistory{Generation: history.Generation + 1}
	}
}

func decodeHistoryEvent(path string, value []byte) (*wire.Event, error) {
	record := decoder{data: value}
	event := &wire.Event{
		Path: path, Type: wire.Event_Type(record.readNumber()), Cause: wire.Event_Cause(record.readNumber()),
		Revision: record.readNumber(), Sequencer: record.readNumber(), SessionId: record.readNumber(),
		Mode: wire.LockMode(record.readNumber()), TimeUnixUs: int64(record.readNumber()),
	}
	event.SessionName = string(record.data)
	return event, record.getError("lock history event")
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
	countKey := buildHistoryCountKey(nil, generation, request.Path)
	var eventCount uint64
	_, err := view.Get(countKey, func(value []byte) (err error) {
		eventCount, err = decodeHistoryCount(value)
		return err
	})
	oldestIndex := eventCount - min(eventCount, m.bounds.lockHistoryRingSize)
	for endIndex = min(endIndex, eventCount); endIndex > oldestIndex && err == nil; endIndex-- {
		if len(page.Events) == getPageSize(request.PageSize) {
			page.NextPageToken = fmt.Sprintf(historyTokenFormat, generation, endIndex)
			break
		}
		_, err = view.Get(m.appendRingIndex(countKey, endIndex-1), func(value []byte) error {
			event, err := decodeHistoryEvent(request.Path, value)
			page.Events = append(page.Events, event)
			return err
		})
	}
	return err
}
