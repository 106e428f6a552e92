package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/core/state"
)

func TestLeaseClockStartsAtTheElectionAndAllowsForDrift(t *testing.T) {
	l := &newTermState(2, time.Hour, budget.Estimate{}).clock
	require.Equal(t, 99*time.Millisecond, l.getAdvance(time.Hour+100*time.Millisecond, 0))
}

func TestLeaseClockDoesNotCountAPause(t *testing.T) {
	var l leaseClock
	advance := l.getAdvance(time.Minute, 0)
	require.LessOrEqual(t, advance, maxClockLead)
	l.recordStamp(time.Minute, advance, 1)
	require.Zero(t, l.getAdvance(time.Minute, 0), "the next entry made up for the pause")
}

func TestLeaseClockStopsWhileEntriesDoNotCommit(t *testing.T) {
	var l leaseClock
	var now, total time.Duration
	for uncommittedCount := range uint64(100) {
		now += idleStampInterval
		advance := l.getAdvance(now, uncommittedCount)
		l.recordStamp(now, advance, 1)
		total += advance
	}
	require.Equal(t, maxClockLead, total)
	require.Equal(t, 99*time.Millisecond, l.getAdvance(now+100*time.Millisecond, 0))
}

func TestStampIsDueOnlyIfTheStateWaitsForIt(t *testing.T) {
	for _, test := range []struct {
		position state.Position
		elapsed  time.Duration
		expected bool
	}{
		{state.Position{Index: 2}, time.Hour, false},
		{state.Position{Index: 2, NeedsClock: true}, idleStampInterval - 1, false},
		{state.Position{Index: 2, NeedsClock: true}, idleStampInterval, true},
		{state.Position{Index: 1, HasDueWork: true}, sliceInterval, false},
		{state.Position{Index: 2, HasDueWork: true}, sliceInterval - 1, false},
		{state.Position{Index: 2, HasDueWork: true}, sliceInterval, true},
	} {
		p := &Proposer{term: newTermState(2, 0, budget.Estimate{}), position: &test.position, now: test.elapsed}
		p.term.clock.recordStamp(0, 0, 1)
		require.Equal(t, test.expected, p.isStampDue(), "%+v", test)
	}
}

func TestOnlyALongOrUnknownOutageExtendsTheLeases(t *testing.T) {
	const now = time.Hour
	expectedByServedAt := map[time.Duration]bool{0: true, now - longOutage - 1: true, now - longOutage: false}
	for servedAt, expected := range expectedByServedAt {
		term := newTermState(2, now, budget.Estimate{})
		p := &Proposer{term: term, now: now, outageDetector: outageDetector{servedAt: servedAt}}
		p.detectOutage()
		require.Equal(t, expected, p.term.clock.extendLeases, "servedAt %v", servedAt)
	}
}
