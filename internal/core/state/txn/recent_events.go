package txn

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ReadRecentEvents returns the events after afterRevision, those of the current entry included, and possibly some
// earlier ones. They are incomplete if they exceed maxBytes, were compacted, or if a cold start has skipped revisions.
func (t *Txn) ReadRecentEvents(afterRevision uint64, maxBytes int) (events eventrecord.List, isComplete bool) {
	current := t.events.CopyRecord()
	totalBytes := current.GetSizeBytes()
	if afterRevision > t.Header.Revision || afterRevision < t.Header.WatchHistory.CompactedRevision {
		return nil, false
	}
	lower, upper := codec.BuildNumberKey(nil, codec.KindWatchHistory, afterRevision+1),
		[]byte{codec.KindWatchHistory + 1}
	t.Writes.RecordError(kv.ScanRange(t.Writes.batch, lower, upper, func(key, value []byte) (bool, error) {
		totalBytes += len(key) + len(value)
		if totalBytes > maxBytes {
			return false, nil
		}
		record, err := eventrecord.Parse(key, slices.Clone(value))
		if err == nil {
			events = append(events, record)
		}
		return true, err
	}))
	if totalBytes > maxBytes {
		return nil, false
	}
	events = append(events, current)
	revision := afterRevision
	for event := range events.IterateEvents() {
		if event.Revision == revision+1 {
			revision++
		}
	}
	return events, revision == t.Header.Revision
}
