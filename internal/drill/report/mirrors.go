package report

import (
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
	"github.com/rookline/lockcell/internal/drill/history"
)

// MirrorSummary describes the mirror tasks of a run.
type MirrorSummary struct {
	Publications int `json:"publications"`
	// UpdateMs has one time for each publication and healthy mirror.
	UpdateMs    Quantiles `json:"update_ms"`
	MixedStates int       `json:"mixed_states"`
}

type publicationID struct {
	directory string
	number    uint64
}

// mirrorEvent is a publication or its arrival at one mirror.
type mirrorEvent struct {
	publicationID
	worker uint64
	time   time.Duration
}

// mirrorMeter keeps its events, because a publication and its updates are in different history files.
type mirrorMeter struct {
	publications, updates []mirrorEvent
	mixedStateCount       int
}

func (m *mirrorMeter) add(record *history.Record) {
	event := mirrorEvent{publicationID{record.Path, record.Value}, record.Worker, record.Completed}
	switch {
	case record.Kind == history.KindPublication:
		m.publications = append(m.publications, event)
	case record.Kind != history.KindMirrorUpdate:
	case record.Outcome == history.OutcomeFailed:
		m.mixedStateCount++
	default:
		m.updates = append(m.updates, event)
	}
}

func (m *mirrorMeter) merge(other *mirrorMeter) {
	m.publications, m.updates = append(m.publications, other.publications...), append(m.updates, other.updates...)
	m.mixedStateCount += other.mixedStateCount
}

func (m *mirrorMeter) summarize(health checker.Health) MirrorSummary {
	startTimes := map[publicationID]time.Duration{}
	for _, publication := range m.publications {
		startTimes[publication.publicationID] = publication.time
	}
	latencies := newHistogram(reportSignificantDigits)
	for _, update := range m.updates {
		if start, isKnown := startTimes[update.publicationID]; isKnown && health.IsHealthy(update.worker, start, update.time) {
			latencies.add(update.time - start)
		}
	}
	return MirrorSummary{len(m.publications), latencies.computeQuantiles(), m.mixedStateCount}
}
