package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// requireBoundedEntry applies entry, and checks the number and the size of its events.
func (h *harness) requireBoundedEntry(entry *logwire.Entry) Output {
	output := h.applyLogEntries(entry)
	require.Less(h.t, output.Events.GetCount(), 1600)
	require.Less(h.t, (&wire.WatchBatch{Events: output.Events.NewMessages()}).SizeVT(), 256<<10)
	return output
}

func TestLargeSessionEndsAtOnceAndIsRemovedInSteps(t *testing.T) {
	const recordCount = 1000
	for _, directory := range []string{"/short", "/" + strings.Repeat("p", wire.MaxPathBytes-10)} {
		h := newHarness(t, 0)
		id, standbyID, lastPath := h.openLargeSession(directory, recordCount, 0), h.openSession(""),
			fmt.Sprint(directory, "/", recordCount-1)
		held := h.requireSuccess(newRequest(&wire.Acquire{Path: "/awaited", SessionId: standbyID})).GetAcquire()
		h.requireSuccess(newRequest(&wire.Acquire{Path: "/awaited", SessionId: id, Wait: true}),
			newRequest(&wire.Acquire{Path: directory + "/0", SessionId: standbyID, Wait: true}))
		h.events = nil

		closeEntry := newLogEntry(nil, newRequest(&wire.CloseSession{SessionId: id}))
		results := h.requireBoundedEntry(closeEntry).Results
		require.Equal(t, wire.Code_STALE_SEQUENCER,
			h.Read(newRequest(&wire.CheckSequencer{Path: lastPath, Sequencer: recordCount}), nil).Error.GetCode())
		h.requireSuccess(newPutRequest(lastPath, nil),
			newRequest(&wire.Release{Path: "/awaited", SessionId: standbyID, Sequencer: held.Sequencer}))
		for entry := closeEntry; h.Position().HasDueWork; entry = new(logwire.Entry) {
			require.Empty(t, results)
			results = h.requireBoundedEntry(entry).Results
		}
		require.Len(t, results, 2)
		require.True(t, results[0].Response.RemovalDeferred)
		require.Equal(t, wire.Code_SESSION_EXPIRED, results[1].Response.Error.GetCode())

		firstRelease := slices.IndexFunc(h.events,
			func(event *wire.Event) bool { return event.Type == wire.Event_LOCK_RELEASED && event.SessionId == id })
		for index, event := range h.events {
			require.False(t, event.Type == wire.Event_FILE_DELETED && index > firstRelease, "%v follows a release",
				event)
			require.False(t, event.Type == wire.Event_LOCK_ACQUIRED && event.SessionId == id, "%v follows the close",
				event)
		}
		require.Nil(t, h.Read(newRequest(&wire.GetFile{Path: lastPath}), nil).Error,
			"the overwritten file is permanent")
		require.NotZero(t, h.Read(newRequest(&wire.WaitLock{Path: directory + "/0", SessionId: standbyID}),
			nil).GetAcquire().GetSequencer())
		usage := h.Usage()
		require.Equal(t, []uint64{1, 1, 1}, []uint64{usage.FileCount, usage.SessionCount, usage.LockClaimCount})
		require.Zero(t, h.countKeys(
			codec.KindSessionResult)+h.countKeys(codec.KindEphemeralFile)+h.countKeys(codec.KindEndedSession))
	}
}

func TestSmallerSessionsDoNotWaitForTheRemovalOfLargerOnes(t *testing.T) {
	h := newHarness(t, 0)
	h.openLargeSession("/large", 5000, 0)
	h.advanceClock(time.Second)
	h.openLargeSession("/medium", 500, 0)
	h.openLargeSession("/small", 3, 0)
	h.requireBoundedEntry(&logwire.Entry{ClockAdvanceNs: int64(wire.DefaultSessionLease - time.Second)})
	for range 5 {
		h.reopen()
		h.requireBoundedEntry(&logwire.Entry{ClockAdvanceNs: int64(time.Second)})
	}
	require.EqualValues(t, 1, h.Usage().SessionCount)
	require.EqualValues(t, 5000, h.Usage().LockClaimCount)
}

func TestManyClosesInOneEntryShareItsBudget(t *testing.T) {
	h := newHarness(t, 0)
	var closes []*wire.Request
	for index := range 100 {
		closes = append(closes,
			newRequest(&wire.CloseSession{SessionId: h.openLargeSession(fmt.Sprint("/", index), 20, 0)}))
	}
	revision := h.Position().Revision
	results := h.requireBoundedEntry(newLogEntry(nil, closes...)).Results
	for h.Position().HasDueWork {
		results = append(results, h.requireBoundedEntry(new(logwire.Entry)).Results...)
	}
	require.Len(t, results, len(closes))
	require.EqualValues(t, len(closes), h.Position().Revision-revision, "a small session is removed at one revision")
}

func TestLongQueueIsGrantedInStepsAndInOrder(t *testing.T) {
	const waiterCount = 3000
	h := newHarness(t, 0)
	holderID := h.openSession("")
	h.requireSuccess(newRequest(&wire.Acquire{Path: "/l", SessionId: holderID}))
	h.queueSharedWaiters("/l", waiterCount)
	h.events = nil
	output := h.requireBoundedEntry(newLogEntry(nil,
		newRequest(&wire.Release{Path: "/l", SessionId: holderID, Sequencer: 1}),
		newRequest(&wire.Acquire{Path: "/l", SessionId: holderID, Mode: wire.LockMode_SHARED})))
	require.Equal(t, wire.Code_LOCK_HELD, output.Results[1].Response.Error.GetCode())
	for h.reopen(); h.Position().HasDueWork; {
		h.requireBoundedEntry(new(logwire.Entry))
	}
	require.Len(t, h.events, 1+waiterCount)
	for _, event := range h.events {
		require.Equal(t, event.SessionId, event.Sequencer)
	}
}

func TestLockIsFreeOnceTheWaitersOfItsNextStepHaveLeft(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.MaxWorkPerStep = 1
	holderID, firstID, secondID := h.openSession(""), h.openSession("first"), h.openSession("second")
	newSharedAcquire := func(sessionID uint64, waits bool) *wire.Request {
		return newRequest(&wire.Acquire{Path: "/l", SessionId: sessionID, Mode: wire.LockMode_SHARED, Wait: waits})
	}
	h.requireSuccess(newRequest(&wire.Acquire{Path: "/l", SessionId: holderID}), newSharedAcquire(firstID, true),
		newSharedAcquire(secondID, true))
	responses := h.applyLogEntry(newLogEntry(nil,
		newRequest(&wire.Release{Path: "/l", SessionId: holderID, Sequencer: 1}),
		newRequest(&wire.CancelAcquire{Path: "/l", SessionId: secondID, KeepGrant: true}),
		newSharedAcquire(holderID, false)))
	require.Zero(t, responses[1].GetAcquire().GetSequencer(), "the second waiter was granted in the first step")
	require.Nil(t, responses[2].Error)
	require.EqualValues(t, 3, responses[2].GetAcquire().GetSequencer())
	require.NoError(t, h.VerifyRecords(ignoreRecord))
}

func TestMassExpiryTakesFewEntries(t *testing.T) {
	const sessionCount, minSessionsPerEntry = 4000, 200
	h := newHarness(t, 0)
	populateFleet(h, sessionCount)
	h.advanceClock(wire.DefaultSessionLease)
	require.Less(t, h.completeDueWork(), sessionCount/minSessionsPerEntry)
	require.Zero(t, h.Usage().LockClaimCount)
}

func TestRestoreCompletesARemoval(t *testing.T) {
	h := newHarness(t, 0)
	h.openLargeSession("/large", 2000, 0)
	h.advanceClock(wire.DefaultSessionLease)
	require.NoError(t, PrepareRestore(h.store))
	h.reopen()
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1 << 20}})
	require.False(t, h.Position().HasDueWork)
	require.Zero(t, h.Usage().FileCount+h.Usage().LockClaimCount+h.Usage().SessionCount)
	h.reopen()
}

func TestLongReplayLeavesItsEventsInTheHistory(t *testing.T) {
	const recordCount = 1000
	h := newHarness(t, 0)
	h.openLargeSession("/large", recordCount, 0)
	cursor := h.Position().Revision
	h.tx.Bounds.MaxOutputEventBytes = recordCount * txn.DecodedEventBytes
	output := h.applyLogEntries(slices.Repeat([]*logwire.Entry{{ClockAdvanceNs: int64(wire.DefaultSessionLease)}},
		10)...)
	require.True(t, output.OmitsEvents)
	require.Empty(t, output.Events)
	events, _, err := readEvents(h.Machine, cursor, 2*recordCount)
	require.NoError(t, err)
	require.Len(t, events, 2*recordCount)
}

func TestEntryWithoutASliceTakesOnlySmallSteps(t *testing.T) {
	h := newHarness(t, 0)
	h.openLargeSession("/small", 1, 1)
	h.openLargeSession("/large", 1000, 0)
	h.advanceClock(time.Second)
	h.queueSharedWaiters("/small/0", 1000)
	entry := newLogEntry(nil, newPutRequest("/f", nil))
	entry.DefersDueWork, entry.ClockAdvanceNs = true, int64(wire.DefaultSessionLease-time.Second)
	require.Len(t, h.applyLogEntries(entry).Events.NewMessages(), 3,
		"the write, and the file and the lock of the small session")
	entry.ClockAdvanceNs = int64(time.Millisecond)
	require.Len(t, h.applyLogEntries(entry).Events.NewMessages(), 1)
}

func TestCloseInAnEntryWithoutASliceRemovesOnlyASmallSession(t *testing.T) {
	h := newHarness(t, 0)
	entry := newLogEntry(nil, newRequest(&wire.CloseSession{SessionId: h.openLargeSession("/large", 200, 0)}),
		newRequest(&wire.CloseSession{SessionId: h.openLargeSession("/small", 1, 0)}))
	entry.DefersDueWork = true
	output := h.applyLogEntries(entry)
	require.Len(t, output.Results, 1)
	require.Len(t, output.Events.NewMessages(), 2, "the file and the lock of the small session")
	output = h.applyLogEntries(new(logwire.Entry))
	require.Len(t, output.Events.NewMessages(), 400)
	require.True(t, output.Results[0].Response.RemovalDeferred)
}

func TestExtraExpiryBudgetsEnlargeASliceFromFormat6On(t *testing.T) {
	const sessionCount, sessionsPerBudget = 200, 4
	for _, test := range []struct {
		format, extraBudgets uint32
		expectedBudgetCount  int
	}{
		{wire.StateFormat5, 2, 1}, {wire.StateFormat6, 0, 1}, {wire.StateFormat6, 2, 3},
		{wire.StateFormat6, 1000, 1 + MaxExtraExpiryBudgets},
	} {
		h := newHarnessWithFormat(t, test.format)
		h.tx.Bounds.MaxExpiryWorkPerEntry = sessionsPerBudget
		for range sessionCount {
			h.openSession("")
		}
		h.applyLogEntry(&logwire.Entry{
			ClockAdvanceNs: int64(wire.DefaultSessionLease), ExtraExpiryBudgets: test.extraBudgets,
		})
		require.EqualValues(t, sessionCount-sessionsPerBudget*test.expectedBudgetCount, h.Usage().SessionCount)
	}
}

func TestBacklogOfExpiriesHandsOverAwaitedLocksFirst(t *testing.T) {
	const sessionCount, sessionsPerWaiter = 2000, 10
	h := newHarness(t, 0)
	var awaitedPaths []string
	for index := range sessionCount {
		path := fmt.Sprint("/lock/", index)
		h.requireSuccess(newRequest(&wire.Acquire{Path: path, SessionId: h.openSession("")}))
		if index%sessionsPerWaiter == sessionsPerWaiter-1 {
			awaitedPaths = append(awaitedPaths, path)
		}
	}
	h.advanceClock(time.Second)
	waiterID := h.openSession("")
	for _, path := range awaitedPaths {
		h.requireSuccess(newRequest(&wire.Acquire{Path: path, SessionId: waiterID, Wait: true}))
	}
	h.applyLogEntry(&logwire.Entry{ClockAdvanceNs: int64(wire.DefaultSessionLease - time.Second), DefersDueWork: true})
	lastWait := newRequest(&wire.WaitLock{Path: awaitedPaths[len(awaitedPaths)-1], SessionId: waiterID})
	for h.Read(lastWait, nil).GetAcquire().GetSequencer() == 0 {
		h.reopen()
		h.applyLogEntry(&logwire.Entry{ExtraExpiryBudgets: 1})
	}
	require.Greater(t, h.Usage().SessionCount, uint64(sessionCount/2))
	h.completeDueWork()
	require.Equal(t, []uint64{1, uint64(len(awaitedPaths))}, []uint64{h.Usage().SessionCount, h.Usage().LockClaimCount})
	require.NoError(t, h.VerifyRecords(func(_, _ []byte) error { return nil }))
}
