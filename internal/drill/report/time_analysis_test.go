package report

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/testing/browsertest"
)

// One second of a machine with four cores, or of a process.
var (
	lightUsage = history.Counters{
		history.UserTime: 600, history.KernelTime: 400, history.IdleTime: 3000, history.SentPackets: 10_000,
		history.SentBytes: 2e6, history.Retransmissions: 5, history.DiskBusyTime: 950, history.DiskOperations: 1000,
		history.DiskWaitTime: 950,
	}
	busyUsage     = history.Counters{history.UserTime: 3900, history.IdleTime: 100}
	stolenUsage   = history.Counters{history.UserTime: 500, history.StealTime: 1500, history.IdleTime: 2000}
	waitingUsage  = history.Counters{history.UserTime: 300, history.CoreWaitTime: 2000}
	queueingUsage = history.Counters{history.SentPackets: 10_000, history.SendQueueTime: 2e6}
	lossyUsage    = history.Counters{history.SentPackets: 10_000, history.Retransmissions: 300}
	slowDiskUsage = history.Counters{history.DiskBusyTime: 1000, history.DiskOperations: 50, history.DiskWaitTime: 2000}
	swappingUsage = history.Counters{history.MemoryStallTime: 400}
)

func newLightSeries(name string) history.UsageSeries {
	series := history.UsageSeries{Name: name, CoreCount: 4}
	for second := range 11 {
		series.Samples = append(
			series.Samples,
			history.UsageSample{Time: getInstantAtMs(1000 * second), Counters: lightUsage},
		)
	}
	return series
}

func setUsage(series *history.UsageSeries, startSecond, endSecond int, usage history.Counters) {
	for second := startSecond; second < endSecond; second++ {
		series.Samples[second+1].Counters = usage
	}
}

// newSampledRun is newFailoverRun with a machine for each of its three replicas, and then the worker machines.
func newSampledRun(workerMachineCount int) (*history.Run, []history.Record) {
	run, records := newFailoverRun()
	addMachine := func(name, process string) {
		processes := []history.UsageSeries{newLightSeries(process)}
		run.Machines = append(run.Machines, history.Machine{UsageSeries: newLightSeries(name), Processes: processes})
	}
	for _, name := range run.Replicas {
		addMachine("cell-"+name, name)
	}
	for index := range workerMachineCount {
		addMachine(fmt.Sprintf("load%03d.example.com:7300", index), history.WorkersProcessName)
	}
	run.MachineCount = len(run.Machines)
	return run, records
}

func TestNamesFirstSaturatedResource(t *testing.T) {
	for expected, change := range map[string]func(machines []history.Machine){
		"no CPU, link, disk or memory": func(machines []history.Machine) {
			setUsage(&machines[0].UsageSeries, 1, 2, busyUsage)
			setUsage(&machines[0].UsageSeries, 3, 4, busyUsage)
		},
		"cpu of machine cell-b (b), for 4 s from 2 s: 3.90 of 4 cores busy": func(machines []history.Machine) {
			setUsage(&machines[1].UsageSeries, 2, 6, busyUsage)
			setUsage(&machines[0].UsageSeries, 5, 10, queueingUsage)
		},
		"1.50 cores lost to steal": func(machines []history.Machine) {
			setUsage(&machines[1].UsageSeries, 2, 6, stolenUsage)
		},
		"cpu of c, for 3 s from 7 s: 0.30 of 4 cores busy, 2.00 threads waiting": func(machines []history.Machine) {
			setUsage(&machines[2].UsageSeries, 7, 10, waitingUsage)
			setUsage(&machines[2].Processes[0], 7, 10, waitingUsage)
		},
		"cpu of c, for 3 s from 7 s: 0.00 of 4 cores busy, 0.00 threads waiting for a core, stopped for 70%": func(
			machines []history.Machine,
		) {
			setUsage(&machines[2].Processes[0], 7, 10, history.Counters{history.StoppedTime: 700})
		},
		"link of c, for 5 s from 5 s: 10000 packets/s and 0 MB/s sent, 200 ms in": func(machines []history.Machine) {
			setUsage(&machines[0].UsageSeries, 4, 10, lossyUsage) // a symptom, within one sample of its cause
			setUsage(&machines[2].Processes[0], 5, 10, queueingUsage)
		},
		"300 retransmissions/s": func(machines []history.Machine) {
			setUsage(&machines[0].UsageSeries, 4, 10, lossyUsage)
		},
		"disk of machine cell-a (a), for 3 s from 0 s: busy for 100%": func(machines []history.Machine) {
			setUsage(&machines[0].UsageSeries, 0, 3, slowDiskUsage)
		},
		"memory of machine cell-a (a)": func(machines []history.Machine) {
			setUsage(&machines[0].UsageSeries, 0, 3, swappingUsage)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			run, records := newSampledRun(1)
			change(run.Machines)
			r, _ := generateReport(t, run, records)
			require.Contains(t, formatSummary(r), expected)
			require.False(t, r.GeneratorLimit.IsLimit)
		})
	}
}

func TestSaturationBeforeLoadBelongsToItsPhase(t *testing.T) {
	run, records := newSampledRun(10)
	setUsage(&run.Machines[0].UsageSeries, 0, 4, busyUsage)
	for index := range 10 {
		run.Machines[3+index].Phases = []history.PhaseSpan{
			{Name: "set-up", Key: 1, Start: getInstantAtMs(index), End: getInstantAtMs(400 * (index + 1))},
			{Name: "load", Key: 1, Start: getInstantAtMs(4000), End: run.End, IsUnfinished: index == 2},
		}
	}
	r, _ := generateReport(t, run, records[4000:])
	require.Zero(t, r.Saturation.Count)
	require.Equal(t, 1.0, r.MachineDetails[0].Usage.GetBusyCores())
	require.Len(t, r.RunPhases, 3)
	setUp, load := r.RunPhases[0], r.RunPhases[1]
	require.Equal(t, Spread{2000, 3600, 4000}, setUp.FinishedMs)
	require.Equal(t, "load009.example.com:7300", setUp.LastMachine)
	require.Equal(t, "cell-a", setUp.FirstSaturation.Machine)
	require.Equal(t, (3.9+0.6+0.6)/3, setUp.MemberMachineUsage.UserCores)
	require.Equal(t, Spread{6000, 6000, InfiniteMs}, load.FinishedMs)
	require.Nil(t, load.FirstSaturation)
	require.Equal(t, "check", r.RunPhases[2].Name)
}

func TestSaysWhenGeneratorWasLimit(t *testing.T) {
	for _, test := range []struct {
		machineCount int
		lag          time.Duration
		isStarved    bool
		expected     []string
	}{
		{2, 9 * time.Millisecond, false, []string{}},
		{2, 11 * time.Millisecond, false, []string{"its lag was 11.0 ms at p99, over 10 ms"}},
		{39, 0, true, []string{"its workers lacked CPU or memory on 1 of 39 machines"}},
		{41, 0, true, []string{}},
	} {
		run, records := newSampledRun(test.machineCount)
		for index := range 200 {
			records[index].Sent = records[index].Intended + test.lag
		}
		if test.isStarved {
			setUsage(&run.Machines[3].UsageSeries, 2, 6, stolenUsage)
		}
		r, _ := generateReport(t, run, records)
		require.Equal(t, test.expected, r.GeneratorLimit.Reasons)
		require.Equal(t, len(test.expected) > 0, r.GeneratorLimit.IsLimit)
	}
}

func TestStalledWorkerMachinesDoNotHideSaturationOfMembers(t *testing.T) {
	const link = "link of machine cell-a"
	for stalledCount, expected := range map[int]string{
		4:  "saturated +" + link,
		30: "saturated +cpu of machine load0.*first of 31.*\n +then " + link,
	} {
		run, records := newSampledRun(100)
		setUsage(&run.Machines[0].UsageSeries, 6, 10, queueingUsage)
		for index := range stalledCount {
			setUsage(&run.Machines[3+index].UsageSeries, 1, 3, stolenUsage)
		}
		r, _ := generateReport(t, run, records)
		require.Regexp(t, expected, formatSummary(r))
		require.Equal(t, stalledCount == 30, r.GeneratorLimit.IsLimit)
	}
}

func TestAttributesLatencyToMemberSelectedAtSend(t *testing.T) {
	run, _ := newFailoverRun()
	selectMember := func(member string, instantMs int) history.Record {
		return history.Record{Kind: history.KindMemberSelected, Replica: member, Completed: getInstantAtMs(instantMs)}
	}
	var records []history.Record
	for _, record := range []history.Record{
		selectMember("a", 0), selectMember("b", 150),
		newMeasurement(history.ClassRead, 100, 200), newMeasurement(history.ClassRead, 300, 302),
	} {
		records = append(records, record, record) // one for each history file
	}
	r, _ := generateReport(t, run, records)
	require.Len(t, r.Members, 2)
	require.InEpsilon(t, 100, r.Members[0].LatencyMs.Max, 0.01)
	require.InEpsilon(t, 2, r.Members[1].LatencyMs.Max, 0.01)
}

func TestReportOfThousandMachinesIsSmall(t *testing.T) {
	run, _ := newSampledRun(1000)
	directory := t.TempDir()
	for index, machine := range run.Machines[3:] {
		file := history.File{Path: fmt.Sprint(index, ".history"), Machine: machine.Name}
		writer, err := history.Create(filepath.Join(directory, file.Path))
		require.NoError(t, err)
		writer.Write(new(newMeasurement(history.ClassRead, 5*index, 6*index+1)))
		require.NoError(t, writer.Close())
		run.Files = append(run.Files, file)
	}
	require.NoError(t, history.SaveRun(directory, run))
	r, err := Generate(t.Context(), directory, Options{})
	require.NoError(t, err)
	spread := r.WorkerMachines.P99Ms
	require.InEpsilonSlice(t, []float64{500, 900, 1000}, []float64{spread.Half, spread.P90, spread.Last}, 0.01)
	require.Len(t, r.MachineDetails, 1003)
	page, err := os.Stat(filepath.Join(directory, HTMLFileName))
	require.NoError(t, err)
	require.Less(t, page.Size(), int64(200_000))

	browser := browsertest.Start(t)
	for _, width := range []int64{360, 1280} {
		browser.SetViewport(width, 800)
		browser.Navigate("file://" + filepath.Join(directory, HTMLFileName))
		browser.SaveScreenshot(fmt.Sprint(width))
		machines := browser.Evaluate(`document.getElementById("machines").innerText`)
		require.Regexp(t, `(?s)cell-a.*load99\d.*the median of 1000.*maximum of 1000 worker machines`, machines)
		require.Empty(t, browser.Evaluate(`[...document.querySelectorAll("html, section, .long-list")]
			.filter(element => element.scrollWidth > element.clientWidth).map(element => element.outerHTML.slice(0, 80))`))
	}
}
