package runner

import (
	"slices"
	"sort"

	"github.com/rookline/lockcell/internal/drill/history"
)

var (
	trafficCounters = []history.Counter{
		history.ReceivedBytes, history.SentBytes, history.ReceivedPackets, history.SentPackets,
	}
	congestionCounters = []history.Counter{history.DroppedPackets, history.Retransmissions, history.SendQueueTime}
)

// mergeNamespaces turns what the agents of one machine's namespaces have sampled into one machine. All of them saw
// the same cores and disk, but each saw only the link of its own process.
func mergeNamespaces(namespaces []history.Machine) []history.Machine {
	if len(namespaces) == 0 {
		return nil
	}
	merged := history.Machine{UsageSeries: namespaces[0].UsageSeries}
	merged.Samples = slices.Clone(merged.Samples)
	summedCounters := slices.Concat(trafficCounters, []history.Counter{history.CoreWaitTime})
	for index := range merged.Samples {
		for _, counter := range slices.Concat(summedCounters, congestionCounters) {
			merged.Samples[index].Counters[counter] = 0
		}
	}
	for _, namespace := range namespaces {
		addSamples(merged.Samples, namespace.Samples, summedCounters)
		for _, process := range namespace.Processes {
			addSamples(process.Samples, namespace.Samples, slices.Concat(trafficCounters, congestionCounters))
			merged.Processes = addProcess(merged.Processes, process)
		}
		for _, phase := range namespace.Phases {
			merged.Phases = addPhase(merged.Phases, phase)
		}
	}
	return []history.Machine{merged}
}

// addSamples adds counters of each of sources to the nearest sample of destinations, except for the start mark.
func addSamples(destinations, sources []history.UsageSample, counters []history.Counter) {
	if len(destinations) < 2 {
		return
	}
	destinations = destinations[1:]
	for _, source := range sources {
		index := sort.Search(len(destinations)-1, func(index int) bool {
			return source.Time <= (destinations[index].Time+destinations[index+1].Time)/2
		})
		for _, counter := range counters {
			destinations[index].Counters[counter] += source.Counters[counter]
		}
	}
}

// addProcess sums the series of the workers of all namespaces.
func addProcess(processes []history.UsageSeries, next history.UsageSeries) []history.UsageSeries {
	index := slices.IndexFunc(processes, func(series history.UsageSeries) bool { return series.Name == next.Name })
	if index < 0 {
		return append(processes, next)
	}
	var allCounters []history.Counter
	for counter := range (history.Counters{}) {
		allCounters = append(allCounters, history.Counter(counter))
	}
	addSamples(processes[index].Samples, next.Samples, allCounters)
	return processes
}

// addPhase extends a phase to its last namespace.
func addPhase(phases []history.PhaseSpan, next history.PhaseSpan) []history.PhaseSpan {
	index := slices.IndexFunc(phases, func(span history.PhaseSpan) bool {
		return span.Name == next.Name && span.Key == next.Key
	})
	if index < 0 {
		return append(phases, next)
	}
	span := &phases[index]
	span.Start, span.End = min(span.Start, next.Start), max(span.End, next.End)
	span.IsUnfinished = span.IsUnfinished || next.IsUnfinished
	return phases
}
