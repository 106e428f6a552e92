package checker

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const defaultSortMemoryBytes = 256 << 20

// Options configures Check. The zero value is valid.
type Options struct {
	// Progress receives a line every few seconds during a long check.
	Progress io.Writer
	// SortMemoryBytes bounds the entries kept in memory. The rest go to a temporary file in the
	// output directory. 0 selects 256 MiB.
	SortMemoryBytes int
}

// Result is the outcome of a check.
type Result struct {
	// Violations holds the earliest few violations of each promise, and ViolationCounts counts all.
	Violations      []Violation
	ViolationCounts map[Promise]int
	// Inconclusive says why the history cannot show that the promises held.
	Inconclusive []string
	// Undecided says, for single promises, why they cannot count as kept.
	Undecided map[Promise]string
	Evidence  Evidence

	RecordCount int64
	// CrossCheckedCount is the number of operations that Porcupine checked as well.
	CrossCheckedCount int64

	Health       Health
	SessionCount int
	// HealthySessionCount counts the sessions that were renewed or closed, or were lost or in jeopardy while healthy.
	HealthySessionCount       int
	HealthySessionsLost       int
	HealthySessionsInJeopardy int
	Takeovers                 []Takeover
	// ShardCount is the sum of the initial shard counts of all groups.
	ShardCount           int
	UnownedPeriods       []UnownedPeriod
	ShardCountByLifetime map[ShardLifetime]int
	// MajorityLoss is how long the script certainly left the cell without a majority.
	MajorityLoss                    time.Duration
	certainOutages, possibleOutages intervalSet

	StandbyLags []StandbyLag
	Promotion   PromotionResult
}

// FindMajorityLoss returns the start of the first certain loss of the majority that overlaps start to end.
func (r *Result) FindMajorityLoss(start, end time.Duration) (lossStart time.Duration, found bool) {
	outages := r.certainOutages.skipUntil(start)
	if len(outages) == 0 || outages[0].start > end {
		return 0, false
	}
	return outages[0].start, true
}

// ListMajorityRepairs returns the end of each certain loss of the majority.
func (r *Result) ListMajorityRepairs() (ends []time.Duration) {
	for _, outage := range r.certainOutages {
		ends = append(ends, outage.end)
	}
	return ends
}

// MayLackMajority reports whether the script's faults may have removed the majority between start and end.
func (r *Result) MayLackMajority(start, end time.Duration) bool {
	return len(r.possibleOutages.clip(interval{start, end})) > 0
}

// Takeover is the wait of a healthy standby for the lock of a crashed worker.
type Takeover struct {
	// SinceCrash and SinceLeaseEnd end when the standby learned of its grant or stopped waiting.
	SinceCrash, SinceLeaseEnd time.Duration
	IsGranted                 bool
}

// analysis is the state of one check. The fields are read-only while goroutines share them, except
// for findings and progress.
type analysis struct {
	*overview
	directory string
	run       *history.Run
	// branch is nil unless the run has a promotion.
	branch   *branch
	findings *findings
	progress *progress
	repeats  *repeatFilter
	watches  *watchIndex
	// frontierMutex guards frontier during the overview.
	frontierMutex sync.Mutex
	frontier      frontier
	// certainOutages are the times without a majority; possibleOutages also cover injection and recovery.
	certainOutages, possibleOutages intervalSet
	partitionsByZone                map[string][]workerFault
	// stalls are the times at which the lease clock may have stood still.
	stalls intervalSet
	// revisionGaps are the times of over stallThreshold in which no client saw a new revision.
	revisionGaps intervalSet
	// observedOutages are the stalls of an external cell in which it answered no mutation. They cover
	// the whole run unless the history is complete.
	observedOutages intervalSet
}

// Check tests the history in directory. It returns an error only if the check itself cannot finish.
// If run.System is set, it only collects the workers and sessions.
func Check(ctx context.Context, directory string, run *history.Run, options Options) (*Result, error) {
	if run.Promotion != nil {
		return checkPromotion(ctx, directory, run, options)
	}
	return newAnalysis(directory, run).check(ctx, options)
}

func newAnalysis(directory string, run *history.Run) *analysis {
	return &analysis{
		directory: directory, run: run, findings: newFindings(),
		repeats:        newRepeatFilter(measureHistoryBytes(directory, run)),
		certainOutages: findCertainOutages(run), possibleOutages: findPossibleOutages(run),
		observedOutages: intervalSet{{0, never}}, partitionsByZone: listZonePartitions(run),
	}
}

func (a *analysis) check(ctx context.Context, options Options) (*Result, error) {
	run := a.run
	a.progress = startProgress(options.Progress)
	defer a.progress.stop()
	for _, message := range run.Errors {
		a.findings.addInconclusive("the script did not complete: %s", message)
	}
	isComplete := a.buildOverview(ctx)
	result := &Result{
		RecordCount: a.recordCount, Health: a.health, StandbyLags: a.measureStandbyLags(),
		MajorityLoss:   a.certainOutages.measureOverlap(interval{run.Start, run.End}),
		certainOutages: a.certainOutages, possibleOutages: a.possibleOutages,
	}
	a.addClientIsolations()
	if run.System != "" {
		a.checkSessions(result)
		result.Inconclusive = a.findings.inconclusive
		return result, ctx.Err()
	}
	a.checkReplicas(result)
	// The models would report the effects of operations that a damaged file omits as violations.
	if isComplete {
		if err := a.checkOperations(ctx, options, result); err != nil {
			return nil, fmt.Errorf("check history: %w", err)
		}
	}
	a.checkSessions(result)
	result.Violations = a.describeViolations(ctx)
	result.Undecided = a.findUndecidedPromises()
	result.ViolationCounts, result.Inconclusive = a.findings.counts, a.findings.inconclusive
	return result, ctx.Err()
}

func (a *analysis) checkOperations(ctx context.Context, options Options, result *Result) error {
	if a.auditCount < a.expectedAuditCount {
		a.audit = nil // A file that it lacks may belong to a missing slice.
	}
	if a.hasFileWrites && a.audit == nil && !a.branch.isReplaced() {
		a.findings.addInconclusive("the history has file writes but no final audit")
	}
	if options.SortMemoryBytes == 0 {
		options.SortMemoryBytes = defaultSortMemoryBytes
	}
	entries := newSorter(a.directory, options.SortMemoryBytes)
	defer entries.close()
	a.watches = newWatchIndex(a.watchList)
	mutations, err := a.extractEntries(ctx, entries, &result.Evidence)
	if err != nil {
		return err
	}
	a.revisionGaps = a.frontier.findGaps(stallThreshold)
	a.stalls = a.findStalls(mutations.overdue)
	if a.run.ExternalCell {
		// A renewal need not produce a revision, so a stall alone does not show that no client was served.
		a.observedOutages = a.stalls.subtract(mutations.answered)
	}
	a.checkGroups(result)
	a.watches.setDueRevisions(a)
	return a.replayEntries(ctx, entries, result)
}
