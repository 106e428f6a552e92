package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// The kinds of records that describe a request and its reply.
const (
	kindWrite          = "write"
	kindGet            = "get"
	kindList           = "list"
	kindOpenSession    = "open_session"
	kindCloseSession   = "close_session"
	kindAcquire        = "acquire"
	kindRelease        = "release"
	kindGetLock        = "get_lock"
	kindCheckSequencer = "check_sequencer"
	kindStartWatch     = "start_watch"
	kindUndoAcquire    = "undo_acquire"   // Cancels the acquire with Number, and releases its grant.
	kindWithoutSecret  = "without_secret" // Sends Operation for Session without that session's secret.
	kindRenew          = "renew"
	kindLeaveQueue     = "leave_queue"
)

// The other kinds of records.
const (
	kindWatchBatch  = "watch_batch"  // A watch delivered Events for (AfterRevision, Revision].
	kindEventLog    = "event_log"    // Like kindWatchBatch, for the whole run.
	kindLease       = "lease"        // Session was reported as valid until ValidUntil.
	kindHold        = "hold"         // The grant Sequencer was reported as valid at Start or later.
	kindSessionLost = "session_lost" // Session was reported as expired.
	kindCrash       = "crash"        // The worker named by Message was dead at Start.
	kindOutage      = "outage"       // No quorum could communicate from Start to End.
	kindReboot      = "reboot"       // A replica lost its continuity record at the Unix time Floor.
	kindColdStart   = "cold_start"   // At Start and the Unix time Floor, all replicas were stopped and had no continuity record.
	kindShardHold   = "shard_hold"   // A handler ran from Start to End, and its grant was reported as valid until ValidUntil.
	kindShardTable  = "shard_table"  // A router showed Table at Revision.
)

// The outcomes of a request.
const (
	outcomeOK          = "ok"
	outcomeRejected    = "rejected"
	outcomeNotExecuted = "not_executed"
	outcomeUnknown     = "unknown"
	outcomeMalformed   = "malformed" // The reply breaks the documented format.
)

// record is one line of a history. Times are readings of CLOCK_BOOTTIME.
type record struct {
	ID, Kind, Worker string
	Start, End       time.Duration `json:",omitzero"`
	request
	reply
}

type request struct {
	Protocol, Key, Path               string        `json:",omitzero"`
	Conditions                        []condition   `json:",omitzero"`
	Changes                           []change      `json:",omitzero"`
	Session, Sequencer, AfterRevision uint64        `json:",omitzero"`
	CachedRevision                    uint64        `json:",omitzero"`
	PageSize, ShardIndex              int           `json:",omitzero"`
	Lease, LockDelay, Wait            time.Duration `json:",omitzero"`
	IsShared, WatchesLocks            bool          `json:",omitzero"`
	Operation                         string        `json:",omitzero"`
	// Floor is in microseconds.
	Floor uint64 `json:",omitzero"`
	// NumberingSession and Number are a numbered request ID. Key then only identifies the copies, and is not sent.
	NumberingSession, Number uint64 `json:",omitzero"`
	// MustSurvive marks a session whose worker suffers no fault until the run ends.
	MustSurvive bool `json:",omitzero"`
	// Secret is the session secret of an HTTP request.
	Secret string `json:",omitzero"`
}

type reply struct {
	Outcome, Code, Message, Replica string        `json:",omitzero"`
	Revision                        uint64        `json:",omitzero"`
	Files                           []file        `json:",omitzero"`
	Holders, Waiters                []claim       `json:",omitzero"`
	Events                          []event       `json:",omitzero"`
	ValidUntil                      time.Duration `json:",omitzero"`
	IsRemovalDeferred               bool          `json:",omitzero"`
	Table                           *shardTable   `json:",omitzero"`
	HasNextPage, IsNotModified      bool          `json:",omitzero"`
}

// condition, claim and event have the JSON form of the HTTP API.
type condition struct {
	Type      string `json:"type"`
	Path      string `json:"path"`
	Revision  uint64 `json:"revision,string,omitzero"`
	Sequencer uint64 `json:"sequencer,string,omitzero"`
}

type claim struct {
	Session   uint64 `json:"session_id,string,omitzero"`
	Sequencer uint64 `json:"sequencer,string,omitzero"`
	Mode      string `json:"mode,omitzero"`
}

type event struct {
	Type     string `json:"type"`
	Path     string `json:"path"`
	Cause    string `json:"cause"`
	Revision uint64 `json:"revision,string"`
	claim

	ShardIndex int    `json:"shard_index,omitzero"`
	ShardCount int    `json:"shard_count,omitzero"`
	WorkerName string `json:"worker_name,omitzero"`
	Value      string `json:"value,omitzero"`
}

// change puts Text, repeated RepeatCount times, or deletes the file if RepeatCount is 0.
type change struct {
	Path, Text  string
	RepeatCount int
	IsEphemeral bool `json:",omitzero"`
}

func (c change) isDelete() bool       { return c.RepeatCount == 0 }
func (c change) buildContent() []byte { return bytes.Repeat([]byte(c.Text), c.RepeatCount) }

// file is one version of a file. ModifyRevision is 0 if the file is absent. CreateRevision is 0 if
// the reply has neither it nor Owner.
type file struct {
	Path                                                  string
	Size, Checksum, CreateRevision, ModifyRevision, Owner uint64 `json:",omitzero"`
}

func (f *file) setContent(content []byte) {
	f.Size, f.Checksum = uint64(len(content)), xxhash.Sum64(content)
}

func formatMode(isShared bool) string {
	if isShared {
		return "shared"
	}
	return "exclusive"
}

func (r *record) isDefinite() bool { return r.Outcome == outcomeOK || r.Outcome == outcomeRejected }

func (r *record) String() string {
	encoded, _ := json.Marshal(r) // A record has only strings, numbers and booleans.
	return string(encoded)
}

func readClock() time.Duration {
	var reading unix.Timespec
	panicOnError(unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading))
	return time.Duration(reading.Nano())
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

// recorder appends to the history file of one process. It has no buffer, so SIGKILL loses at most an
// incomplete last line.
type recorder struct {
	name    string
	output  *os.File
	idCount atomic.Uint64
}

func newRecorder(directory, name string) *recorder {
	output, err := os.OpenFile(filepath.Join(directory, name+".jsonl"), os.O_CREATE|os.O_EXCL|os.O_WRONLY|os.O_APPEND, 0o600)
	panicOnError(err)
	return &recorder{name: name, output: output}
}

func (r *recorder) newID() string { return fmt.Sprintf("%s-%d", r.name, r.idCount.Add(1)) }

func (r *recorder) appendRecord(entry *record) {
	if entry.ID == "" {
		entry.ID, entry.Worker = r.newID(), r.name
	}
	_, err := r.output.WriteString(entry.String() + "\n")
	panicOnError(err)
}

// recordCall records a request before call sends it, and again with the reply.
func (r *recorder) recordCall(kind string, arguments request, call func(*record)) *record {
	entry := &record{Kind: kind, Start: readClock(), request: arguments, reply: reply{Outcome: outcomeUnknown}}
	r.appendRecord(entry)
	call(entry)
	entry.End = readClock()
	r.appendRecord(entry)
	return entry
}

// readHistory returns the last version of every record in directory.
func readHistory(directory string) ([]*record, error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	if err != nil {
		return nil, err
	}
	recordsByID := map[string]*record{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			entry := new(record)
			if err := json.Unmarshal(line, entry); err != nil {
				return nil, fmt.Errorf("decode a line of %s: %w", path, err)
			}
			recordsByID[entry.ID] = entry
		}
	}
	return slices.SortedFunc(maps.Values(recordsByID), func(a, b *record) int { return cmp.Compare(a.Start, b.Start) }), nil
}
