package checker

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// generationDistance is more than a run adds to a revision, sequencer or session ID, and less than a promotion adds.
const generationDistance = 1 << 40

// branch selects the records of one of the two histories of a run with a promotion. That of the replaced cell has all
// its records. That of the successor inherits those up to the promotion's revision. The methods accept nil.
type branch struct {
	*history.Promotion
	isSuccessor bool
	// isFenced says that the replaced cell renewed no lease that the successor's grant delay does not cover.
	isFenced bool
	// grantDelayEnd is the latest time at which the successor starts to grant locks.
	grantDelayEnd time.Duration
}

func isOfSuccessor(promotion *history.Promotion, record *history.Record) bool {
	return max(record.Revision, record.Sequencer, record.Session) > promotion.Revision+generationDistance
}

func (b *branch) isReplaced() bool { return b != nil && !b.isSuccessor }

func (b *branch) isInherited(record *history.Record) bool {
	return b != nil && b.isSuccessor && !isOfSuccessor(b.Promotion, record)
}

// isInheritedID takes a session ID or a sequencer.
func (b *branch) isInheritedID(id uint64) bool { return b.isInherited(&history.Record{Session: id}) }

func (b *branch) mayDelayGrant(instant time.Duration) bool {
	return b != nil && instant < b.grantDelayEnd
}

func (b *branch) endInheritedSessions(sessions sessionTable) {
	for id, s := range sessions {
		if b.isInheritedID(id) {
			s.leaseEnd = min(s.leaseEnd, b.Start)
		}
	}
}

// selectRecord reports whether record, which is not that of a watch, belongs to b. It may shorten a validity interval.
func (b *branch) selectRecord(record *history.Record) bool {
	switch {
	case isOfSuccessor(b.Promotion, record):
		return b.isSuccessor
	case !b.isSuccessor:
		isSessionEnd := record.Code == wire.Code_SESSION_EXPIRED || record.Kind == history.KindSessionExpired ||
			record.Kind == history.KindSessionJeopardy
		return record.Kind != history.KindAudit && (!isSessionEnd || record.Completed < b.Start)
	case isValidity(record.Kind):
		if !b.isFenced {
			record.Completed = min(record.Completed, b.Start)
		}
		return record.Sent <= record.Completed
	case record.Kind.IsCall() && record.Revision != 0:
		return record.Revision <= b.Revision && (b.IsPlanned || record.Sent < b.Start)
	default:
		return true
	}
}

// branchVisitor passes the records of a branch on.
type branchVisitor[V history.Visitor] struct {
	*branch
	next V
	// A watch belongs to the cell in which it started.
	isWatchSelected map[uint64]bool
}

// Visit implements history.Visitor.
func (v *branchVisitor[V]) Visit(fileIndex, recordIndex int, record *history.Record) {
	var isSelected bool
	switch key := buildWatchKey(fileIndex, record.Value); record.Kind {
	case history.KindWatchStart:
		v.isWatchSelected[key] = isOfSuccessor(v.Promotion, record) == v.isSuccessor
		fallthrough
	case history.KindWatchEvent, history.KindWatchEnd:
		isSelected = v.isWatchSelected[key]
	default:
		isSelected = v.selectRecord(record)
	}
	if isSelected {
		v.next.Visit(fileIndex, recordIndex, record)
	}
}

// scanBranch is history.Scan for the records of a.branch.
func scanBranch[V history.Visitor](ctx context.Context, a *analysis, newVisitor func() V) ([]V, []error) {
	if a.branch == nil {
		return history.Scan(ctx, a.directory, a.run, newVisitor)
	}
	var visitors []V
	_, failures := history.Scan(ctx, a.directory, a.run, func() *branchVisitor[V] {
		visitors = append(visitors, newVisitor())
		return &branchVisitor[V]{a.branch, visitors[len(visitors)-1], map[uint64]bool{}}
	})
	return visitors, failures
}

// StandbyLag is the age, at Time, of the oldest revision that a standby member lacked.
type StandbyLag struct{ Time, Duration time.Duration }

// measureStandbyLags counts from the first time at which a client saw a revision. It omits the samples during a
// promotion, and those that lack only what it lost.
func (a *analysis) measureStandbyLags() (lags []StandbyLag) {
	for _, sample := range a.run.StandbySamples {
		if a.branch == nil || sample.Time < a.branch.Start && sample.Revision < a.branch.Revision {
			age := sample.Time - a.frontier.findCommitBound(sample.Revision+1)
			lags = append(lags, StandbyLag{sample.Time, max(age, 0)})
		}
	}
	return lags
}
