package state

import (
	"slices"
	"sync"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// revisionRange is (afterRevision, lastRevision].
type revisionRange struct{ afterRevision, lastRevision uint64 }

// revisionGaps tells the revisions that a cold start has skipped from those of a lost record of the watch history.
type revisionGaps struct {
	mutex sync.Mutex
	// verified holds the gaps of the last history that matched its digest.
	verified []revisionRange
}

// verifyGap takes revisions of which view has no events. It reads the whole history once for each new gap.
func (g *revisionGaps) verifyGap(view kv.Reader, gap revisionRange) error {
	if gap.lastRevision <= gap.afterRevision {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if slices.ContainsFunc(g.verified, func(known revisionRange) bool {
		return known.afterRevision <= gap.afterRevision && gap.lastRevision <= known.lastRevision
	}) {
		return nil
	}
	gaps, err := findRevisionGaps(view)
	if err == nil {
		g.verified = gaps
	}
	return err
}

// findRevisionGaps compares the watch history with the digest, and returns the retained revisions without events.
func findRevisionGaps(view kv.Reader) (gaps []revisionRange, err error) {
	stored, err := txn.ReadRoot(view)
	if err != nil || stored.Header.Format < txn.DigestFormatVersion {
		return nil, err
	}
	var sum codec.RecordHash
	previousRevision := stored.Header.WatchHistory.CompactedRevision
	err = codec.ScanPrefix(view, []byte{codec.KindWatchHistory}, func(key, value []byte) error {
		sum += codec.HashRecord(key, value)
		record, err := eventrecord.Parse(key, value)
		if err != nil {
			return err
		}
		for event := range record.IterateEvents() {
			if event.Revision > previousRevision+1 {
				gaps = append(gaps, revisionRange{previousRevision, event.Revision - 1})
			}
			previousRevision = event.Revision
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return append(gaps, revisionRange{previousRevision, stored.Header.Revision}),
		stored.CheckKind(codec.KindWatchHistory, sum)
}
