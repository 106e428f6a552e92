package report

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

var timedClasses = []history.Class{history.ClassRead, history.ClassWrite, history.ClassLock}

type span struct{ start, end time.Duration }

// spanList holds disjoint spans in order.
type spanList []span

func (l spanList) contains(instant time.Duration) bool {
	index := sort.Search(len(l), func(index int) bool { return l[index].end >= instant })
	return index < len(l) && l[index].start <= instant
}

func (l spanList) sumDurations() (total time.Duration) {
	for _, next := range l {
		total += next.end - next.start
	}
	return total
}

func (l spanList) measureOverlap(other span) (total time.Duration) {
	for _, next := range l {
		if start, end := max(next.start, other.start), min(next.end, other.end); start < end {
			total += end - start
		}
	}
	return total
}

func groupTimers(run *history.Run) map[string]spanList {
	spansByName := map[string]spanList{}
	for _, timer := range slices.SortedFunc(slices.Values(run.Timers), func(a, b history.Timer) int { return cmp.Compare(a.Start, b.Start) }) {
		spansByName[timer.Name] = append(spansByName[timer.Name], span{timer.Start, cmp.Or(timer.End, run.End)})
	}
	return spansByName
}

// measurement is one timed operation.
type measurement struct {
	class                  history.Class
	outcome                history.Outcome
	isHealthy              bool
	isBystander            bool
	workerZone, memberZone string
	member                 string // empty if unknown
	intended, completed    time.Duration
	breakdown              *history.Breakdown // nil unless sampled
	latency, lag           time.Duration
}

// phaseMeter accumulates one Phase. An operation counts toward the latency of the phase in which it
// was due, and toward the throughput of the phase in which it completed.
type phaseMeter struct {
	spans              spanList
	operations         OperationCounts
	completedByClass   [history.ClassLimit]int64
	mainCompletedCount int64
	// mainLoad lasts from the first to the last of the operations in mainCompletedCount.
	mainLoad                       span
	latencyByClass                 [history.ClassLimit]histogram
	lag                            histogram
	bystanderLatency, bystanderLag histogram
	breakdownByClass               [history.ClassLimit]breakdownHistogram
	zones                          zoneMeter
	latencyByMember                histogramTable
}

func newPhaseMeter(spans spanList) *phaseMeter {
	p := &phaseMeter{spans: spans, lag: newHistogram(reportSignificantDigits), latencyByMember: histogramTable{}}
	p.bystanderLatency, p.bystanderLag = newHistogram(reportSignificantDigits), newHistogram(reportSignificantDigits)
	for _, class := range timedClasses {
		p.latencyByClass[class], p.breakdownByClass[class] = newHistogram(reportSignificantDigits), breakdownHistogram{}
	}
	p.mainLoad.start = math.MaxInt64
	return p
}

func (p *phaseMeter) add(m *measurement) {
	if m.isHealthy && m.outcome == history.OutcomeCompleted && p.spans.contains(m.completed) {
		p.completedByClass[m.class]++
		if !m.isBystander {
			p.mainCompletedCount++
			p.mainLoad = span{min(p.mainLoad.start, m.intended), max(p.mainLoad.end, m.completed)}
		}
	}
	switch {
	case !p.spans.contains(m.intended):
		return
	case !m.isHealthy:
		p.operations.Excluded++
		return
	case m.outcome == history.OutcomeCompleted:
		p.operations.Completed++
	case m.outcome == history.OutcomeFailed:
		p.operations.Failed++
	default:
		p.operations.Unfinished++
	}
	p.latencyByClass[m.class].add(m.latency)
	p.lag.add(m.lag)
	p.zones.add(m.workerZone, m.memberZone)
	if m.breakdown != nil && m.outcome == history.OutcomeCompleted {
		p.breakdownByClass[m.class].add(m.breakdown)
	}
	if m.member != "" {
		p.latencyByMember.getHistogram(m.member).add(m.latency)
	}
	if m.isBystander {
		p.bystanderLatency.add(m.latency)
		p.bystanderLag.add(m.lag)
	}
}

func (p *phaseMeter) merge(other *phaseMeter) {
	p.operations.Completed += other.operations.Completed
	p.operations.Failed += other.operations.Failed
	p.operations.Unfinished += other.operations.Unfinished
	p.operations.Excluded += other.operations.Excluded
	p.mainCompletedCount += other.mainCompletedCount
	p.mainLoad = span{min(p.mainLoad.start, other.mainLoad.start), max(p.mainLoad.end, other.mainLoad.end)}
	p.zones.merge(other.zones)
	p.lag.Merge(other.lag.Histogram)
	p.bystanderLatency.Merge(other.bystanderLatency.Histogram)
	p.bystanderLag.Merge(other.bystanderLag.Histogram)
	for member, latency := range other.latencyByMember {
		p.latencyByMember.getHistogram(member).Merge(latency.Histogram)
	}
	for _, class := range timedClasses {
		p.completedByClass[class] += other.completedByClass[class]
		p.latencyByClass[class].Merge(other.latencyByClass[class].Histogram)
		p.breakdownByClass[class].merge(other.breakdownByClass[class])
	}
}

func (p *phaseMeter) summarize(run *history.Run) Phase {
	phase := Phase{
		Operations: p.operations, GeneratorLagMs: p.lag.computeQuantiles(),
		Bystander:        BystanderSummary{p.bystanderLatency.computeQuantiles(), p.bystanderLag.computeQuantiles()},
		LatencyMsByClass: map[string]Quantiles{}, ThroughputPerSecondByClass: map[string]float64{},
		LatencyBreakdownMs: map[string]LatencyBreakdown{},
	}
	duration := p.spans.sumDurations()
	latency := newHistogram(reportSignificantDigits)
	var completedCount int64
	for _, class := range timedClasses {
		quantiles := p.latencyByClass[class].computeQuantiles()
		phase.LatencyMsByClass[class.String()] = quantiles
		phase.LatencyBreakdownMs[class.String()] = p.breakdownByClass[class].summarize()
		phase.WorstClassP99Ms = max(phase.WorstClassP99Ms, quantiles.P99)
		phase.ThroughputPerSecondByClass[class.String()] = computeRate(float64(p.completedByClass[class]), duration)
		latency.Merge(p.latencyByClass[class].Histogram)
		completedCount += p.completedByClass[class]
	}
	phase.LatencyMs = latency.computeQuantiles()
	phase.ThroughputPerSecond = computeRate(float64(completedCount), duration)
	phase.MainThroughputPerSecond = computeRate(float64(p.mainCompletedCount), p.spans.measureOverlap(p.mainLoad))
	phase.CellCPUCores = computeRate(measureCPUSeconds(run, sortSamples(run), p.spans), duration)
	phase.Members = summarizeMembers(run, p.spans, p.latencyByMember)
	phase.ZoneTraffic = p.zones.summarize(run, phase.Members)
	return phase
}
