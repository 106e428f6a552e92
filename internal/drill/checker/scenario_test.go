package checker

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	runStart = time.Hour
	filePath = "/d/file"
	lockPath = "/d/lock"
)

func getInstantAtMs(milliseconds int) time.Duration {
	return runStart + time.Duration(milliseconds)*time.Millisecond
}

// step builds one record of a scenario. Unless changed, it lasts 1 ms. Session n belongs to worker n.
type step history.Record

func newStep(kind history.Kind, sentMs int, revision uint64) step {
	return step{Kind: kind, Sent: getInstantAtMs(sentMs), Completed: getInstantAtMs(sentMs + 1), Revision: revision}
}

func newPut(sentMs int, revision, checksum uint64) step {
	s := newStep(history.KindPut, sentMs, revision).withPath(filePath)
	s.Checksum = checksum
	return s
}

func newDelete(sentMs int, revision uint64) step {
	return newStep(history.KindDelete, sentMs, revision).withPath(filePath)
}

func newGet(sentMs int, revision, modifyRevision, checksum uint64) step {
	s := newStep(history.KindGet, sentMs, revision).withPath(filePath)
	s.ModifyRevision, s.Checksum = modifyRevision, checksum
	return s
}

func newMiss(sentMs int, revision uint64) step {
	return newGet(sentMs, revision, 0, 0).withCode(wire.Code_NOT_FOUND)
}

func newLockStep(kind history.Kind, sentMs int, revision, session, sequencer uint64) step {
	s := newStep(kind, sentMs, revision).withPath(lockPath).withSession(session)
	s.Sequencer = sequencer
	return s
}

func newAcquire(sentMs int, revision, session, sequencer uint64) step {
	return newLockStep(history.KindAcquire, sentMs, revision, session, sequencer)
}

func newWait(sentMs int, revision, session, sequencer uint64) step {
	return newLockStep(history.KindWaitLock, sentMs, revision, session, sequencer)
}

func newRelease(sentMs int, revision, session, sequencer uint64) step {
	return newLockStep(history.KindRelease, sentMs, revision, session, sequencer)
}

func newSequencerCheck(sentMs int, revision, sequencer uint64) step {
	return newLockStep(history.KindCheckSequencer, sentMs, revision, 0, sequencer)
}

func newValidity(startMs, endMs int, session, sequencer uint64) step {
	return newLockStep(history.KindLockValid, startMs, 0, session, sequencer).withEnd(endMs)
}

func newSessionStep(kind history.Kind, sentMs int, session uint64) step {
	return newStep(kind, sentMs, 0).withSession(session)
}

func newWatchStart(sentMs int, revision uint64) step {
	return newStep(history.KindWatchStart, sentMs, revision).withPath("/d").withFlags(history.FlagRecursive)
}

func newEvent(sentMs int, revision uint64, eventType wire.Event_Type) step {
	s := newStep(history.KindWatchEvent, sentMs, revision).withPath(filePath)
	s.EventType = eventType
	return s
}

func (s step) withPath(path string) step          { s.Path = path; return s }
func (s step) withCode(code wire.Code) step       { s.Code = code; return s }
func (s step) withUnknownOutcome() step           { return s.withCode(wire.Code_OUTCOME_UNKNOWN) }
func (s step) withEnd(completedMs int) step       { s.Completed = getInstantAtMs(completedMs); return s }
func (s step) withFlags(flags history.Flags) step { s.Flags |= flags; return s }
func (s step) withRequestID(id uint64) step       { s.RequestID = id; return s }
func (s step) withValue(value uint64) step        { s.Value = value; return s }
func (s step) withReplica(name string) step       { s.Replica = name; return s }
func (s step) withSession(id uint64) step         { s.Session, s.Worker = id, id; return s }
func (s step) withFence(sequencer uint64) step {
	s.LockPath, s.Sequencer = lockPath, sequencer
	return s
}

func (s step) withCondition(kind wire.Condition_Kind, revision uint64) step {
	s.Condition, s.ConditionRevision = kind, revision
	return s
}

func newRun() *history.Run {
	return &history.Run{
		Start: runStart, End: runStart + time.Hour, Replicas: []string{"a", "b", "c", "d", "e"},
		FinalStates: []history.ReplicaState{{Replica: "a", AppliedIndex: 9}, {Replica: "b", AppliedIndex: 9}},
	}
}

func writeSteps(t testing.TB, directory string, run *history.Run, steps []step) {
	t.Helper()
	name := fmt.Sprintf("%d.history", len(run.Files))
	writer, err := history.Create(filepath.Join(directory, name))
	require.NoError(t, err)
	for _, s := range steps {
		writer.Write((*history.Record)(&s))
	}
	require.NoError(t, writer.Close())
	run.Files = append(run.Files, history.File{Path: name})
}

// checkSteps checks steps as the first file of a run. A second file creates sessions 1 to 3 at time 0
// and has an audit that precedes all writes.
func checkSteps(t *testing.T, steps []step, editRun func(*history.Run)) *Result {
	t.Helper()
	directory, run := t.TempDir(), newRun()
	writeSteps(t, directory, run, steps)
	setup := []step{newStep(history.KindAudit, 0, 0)}
	for session := range uint64(3) {
		setup = append(setup, newSessionStep(history.KindCreateSession, 0, session+1).withValue(12000))
	}
	writeSteps(t, directory, run, setup)
	if editRun != nil {
		editRun(run)
	}
	result, err := Check(t.Context(), directory, run, Options{})
	require.NoError(t, err)
	return result
}

func isFromPorcupine(violation Violation) bool {
	return strings.HasPrefix(violation.Message, "Porcupine")
}

// requireViolation requires a model to report promise, citing exactly expectedSteps of the first file.
func requireViolation(t *testing.T, result *Result, promise Promise, expectedSteps []int) {
	t.Helper()
	for _, violation := range result.Violations {
		var actualSteps []int
		for _, operation := range violation.Operations {
			if operation.File == "0.history" {
				actualSteps = append(actualSteps, operation.RecordIndex)
			}
		}
		slices.Sort(actualSteps)
		if violation.Promise == promise && slices.Equal(actualSteps, expectedSteps) && !isFromPorcupine(violation) {
			return
		}
	}
	require.Failf(t, "violation is missing", "expected %s citing steps %v, actual %+v", promise, expectedSteps, result.Violations)
}

func useExternalCell(run *history.Run) { run.ExternalCell = true }

// removeMajority kills three of the five replicas from startMs to endMs.
func removeMajority(startMs, endMs int) func(*history.Run) {
	return func(run *history.Run) {
		for _, replica := range run.Replicas[:3] {
			run.Faults = append(run.Faults, history.Fault{
				Kind: history.FaultKill, Replicas: []string{replica},
				Start: getInstantAtMs(startMs), Injected: getInstantAtMs(startMs), Repaired: getInstantAtMs(endMs),
			})
		}
	}
}
