package checker

import (
	"testing"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

type violationCase struct {
	name          string
	steps         []step
	editRun       func(*history.Run)
	expectedSteps []int
}

func runViolationCases(t *testing.T, promise Promise, cases []violationCase) {
	t.Helper()
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) { requireViolation(t, checkSteps(t, c.steps, c.editRun), promise, c.expectedSteps) })
	}
}

func TestReportsLostWrites(t *testing.T) {
	runViolationCases(t, Durability, []violationCase{
		{"audit lacks a file", []step{newPut(10, 1, 0xa), newStep(history.KindAudit, 20, 5)}, nil, []int{0, 1}},
		{"audit finds an old version", []step{
			newPut(10, 1, 0xa), newPut(20, 2, 0xb), newGet(30, 5, 1, 0xa).withFlags(history.FlagAudit),
		}, nil, []int{0, 1, 2}},
		{"audit finds a deleted file", []step{
			newPut(10, 1, 0xa), newDelete(20, 2), newGet(30, 5, 1, 0xa).withFlags(history.FlagAudit),
		}, nil, []int{0, 1, 2}},
		{"revision moves backward", []step{newPut(10, 7, 0xa), newPut(20, 6, 0xb).withPath("/other")}, nil, []int{0, 1}},
		{"concurrent writes share a revision", []step{newPut(10, 7, 0xa), newPut(10, 7, 0xb).withPath("/other")}, nil, []int{0, 1}},
		{"file is created twice", []step{
			newPut(10, 1, 0xa), newPut(20, 2, 0xb).withCondition(wire.Condition_ABSENT, 0),
		}, nil, []int{0, 1}},
		{"replaced revision is swapped despite a write of unknown outcome", []step{
			newPut(5, 0, 0xd).withUnknownOutcome(), newPut(10, 1, 0xa), newPut(20, 2, 0xb),
			newPut(30, 9, 0xc).withCondition(wire.Condition_MODIFY_REVISION, 1),
		}, nil, []int{2, 3}},
		{"closed session acquires", []step{
			newStep(history.KindCloseSession, 10, 1).withSession(1), newAcquire(20, 2, 1, 50),
		}, nil, []int{0, 1}},
	})
}

func TestReportsRepeatedEffects(t *testing.T) {
	runViolationCases(t, AtMostOnce, []violationCase{
		{"replies have different revisions", []step{
			newPut(10, 1, 0xa).withRequestID(7), newPut(10, 2, 0xa).withRequestID(7).withFlags(history.FlagDiscarded),
		}, nil, []int{0, 1}},
		{"resend reverts a later write", []step{newPut(10, 1, 0xa), newPut(20, 2, 0xb), newGet(30, 3, 3, 0xa)}, nil, []int{0, 2}},
		{"first execution is read before the retry", []step{newPut(10, 5, 0xa).withEnd(40), newGet(20, 2, 2, 0xa)}, nil, []int{0, 1}},
		{"write of unknown outcome takes effect twice", []step{
			newPut(10, 0, 0xa).withUnknownOutcome(), newGet(20, 1, 1, 0xa), newGet(30, 2, 2, 0xa),
		}, nil, []int{0, 2}},
		{"retried create fails on its own file", []step{
			newPut(10, 1, 0xa).withCondition(wire.Condition_ABSENT, 0).withCode(wire.Code_REVISION_MISMATCH),
		}, nil, []int{0}},
		{"retried acquire finds its own grant", []step{newAcquire(10, 1, 1, 50).withCode(wire.Code_ALREADY_HELD)}, nil, []int{0}},
		{"hedged copy commits after not executed", []step{
			newPut(10, 0, 0xa).withRequestID(7).withCode(wire.Code_UNAVAILABLE),
			newPut(10, 1, 0xa).withRequestID(7).withFlags(history.FlagDiscarded),
		}, nil, []int{0, 1}},
		{"write that was not executed is read", []step{newPut(10, 0, 0xa).withCode(wire.Code_OVERLOADED), newGet(20, 1, 1, 0xa)}, nil, []int{0, 1}},
	})
}

func TestReportsStaleReads(t *testing.T) {
	wrongCreation := newGet(30, 2, 2, 0xb)
	wrongCreation.CreateRevision = 2
	runViolationCases(t, Linearizability, []violationCase{
		{"old revision", []step{newPut(10, 1, 0xa), newPut(20, 2, 0xb), newGet(30, 1, 1, 0xa)}, nil, []int{1, 2}},
		{"old version at a new revision", []step{newPut(10, 1, 0xa), newPut(20, 2, 0xb), newGet(30, 2, 1, 0xa)}, nil, []int{0, 1, 2}},
		{"second read goes back during a write", []step{
			newPut(10, 1, 0xa), newPut(20, 2, 0xb).withEnd(90), newGet(30, 2, 2, 0xb), newGet(40, 1, 1, 0xa),
		}, nil, []int{2, 3}},
		{"existing file is absent", []step{newPut(10, 1, 0xa), newMiss(20, 3)}, nil, []int{0, 1}},
		{"wrong content", []step{newPut(10, 1, 0xa), newGet(20, 1, 1, 0xb)}, nil, []int{0, 1}},
		{"wrong create revision", []step{newPut(10, 1, 0xa), newPut(20, 2, 0xb), wrongCreation}, nil, []int{1, 2}},
		{"one unknown delete cannot explain two absences", []step{
			newDelete(5, 0).withUnknownOutcome(), newPut(10, 1, 0xa), newMiss(20, 2), newPut(30, 3, 0xb), newMiss(40, 4),
		}, nil, []int{3, 4}},
		{"unknown delete was sent too late", []step{newPut(10, 1, 0xa), newMiss(20, 2), newDelete(30, 0).withUnknownOutcome()}, nil, []int{0, 1}},
		{"ephemeral file of a live session is absent", []step{newPut(10, 1, 0xa).withSession(1), newMiss(20, 2)}, nil, []int{0, 1}},
		{"ephemeral file outlives its session", []step{
			newPut(10, 1, 0xa).withSession(1), newStep(history.KindCloseSession, 20, 2).withSession(1), newGet(30, 2, 1, 0xa),
		}, nil, []int{0, 1, 2}},
	})
}

func TestReportsBrokenMutualExclusion(t *testing.T) {
	const stale = wire.Code_STALE_SEQUENCER
	first := newAcquire(10, 1, 1, 50)
	runViolationCases(t, MutualExclusion, []violationCase{
		{"two holders", []step{first, newAcquire(20, 2, 2, 51)}, nil, []int{0, 1}},
		{"shared beside exclusive", []step{first, newAcquire(20, 2, 2, 51).withFlags(history.FlagShared)}, nil, []int{0, 1}},
		{"exclusive beside shared", []step{first.withFlags(history.FlagShared), newAcquire(20, 2, 2, 51)}, nil, []int{0, 1}},
		{"sequencer is reused", []step{first, newRelease(20, 2, 1, 50), newAcquire(30, 3, 1, 50)}, nil, []int{0, 2}},
		{"sequencer is reused on another lock", []step{first, newAcquire(20, 2, 1, 50).withPath("/other")}, nil, []int{0, 1}},
		{"sequencer decreases across locks", []step{first, newAcquire(20, 2, 1, 49).withPath("/other")}, nil, []int{0, 1}},
		{"fenced write after the next grant", []step{
			first, newAcquire(13000, 3, 2, 51), newPut(14000, 4, 0xa).withFence(50),
		}, nil, []int{1, 2}},
		{"fenced write of unknown outcome after the release", []step{
			first, newPut(15, 0, 0xa).withFence(50).withUnknownOutcome(), newRelease(20, 2, 1, 50), newGet(30, 3, 3, 0xa),
		}, nil, []int{0, 1, 2}},
		{"released sequencer passes a check", []step{first, newRelease(20, 2, 1, 50), newSequencerCheck(30, 2, 50)}, nil, []int{0, 1, 2}},
		{"stale sequencer becomes current again", []step{
			first, newSequencerCheck(13000, 1, 50).withCode(stale), newSequencerCheck(13010, 1, 50),
		}, nil, []int{0, 1, 2}},
		{"validity intervals overlap", []step{newValidity(10, 13000, 1, 50), newValidity(12500, 14000, 2, 51)}, nil, []int{0, 1}},
		{"grant is valid again after its successor", []step{newValidity(20000, 21000, 1, 50), newValidity(16000, 17000, 2, 51)}, nil, []int{0, 1}},
		{"grant is valid after a rejection", []step{
			first, newValidity(11, 14000, 1, 50), newSequencerCheck(13000, 2, 50).withCode(stale),
		}, nil, []int{1, 2}},
		{"increment is lost", []step{
			newPut(10, 1, 0xa).withFlags(history.FlagCounter).withValue(4), newPut(20, 2, 0xb).withFlags(history.FlagCounter).withValue(4),
		}, nil, []int{0, 1}},
		{"waiter is overtaken", []step{
			first, newAcquire(20, 2, 2, 0), newAcquire(30, 3, 3, 0), newRelease(40, 4, 1, 50), newWait(50, 4, 3, 51),
		}, nil, []int{1, 2, 4}},
		{"cancelled waiter is granted", []step{
			first, newAcquire(20, 2, 2, 0).withRequestID(7), newLockStep(history.KindCancelAcquire, 30, 3, 2, 0).withValue(7),
			newRelease(40, 4, 1, 50), newLockStep(history.KindGetLock, 50, 4, 2, 51),
		}, nil, []int{0, 3, 4}},
		{"free lock is refused", []step{
			first, newRelease(20, 2, 1, 50), newAcquire(30, 2, 2, 0).withCode(wire.Code_LOCK_HELD),
		}, nil, []int{0, 1, 2}},
	})
}

func TestReportsWrongExpiryTimes(t *testing.T) {
	holder, standby := newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0)
	renewal, crash := newSessionStep(history.KindRenewSession, 4000, 1), newSessionStep(history.KindWorkerCrash, 5000, 1)
	runViolationCases(t, LeaseExpiry, []violationCase{
		{"takeover before the lease ends", []step{holder, standby, renewal, crash, newWait(30, 3, 2, 51).withEnd(15990)}, nil, []int{0, 2, 4}},
		{"session ends before its lease", []step{
			renewal, newSessionStep(history.KindRenewSession, 8000, 1).withCode(wire.Code_SESSION_EXPIRED),
		}, nil, []int{0, 1}},
		{"late takeover by a resent wait", []step{holder, standby, renewal, crash, newWait(29000, 3, 2, 51).withEnd(30000)}, nil, []int{0, 1, 3, 4}},
		{"no takeover", []step{holder, standby, renewal, crash, newWait(30, 0, 2, 0).withUnknownOutcome().withEnd(30000)}, nil, []int{0, 1, 3, 4}},
		{"standby gives up", []step{holder, standby, crash, newLockStep(history.KindCancelAcquire, 30000, 3, 2, 0)}, nil, []int{0, 1, 2, 3}},
		{"lock stays held", []step{holder, crash, newAcquire(30000, 1, 2, 0).withCode(wire.Code_LOCK_HELD)}, nil, []int{0, 1, 2}},
		{"outage extends the lease only once", []step{
			holder, crash, newAcquire(50000, 1, 2, 0).withCode(wire.Code_LOCK_HELD),
		}, removeMajority(6000, 9000), []int{0, 1, 2}},
	})
}

func TestReportsLostSessions(t *testing.T) {
	jeopardy, expiry := newSessionStep(history.KindSessionJeopardy, 12000, 1), newSessionStep(history.KindSessionExpired, 32000, 1)
	slowRenewal := newSessionStep(history.KindRenewSession, 4000, 1).withEnd(31000).withUnknownOutcome()
	runViolationCases(t, SessionSurvival, []violationCase{
		{"expiry", []step{expiry}, nil, []int{0}},
		{"expiry in an outage shorter than the grace period", []step{expiry}, removeMajority(1000, 31000), []int{0}},
		{"expiry long after a pause", []step{
			newSessionStep(history.KindWorkerPause, 10, 1).withEnd(500), newSessionStep(history.KindRenewSession, 4000, 1), expiry,
		}, nil, []int{1, 2}},
		{"jeopardy", []step{jeopardy}, nil, []int{0}},
		{"jeopardy after a short outage", []step{jeopardy}, removeMajority(5000, 6000), []int{0}},
		{"jeopardy in a stall that the script did not cause", []step{jeopardy, slowRenewal}, nil, []int{0}},
		{"jeopardy on an external cell without a stall", []step{jeopardy}, useExternalCell, []int{0}},
		{"jeopardy after a short stall of an external cell", []step{jeopardy, newPut(5000, 1, 0xa).withEnd(8000)}, useExternalCell, []int{0}},
		{"jeopardy while an external cell renews other sessions", []step{
			jeopardy, slowRenewal, newSessionStep(history.KindRenewSession, 7000, 2), newSessionStep(history.KindRenewSession, 10000, 3),
		}, useExternalCell, []int{0}},
		{"expiry after an external cell stalled for less than the grace period", []step{expiry, slowRenewal}, useExternalCell, []int{0}},
		{"lock is lost", []step{newAcquire(10, 1, 1, 50), newRelease(20, 2, 1, 50).withCode(wire.Code_STALE_SEQUENCER)}, nil, []int{0, 1}},
		{"waiter is lost", []step{
			newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newWait(30, 3, 2, 0).withCode(wire.Code_CANCELLED),
		}, nil, []int{1, 2}},
	})
}

func TestReportsAnswersWithoutMajority(t *testing.T) {
	splitCell := func(run *history.Run) {
		removeMajority(1000, 9000)(run)
		run.Faults = run.Faults[1:]
		run.Faults[0].Kind, run.Faults[0].Replicas = history.FaultPartition, []string{"a", "b"}
	}
	runViolationCases(t, Majority, []violationCase{
		{"write", []step{newPut(1100, 1, 0xa)}, removeMajority(1000, 9000), []int{0}},
		{"read", []step{newPut(10, 1, 0xa), newGet(3000, 1, 1, 0xa)}, removeMajority(1000, 9000), []int{1}},
		{"renewal in a split cell", []step{newSessionStep(history.KindRenewSession, 4000, 1)}, splitCell, []int{0}},
	})
}

func TestReportsIncompleteRecovery(t *testing.T) {
	restartReplica := func(run *history.Run) {
		run.Restarts = []history.Restart{{Replica: "c", Disk: "old", Start: getInstantAtMs(100), Ready: getInstantAtMs(200), ReadyRevision: 4}}
	}
	runViolationCases(t, Recovery, []violationCase{
		{"ready while behind", []step{newPut(10, 5, 0xa)}, restartReplica, []int{0}},
		{"answer while behind", []step{newPut(10, 2, 0xa), newMiss(150, 1).withReplica("c")}, restartReplica, []int{0, 1}},
		{"final states differ", nil, func(run *history.Run) { run.FinalStates[1].Checksum = 1 }, nil},
	})
}

func TestReportsWrongWatchEvents(t *testing.T) {
	start, first, second := newWatchStart(1, 1), newPut(10, 2, 0xa), newPut(20, 3, 0xb)
	created, modified := newEvent(30, 2, wire.Event_FILE_CREATED), newEvent(30, 3, wire.Event_FILE_MODIFIED)
	runViolationCases(t, WatchDelivery, []violationCase{
		{"omitted", []step{start, first, second, modified}, nil, []int{0, 1}},
		{"omitted before the last cursor", []step{start, first, newStep(history.KindWatchEnd, 40, 2)}, nil, []int{0, 1, 2}},
		{"omitted by one of two watches", []step{start, start.withPath("/").withValue(1), first, second, created, modified, modified.withValue(1)}, nil, []int{1, 2}},
		{"omitted lock event", []step{
			start.withFlags(history.FlagLockWatch), newAcquire(10, 2, 1, 50), newStep(history.KindWatchEnd, 40, 2),
		}, nil, []int{0, 1, 2}},
		{"watch stalls silently", []step{start, first, newStep(history.KindWatchEnd, 20000, 1)}, nil, []int{0, 1, 2}},
		{"out of order", []step{start, first, second, modified, created}, nil, []int{0, 3, 4}},
		{"duplicate", []step{start, first, created, created}, nil, []int{0, 2, 3}},
		{"invented", []step{start, first, created, modified}, nil, []int{1, 3}},
		{"wrong type", []step{start, first, newEvent(30, 2, wire.Event_FILE_MODIFIED)}, nil, []int{1, 2}},
		{"outside the subtree", []step{start, first.withPath("/dd"), created.withPath("/dd")}, nil, []int{0, 2}},
	})
}
