// Package history defines what a drill records and how it is stored: one file of records for each
// worker process, and one run.json with the runner's observations.
package history

import (
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Kind says what a Record describes. The values are part of the file format.
type Kind uint8

// Each comment names the fields that the kind uses. All calls also use Sent, Completed, Code,
// Revision, Replica and, if they are mutations, RequestID.
const (
	// KindMeasurement is only timed: Class, Outcome, Intended, Sent, Completed.
	KindMeasurement Kind = iota + 1

	// KindPut is a call: Path, Checksum, Size, Condition, ConditionRevision, LockPath and Sequencer
	// if fenced, Session if ephemeral, CreateRevision if known, Value with FlagCounter.
	KindPut
	// KindDelete is a call: Path, Condition, ConditionRevision, LockPath, Sequencer.
	KindDelete
	// KindGet is a call or one entry of a listing: Path, Checksum, Size, ModifyRevision, and
	// CreateRevision if known.
	KindGet
	// KindAcquire is a call: Path, Session, FlagShared, FlagLockDelay, and Sequencer (0 if queued).
	KindAcquire
	// KindWaitLock is a call: Path, Session, Sequencer.
	KindWaitLock
	// KindRelease is a call: Path, Session, Sequencer.
	KindRelease
	// KindCancelAcquire is a call: Path, Session, Value (the acquire's RequestID, or 0), and
	// Sequencer if a grant was kept.
	KindCancelAcquire
	// KindCheckSequencer is a call: Path, Sequencer.
	KindCheckSequencer
	// KindGetLock is one holder in a reply: Path, Session, FlagShared, Sequencer (0 if free).
	KindGetLock
	// KindCreateSession is a call: Session, Value (the lease in milliseconds).
	KindCreateSession
	// KindRenewSession is one session of a renewal call: Session.
	KindRenewSession
	// KindCloseSession is a call: Session.
	KindCloseSession

	// KindLockValid says that the library reported a grant as valid from Sent to Completed: Path,
	// Session, Sequencer, FlagShared. The interval must not be overstated: Completed is read before
	// Release or Close is called, and is not later than the library's lease deadline.
	KindLockValid
	// KindSessionJeopardy says that the library reported jeopardy: Session, Completed.
	KindSessionJeopardy
	// KindSessionExpired says that a session ended without being closed: Session, Completed.
	KindSessionExpired

	// KindWatchStart opens a watch: Value (an ID that is unique in the file), Path, FlagRecursive,
	// FlagLockWatch, Revision (events after it are due), Completed.
	KindWatchStart
	// KindWatchEvent is one event, in delivery order: Value, Path, EventType, Revision, Completed,
	// and for lock events Session, Sequencer and FlagShared.
	KindWatchEvent
	// KindWatchEnd closes a watch: Value, Revision (the last cursor, or 0), Completed, and Code if
	// an error ended it.
	KindWatchEnd

	// KindWorkerCrash says that the drill crashed Worker at Completed.
	KindWorkerCrash
	// KindWorkerPause says that the drill paused or cut off Worker from Sent to Completed. Merely
	// closing a worker's connections is not a pause: its sessions stay healthy. Path is "pause", "disconnect" or empty.
	KindWorkerPause
	// KindReconnect says that Value connections (0 means 1) were replaced: Completed.
	KindReconnect
	// KindAudit says that, after all writers stopped, every existing file of the drill was recorded
	// as a KindGet with FlagAudit: Sent, Completed, Revision (of the last page). If Value is above 1, that many
	// processes share the audit, and each writes this record.
	KindAudit

	// KindPublication says that publication number Value of the directory Path was due at Completed.
	KindPublication
	// KindMirrorUpdate says that a mirror of Path first reflected publication Value at Completed or, with
	// OutcomeFailed, that it exposed a mixed or an earlier state.
	KindMirrorUpdate

	// KindGroupJoin says that Worker began to join the shard group Path at Completed.
	KindGroupJoin
	// KindShardCount says that the group Path changed to Value shards between Sent and Completed. The
	// first record of a group follows its set-up, and one with Value 0 precedes the exit of its workers.
	KindShardCount
	// KindShardOwned is one call of a shard handler, and has the fields and the meaning of KindLockValid.
	// LockPath is the group, and Value the shard's index.
	KindShardOwned
	// KindShardsBroken says that the shards below Value of the group Path fail on every worker from Completed on.
	KindShardsBroken

	// KindMemberSelected says that Worker sends its new requests to Replica from Completed on.
	KindMemberSelected

	kindLimit
)

var kindNames = [kindLimit]string{
	"", "measurement", "put", "delete", "get", "acquire", "wait_lock", "release", "cancel_acquire",
	"check_sequencer", "get_lock", "create_session", "renew_session", "close_session", "lock_valid",
	"session_jeopardy", "session_expired", "watch_start", "watch_event", "watch_end", "worker_crash",
	"worker_pause", "reconnect", "audit", "publication", "mirror_update", "group_join", "shard_count",
	"shard_owned", "shards_broken", "member_selected",
}

func (k Kind) String() string {
	if k == 0 || k >= kindLimit {
		return fmt.Sprintf("kind_%d", uint8(k))
	}
	return kindNames[k]
}

// IsCall reports whether the record is a request to the cell with its result.
func (k Kind) IsCall() bool { return k >= KindPut && k <= KindCloseSession }

// IsMutation reports whether the record is a call that the cell answers from its log.
func (k Kind) IsMutation() bool {
	return k.IsCall() && k != KindGet && k != KindWaitLock && k != KindCheckSequencer && k != KindGetLock
}

// Class selects the latency figures that a record counts toward.
type Class uint8

// A record with ClassNone is checked, but is not counted as an operation.
const (
	ClassNone Class = iota
	ClassRead
	ClassWrite
	ClassLock
	ClassLimit
)

func (c Class) String() string { return [ClassLimit]string{"none", "read", "write", "lock"}[c] }

// Outcome says how a timed operation ended for the application.
type Outcome uint8

// A rejection that the task expects, such as NOT_FOUND or LOCK_HELD, is OutcomeCompleted.
const (
	OutcomeCompleted Outcome = iota
	OutcomeFailed
	OutcomeUnfinished
	outcomeLimit
)

// Flags holds the boolean fields of a Record.
type Flags uint16

// The flags.
const (
	// FlagDiscarded marks a reply that the library did not return, such as the slower hedge reply.
	FlagDiscarded Flags = 1 << iota
	// FlagContinuation marks every record of a reply except the first.
	FlagContinuation
	// FlagAmbiguous marks a rejected transaction whose error may concern another path or condition.
	FlagAmbiguous
	// FlagDeduplicated is wire.Response.Deduplicated.
	FlagDeduplicated
	FlagShared
	FlagLockDelay
	FlagRecursive
	FlagLockWatch
	// FlagAudit marks a read of the final audit.
	FlagAudit
	// FlagCounter marks a put whose Value must be that of the previous version plus 1.
	FlagCounter
	// FlagRemovalDeferred is wire.Response.RemovalDeferred.
	FlagRemovalDeferred
)

// Has reports whether any bit of flags is set.
func (f Flags) Has(flags Flags) bool { return f&flags != 0 }

// Record is one call, reply or observation of a worker. Every mutation that may have been sent needs
// one record without FlagDiscarded, even if its worker crashed or the run ended first.
type Record struct {
	Kind  Kind
	Flags Flags
	// Worker is unique in the run. The replacement of a crashed worker has a new number.
	Worker uint64

	// Class, Outcome and Intended make a record of any kind a timed operation.
	Class   Class
	Outcome Outcome
	// Times are readings of clock.Now on the worker's machine. Sent is read before the first copy of
	// a request is sent, and Completed after the reply arrived or the caller gave up.
	Intended, Sent, Completed time.Duration
	// Breakdown is nil unless the operation is among the sample whose latency was split.
	Breakdown *Breakdown

	// Code is 0 for success. A call without an answer has OUTCOME_UNKNOWN, or UNAVAILABLE if the
	// library reported that no copy was executed.
	Code wire.Code
	// Revision is wire.Response.Revision. File and lock calls need it, on rejections too.
	Revision uint64
	// RequestID is equal in all replies to one mutation and unique in the run. 0 means unknown.
	RequestID uint64
	// Replica is the name of the replica that answered or that the call was pinned to, if known.
	Replica string

	Path      string
	LockPath  string
	Session   uint64
	Sequencer uint64

	// Checksum is the XXH64 of the content written or received. Unique contents make the check strict.
	Checksum          uint64
	Size              uint64
	CreateRevision    uint64
	ModifyRevision    uint64
	Condition         wire.Condition_Kind // on Path: MODIFY_REVISION, ABSENT, EXISTS or 0
	ConditionRevision uint64

	EventType wire.Event_Type
	Value     uint64
}
