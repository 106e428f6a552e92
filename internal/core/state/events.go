package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrCompacted reports a cursor older than the retained watch history.
var ErrCompacted = errors.New("watch history is compacted")

// decodedEventBytes is about the size of a wire.Event.
const decodedEventBytes = 128

// watchHistory describes two segments of stored events: the revisions in (CompactedRevision,
// SegmentStartRevision], and all later ones. When the second is full, one range deletion drops the first.
type watchHistory struct {
	CompactedRevision, SegmentStartRevision, SegmentBytes uint64
}

// eventBuffer holds the encoded events of the current entry.
type eventBuffer struct {
	data  []byte
	count int
	// isRevisionOpen is true if the next event joins the revision that starts at data[revisionStart].
	isRevisionOpen bool
	revisionStart  int
}

// closeRevision makes the next event start a new revision.
func (b *eventBuffer) closeRevision() { b.isRevisionOpen = false }

func (b *eventBuffer) reset() { *b = eventBuffer{data: b.data[:0]} }

// beginEvent assigns the next event its revision and appends the fields that all events have.
func (m *Machine) beginEvent(eventType wire.Event_Type, cause wire.Event_Cause) {
	b := &m.events
	if !b.isRevisionOpen || len(b.data)-b.revisionStart >= m.bounds.maxRevisionEventBytes {
		m.header.Revision++
		b.isRevisionOpen, b.revisionStart = true, len(b.data)
	}
	b.count++
	b.data = appendNumbers(b.data, uint64(eventType), uint64(cause), m.header.Revision)
}

func (m *Machine) emitFileEvent(eventType wire.Event_Type, path string, cause wire.Event_Cause) (revision uint64) {
	m.beginEvent(eventType, cause)
	m.events.data = appendBytes(m.events.data, path)
	return m.header.Revision
}

func (m *Machine) emitLockEvent(eventType wire.Event_Type, c *claim, cause wire.Event_Cause) {
	if cause == wire.Event_REQUESTED && len(m.groups.sorted) > 0 {
		cause = m.findMoveReason(eventType, c)
	}
	start := len(m.events.data)
	m.beginEvent(eventType, cause)
	m.events.data = appendBytes(m.events.data, m.locks.getPath(c.lock))
	m.events.data = appendNumbers(m.events.data, c.sequencer, m.sessions.get(c.session).id, uint64(c.mode))
	if c.sequencer != 0 {
		m.appendLockHistory(eventType, c, cause)
	}
	if len(m.groups.sorted) > 0 {
		m.trackShardClaim(start, eventType, c, cause)
	}
}

// flushEventsTo bounds the events of output, because a replica that catches up can apply thousands of
// slices in one call.
func (m *Machine) flushEventsTo(output *Output) {
	output.eventBytes += len(m.events.data) + m.events.count*decodedEventBytes
	if output.Events = m.flushEvents(output.Events); output.eventBytes > m.bounds.maxOutputEventBytes {
		output.Events, output.OmitsEvents = nil, true
	}
}

// flushEvents stores the current entry's events as one record and appends them to events.
func (m *Machine) flushEvents(events []*wire.Event) []*wire.Event {
	b, history := &m.events, &m.header.WatchHistory
	if b.count == 0 {
		return events
	}
	m.key = buildNumberKey(m.key, kindWatchHistory, m.header.Revision)
	m.value = append(appendNumbers(m.value[:0], uint64(b.count)), b.data...)
	m.appendRecordChecksum()
	m.writes.replace(m.key, m.value, absentRecord)
	b.reset()
	if history.SegmentBytes += uint64(len(m.key) + len(m.value)); history.SegmentBytes >= m.bounds.watchSegmentBytes {
		m.compactWatchHistory(history.SegmentStartRevision)
	}
	events, err := appendDecodedEvents(events, m.key, m.value)
	m.writes.recordError(err)
	return events
}

// compactWatchHistory drops the events up to revision and starts a new segment.
func (m *Machine) compactWatchHistory(revision uint64) {
	m.writes.deleteRange(buildNumberKey(nil, kindWatchHistory, m.header.WatchHistory.CompactedRevision),
		buildNumberKey(nil, kindWatchHistory, revision+1))
	m.header.WatchHistory = watchHistory{CompactedRevision: revision, SegmentStartRevision: m.header.Revision}
}

func (m *Machine) dropWatchHistory() {
	m.events.reset()
	m.writes.digest.rotateHistory(kindWatchHistory) // The newest segment is dropped too.
	m.compactWatchHistory(m.header.Revision)
}

// appendDecodedEvents decodes a record of kindWatchHistory with two allocations, which its events share.
func appendDecodedEvents(events []*wire.Event, key, value []byte) ([]*wire.Event, error) {
	record, text := decoder{data: value}, string(value)
	decoded := make([]wire.Event, min(record.readNumber(), uint64(len(value))))
	events = slices.Grow(events, len(decoded))
	for index := range decoded {
		event := &decoded[index]
		event.Type, event.Cause = wire.Event_Type(record.readNumber()), wire.Event_Cause(record.readNumber())
		event.Revision = record.readNumber()
		pathLength := len(record.readBytes())
		pathEnd := len(text) - len(record.data)
		event.Path = text[pathEnd-pathLength : pathEnd]
		if event.IsLockEvent() {
			event.Sequencer, event.SessionId, event.Mode = record.readNumber(), record.readNumber(), wire.LockMode(record.readNumber())
			decodeGroupFields(event, &record)
		}
		events = append(events, event)
	}
	if fields := value[:len(value)-len(record.data)]; !matchesRecordChecksum(key, fields, record.data) {
		return events, fmt.Errorf("%w: the watch history at revision %d fails its checksum", kv.ErrCorrupt, parseKeyNumber(key, 0))
	}
	return events, record.getError("watch history record")
}

// ReadEvents returns the events after afterRevision, up to the end of the revision in which their
// number reaches maxEvents. They are all the events up to cursor, which is at least afterRevision.
// It returns ErrCompacted if an event after afterRevision is no longer retained.
func (m *Machine) ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	err = m.readView(func(view kv.Reader, h *header) error {
		if afterRevision < h.WatchHistory.CompactedRevision && !defect.IsEnabled(defect.SkipCompactedEvents) {
			return fmt.Errorf("%w: revision %d is older than %d", ErrCompacted, afterRevision, h.WatchHistory.CompactedRevision)
		}
		if cursor = max(afterRevision, h.Revision); cursor == afterRevision {
			return nil
		}
		events, cursor, err = m.scanEvents(view, revisionRange{afterRevision, cursor}, maxEvents)
		return err
	})
	if err != nil {
		m.RecordDamage(err)
		return nil, 0, err
	}
	return events, cursor, nil
}

// scanEvents is ReadEvents for the retained revisions that view has after a cursor.
func (m *Machine) scanEvents(view kv.Reader, revisions revisionRange, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
	afterRevision, cursor := revisions.afterRevision, revisions.lastRevision
	var decoded []*wire.Event
	lastRevision := afterRevision
	lower, upper := buildNumberKey(nil, kindWatchHistory, afterRevision+1), []byte{kindWatchHistory + 1}
	err = scanRange(view, lower, upper, func(key, value []byte) (_ bool, err error) {
		if decoded, err = appendDecodedEvents(decoded[:0], key, value); err != nil {
			return false, err
		}
		for _, event := range decoded {
			if count := len(events); count >= max(maxEvents, 1) &&
				(event.Revision != events[count-1].Revision || defect.IsEnabled(defect.SplitWatchRevision)) {
				cursor = events[count-1].Revision
				return false, nil
			}
			if event.Revision <= afterRevision {
				continue
			}
			if err := m.revisionGaps.verifyGap(view, revisionRange{lastRevision, event.Revision - 1}); err != nil {
				return false, err
			}
			events, lastRevision = append(events, event), event.Revision
		}
		return true, nil
	})
	if err != nil {
		return nil, 0, err
	}
	return events, cursor, m.revisionGaps.verifyGap(view, revisionRange{lastRevision, cursor})
}
