package state

import (
	"errors"
	"fmt"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ErrCompacted reports a cursor older than the retained watch history.
var ErrCompacted = errors.New("watch history is compacted")

// ReadEvents returns the events after afterRevision, up to the end of the revision in which their
// number reaches maxEvents. They are all the events up to cursor, which is at least afterRevision.
// It returns ErrCompacted if an event after afterRevision is no longer retained.
func (m *Machine) ReadEvents(afterRevision uint64, maxEvents int) (events []*wire.Event, cursor uint64, err error) {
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
) (events []*wire.Event, cursor uint64, err error) {
	afterRevision, cursor := revisions.afterRevision, revisions.lastRevision
	var decoded []*wire.Event
	lastRevision := afterRevision
	lower, upper := codec.BuildNumberKey(nil, codec.KindWatchHistory, afterRevision+1),
		[]byte{codec.KindWatchHistory + 1}
	err = kv.ScanRange(view, lower, upper, func(key, value []byte) (_ bool, err error) {
		decoded, err = txn.AppendDecodedEvents(decoded[:0], key, value)
		if err != nil {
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

// GetCompactedRevision returns the oldest cursor that ReadEvents accepts. It does not block.
func (m *Machine) GetCompactedRevision() uint64 {
	return m.committed.Load().header.WatchHistory.CompactedRevision
}
