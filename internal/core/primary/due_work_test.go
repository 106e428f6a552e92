package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
)

func TestSlicesBuildNoBacklogOnThePrimary(t *testing.T) {
	requireNoBacklog(t, func(pacer *slicePacer, now time.Duration, commitIndex, appliedIndex uint64) {
		pacer.recordProgress(now, commitIndex, appliedIndex, commitIndex, commitIndex)
	})
}

func TestSlicesBuildNoBacklogOnTheSlowestBackup(t *testing.T) {
	requireNoBacklog(t, func(pacer *slicePacer, now time.Duration, commitIndex, appliedIndex uint64) {
		pacer.recordProgress(now, commitIndex, commitIndex, commitIndex, appliedIndex)
	})
}

// requireNoBacklog proposes and commits an entry each millisecond, while a slice takes ten to apply.
func requireNoBacklog(
	t *testing.T,
	recordProgress func(pacer *slicePacer, now time.Duration, commitIndex, appliedIndex uint64),
) {
	t.Helper()
	const sliceDuration = 10 * time.Millisecond
	var pacer slicePacer
	applyTimes, appliedIndex, sliceCount := []time.Duration{0}, uint64(0), 0
	for now := time.Millisecond; now < time.Second; now += time.Millisecond {
		commitIndex := uint64(len(applyTimes) - 1)
		for appliedIndex < commitIndex && applyTimes[appliedIndex+1] <= now {
			appliedIndex++
		}
		recordProgress(&pacer, now, commitIndex, appliedIndex)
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
	pacer.recordProgress(idleStampInterval, 1, 0, 1, 1)
	require.Equal(t, idleStampInterval, pacer.getNextSliceTime())
}

func TestSlicesContinueWhileABackupAppliesNothing(t *testing.T) {
	var pacer slicePacer
	pacer.recordSlice(0, 1)
	pacer.recordProgress(0, 1, 1, 1, 0)
	pacer.recordProgress(time.Minute, 1, 1, 1, 0)
	require.Equal(t, maxBackupWait+sliceInterval, pacer.getNextSliceTime())
}

func TestSlicesWaitForAMajority(t *testing.T) {
	var pacer slicePacer
	pacer.recordSlice(0, 1)
	pacer.recordProgress(time.Minute, 1, 1, 0, 0)
	require.Greater(t, pacer.getNextSliceTime(), time.Minute)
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
	require.EqualValues(t, state.MaxExtraExpiryBudgets, applySlices(20, 0, true))
	require.Zero(t, applySlices(1, 2*targetSliceDuration, true))
	require.Positive(t, applySlices(20, 0, true))
	require.Zero(t, applySlices(1, 0, false))
}
