package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// workerFaultSpread is the time within which equal faults of several workers count as one.
const workerFaultSpread = 100 * time.Millisecond

const workerCrash = "crash"

// Fault is one injected fault, of either Replicas or WorkerCount workers.
type Fault struct {
	StartMs float64 `json:"start_ms"`
	// DurationMs is 0 for the crash of a worker and for a disk fault.
	DurationMs  float64  `json:"duration_ms"`
	Kind        string   `json:"kind"`
	Replicas    []string `json:"replicas,omitempty"`
	WorkerCount int      `json:"worker_count,omitempty"`
	// OutageMs is that of the election or the loss of the majority that the fault caused, if any.
	OutageMs float64 `json:"outage_ms,omitempty"`
}

// DescribeTargets names what the fault affected.
func (f Fault) DescribeTargets() string {
	switch f.WorkerCount {
	case 0:
		return strings.Join(f.Replicas, ", ")
	case 1:
		return "1 worker"
	default:
		return fmt.Sprintf("%d workers", f.WorkerCount)
	}
}

// listFaults returns the faults of the replicas and workerFaults in the order of their start.
func listFaults(run *history.Run, elections electionList, outages []outage, workerFaults []history.WorkerFault) []Fault {
	faults := []Fault{}
	slices.SortFunc(workerFaults, func(a, b history.WorkerFault) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Duration, b.Duration), cmp.Compare(a.Start, b.Start))
	})
	var first history.WorkerFault
	for _, next := range workerFaults {
		if next.Kind != first.Kind || next.Duration != first.Duration || next.Start-first.Start > workerFaultSpread {
			first = next
			faults = append(faults, Fault{StartMs: run.MeasureElapsedMs(next.Start), DurationMs: history.ConvertToMs(next.Duration), Kind: next.Kind})
		}
		faults[len(faults)-1].WorkerCount += next.WorkerCount
	}
	outageByFault := map[*history.Fault]float64{}
	for _, e := range elections {
		outageByFault[e.fault] = e.describeElection(run).StepsMs.Outage
	}
	for index, fault := range run.Faults {
		outageMs := outageByFault[&run.Faults[index]]
		for _, loss := range outages {
			if outageMs == 0 && loss.start == fault.Injected {
				outageMs = history.ConvertToMs(loss.served - loss.start)
			}
		}
		faults = append(faults, Fault{
			StartMs: run.MeasureElapsedMs(fault.Start), DurationMs: history.ConvertToMs(cmp.Or(fault.Repaired, run.End) - fault.Start),
			Kind: string(fault.Kind), Replicas: fault.Replicas, OutageMs: outageMs,
		})
	}
	for _, restart := range run.Restarts {
		if restart.HasDiskFault() {
			faults = append(faults, Fault{
				StartMs: run.MeasureElapsedMs(restart.Start), Kind: "disk_" + restart.Disk, Replicas: []string{restart.Replica},
			})
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return faults
}

// collectWorkerFault adds record to m.workerFaults if it describes a fault.
func (m *meter) collectWorkerFault(record *history.Record) {
	fault := history.WorkerFault{Start: record.Sent, Duration: record.Completed - record.Sent, WorkerCount: 1}
	switch {
	case record.Kind == history.KindWorkerCrash:
		fault.Kind, fault.Start, fault.Duration = workerCrash, record.Completed, 0
	case record.Kind != history.KindWorkerPause:
		return
	default:
		fault.Kind = cmp.Or(strings.Clone(record.Path), "pause or disconnect")
	}
	m.workerFaults = append(m.workerFaults, fault)
}
