package lockcelldriver

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// lastWatchID makes watch IDs unique in the process, and so in its history file.
var lastWatchID atomic.Uint64

// recorder writes the records of one client.
type recorder struct {
	history  *history.Writer
	workerID uint64
	flags    history.Flags
}

func newRecorder(config *workload.ClientConfig) recorder {
	return recorder{history: config.History, workerID: config.WorkerID, flags: config.RecordFlags}
}

func (r *recorder) recordCall(base history.Record, request *wire.Request, response *wire.Response) {
	base.Worker = r.workerID
	base.Flags |= r.flags
	if base.Value != 0 {
		base.Flags |= history.FlagCounter
	}
	r.history.WriteCall(base, request, response)
}

// recordEvent sets record.Completed to the current time if it is 0.
func (r *recorder) recordEvent(record history.Record) {
	record.Worker = r.workerID
	if record.Completed == 0 {
		record.Completed = clock.Now()
	}
	r.history.Write(&record)
}

func (r *recorder) recordWatchStart(path string, cursor uint64) (watchID uint64) {
	watchID = lastWatchID.Add(1)
	r.recordEvent(history.Record{Kind: history.KindWatchStart, Value: watchID, Path: path, Revision: cursor})
	return watchID
}

func (r *recorder) recordWatchEvent(watchID uint64, path string, eventType wire.Event_Type, revision uint64) {
	r.recordEvent(history.Record{Kind: history.KindWatchEvent, Value: watchID, Path: path, EventType: eventType, Revision: revision})
}

func (r *recorder) recordWatchEnd(watchID, cursor uint64, code wire.Code) {
	r.recordEvent(history.Record{Kind: history.KindWatchEnd, Value: watchID, Revision: cursor, Code: code})
}

// grant identifies one grant of a lock.
type grant struct {
	path      string
	sequencer uint64
}

// validityRecorder records the intervals in which the client reports the locks of one session as valid.
type validityRecorder struct {
	recorder  *recorder
	sessionID uint64

	mutex sync.Mutex
	// validSince holds the start of the current interval of each grant, or 0 while there is none.
	validSince  map[grant]time.Duration
	isSuspended bool
}

func newValidityRecorder(r *recorder, sessionID uint64) *validityRecorder {
	return &validityRecorder{recorder: r, sessionID: sessionID, validSince: make(map[grant]time.Duration)}
}

func (v *validityRecorder) addGrant(g grant) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.validSince[g] = 0
	if !v.isSuspended {
		v.validSince[g] = clock.Now()
	}
}

// removeGrant ends the interval of g at validUntil.
func (v *validityRecorder) removeGrant(g grant, validUntil time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.recordIntervalLocked(g, validUntil)
	delete(v.validSince, g)
}

// suspendGrants ends every interval at validUntil.
func (v *validityRecorder) suspendGrants(validUntil time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isSuspended = true
	for g := range v.validSince {
		v.recordIntervalLocked(g, validUntil)
		v.validSince[g] = 0
	}
}

// resumeGrants starts a new interval for every grant after suspendGrants.
func (v *validityRecorder) resumeGrants(validSince time.Duration) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.isSuspended {
		return
	}
	v.isSuspended = false
	for g := range v.validSince {
		v.validSince[g] = validSince
	}
}

func (v *validityRecorder) recordIntervalLocked(g grant, validUntil time.Duration) {
	if validSince := v.validSince[g]; validSince != 0 && validSince < validUntil {
		v.recorder.recordEvent(history.Record{
			Kind: history.KindLockValid, Path: g.path, Session: v.sessionID, Sequencer: g.sequencer,
			Sent: validSince, Completed: validUntil,
		})
	}
}
