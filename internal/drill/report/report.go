package report

import (
	"time"

	"github.com/rookline/lockcell/internal/drill/checker"
)

// InfiniteMs is the latency of a failed or unfinished operation. JSON has no infinity.
const InfiniteMs = 1e308

// Verdict is the outcome of a run or of one promise.
type Verdict string

// The verdicts.
const (
	VerdictPassed       Verdict = "passed"
	VerdictFailed       Verdict = "failed"
	VerdictInconclusive Verdict = "inconclusive"
	// VerdictUnchecked marks a run of another system, which is only timed.
	VerdictUnchecked Verdict = "unchecked"
)

// Report is the content of report.json. docs/reference/checker.md defines each field.
type Report struct {
	Passed       bool                `json:"passed"`
	Checked      bool                `json:"checked"`
	Verdict      Verdict             `json:"verdict"`
	Violations   []checker.Violation `json:"violations"`
	Inconclusive []string            `json:"inconclusive"`
	Expectations []ExpectationResult `json:"expectations"`

	System       string            `json:"system"`
	DrillVersion string            `json:"drill_version,omitempty"`
	CellVersion  string            `json:"cell_version,omitempty"`
	Script       string            `json:"script"`
	Seed         uint64            `json:"seed,string"`
	Variables    map[string]string `json:"variables,omitempty"`
	ExistingCell bool              `json:"existing_cell"`
	TLS          bool              `json:"tls"`
	Network      string            `json:"network,omitempty"`
	Machines     int               `json:"machines"`
	Replicas     int               `json:"replicas"`
	Gateways     int               `json:"gateways"`
	StartedAt    time.Time         `json:"started_at"`
	DurationMs   float64           `json:"duration_ms"`

	Phase
	TimersMs map[string]float64 `json:"timers_ms"`
	Timers   map[string]Phase   `json:"timers"`

	Sessions                  int             `json:"sessions"`
	HealthySessions           int             `json:"healthy_sessions"`
	HealthySessionsLost       int             `json:"healthy_sessions_lost"`
	HealthySessionsInJeopardy int             `json:"healthy_sessions_in_jeopardy"`
	TakeoverMs                TakeoverSummary `json:"takeover_ms"`
	EventCounts
	Command CommandSummary `json:"command"`
	Mirror  MirrorSummary  `json:"mirror"`

	Promotion PromotionSummary `json:"promotion"`

	Failovers          int                    `json:"failovers"`
	Elections          int                    `json:"elections"`
	ElectionsByTimer   map[string]int         `json:"elections_by_timer"`
	FailoverMs         FailoverSteps[Summary] `json:"failover_ms"`
	RestartMs          DurationSummary        `json:"restart_ms"`
	MajorityLossMs     float64                `json:"majority_loss_ms"`
	RecoveryMs         DurationSummary        `json:"recovery_ms"`
	Resources          Resources              `json:"resources"`
	GeneratorCPU       GeneratorCPU           `json:"generator_cpu"`
	ClockUncertaintyMs float64                `json:"clock_uncertainty_ms"`
	Check              CheckSummary           `json:"check"`
	Evidence           checker.Evidence       `json:"evidence"`
	Promises           []PromiseResult        `json:"promises"`
	Faults             []Fault                `json:"faults"`
	ElectionDetails    []Election             `json:"election_details"`
	Timeline           []TimelinePoint        `json:"timeline"`
	TimeAnalysis

	outages []outage
}

// Phase holds the figures of the whole run or of one named timer.
type Phase struct {
	Operations                 OperationCounts             `json:"operations"`
	LatencyMs                  Quantiles                   `json:"latency_ms"`
	LatencyMsByClass           map[string]Quantiles        `json:"latency_ms_by_class"`
	LatencyBreakdownMs         map[string]LatencyBreakdown `json:"latency_breakdown_ms"`
	WorstClassP99Ms            float64                     `json:"worst_class_p99_ms"`
	ThroughputPerSecond        float64                     `json:"throughput_per_second"`
	ThroughputPerSecondByClass map[string]float64          `json:"throughput_per_second_by_class"`
	MainThroughputPerSecond    float64                     `json:"main_throughput_per_second"`
	GeneratorLagMs             Quantiles                   `json:"generator_lag_ms"`
	Bystander                  BystanderSummary            `json:"bystander"`
	CellCPUCores               float64                     `json:"cell_cpu_cores"`
	Members                    []MemberUsage               `json:"members"`
	ZoneTraffic                ZoneTraffic                 `json:"zone_traffic"`
	Shards                     ShardSummary                `json:"shards"`
	StandbyLagMs               Quantiles                   `json:"standby_lag_ms"`
}

// BystanderSummary describes the operations of the tasks with bystander=true. The other figures include them too.
type BystanderSummary struct {
	LatencyMs      Quantiles `json:"latency_ms"`
	GeneratorLagMs Quantiles `json:"generator_lag_ms"`
}

// OperationCounts counts timed operations. Those that overlap a fault of their own worker are only in Excluded.
type OperationCounts struct {
	Completed  int64 `json:"completed"`
	Failed     int64 `json:"failed"`
	Unfinished int64 `json:"unfinished"`
	Excluded   int64 `json:"excluded"`
}

// Quantiles describes a latency distribution.
type Quantiles struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Summary describes a small set of measurements.
type Summary struct {
	Count int     `json:"count"`
	Min   float64 `json:"min"`
	P50   float64 `json:"p50"`
	Max   float64 `json:"max"`
}

// DurationSummary describes the durations of activities, of which Unfinished did not end.
type DurationSummary struct {
	Summary
	Unfinished int `json:"unfinished"`
}

// TakeoverSummary describes the times from a worker's crash to the grant of its lock to a standby.
type TakeoverSummary struct {
	DurationSummary
	MinAfterLeaseEnd float64 `json:"min_after_lease_end"`
}

// EventCounts lets a script prove that the situation it tests did occur.
type EventCounts struct {
	Reconnects               int64 `json:"reconnects"`
	ZombieRequests           int64 `json:"zombie_requests"`
	DeduplicatedRetries      int64 `json:"deduplicated_retries"`
	UnknownOutcomes          int64 `json:"unknown_outcomes"`
	StaleSequencerRejections int64 `json:"stale_sequencer_rejections"`
	StaleWriteRejections     int64 `json:"stale_write_rejections"`
	WorkerCrashes            int64 `json:"worker_crashes"`
	WatchEvents              int64 `json:"watch_events"`
	AuditedFiles             int64 `json:"audited_files"`
}

// CheckSummary describes the work of the checker.
type CheckSummary struct {
	Version                string  `json:"version"`
	Files                  int     `json:"files"`
	Records                int64   `json:"records"`
	CrossCheckedOperations int64   `json:"cross_checked_operations"`
	DurationMs             float64 `json:"duration_ms"`
}

// PromiseResult is the verdict on one promise.
type PromiseResult struct {
	ID             checker.Promise `json:"id"`
	Statement      string          `json:"statement"`
	Verdict        Verdict         `json:"verdict"`
	ViolationCount int             `json:"violation_count"`
	EvidenceCount  int64           `json:"evidence_count"`
	EvidenceKind   string          `json:"evidence_kind"`
	// Reason says why the verdict is inconclusive despite the evidence.
	Reason string `json:"reason,omitempty"`
}

var promises = []PromiseResult{
	{ID: checker.Durability, Statement: "Acknowledged writes are never lost", EvidenceKind: "acknowledged writes"},
	{ID: checker.AtMostOnce, Statement: "A retried request takes effect at most once", EvidenceKind: "replies to repeated requests"},
	{ID: checker.Linearizability, Statement: "Reads are linearizable", EvidenceKind: "answered reads"},
	{ID: checker.MutualExclusion, Statement: "Locks are exclusive and stale sequencers are rejected", EvidenceKind: "grants or rejected sequencers"},
	{ID: checker.LeaseExpiry, Statement: "A crashed client's locks are freed when its lease ends", EvidenceKind: "takeovers or reported expiries"},
	{ID: checker.SessionSurvival, Statement: "Healthy sessions survive failovers", EvidenceKind: "sessions that outlasted a failover or stall"},
	{ID: checker.Majority, Statement: "Nothing is answered without a majority", EvidenceKind: "requests sent without a majority"},
	{ID: checker.Recovery, Statement: "A returning replica catches up before it answers", EvidenceKind: "restarts after a write"},
	{ID: checker.WatchDelivery, Statement: "Watches deliver every event, in order", EvidenceKind: "delivered events"},
}
