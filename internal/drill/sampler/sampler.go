// Package sampler records the use of a machine's cores, network and disk, and the shares of a drill's processes.
//
// It omits whatever it cannot read, because a process can exit at any time and kernels differ in their counters.
package sampler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	initialInterval = time.Second
	// maxSampleCount bounds each series. The interval doubles whenever a run reaches it.
	maxSampleCount = 1024
)

// Process is a running process. The processes of one Name share a series.
type Process struct {
	Name string
	ID   int
	// DiskLimit and LinkLimit are the effects of the drill's limits since the previous sample, which the kernel
	// does not count. The link is that of the machine.
	DiskLimit, LinkLimit history.Counters
	// StoppedTime is the time for which the drill has stalled the process since then.
	StoppedTime time.Duration
}

// Sampler samples in the background from Start to Stop.
type Sampler struct {
	dataDirectory string
	listProcesses func() []Process
	cancel        context.CancelFunc
	background    sync.WaitGroup

	machine history.Machine
	// readings holds the cumulative counters of each source in this sample, and previousReadings in the one before.
	readings, previousReadings map[string]history.Counters
	// elapsed is the time between those two samples.
	elapsed time.Duration
}

// Start samples the machine, the disk of dataDirectory, and the processes that listProcesses returns at each sample.
func Start(dataDirectory string, listProcesses func() []Process) *Sampler {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Sampler{dataDirectory: dataDirectory, listProcesses: listProcesses, cancel: cancel}
	s.takeSample()
	s.background.Go(func() {
		for interval := initialInterval; ctx.Err() == nil; {
			_ = clock.Sleep(ctx, interval) // Stop causes a last sample.
			s.takeSample()
			if len(s.machine.Samples) >= maxSampleCount {
				s.halveResolution()
				interval *= 2
			}
		}
	})
	return s
}

// Stop returns the samples, whose times are readings of clock.Now. Later calls return the same result.
func (s *Sampler) Stop() history.Machine {
	s.cancel()
	s.background.Wait()
	return s.machine
}

func (s *Sampler) takeSample() {
	now := clock.Now()
	if samples := s.machine.Samples; len(samples) > 0 {
		s.elapsed = now - samples[len(samples)-1].Time
	}
	s.previousReadings, s.readings = s.readings, map[string]history.Counters{}
	total := s.measureMachine()
	for index := range s.machine.Processes {
		series := &s.machine.Processes[index]
		series.Samples = append(series.Samples, history.UsageSample{Time: now})
	}
	for _, process := range s.listProcesses() {
		series := s.getProcessSeries(process, now)
		used := s.measureProcess(process.ID)
		used.Add(process.DiskLimit)
		used[history.StoppedTime] = process.StoppedTime.Milliseconds()
		total.Add(process.LinkLimit)
		series.Samples[len(series.Samples)-1].Counters.Add(used)
		total[history.CoreWaitTime] += used[history.CoreWaitTime]
	}
	s.machine.Samples = append(s.machine.Samples, history.UsageSample{Time: now, Counters: total})
}

// getProcessSeries returns a series whose last sample has the time now.
func (s *Sampler) getProcessSeries(process Process, now time.Duration) *history.UsageSeries {
	index := slices.IndexFunc(s.machine.Processes, func(series history.UsageSeries) bool {
		return series.Name == process.Name
	})
	if index < 0 {
		index = len(s.machine.Processes)
		s.machine.Processes = append(s.machine.Processes, history.UsageSeries{
			Name: process.Name, CoreCount: min(s.machine.CoreCount, readCoreLimit(process.ID)),
			Samples: []history.UsageSample{{Time: now - s.elapsed}, {Time: now}},
		})
	}
	return &s.machine.Processes[index]
}

// measureIncrease records the cumulative counters of source, and returns their increase since the previous sample.
// isNew says that the previous sample lacks source. increase then equals current.
func (s *Sampler) measureIncrease(source string, current history.Counters) (increase history.Counters, isNew bool) {
	previous, isKnown := s.previousReadings[source]
	s.readings[source] = current
	for counter := range current {
		increase[counter] = max(current[counter]-previous[counter], 0)
	}
	return increase, !isKnown
}

// measureSharedIncrease is measureIncrease for a source whose first reading includes use from before the run.
func (s *Sampler) measureSharedIncrease(source string, current history.Counters) history.Counters {
	increase, isNew := s.measureIncrease(source, current)
	if isNew {
		return history.Counters{}
	}
	return increase
}

func (s *Sampler) halveResolution() {
	s.machine.Samples = mergePairs(s.machine.Samples)
	for index := range s.machine.Processes {
		s.machine.Processes[index].Samples = mergePairs(s.machine.Processes[index].Samples)
	}
}

// mergePairs keeps the first sample, which marks the start, and the sum of every counter.
func mergePairs(samples []history.UsageSample) []history.UsageSample {
	merged := samples[:1]
	for pair := range slices.Chunk(samples[1:], 2) {
		sum := pair[len(pair)-1]
		if len(pair) == 2 {
			sum.Counters.Add(pair[0].Counters)
		}
		merged = append(merged, sum)
	}
	return merged
}
