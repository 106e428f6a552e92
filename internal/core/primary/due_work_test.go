package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/core/state"
)

// An entry is proposed and committed each millisecond, while a slice takes ten to apply.
func TestSlicesBuildNoBacklogOnThePrimary(t *testing.T) {
	const sliceDuration = 10 * time.Millisecond
	var pacer slicePacer
	applyTimes, appliedIndex, sliceCount := []time.Duration{0}, uint64(0), 0
	for now := time.Millisecond; now < time.Second; now += time.Millisecond {
		commitIndex := uint64(len(applyTimes) - 1)
		for appliedIndex < commitIndex && applyTimes[appliedIndex+1] <= now {
			appliedIndex++
		}
		pacer.recordProgress(now, commitIndex, appliedIndex, commitIndex)
		appliedAt := max(now, applyTimes[commitIndex])
		if now >= pacer.getNextSliceTime() {
			pacer.recordSlice(now, commitIndex+1)
			appliedAt += sliceDuration
			sliceCount++
		}
		require.LessOrEqual(t, appliedAt-now, sliceDuration)
		applyTimes = append(applyTimes, appliedAt)
	}
	require.Greater(t, sliceCount, 80)
}

func TestSlicesContinueWhileThePrimaryAppliesNothing(t *testing.T) {
	var pacer slicePacer
	pacer.recordSlice(0, 1)
	pacer.recordSlice(0, 2)
	pacer.recordProgress(idleStampInterval, 2, 0, 2)
	require.Equal(t, idleStampInterval, pacer.getNextSliceTime())
}

func TestThirdSliceWaitsForAMajority(t *testing.T) {
	var pacer slicePacer
	pacer.recordSlice(0, 1)
	pacer.recordProgress(slicePeriod, 1, 1, 0)
	require.Equal(t, slicePeriod, pacer.getNextSliceTime())
	pacer.recordSlice(slicePeriod, 2)
	pacer.recordProgress(time.Minute, 2, 2, 0)
	require.Greater(t, pacer.getNextSliceTime(), time.Minute)
}

func TestBulkPauseIsTheMeanApplyLagOfTheConnections(t *testing.T) {
	p := &Proposer{term: newTermState(2, 0, budget.Estimate{})}
	reportLag := func(raftID uint64, connectionCount uint32, lag time.Duration) time.Duration {
		load := memberLoad{connectionCount: connectionCount}
		load.gateways.AddApplyLag(connectionCount, lag)
		p.term.loads.record(loadReport{memberLoad: load, raftID: raftID})
		return p.GetBulkPause()
	}
	require.Zero(t, reportLag(1, 0, time.Minute), "a member without clients")
	require.Zero(t, reportLag(2, 300, targetSliceDuration))
	require.Equal(t, 5*time.Millisecond, reportLag(3, 100, 30*time.Millisecond))
	require.Equal(t, 10*time.Millisecond, reportLag(3, 100, time.Minute), "a member that applies nothing")
	require.Equal(t, 10*time.Millisecond, p.getNextSliceTime()-p.term.pacer.getNextSliceTime())
	require.Zero(t, reportLag(3, 100, 0))
}

func TestLatenessOfTakeoversOverridesThePauseAndTheSizer(t *testing.T) {
	p := &Proposer{term: newTermState(2, 0, budget.Estimate{}), now: 20 * time.Millisecond}
	load := memberLoad{connectionCount: 1}
	load.gateways.AddApplyLag(1, time.Minute)
	p.term.loads.record(loadReport{memberLoad: load})
	for _, step := range []struct {
		applied         state.Position
		expectedPause   time.Duration
		expectedBudgets uint32
	}{
		{state.Position{LeaseClock: 20 * time.Second}, 40 * time.Millisecond, 0},
		{state.Position{LeaseClock: 20500 * time.Millisecond, ExpiredAt: 20 * time.Second}, 30 * time.Millisecond, 2},
		{state.Position{LeaseClock: 22 * time.Second, IsRemovingLargeSession: true}, 0, 10},
		{state.Position{LeaseClock: time.Minute, IsRemovingLargeSession: true}, 0, state.MaxExtraExpiryBudgets},
		{state.Position{LeaseClock: time.Minute, HasDueWork: true}, 40 * time.Millisecond, 0},
		{state.Position{LeaseClock: 70 * time.Second, IsRemovingLargeSession: true}, 40 * time.Millisecond, 0},
		{state.Position{LeaseClock: 71 * time.Second, IsRemovingLargeSession: true}, 20 * time.Millisecond, 5},
	} {
		p.term.expiries.recordProgress(step.applied)
		require.Equal(t, step.expectedPause, p.GetBulkPause(), "%+v", step.applied)
		require.Equal(t, step.expectedBudgets, p.getExtraExpiryBudgets(), "%+v", step.applied)
	}
}

func TestSlicesGrowToTheirTargetDurationWhileABacklogLasts(t *testing.T) {
	var sizer sliceSizer
	var now time.Duration
	applySlices := func(count int, budgetDuration time.Duration, hasDueWork bool) uint32 {
		for range count {
			index := sizer.index + 1
			sizer.recordProgress(now, index, state.Position{Index: index - 1, HasDueWork: true})
			now += budgetDuration * time.Duration(1+sizer.extraBudgets)
			sizer.recordProgress(now, index, state.Position{Index: index, HasDueWork: hasDueWork})
			now += time.Second // The time between two slices does not count.
		}
		return sizer.extraBudgets
	}
	require.EqualValues(t, 1, applySlices(1, targetSliceDuration/4, true))
	require.EqualValues(t, 3, applySlices(20, targetSliceDuration/4, true))
	require.EqualValues(t, maxTimelyBudgetCount-1, applySlices(20, 0, true))
	require.Zero(t, applySlices(1, 2*targetSliceDuration, true))
	require.Positive(t, applySlices(20, 0, true))
	require.Zero(t, applySlices(1, 0, false))
}
