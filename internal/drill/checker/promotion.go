package checker

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// clientMoveBound is how long running clients may take to find the successor of their cell.
const clientMoveBound = 10 * time.Second

// PromotionResult is what the clients saw of a promotion. A time of 0 means that there is no such record.
type PromotionResult struct {
	FirstAnswer, FirstGrant time.Duration
	// LostWriteCount counts the acknowledged file writes that the new cell lacks.
	LostWriteCount int64
	// LossDuration is the time between the first and the last of their acknowledgements.
	LossDuration time.Duration
}

// sequencerSighting is a grant. The zero value means none.
type sequencerSighting struct {
	occurrence
	sequencer uint64
}

// promotionSurvey is a pass over all records that collects the facts that span both cells.
type promotionSurvey struct {
	run                     *history.Run
	firstAnswer, firstGrant occurrence
	firstLoss, lastLoss     occurrence
	lostWriteCount          int64
	// lastOldAnswer is the send time of the last call that the replaced cell answered.
	lastOldAnswer occurrence
	// The cell of these two follows from the member that answered, not from the numbers that they test.
	highestOldGrant, lowestNewGrant sequencerSighting
	longestLease                    time.Duration
}

// Visit implements history.Visitor.
func (s *promotionSurvey) Visit(fileIndex, recordIndex int, record *history.Record) {
	if !record.Kind.IsCall() || !isAnswer(record.Code) {
		return
	}
	source := newReference(fileIndex, recordIndex)
	completed := occurrence{record.Completed, source}
	if record.Kind == history.KindCreateSession {
		s.longestLease = max(s.longestLease, time.Duration(record.Value)*time.Millisecond)
	}
	if isGrant(record) {
		if grant := (sequencerSighting{completed, record.Sequencer}); slices.Contains(s.run.Standbys, record.Replica) {
			s.addGrants(sequencerSighting{}, grant)
		} else if slices.Contains(s.run.Replicas, record.Replica) {
			s.addGrants(grant, sequencerSighting{})
		}
	}
	if isOfSuccessor(s.run.Promotion, record) {
		if s.firstAnswer.keepEarliest(completed); isGrant(record) {
			s.firstGrant.keepEarliest(completed)
		}
		return
	}
	if record.Revision != 0 {
		s.lastOldAnswer.keepLatest(occurrence{record.Sent, source})
	}
	if record.Code == 0 && isFileWrite(record.Kind) && record.Revision > s.run.Promotion.Revision {
		s.firstLoss.keepEarliest(completed)
		s.lastLoss.keepLatest(completed)
		countIf(&s.lostWriteCount, !record.Flags.Has(history.FlagDiscarded))
	}
}

func (s *promotionSurvey) addGrants(oldGrant, newGrant sequencerSighting) {
	if oldGrant.sequencer > s.highestOldGrant.sequencer {
		s.highestOldGrant = oldGrant
	}
	if newGrant.exists() && (!s.lowestNewGrant.exists() || newGrant.sequencer < s.lowestNewGrant.sequencer) {
		s.lowestNewGrant = newGrant
	}
}

func surveyPromotion(ctx context.Context, directory string, run *history.Run) *promotionSurvey {
	// The check of each branch reports the files that cannot be read.
	parts, _ := history.Scan(ctx, directory, run, func() *promotionSurvey {
		return &promotionSurvey{run: run, longestLease: wire.DefaultSessionLease}
	})
	s := parts[0]
	for _, part := range parts[1:] {
		s.firstAnswer.keepEarliest(part.firstAnswer)
		s.firstGrant.keepEarliest(part.firstGrant)
		s.firstLoss.keepEarliest(part.firstLoss)
		s.lastLoss.keepLatest(part.lastLoss)
		s.lastOldAnswer.keepLatest(part.lastOldAnswer)
		s.addGrants(part.highestOldGrant, part.lowestNewGrant)
		s.lostWriteCount += part.lostWriteCount
		s.longestLease = max(s.longestLease, part.longestLease)
	}
	return s
}

func (s *promotionSurvey) reportViolations(found *findings) {
	if oldGrant, newGrant := s.highestOldGrant, s.lowestNewGrant; newGrant.exists() &&
		newGrant.sequencer <= oldGrant.sequencer {
		found.add(MutualExclusion, newGrant.time, listSources(newGrant.source, oldGrant.source),
			"the promoted cell granted sequencer %d, which does not exceed sequencer %d of the cell that it replaced",
			newGrant.sequencer, oldGrant.sequencer)
	}
	if s.run.Promotion.IsPlanned && s.firstLoss.exists() {
		found.add(Durability, s.firstLoss.time, listSources(s.firstLoss.source),
			"the planned promotion lost the acknowledged writes after revision %d", s.run.Promotion.Revision)
	}
}

// checkPromotion checks each branch as a run of its own. That of the successor fails unless the new cell has exactly
// the history up to the promotion's revision.
func checkPromotion(ctx context.Context, directory string, run *history.Run, options Options) (*Result, error) {
	survey, promotion := surveyPromotion(ctx, directory, run), run.Promotion
	oldRun, newRun := splitRun(run)

	replaced := newAnalysis(directory, oldRun)
	replaced.branch = &branch{Promotion: promotion}
	replaced.possibleOutages = append(replaced.possibleOutages, interval{promotion.Start, never}).normalize()
	survey.reportViolations(replaced.findings)
	oldResult, err := replaced.check(ctx, options)
	if err != nil {
		return nil, err
	}

	successor := newAnalysis(directory, newRun)
	successor.branch = &branch{
		Promotion: promotion, isSuccessor: true,
		isFenced:      promotion.IsPlanned || survey.lastOldAnswer.time < promotion.Start,
		grantDelayEnd: promotion.End + max(promotion.GrantDelay, survey.longestLease) + takeoverTolerance,
	}
	successor.findings.startTime = promotion.Start
	successor.certainOutages = successor.certainOutages.clip(interval{promotion.End, never})
	// Clients stay with the replaced cell while it answers.
	recoveryEnd := max(successor.branch.grantDelayEnd, survey.lastOldAnswer.time+clientMoveBound)
	successor.possibleOutages = append(successor.possibleOutages, interval{0, recoveryEnd}).normalize()
	result, err := successor.check(ctx, options)
	if err != nil {
		return nil, err
	}

	result.addReplacedBranch(oldResult, run, recoveryEnd)
	result.Promotion = PromotionResult{
		survey.firstAnswer.time, survey.firstGrant.time,
		survey.lostWriteCount, survey.lastLoss.time - survey.firstLoss.time,
	}
	return result, nil
}

// splitRun returns the runner's observations of the replaced cell and of its successor.
func splitRun(run *history.Run) (oldRun, newRun *history.Run) {
	oldRun, newRun = new(*run), new(*run)
	oldRun.FinalStates, oldRun.Restarts, newRun.Restarts = nil, nil, nil
	newRun.Replicas, newRun.Standbys, newRun.StandbySamples, newRun.Additions = run.Standbys, nil, nil, nil
	for _, restart := range run.Restarts {
		if restart.Start < run.Promotion.Start || slices.Contains(run.Replicas, restart.Replica) {
			oldRun.Restarts = append(oldRun.Restarts, restart)
		} else {
			newRun.Restarts = append(newRun.Restarts, restart)
		}
	}
	return oldRun, newRun
}

func (r *Result) addReplacedBranch(old *Result, run *history.Run, recoveryEnd time.Duration) {
	r.Violations = append(old.Violations, r.Violations...)
	for promise, count := range old.ViolationCounts {
		r.ViolationCounts[promise] += count
	}
	r.Inconclusive = slices.Compact(slices.Sorted(slices.Values(append(r.Inconclusive, old.Inconclusive...))))
	if r.Undecided == nil {
		r.Undecided = maps.Clone(old.Undecided)
	}
	r.Evidence.merge(&old.Evidence)
	r.RecordCount += old.RecordCount
	r.CrossCheckedCount += old.CrossCheckedCount
	r.SessionCount += old.SessionCount
	r.HealthySessionCount += old.HealthySessionCount
	r.HealthySessionsLost += old.HealthySessionsLost
	r.HealthySessionsInJeopardy += old.HealthySessionsInJeopardy
	r.Takeovers, r.StandbyLags = append(old.Takeovers, r.Takeovers...), old.StandbyLags

	r.certainOutages = slices.Concat(old.certainOutages.clip(interval{0, run.Promotion.End}), r.certainOutages)
	r.possibleOutages = slices.Concat(old.possibleOutages.clip(interval{0, recoveryEnd}),
		r.possibleOutages.clip(interval{recoveryEnd, never})).normalize()
	r.MajorityLoss = r.certainOutages.measureOverlap(interval{run.Start, run.End})
}
