package report

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// The names of the reports in an output directory.
const (
	JSONFileName = "report.json"
	HTMLFileName = "report.html"
)

// Options configures Generate.
type Options struct {
	// Progress, if not nil, receives a line every few seconds during a long check.
	Progress io.Writer
}

// Generate checks and measures the run recorded in directory, evaluates its expectations and writes
// the report files there. A run that did not pass is not an error; see Report.Passed.
func Generate(ctx context.Context, directory string, options Options) (*Report, error) {
	run, err := history.LoadRun(directory)
	if err != nil {
		return nil, err
	}
	r, err := analyzeRun(ctx, directory, run, options)
	if err != nil {
		return nil, err
	}
	return r, r.saveFiles(directory, run)
}

func analyzeRun(ctx context.Context, directory string, run *history.Run, options Options) (*Report, error) {
	checkStart := time.Now()
	result, err := checker.Check(ctx, directory, run, checker.Options{Progress: options.Progress})
	if err != nil {
		return nil, err
	}
	sortMachines(run)
	r := newReport(run, result)
	elections := analyzeElections(run, result)
	if err := r.measureOperations(ctx, directory, run, result, elections); err != nil {
		return nil, err
	}
	r.setShardSummaries(run, result)
	r.setStandbyLags(run, result.StandbyLags)
	r.setElections(run, elections)
	r.Check = CheckSummary{version.String(), len(run.Files), result.RecordCount, result.CrossCheckedCount, history.ConvertToMs(time.Since(checkStart))}
	r.RunPhases = append(r.RunPhases, newCheckPhase(r))
	if len(r.Inconclusive) == 0 {
		r.Inconclusive = append(r.Inconclusive, r.listMissingEvidence()...)
	}
	r.setPromises(result)
	// Expectations may refer to the verdict of the check, and then change it.
	r.setVerdict()
	r.evaluateExpectations(run, len(result.Inconclusive) == 0)
	r.setVerdict()
	return r, nil
}

func newReport(run *history.Run, result *checker.Result) *Report {
	r := &Report{
		Checked:      run.System == "",
		Violations:   append([]checker.Violation{}, result.Violations...),
		Inconclusive: append([]string{}, result.Inconclusive...),
		System:       cmp.Or(run.System, "lockcell"),
		DrillVersion: run.DrillVersion, CellVersion: run.CellVersion,
		Script: run.Script, Seed: run.Seed, Variables: run.Variables,
		ExistingCell: run.ExternalCell, TLS: run.TLS, Network: run.Network, Machines: run.MachineCount,
		Replicas: len(run.Replicas), Gateways: len(run.Gateways),
		StartedAt: run.StartedAt, DurationMs: run.MeasureElapsedMs(run.End),

		Sessions:                  result.SessionCount,
		Evidence:                  result.Evidence,
		HealthySessions:           result.HealthySessionCount,
		HealthySessionsLost:       result.HealthySessionsLost,
		HealthySessionsInJeopardy: result.HealthySessionsInJeopardy,
		TakeoverMs:                summarizeTakeovers(result.Takeovers),
		RestartMs:                 summarizeRestarts(run.Restarts),
		Promotion:                 summarizePromotion(run.Promotion, result.Promotion),
		MajorityLossMs:            history.ConvertToMs(result.MajorityLoss),
		Command:                   summarizeCommand(run),
		Resources:                 summarizeResources(run),
		GeneratorCPU:              summarizeGeneratorCPU(run.Files),
	}
	for _, file := range run.Files {
		r.ClockUncertaintyMs = max(r.ClockUncertaintyMs, history.ConvertToMs(file.ClockUncertainty))
	}
	return r
}

// setPromises makes a promise without evidence inconclusive. No script exercises every promise, so the run can still pass.
func (r *Report) setPromises(result *checker.Result) {
	for _, promise := range promises {
		promise.ViolationCount, promise.EvidenceCount = result.ViolationCounts[promise.ID], result.Evidence.GetCount(promise.ID)
		if promise.ViolationCount == 0 {
			promise.Reason = result.Undecided[promise.ID]
		}
		lacksEvidence := r.Checked && promise.EvidenceCount == 0 || promise.Reason != ""
		promise.Verdict = r.decideVerdict(promise.ViolationCount > 0, lacksEvidence)
		r.Promises = append(r.Promises, promise)
	}
}

func (r *Report) decideVerdict(hasFailure, lacksEvidence bool) Verdict {
	switch {
	case hasFailure:
		return VerdictFailed
	case lacksEvidence || len(r.Inconclusive) > 0:
		return VerdictInconclusive
	case !r.Checked:
		return VerdictUnchecked
	default:
		return VerdictPassed
	}
}

func (r *Report) setVerdict() {
	r.Verdict = r.decideVerdict(len(r.listFailures()) > 0, false)
	r.Passed = r.Verdict == VerdictPassed || r.Verdict == VerdictUnchecked
}

func (r *Report) saveFiles(directory string, run *history.Run) error {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", JSONFileName, err)
	}
	if err := os.WriteFile(filepath.Join(directory, JSONFileName), append(encoded, '\n'), 0o644); err != nil {
		return err
	}
	page, err := renderPage(r, run)
	if err != nil {
		return fmt.Errorf("render %s: %w", HTMLFileName, err)
	}
	return os.WriteFile(filepath.Join(directory, HTMLFileName), page, 0o644)
}
