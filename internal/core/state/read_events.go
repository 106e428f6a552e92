package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrCompacted reports a cursor older than the retained watch history.
var ErrCompacted = errors.New("watch history is compacted")

// ReadEvents returns the events after afterRevision, up to the end of the revision in which their
// number reaches maxEvents. They are all the events up to cursor, which is at least afterRevision.
// It returns ErrCompacted if an event after afterRevision is no longer retained.
func (m *Machine) ReadEvents(afterRevision uint64, maxEvents int) (events eventrecord.List, cursor uint64, err error) {
	err = m.readView(func(view kv.Reader, h *txn.Header) error {
		if afterRevision < h.WatchHistory.CompactedRevision && !defect.IsEnabled(defect.SkipCompactedEvents) {
			return fmt.Errorf("%w: revision %d is older than %d", ErrCompacted, afterRevision,
				h.WatchHistory.CompactedRevision)
		}
		cursor = max(afterRevision, h.Revision)
		if cursor == afterRevision {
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
func (m *Machine) scanEvents(
	view kv.Reader, revisions revisionRange, maxEvents int,
) (events eventrecord.List, cursor uint64, err error) {
	afterRevision, cursor := revisions.afterRevision, revisions.lastRevision
	lastRevision, totalCount := afterRevision, 0
	lower, upper := codec.BuildNumberKey(nil, codec.KindWatchHistory, afterRevision+1),
		[]byte{codec.KindWatchHistory + 1}
	err = kv.ScanRange(view, lower, upper, func(key, value []byte) (bool, error) {
		record, err := eventrecord.Parse(key, slices.Clone(value))
		if err != nil {
			return false, err
		}
		var firstOffset, endOffset uint32
		count, isFull := 0, false
		for event := range record.IterateEvents() {
			if event.Revision <= afterRevision {
				firstOffset = event.EndOffset
				continue
			}
			isFull = totalCount+count >= max(maxEvents, 1) &&
				(event.Revision != lastRevision || defect.IsEnabled(defect.SplitWatchRevision))
			if isFull {
				cursor = lastRevision
				break
			}
			if err := m.revisionGaps.verifyGap(view, revisionRange{lastRevision, event.Revision - 1}); err != nil {
				return false, err
			}
			count, endOffset, lastRevision = count+1, event.EndOffset, event.Revision
		}
		if count > 0 {
			events, totalCount = append(events, record.Slice(firstOffset, endOffset, count)), totalCount+count
		}
		return !isFull, nil
	})
	if err != nil {
		return nil, 0, err
	}
	return events, cursor, m.revisionGaps.verifyGap(view, revisionRange{lastRevision, cursor})
}

// GetCompactedRevision returns the oldest cursor that ReadEvents accepts. It does not block.
func (m *Machine) GetCompactedRevision() uint64 {
	return m.committed.Load().header.WatchHistory.CompactedRevision
}
