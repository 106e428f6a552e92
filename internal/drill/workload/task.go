// Package workload generates the load of a drill and records it as a history.
//
// A Host runs in each worker process and executes a slice of every task. It reaches the system under
// test through a Driver. Load is open loop: operations start on a schedule that does not depend on
// replies, and each record has both the intended and the actual send time.
package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rookline/lockcell/internal/drill/textfile"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Task names.
const (
	TaskCreateFile = "createfile"
	TaskOverwrite  = "overwrite"
	TaskRead       = "read"
	TaskLock       = "lock"
	TaskCounter    = "counter"
	TaskDispatch   = "dispatch"
	TaskShards     = "shards"
	TaskMirror     = "mirror"
	TaskFleet      = "fleet"
)

// Values of Task.Protocol.
const (
	ProtocolNative = "native"
	ProtocolHTTP   = "http"
)

// MaxShardCount limits the group of a shards task.
const MaxShardCount = 1_000_000

const (
	maxWorkerCount = 1_000_000
	maxOptionValue = 100_000_000
	minFileBytes   = 16
	maxFileBytes   = 256 << 10

	defaultRatePerWorker  = 5
	defaultFileBytes      = 128
	defaultFleetFileBytes = 1024
	defaultFleetDuration  = 10 * time.Second
)

// Task is a validated do or spawn step, with its defaults filled in.
type Task struct {
	Name        string `json:"name"`
	WorkerCount int    `json:"worker_count"`

	// A task with neither Duration nor IterationCount runs until it is joined.
	Duration       time.Duration `json:"duration,omitempty"`
	IterationCount int           `json:"iteration_count,omitempty"`
	// Warmup is the initial part of the task that stays out of the latency figures.
	Warmup time.Duration `json:"warmup,omitempty"`
	// DrainTimeout bounds the wait for operations in flight after the last one has started.
	DrainTimeout time.Duration `json:"drain_timeout"`
	// Rate is in iterations per second for all workers together. With 0, each worker runs its
	// IterationCount iterations consecutively.
	Rate float64 `json:"rate,omitempty"`
	// IsSaturating makes each worker run iterations consecutively until the task ends.
	IsSaturating bool `json:"saturating,omitempty"`
	// PeakPercent, unless 0, makes the runner set Rate to this part of what the last saturating task achieved.
	PeakPercent float64 `json:"peak_percent,omitempty"`

	Protocol string `json:"protocol"`
	// Pin is a replica target, such as "primary". The runner resolves it into Prepare.PinnedReplica.
	Pin            string        `json:"pin,omitempty"`
	DisableHedging bool          `json:"disable_hedging,omitempty"`
	SessionLease   time.Duration `json:"session_lease,omitempty"`
	// StaysOnPrimary makes HTTP workers keep using a replica that is the primary, so that its faults reach them.
	StaysOnPrimary bool `json:"stay_on_primary,omitempty"`
	// IsBystander runs the task in a separate process, which worker faults do not affect and the report times by itself.
	IsBystander bool `json:"bystander,omitempty"`

	// KeyCount is the number of files, locks or counters that the workers share.
	KeyCount  int `json:"key_count,omitempty"`
	FileBytes int `json:"file_bytes,omitempty"`
	// HoldTime is how long an iteration of lock or counter sleeps while it holds its lock.
	HoldTime time.Duration `json:"hold_time,omitempty"`

	// CrashInterval and HandoverInterval separate the scheduled crashes and drains of workers. 0 means none.
	CrashInterval    time.Duration `json:"crash_interval,omitempty"`
	HandoverInterval time.Duration `json:"handover_interval,omitempty"`
	// ShardCount and PreloadTime apply to shards. A worker loads each shard for PreloadTime before it serves it.
	ShardCount  int           `json:"shard_count,omitempty"`
	PreloadTime time.Duration `json:"preload_time,omitempty"`

	// The remaining fields apply to dispatch, which has one shard for every two sessions. SessionCount also applies to fleet.
	SessionCount     int     `json:"session_count,omitempty"`
	RateScale        float64 `json:"rate_scale,omitempty"`
	ClientPerSession bool    `json:"client_per_session,omitempty"`
}

var commonOptions = []string{"duration", "warmup", "drain", "protocol", "pin", "hedging", "stay_on_primary", "lease", "bystander"}

var optionsByTask = map[string][]string{
	TaskCreateFile: {"count", "rate", "size"},
	TaskOverwrite:  {"count", "rate", "size", "keys"},
	TaskRead:       {"count", "rate", "size", "keys"},
	TaskLock:       {"count", "rate", "keys", "hold"},
	TaskCounter:    {"count", "rate", "keys", "hold"},
	TaskDispatch:   {"sessions", "load", "crash_interval", "client_per_session"},
	TaskShards:     {"shards", "preload", "rate", "crash_interval", "handover_interval"},
	TaskFleet:      {"rate", "size", "sessions"},
	TaskMirror:     {"rate", "size", "keys"},
}

// ParseTask validates the arguments of a do step or, with isBackground, a spawn step.
func ParseTask(name string, workerCount int, arguments map[string]string, isBackground bool) (Task, error) {
	name = strings.ToLower(name)
	taskOptions, exists := optionsByTask[name]
	if !exists {
		return Task{}, fmt.Errorf("unknown task %q: expected one of %s",
			name, strings.Join(slices.Sorted(maps.Keys(optionsByTask)), ", "))
	}
	if workerCount < 1 || workerCount > maxWorkerCount {
		return Task{}, fmt.Errorf("worker count %d is not between 1 and %d", workerCount, maxWorkerCount)
	}
	task := newDefaultTask(name, workerCount)
	options := slices.Concat(taskOptions, commonOptions)
	for _, key := range slices.Sorted(maps.Keys(arguments)) {
		if !slices.Contains(options, strings.ToLower(key)) {
			return Task{}, fmt.Errorf("task %s has no option %q: expected one of %s", name, key, strings.Join(options, ", "))
		}
		if err := task.setOption(strings.ToLower(key), strings.ToLower(arguments[key])); err != nil {
			return Task{}, fmt.Errorf("option %s=%q: %w", key, arguments[key], err)
		}
	}
	return task, task.resolveBounds(isBackground)
}

func newDefaultTask(name string, workerCount int) Task {
	task := Task{Name: name, WorkerCount: workerCount, Protocol: ProtocolNative, DrainTimeout: time.Minute}
	crashInterval := fullCrashInterval * fullWorkerCount / time.Duration(workerCount)
	switch name {
	case TaskCreateFile:
		task.FileBytes = defaultFileBytes
	case TaskOverwrite, TaskRead:
		task.FileBytes, task.KeyCount = defaultFileBytes, 16
	case TaskLock, TaskCounter:
		task.KeyCount = (workerCount + 1) / 2
	case TaskDispatch:
		task.RateScale = 1
		task.SessionCount = workerCount * fullSessionCount / fullWorkerCount
		task.CrashInterval = crashInterval
	case TaskFleet:
		task.Rate, task.FileBytes = float64(workerCount)/2, defaultFleetFileBytes
		task.SessionCount = workerCount * fullSessionCount / fullWorkerCount
	case TaskMirror:
		task.Rate, task.FileBytes, task.KeyCount = 1, defaultFileBytes, 4
	case TaskShards:
		task.ShardCount = workerCount * fullSessionCount / 2 / fullWorkerCount
		task.Rate = float64(workerCount) * fullWriteRate / fullWorkerCount
		task.CrashInterval, task.HandoverInterval = crashInterval, crashInterval
	}
	return task
}

func (t *Task) setOption(key, value string) (err error) {
	switch key {
	case "duration":
		t.Duration, err = textfile.ParseDuration(value, 1, maxOptionValue)
	case "warmup":
		t.Warmup, err = textfile.ParseDuration(value, 0, maxOptionValue)
	case "hold":
		t.HoldTime, err = textfile.ParseDuration(value, 0, maxOptionValue)
	case "drain":
		t.DrainTimeout, err = textfile.ParseDuration(value, 1, maxOptionValue)
	case "lease":
		t.SessionLease, err = textfile.ParseDuration(value, 1000, 60_000)
	case "crash_interval":
		t.CrashInterval, err = textfile.ParseDuration(value, 0, maxOptionValue)
	case "handover_interval":
		t.HandoverInterval, err = textfile.ParseDuration(value, 0, maxOptionValue)
	case "preload":
		t.PreloadTime, err = textfile.ParseDuration(value, 0, maxOptionValue)
	case "shards":
		t.ShardCount, err = parseInteger(value, 1, MaxShardCount)
	case "count":
		t.IterationCount, err = parseInteger(value, 1, maxOptionValue)
	case "size":
		t.FileBytes, err = parseInteger(value, minFileBytes, maxFileBytes)
	case "keys":
		t.KeyCount, err = parseInteger(value, 1, maxWorkerCount)
	case "sessions":
		t.SessionCount, err = parseInteger(value, 2, 10*maxWorkerCount)
	case "rate":
		err = t.setRate(value)
	case "load":
		t.RateScale, err = parsePositiveNumber(value, 10_000)
	case "client_per_session":
		t.ClientPerSession, err = parseBoolean(value)
	case "bystander":
		t.IsBystander, err = parseBoolean(value)
	case "hedging":
		var isEnabled bool
		isEnabled, err = parseBoolean(value)
		t.DisableHedging = !isEnabled
	case "stay_on_primary":
		t.StaysOnPrimary, err = parseBoolean(value)
	case "pin":
		t.Pin = value
	case "protocol":
		t.Protocol = value
		if value != ProtocolNative && value != ProtocolHTTP {
			err = fmt.Errorf("expected %s or %s", ProtocolNative, ProtocolHTTP)
		}
	}
	return err
}

func (t *Task) resolveBounds(isBackground bool) error {
	if t.Duration > 0 && t.IterationCount > 0 {
		return errors.New("options duration and count are mutually exclusive")
	}
	hasIterations := slices.Contains(optionsByTask[t.Name], "count")
	if t.IsSaturating && (t.IterationCount > 0 || t.Duration == 0 && !isBackground) {
		return errors.New("rate=max needs duration in a do step, and excludes count")
	}
	if !t.IsFinite() && !isBackground {
		if hasIterations {
			t.IterationCount = 1
		} else {
			t.Duration = defaultFleetDuration
		}
	}
	if hasIterations && t.Rate == 0 && t.IterationCount == 0 && !t.IsSaturating {
		t.Rate = float64(defaultRatePerWorker * t.WorkerCount)
	}
	if minimum := (t.WorkerCount + 1) &^ 1; t.Name == TaskDispatch && t.SessionCount < minimum {
		return fmt.Errorf("sessions=%d is too small: %d workers need at least %d", t.SessionCount, t.WorkerCount, minimum)
	}
	if t.Name == TaskFleet && t.SessionCount < t.WorkerCount {
		return fmt.Errorf("sessions=%d is too small: each of %d workers needs one", t.SessionCount, t.WorkerCount)
	}
	if (t.Name == TaskShards || t.Name == TaskMirror || t.Name == TaskFleet) && t.Protocol != ProtocolNative {
		return fmt.Errorf("task %s requires protocol=native", t.Name)
	}
	if t.Name == TaskMirror && (t.KeyCount > wire.MaxTransactionOperations || t.KeyCount*t.FileBytes > wire.MaxTransactionBytes) {
		return fmt.Errorf("keys=%d with size=%d exceeds a transaction's %d files or %d bytes",
			t.KeyCount, t.FileBytes, wire.MaxTransactionOperations, wire.MaxTransactionBytes)
	}
	if t.Duration > 0 && t.Warmup >= t.Duration {
		return fmt.Errorf("warmup %v is not shorter than duration %v", t.Warmup, t.Duration)
	}
	return nil
}

// IsFinite reports whether the task ends without being joined.
func (t *Task) IsFinite() bool { return t.Duration > 0 || t.IterationCount > 0 }

func parseInteger(text string, minimum, maximum int) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, fmt.Errorf("expected an integer between %d and %d", minimum, maximum)
	}
	return value, nil
}

func parsePositiveNumber(text string, maximum float64) (float64, error) {
	const minimum = 0.0001
	value, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(value) || value < minimum || value > maximum {
		return 0, fmt.Errorf("expected a number between %g and %.0f", minimum, maximum)
	}
	return value, nil
}

func parseBoolean(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("expected true or false")
	}
	return value, nil
}
