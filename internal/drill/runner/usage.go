package runner

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/control"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// phaseLog holds the phases of one machine's worker processes. It is safe for concurrent use.
type phaseLog struct {
	mutex sync.Mutex
	spans []history.PhaseSpan
}

// identifyPhase returns the phase to which operation belongs, or an empty name.
func identifyPhase(operation *workload.Operation) (name string, key int) {
	switch {
	case operation.Preload != nil:
		return "preload", operation.Preload.FirstIndex
	case operation.Prepare != nil:
		return "set-up", int(operation.Prepare.TaskID)
	case operation.Start != nil:
		return "load", int(operation.Start.TaskID)
	case operation.Join != nil:
		return "load", int(operation.Join.TaskID)
	case operation.Close != nil:
		return "close", int(operation.Close.TaskID)
	case operation.Audit != nil:
		return "audit", 0
	default:
		return "", 0
	}
}

// recordOperation extends a phase by an operation that began at start and has just returned err.
func (l *phaseLog) recordOperation(operation *workload.Operation, start time.Duration, err error) {
	name, key := identifyPhase(operation)
	if name == "" {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(
		l.spans,
		func(span history.PhaseSpan) bool { return span.Name == name && span.Key == key },
	)
	if index < 0 {
		index, l.spans = len(l.spans), append(l.spans, history.PhaseSpan{Name: name, Key: key, Start: start})
	}
	span := &l.spans[index]
	span.Start, span.IsUnfinished = min(span.Start, start), span.IsUnfinished || err != nil
	// A load lasts until its Join, so it has no end if the script fails first.
	if operation.Start == nil {
		span.End = clock.Now()
	}
}

// listSpans returns the phases of a run that has ended.
func (l *phaseLog) listSpans() []history.PhaseSpan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	spans := slices.Clone(l.spans)
	for index := range spans {
		if spans[index].End == 0 {
			spans[index].End, spans[index].IsUnfinished = clock.Now(), true
		}
	}
	return spans
}

// collectUsage records the samples and phases of every machine that answers.
func (r *Runner) collectUsage(ctx context.Context) error {
	if r.router != nil {
		defer r.recorder.update(func(run *history.Run) { run.Machines = mergeNamespaces(run.Machines) })
	}
	return runOnAll(r.machines, func(m *machine) error {
		phases := m.phases.listSpans()
		usage, err := callAgent(ctx, m, agent.StopSampling, control.Empty{})
		if err != nil {
			return err
		}
		usage.Name, usage.Phases = m.Address, phases
		for _, series := range append([]history.UsageSeries{usage.UsageSeries}, usage.Processes...) {
			for index := range series.Samples {
				series.Samples[index].Time = m.clock.convertTime(series.Samples[index].Time)
			}
		}
		r.recorder.update(func(run *history.Run) { run.Machines = append(run.Machines, usage) })
		return nil
	})
}
