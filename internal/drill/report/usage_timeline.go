package report

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	maxUsagePoints = 100
	// A larger group is shown only as its mean and its maximum. run.json has every series.
	maxMemberSeries = 32
	maxWorkerSeries = 8
)

// UsageTimeline holds the usage in equal intervals from the start of the run.
type UsageTimeline struct {
	IntervalMs float64          `json:"interval_ms"`
	Series     []TimelineSeries `json:"series"`
}

// TimelineSeries describes a machine, a process, or the mean or maximum of a group.
type TimelineSeries struct {
	Name      string  `json:"name"`
	IsProcess bool    `json:"is_process"`
	Points    []Usage `json:"points"`
}

// seriesGroup holds series of one kind, with the names to show.
type seriesGroup struct {
	noun      string
	maxCount  int
	isProcess bool
	names     []string
	series    []*history.UsageSeries
}

func (g *seriesGroup) add(name string, series *history.UsageSeries) {
	g.names, g.series = append(g.names, name), append(g.series, series)
}

func groupSeries(run *history.Run) []*seriesGroup {
	memberMachines := &seriesGroup{noun: "member machines", maxCount: maxMemberSeries}
	processes := &seriesGroup{noun: "processes", maxCount: maxMemberSeries, isProcess: true}
	workerMachines := &seriesGroup{noun: "worker machines", maxCount: maxWorkerSeries}
	for index := range run.Machines {
		machine := &run.Machines[index]
		if hasMembers(machine) {
			memberMachines.add(describeMachine(machine), &machine.UsageSeries)
		} else if hasWorkers(machine) {
			workerMachines.add(describeMachine(machine), &machine.UsageSeries)
		}
		// A process that is alone differs little from its machine.
		for index := 0; index < len(machine.Processes) && len(machine.Processes) > 1; index++ {
			processes.add(describeProcess(machine, machine.Processes[index].Name), &machine.Processes[index])
		}
	}
	return []*seriesGroup{memberMachines, processes, workerMachines}
}

func newUsageTimeline(run *history.Run) UsageTimeline {
	width := (max(run.End-run.Start, 0) / maxUsagePoints).Truncate(time.Second) + time.Second
	timeline := UsageTimeline{IntervalMs: history.ConvertToMs(width), Series: []TimelineSeries{}}
	combineOverTime := func(group []*history.UsageSeries) (means, maximums []Usage) {
		for start := run.Start; start < run.End; start += width {
			mean, maximum := combineUsage(group, spanList{{start, start + width}})
			means, maximums = append(means, mean), append(maximums, maximum)
		}
		return means, maximums
	}
	for _, group := range groupSeries(run) {
		if count := len(group.series); count > group.maxCount {
			means, maximums := combineOverTime(group.series)
			timeline.Series = append(timeline.Series,
				TimelineSeries{fmt.Sprintf("mean of %d %s", count, group.noun), group.isProcess, means},
				TimelineSeries{fmt.Sprintf("maximum of %d %s", count, group.noun), group.isProcess, maximums})
			continue
		}
		for index, name := range group.names {
			points, _ := combineOverTime(group.series[index : index+1])
			timeline.Series = append(timeline.Series, TimelineSeries{name, group.isProcess, points})
		}
	}
	return timeline
}
