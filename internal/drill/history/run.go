package history

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// RunFileName is the name of the runner's record in an output directory.
const RunFileName = "run.json"

// Run is what the runner observed. All times are readings of clock.Now on the runner's machine; a
// time of 0 means that the step did not occur.
type Run struct {
	FormatVersion int               `json:"format_version"` // set by SaveRun
	Script        string            `json:"script"`
	Seed          uint64            `json:"seed,string"`
	Variables     map[string]string `json:"variables,omitempty"`
	// Steps is the text of the script with its variables and conditionals resolved.
	Steps string `json:"steps,omitempty"`
	// Command is the user's command line, and CommandExits lists its processes in the order of their exits.
	Command      []string      `json:"command,omitempty"`
	CommandExits []CommandExit `json:"command_exits,omitempty"`
	// DrillVersion is that of the runner. CellVersion lists those that the replicas reported.
	DrillVersion string `json:"drill_version,omitempty"`
	CellVersion  string `json:"cell_version,omitempty"`
	// System names the service under test if it is not lockcell. Such a run is timed but not checked.
	System string `json:"system,omitempty"`
	// ExternalCell is true if the runner did not start the cell. FinalStates may then be empty.
	ExternalCell bool   `json:"external_cell,omitempty"`
	TLS          bool   `json:"tls"`
	Network      string `json:"network,omitempty"` // direct, proxy or nftables
	MachineCount int    `json:"machine_count"`

	StartedAt time.Time     `json:"started_at"` // the wall clock at Start
	Start     time.Duration `json:"start_ns"`
	End       time.Duration `json:"end_ns"`
	// Errors says why the script did not complete. Any error makes the run inconclusive.
	Errors []string `json:"errors,omitempty"`

	Replicas     []string          `json:"replicas"`
	Gateways     []string          `json:"gateways,omitempty"` // the gateway-only members, which are not in Replicas
	Standbys     []string          `json:"standbys,omitempty"` // not in Replicas, also after Promotion
	Zones        []string          `json:"zones,omitempty"`
	ZoneByMember map[string]string `json:"zone_by_member,omitempty"`
	Files        []File            `json:"files"`
	Faults       []Fault           `json:"faults,omitempty"`
	WorkerFaults []WorkerFault     `json:"worker_faults,omitempty"` // only those that no history file records
	Primaries    []PrimaryChange   `json:"primaries,omitempty"`     // in order, the first primary included
	Restarts     []Restart         `json:"restarts,omitempty"`
	Additions    []Addition        `json:"additions,omitempty"`
	PinnedTasks  []PinnedTask      `json:"pinned_tasks,omitempty"`
	Timers       []Timer           `json:"timers,omitempty"`
	Samples      []ResourceSample  `json:"samples,omitempty"`
	Machines     []Machine         `json:"machines,omitempty"` // in no order; a name equals File.Machine
	FinalStates  []ReplicaState    `json:"final_states,omitempty"`
	Expectations []Expectation     `json:"expectations,omitempty"`

	StandbySamples []StandbySample `json:"standby_samples,omitempty"`
	Promotion      *Promotion      `json:"promotion,omitempty"`
}

// StandbySample says that a standby member had applied no more than Revision at Time.
type StandbySample struct {
	Time     time.Duration `json:"time_ns"`
	Revision uint64        `json:"revision,string"`
}

// Promotion is a completed promote step, which made Run.Standbys the voters of a new cell.
type Promotion struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// Revision is the last one of the old cell that the new cell claims to have.
	Revision  uint64 `json:"revision,string"`
	IsPlanned bool   `json:"planned,omitempty"`
	// GrantDelay is the option of the step. The cell raises it to the longest lease and lock-delay.
	GrantDelay time.Duration `json:"grant_delay_ns,omitempty"`
}

// File is a history file that the run must have. List it when its process starts.
type File struct {
	Path    string `json:"path"` // relative to the output directory
	Machine string `json:"machine,omitempty"`
	Zone    string `json:"zone,omitempty"`
	// IsBystander marks the process of the tasks with bystander=true.
	IsBystander bool `json:"bystander,omitempty"`
	// Throughout the run, a time in the file plus ClockOffset is within ClockUncertainty of the
	// runner's clock. Both are 0 on the runner's machine.
	ClockOffset      time.Duration `json:"clock_offset_ns"`
	ClockUncertainty time.Duration `json:"clock_uncertainty_ns"`
	// The CPU use of the worker process while tasks ran, and the size of its machine.
	MeanCPUCores float64 `json:"mean_cpu_cores"`
	MaxCPUCores  float64 `json:"max_cpu_cores"`
	MachineCores int     `json:"machine_cores"`
}

// FaultKind names a fault of replicas.
type FaultKind string

// The fault kinds.
const (
	FaultKill      FaultKind = "kill"
	FaultTerm      FaultKind = "term"
	FaultSilent    FaultKind = "silent"
	FaultPause     FaultKind = "pause"
	FaultPartition FaultKind = "partition" // no traffic in either direction between Replicas and the rest
	FaultOneWay    FaultKind = "oneway"
	FaultLink      FaultKind = "link"     // slow or lossy
	FaultTransfer  FaultKind = "transfer" // the primary is asked to hand over, and stays available
	FaultRemove    FaultKind = "remove"   // the cell has one member fewer until the repair

	FaultSlow      FaultKind = "slow" // the process runs for only a part of the time
	FaultLinkLimit FaultKind = "link_limit"
	FaultDiskLimit FaultKind = "disk_limit"
	FaultZoneDelay FaultKind = "zone_delay" // Replicas are the members of both zones
)

// IsDegradation reports whether a fault of this kind slows its replicas down, but leaves them running and connected.
func (k FaultKind) IsDegradation() bool {
	return slices.Contains([]FaultKind{FaultLink, FaultSlow, FaultLinkLimit, FaultDiskLimit, FaultZoneDelay}, k)
}

// Fault is one injected fault. It was certainly in effect from Injected to Repaired.
type Fault struct {
	Kind     FaultKind     `json:"kind"`
	Replicas []string      `json:"replicas"`
	Start    time.Duration `json:"start_ns"`    // read before the injection began
	Injected time.Duration `json:"injected_ns"` // read after it took effect; for FaultTerm, after the exit
	Repaired time.Duration `json:"repaired_ns"` // read before the revive, resume or heal began
	// IncludesClients is true if a network fault also applies between Replicas and the workers.
	IncludesClients bool `json:"includes_clients,omitempty"`
	// Zone is set if Replicas are the members of a zone, and a network fault puts its workers on their side.
	Zone string `json:"zone,omitempty"`
}

// IsPartition reports whether f drops the traffic between its replicas and the rest, in one direction or both.
func (f *Fault) IsPartition() bool { return f.Kind == FaultPartition || f.Kind == FaultOneWay }

// Addition is the return of a removed voter. It became a voter again between Start and Promoted.
type Addition struct {
	Replica  string        `json:"replica"`
	Start    time.Duration `json:"start_ns"`
	Promoted time.Duration `json:"promoted_ns"`
}

// PinnedTask is a task whose workers, with the IDs from FirstWorker to LastWorker, use only Replica.
type PinnedTask struct {
	Replica     string `json:"replica"`
	FirstWorker uint64 `json:"first_worker,string"`
	LastWorker  uint64 `json:"last_worker,string"`
}

// WorkerFault is one fault of WorkerCount workers.
type WorkerFault struct {
	Kind        string        `json:"kind"` // crash, pause or disconnect
	WorkerCount int           `json:"worker_count"`
	Start       time.Duration `json:"start_ns"`
	Duration    time.Duration `json:"duration_ns"`
}

// CommandOutcome says how a process of the user's command ended.
type CommandOutcome string

// The outcomes.
const (
	CommandSucceeded CommandOutcome = "succeeded"
	CommandFailed    CommandOutcome = "failed"
	CommandKilled    CommandOutcome = "killed" // by stopworkers, or because the script was aborted
)

// CommandExit is the end of one process of the user's command. A replacement has the same Index and Log.
type CommandExit struct {
	Index   int            `json:"index"`
	TimeMs  float64        `json:"time_ms"` // since the start of the run
	Outcome CommandOutcome `json:"outcome"`
	Status  string         `json:"status"`
	Log     string         `json:"log"` // relative to the output directory
	// Output is the end of Log, if the process failed.
	Output string `json:"output,omitempty"`
}

// PrimaryChange is the start of one primary's term.
type PrimaryChange struct {
	Replica  string        `json:"replica"`
	Term     uint64        `json:"term"`
	Observed time.Duration `json:"observed_ns"`
	// The steps of wire.ElectionTiming, converted to the runner's clock.
	LastHeartbeat time.Duration `json:"last_heartbeat_ns"`
	Suspected     time.Duration `json:"suspected_ns"`
	LeaseEnded    time.Duration `json:"lease_ended_ns"`
	Elected       time.Duration `json:"elected_ns"`
	FirstCommit   time.Duration `json:"first_commit_ns"`
}

// Restart is one start of a stopped replica.
type Restart struct {
	Replica string        `json:"replica"`
	Disk    string        `json:"disk"`     // keep, reboot, empty, old, rollback or corrupt
	Start   time.Duration `json:"start_ns"` // read before the process started
	Ready   time.Duration `json:"ready_ns"`
	// ReadyRevision is the revision in the first status that had ready set.
	ReadyRevision uint64 `json:"ready_revision,string"`
}

// HasDiskFault reports whether the script changed the data directory before the restart.
func (r *Restart) HasDiskFault() bool { return r.Disk != "" && r.Disk != "keep" && r.Disk != "reboot" }

// Timer is one interval from starttimer to stoptimer. Intervals with one name are added up.
type Timer struct {
	Name  string        `json:"name"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// ResourceSample is one reading of a replica process, taken about once a second. 0 means unknown.
type ResourceSample struct {
	Replica       string        `json:"replica"`
	ProcessID     int           `json:"process_id"`
	Time          time.Duration `json:"time_ns"`
	CPU           time.Duration `json:"cpu_ns"` // user and system time since the process started
	ResidentBytes uint64        `json:"resident_bytes"`
	HeapBytes     uint64        `json:"heap_bytes,omitempty"` // live at the last garbage collection
	Descriptors   uint64        `json:"descriptors,omitempty"`
	Goroutines    uint64        `json:"goroutines,omitempty"`
	DiskBytes     uint64        `json:"disk_bytes,omitempty"`
	StoredBytes   uint64        `json:"stored_bytes,omitempty"`
	// The TCP segments since an arbitrary time, which is the same for all samples of a process.
	ReceivedPackets uint64 `json:"received_packets,omitempty"`
	SentPackets     uint64 `json:"sent_packets,omitempty"`
	// SentBytesByPeer counts from the start of the process.
	SentBytesByPeer map[string]uint64 `json:"sent_bytes_by_peer,omitempty"`
}

// ReplicaState is a replica's status after the audit. The runner records one for each replica that
// is running and reachable, all at the same AppliedIndex; otherwise the run is inconclusive.
type ReplicaState struct {
	Replica      string `json:"replica"`
	AppliedIndex uint64 `json:"applied_index,string"`
	Revision     uint64 `json:"revision,string"`
	Checksum     uint64 `json:"checksum,string"`
}

// Expectation is one expect step.
type Expectation struct {
	Location string  `json:"location"` // FILE:LINE
	Metric   string  `json:"metric"`
	Operator string  `json:"operator"` // <, <=, ==, !=, >= or >
	Value    float64 `json:"value"`    // true is 1 and false is 0
	// Reference, if set, is a second metric, of which Value is a factor.
	Reference string `json:"reference,omitempty"`
}

// DescribeCondition returns the expectation as a script spells it.
func (e Expectation) DescribeCondition() string {
	text := fmt.Sprintf("%s %s %s", e.Metric, e.Operator, strconv.FormatFloat(e.Value, 'f', -1, 64))
	if e.Reference != "" {
		text += " * " + e.Reference
	}
	return text
}

// SaveRun writes run to RunFileName in directory.
func SaveRun(directory string, run *Run) error {
	run.FormatVersion = FormatVersion
	encoded, err := json.Marshal(run)
	if err != nil {
		return fmt.Errorf("encode %s: %w", RunFileName, err)
	}
	return os.WriteFile(filepath.Join(directory, RunFileName), append(encoded, '\n'), 0o644)
}

// LoadRun reads RunFileName in directory.
func LoadRun(directory string) (*Run, error) {
	path := filepath.Join(directory, RunFileName)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not the output directory of a drill: %w", directory, err)
	}
	run := new(Run)
	if err := json.Unmarshal(encoded, run); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	if run.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, run.FormatVersion, FormatVersion)
	}
	for _, file := range run.Files {
		if !filepath.IsLocal(file.Path) {
			return nil, fmt.Errorf("%s: history file %q is outside the output directory", path, file.Path)
		}
	}
	return run, nil
}

// SelectVoters returns names without the gateway-only and standby members.
func (r *Run) SelectVoters(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.Contains(r.Gateways, name) || slices.Contains(r.Standbys, name)
	})
}

// ListMembers returns the names of all members.
func (r *Run) ListMembers() []string { return slices.Concat(r.Replicas, r.Standbys, r.Gateways) }

// FindRestartEnd returns when Restarts[index] became ready, or else when its replica was started again, or else 0.
func (r *Run) FindRestartEnd(index int) time.Duration {
	if ready := r.Restarts[index].Ready; ready != 0 {
		return ready
	}
	for _, later := range r.Restarts[index+1:] {
		if later.Replica == r.Restarts[index].Replica {
			return later.Start
		}
	}
	return 0
}

// FindPinnedReplica returns the only member that worker uses, or "".
func (r *Run) FindPinnedReplica(worker uint64) string {
	for _, task := range r.PinnedTasks {
		if task.FirstWorker <= worker && worker <= task.LastWorker {
			return task.Replica
		}
	}
	return ""
}

// MeasureElapsedMs returns the milliseconds from the start of the run to instant.
func (r *Run) MeasureElapsedMs(instant time.Duration) float64 { return ConvertToMs(instant - r.Start) }

// ConvertToMs returns duration in milliseconds, with a resolution of one microsecond.
func ConvertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
