package filehistory

import (
	"fmt"
	"math"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const timeLayout = "2006-01-02T15:04:05.000000Z07:00"

func formatTime(timeUnixUs int64) string { return time.UnixMicro(timeUnixUs).UTC().Format(timeLayout) }

// refusal is an error that answers a request. Any other error of a read is a failure of the replica.
type refusal struct{ reply *wire.Error }

func (r refusal) Error() string { return r.reply.Message }

// refusePoint names the range that is available.
func (r *reader) refusePoint(code wire.Code, format string, arguments ...any) error {
	oldest := r.getOldestPoint()
	reply := wire.NewError(code, "%s; the available history is from revision %d (%s) to revision %d (%s)",
		fmt.Sprintf(format, arguments...), oldest.revision, formatTime(oldest.timeUnixUs),
		r.header.Revision, formatTime(r.nowUnixUs))
	reply.OldestRevision = oldest.revision
	return refusal{reply}
}

// refuseEarlyPoint names no purged path, because the caller may lack the permission to read that path.
func (r *reader) refuseEarlyPoint(description string) error {
	if purged := r.coverage.purged; purged.revision != 0 && purged.revision == r.coverage.oldest.revision {
		return r.refusePoint(wire.Code_HISTORY_COMPACTED, "%s is not retained, %s", description, wire.PurgedHistoryText)
	}
	return r.refusePoint(wire.Code_HISTORY_COMPACTED, "%s is not retained", description)
}

// getOldestPoint does not exceed the view, which is exact whatever later entries have dropped.
func (r *reader) getOldestPoint() moment {
	return selectEarlier(r.coverage.oldest, moment{r.header.Revision, math.MaxInt64})
}

// resolvePoint returns the revision of point for the files of r.coverage. A nil point is the current revision.
func (r *reader) resolvePoint(point *wire.Point) (revision uint64, err error) {
	switch position := point.GetPosition().(type) {
	case *wire.Point_Revision:
		return position.Revision, r.checkRevision(position.Revision)
	case *wire.Point_TimeUnixUs:
		return r.resolveTime(position.TimeUnixUs)
	case *wire.Point_AgeUs:
		return r.resolveTime(r.nowUnixUs - int64(min(position.AgeUs, math.MaxInt64)))
	default:
		return r.header.Revision, nil
	}
}

func (r *reader) checkRevision(revision uint64) error {
	if revision > r.header.Revision {
		return r.refusePoint(wire.Code_INVALID_ARGUMENT, "revision %d is in the future", revision)
	}
	if revision < r.getOldestPoint().revision {
		return r.refuseEarlyPoint(fmt.Sprint("revision ", revision))
	}
	if gap, isSkipped := r.findGap(revision); isSkipped {
		return r.refusePoint(wire.Code_HISTORY_COMPACTED,
			"a restore or a cold start has skipped the revisions between %d and %d",
			gap.afterRevision, gap.beforeRevision)
	}
	return nil
}

func (r *reader) findGap(revision uint64) (_ revisionGap, isSkipped bool) {
	for _, gap := range r.coverage.gaps {
		if gap.afterRevision < revision && revision < gap.beforeRevision {
			return gap, true
		}
	}
	return revisionGap{}, false
}

// timeBounds is what the accounts say about the revision at one time.
type timeBounds struct {
	// minRevision is that of a change up to the time, and the change after maxRevision is later.
	minRevision, maxRevision uint64
	// segmentIDs have changes on both sides of the time.
	segmentIDs []uint64
}

// findTimeBounds covers all accounts, so that the revision also serves for other paths than those of the read. If an
// account has lost a later change, the revision precedes that change, and reads of that account fail.
func (t *Table) findTimeBounds(timeUnixUs int64, viewRevision uint64) timeBounds {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	bounds := timeBounds{maxRevision: viewRevision}
	excludeIfLater := func(change moment) {
		if change.timeUnixUs > timeUnixUs {
			bounds.maxRevision = min(bounds.maxRevision, change.revision-1)
		}
	}
	for _, a := range t.listAccountsWithPrefix(rootPath) {
		excludeIfLater(a.dropped)
		excludeIfLater(a.purgedFile)
		for _, s := range a.segments {
			excludeIfLater(s.first)
			if s.first.timeUnixUs > timeUnixUs || s.first.revision > viewRevision {
				continue
			}
			bounds.minRevision = max(bounds.minRevision, s.first.revision)
			if s.last.timeUnixUs > timeUnixUs {
				bounds.segmentIDs = append(bounds.segmentIDs, s.id)
			}
		}
	}
	return bounds
}

// resolveTime returns the revision before the first change of any file that is later than timeUnixUs.
func (r *reader) resolveTime(timeUnixUs int64) (revision uint64, err error) {
	if timeUnixUs > r.nowUnixUs+maxClockSkew.Microseconds() {
		return 0, r.refusePoint(wire.Code_INVALID_ARGUMENT, "time %s is in the future", formatTime(timeUnixUs))
	}
	bounds, oldest := r.table.findTimeBounds(timeUnixUs, r.header.Revision), r.getOldestPoint()
	revision = bounds.maxRevision
	for _, segmentID := range bounds.segmentIDs {
		laterRevision, err := r.findMarkAfter(segmentID, timeUnixUs)
		if err != nil {
			return 0, err
		}
		revision = min(revision, laterRevision-1)
	}
	if gap, isSkipped := r.findGap(revision); isSkipped {
		revision = gap.afterRevision
	}
	switch {
	case timeUnixUs >= oldest.timeUnixUs && revision < bounds.minRevision:
		return 0, r.refusePoint(wire.Code_INVALID_ARGUMENT,
			"time %s is ambiguous, because the wall clock stepped back after revision %d; use a revision",
			formatTime(timeUnixUs), revision)
	case timeUnixUs < oldest.timeUnixUs || revision < oldest.revision:
		return 0, r.refuseEarlyPoint("time " + formatTime(timeUnixUs))
	default:
		return revision, nil
	}
}

// findMarkAfter returns the first revision of a segment that is later than timeUnixUs, or else the largest number.
func (r *reader) findMarkAfter(segmentID uint64, timeUnixUs int64) (revision uint64, err error) {
	revision = math.MaxUint64
	err = kv.ScanRange(r.view, buildMarkKey(nil, segmentID, timeUnixUs+1), buildTaggedKey(nil, segmentID, markTag+1, 0),
		func(key, value []byte) (_ bool, err error) {
			revision, err = decodeSealedRevision(key, value)
			return false, err
		})
	return revision, err
}
