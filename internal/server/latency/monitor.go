// Package latency times the stages of a replica's work, one batch at a time, and names those that are slow. It touches
// only its own measurements. See journal/decisions/latency-diagnosis.md.
package latency

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Stage is a source of delay within one replica.
type Stage int

const (
	// StageQueue is the wait of received requests for the node loop.
	StageQueue Stage = iota
	// StageQuorum runs from the primary's proposal of an entry to its commit.
	StageQuorum
	// StageFsync is one write and sync of the log.
	StageFsync
	// StageApply is the application of one batch of entries.
	StageApply
	stageCount
)

var stageNames = [stageCount]string{StageQueue: "queue", StageQuorum: "quorum", StageFsync: "fsync", StageApply: "apply"}

// Monitor is safe for concurrent use. Recording a sample does not allocate.
type Monitor struct {
	readClock func() time.Duration

	stageSeconds     [stageCount]prometheus.Observer
	roundTripSeconds *prometheus.HistogramVec
	stallSeconds     prometheus.Observer
	pacingSeconds    prometheus.Counter

	stages         [stageCount]meter
	stalls, pacing meter
	peerMutex      sync.Mutex
	peerByName     map[string]*peer
}

// peer has the round trips to one member.
type peer struct {
	seconds prometheus.Observer
	minimum time.Duration
	// excess measures the time beyond minimum, so a link that is merely long is not slow.
	excess meter
}

// NewMonitor registers its metrics with factory.
func NewMonitor(factory promauto.Factory, readClock func() time.Duration) *Monitor {
	buckets := prometheus.ExponentialBuckets(0.000125, 2, 16)
	m := &Monitor{readClock: readClock, peerByName: map[string]*peer{}}
	stageSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lockcell_stage_duration_seconds", Help: "Time that a batch of requests spends in a stage.", Buckets: buckets,
	}, []string{"stage"})
	for stage, name := range stageNames {
		m.stageSeconds[stage] = stageSeconds.WithLabelValues(name)
	}
	m.roundTripSeconds = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "lockcell_peer_round_trip_seconds", Help: "Time from a heartbeat of this primary to a member's reply.", Buckets: buckets,
	}, []string{"member"})
	m.stallSeconds = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "lockcell_stall_duration_seconds", Help: "Lateness of a timer, if over 20 ms: the process was paused or short of CPU.",
		Buckets: prometheus.ExponentialBuckets(2*slowThreshold.Seconds(), 2, 9),
	})
	m.pacingSeconds = factory.NewCounter(prometheus.CounterOpts{
		Name: "lockcell_client_pacing_seconds_total", Help: "Time during which clients had a send interval, because the link was full.",
	})
	return m
}

// RecordStage records a batch that has just left stage.
func (m *Monitor) RecordStage(stage Stage, duration time.Duration) {
	m.stageSeconds[stage].Observe(duration.Seconds())
	m.stages[stage].recordDelay(m.readClock(), duration)
}

// StageTimer times one batch.
type StageTimer struct {
	monitor   *Monitor
	stage     Stage
	startedAt time.Duration
}

// StartStage starts the timer of a batch.
func (m *Monitor) StartStage(stage Stage) StageTimer { return StageTimer{m, stage, m.readClock()} }

// Finish records the batch.
func (t StageTimer) Finish() { t.monitor.RecordStage(t.stage, t.monitor.readClock()-t.startedAt) }

// RecordHeartbeatReply records that the member called name has answered a heartbeat of time sentAt.
func (m *Monitor) RecordHeartbeatReply(name string, sentAt time.Duration) {
	now := m.readClock()
	roundTrip := now - sentAt
	if roundTrip < 0 { // The heartbeat is from before a reboot.
		return
	}
	m.peerMutex.Lock()
	defer m.peerMutex.Unlock()
	member := m.peerByName[name]
	if member == nil {
		member = &peer{seconds: m.roundTripSeconds.WithLabelValues(name), minimum: roundTrip}
		m.peerByName[name] = member
	}
	member.minimum = min(member.minimum, roundTrip)
	member.seconds.Observe(roundTrip.Seconds())
	member.excess.recordDelay(now, roundTrip-member.minimum)
}
