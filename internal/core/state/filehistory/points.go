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
		return r.refusePoint(wire.Code_HISTORY_COMPACTED, "revision %d is not retained", revision)
	}
	for _, gap := range r.coverage.gaps {
		if gap.afterRevision < revision && revision < gap.beforeRevision {
			return r.refusePoint(wire.Code_HISTORY_COMPACTED,
				"a restore or a cold start has skipped the revisions between %d and %d",
				gap.afterRevision, gap.beforeRevision)
		}
	}
	return nil
}

// resolveTime returns the revision before the first change that is later than timeUnixUs.
func (r *reader) resolveTime(timeUnixUs int64) (revision uint64, err error) {
	if timeUnixUs > r.nowUnixUs+maxClockSkew.Microseconds() {
		return 0, r.refusePoint(wire.Code_INVALID_ARGUMENT, "time %s is in the future", formatTime(timeUnixUs))
	}
	revision = r.header.Revision
	for _, s := range r.coverage.segments {
		switch {
		case s.first.revision > r.header.Revision:
		case s.first.timeUnixUs > timeUnixUs:
			revision = min(revision, s.first.revision-1)
		case s.first.revision > revision:
			return 0, r.refusePoint(wire.Code_INVALID_ARGUMENT,
				"time %s is ambiguous, because the wall clock stepped back before revision %d; use a revision",
				formatTime(timeUnixUs), s.first.revision)
		case s.last.timeUnixUs > timeUnixUs:
			laterRevision, err := r.findMarkAfter(s.id, timeUnixUs)
			if err != nil {
				return 0, err
			}
			revision = min(revision, laterRevision-1)
		}
	}
	if oldest := r.getOldestPoint(); timeUnixUs < oldest.timeUnixUs || revision < oldest.revision {
		return 0, r.refusePoint(wire.Code_HISTORY_COMPACTED, "time %s is not retained", formatTime(timeUnixUs))
	}
	return revision, nil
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
