package txn

import (
	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// ReadRecentEvents returns the events after afterRevision, those of the current entry included, and possibly some
// earlier ones. They are incomplete if they exceed maxBytes, were compacted, or if a cold start has skipped revisions.
func (t *Txn) ReadRecentEvents(afterRevision uint64, maxBytes int) (events []*wire.Event, isComplete bool) {
	totalBytes := len(t.events.data)
	if afterRevision > t.Header.Revision || afterRevision < t.Header.WatchHistory.CompactedRevision {
		return nil, false
	}
	lower, upper := codec.BuildNumberKey(nil, codec.KindWatchHistory, afterRevision+1),
		[]byte{codec.KindWatchHistory + 1}
	t.Writes.RecordError(kv.ScanRange(t.Writes.batch, lower, upper, func(key, value []byte) (_ bool, err error) {
		totalBytes += len(key) + len(value)
		if totalBytes > maxBytes {
			return false, nil
		}
		events, err = AppendDecodedEvents(events, key, value)
		return true, err
	}))
	if totalBytes > maxBytes {
		return nil, false
	}
	events, err := AppendDecodedEvents(events, lower,
		append(codec.AppendNumbers(nil, uint64(t.events.count)), t.events.data...))
	t.Writes.RecordError(err)
	revision := afterRevision
	for _, event := range events {
		if event.Revision == revision+1 {
			revision++
		}
	}
	return events, revision == t.Header.Revision
}
