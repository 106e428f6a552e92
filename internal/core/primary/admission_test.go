package primary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/budget"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const testBudgetBytes = 64 << 10

func newTestAdmission() admission {
	return newAdmission(budget.Estimate{LimitBytes: testBudgetBytes, BaseLatency: time.Millisecond})
}

// proposeNext returns the number of batches of each class in the entry at index.
func (a *admission) proposeNext(now time.Duration, index uint64) [classCount]int {
	selected := a.selectBatches(now)
	a.recordProposal(now, index, selected)
	return [classCount]int{selected[classPriority].count, selected[classSmall].count, selected[classLarge].count}
}

func TestRenewalsAndSmallWritesPassLargeWrites(t *testing.T) {
	a := newTestAdmission()
	for nonce := range uint64(3) {
		a.enqueue(make([]byte, 1<<20), &peerwire.CommandRange{GatewayNonce: 1 + nonce, IsLarge: true, LastToken: 1})
	}
	require.Equal(t, [...]int{0, 0, 1}, a.proposeNext(0, 1))
	require.Equal(t, a.budget.GetCapacityBytes(creditTime)/2, a.getShareBytes())

	a.enqueue([]byte("write"), &peerwire.CommandRange{GatewayNonce: 2, PreviousToken: 1, LastToken: 2})
	a.enqueue([]byte("renewal"), nil)
	require.Equal(t, [...]int{1, 0, 0}, a.proposeNext(time.Second, 2), "the log is late")
	a.recordProgress(time.Second, 2)
	require.Equal(t, [...]int{0, 1, 0}, a.proposeNext(time.Second, 3))
	require.Equal(t, [...]int{0, 0, 1}, a.proposeNext(time.Second, 4))
	require.Equal(t, [...]int{0, 0, 0}, a.proposeNext(time.Second, 5))
}

func TestSmallWritesDoNotStarveLargeOnes(t *testing.T) {
	a := newTestAdmission()
	for token := range uint64(10) {
		commands := &peerwire.CommandRange{GatewayNonce: 1, PreviousToken: token, LastToken: token + 1}
		a.enqueue(make([]byte, testBudgetBytes/2), commands)
	}
	a.enqueue(make([]byte, 20<<10), &peerwire.CommandRange{GatewayNonce: 1, IsLarge: true, LastToken: 11})
	require.Equal(t, [...]int{0, 2, 0}, a.proposeNext(0, 1))
	require.Equal(t, [...]int{0, 0, 1}, a.proposeNext(0, 2))
}

func TestBatchIsDroppedOnlyIfAllItsCommandsHaveArrived(t *testing.T) {
	type commands = peerwire.CommandRange
	for name, test := range map[string]struct {
		commands   *peerwire.CommandRange
		isExpected bool
	}{
		"copy of both":      {&commands{GatewayNonce: 1, PreviousToken: 10, LastToken: 30}, false},
		"copy of a part":    {&commands{GatewayNonce: 1, PreviousToken: 14, LastToken: 22}, false},
		"later commands":    {&commands{GatewayNonce: 1, PreviousToken: 25, LastToken: 31}, true},
		"lost predecessors": {&commands{GatewayNonce: 1, PreviousToken: 9, LastToken: 20}, true},
		"other gateway":     {&commands{GatewayNonce: 2, PreviousToken: 10, LastToken: 20}, true},
		"other lane":        {&commands{GatewayNonce: 1, IsLarge: true, PreviousToken: 10, LastToken: 20}, true},
		"new epoch":         {&commands{GatewayNonce: 1, Epoch: 1, PreviousToken: 10, LastToken: 20}, true},
	} {
		a := newTestAdmission()
		a.enqueue([]byte{1}, &peerwire.CommandRange{GatewayNonce: 1, PreviousToken: 10, LastToken: 20})
		a.enqueue([]byte{1}, &peerwire.CommandRange{GatewayNonce: 1, PreviousToken: 20, LastToken: 30})
		a.enqueue([]byte{1}, test.commands)
		require.Equal(t, test.isExpected, a.sumQueuedBytes() == 3, name)
	}
}

func TestBatchThatWasLostBetweenTwoOthersIsAccepted(t *testing.T) {
	a := newTestAdmission()
	for _, previousToken := range []uint64{10, 30, 20} {
		commands := &peerwire.CommandRange{GatewayNonce: 1, PreviousToken: previousToken, LastToken: previousToken + 10}
		a.enqueue([]byte{1}, commands)
	}
	require.Equal(t, 3, a.sumQueuedBytes())
}

// newBackloggedAdmission returns an admission with the largest budget, in which 100 files of the maximum size wait.
func newBackloggedAdmission() admission {
	a := newAdmission(budget.Estimate{})
	for token := range uint64(100) {
		commands := &peerwire.CommandRange{GatewayNonce: 1, IsLarge: true, PreviousToken: token, LastToken: token + 1}
		a.enqueue(make([]byte, minLargeWindowBytes), commands)
	}
	return a
}

func TestLargeWritesFillOnlyTheProductOfRateAndLatency(t *testing.T) {
	const bytesPerSecond = 8 * minLargeWindowBytes * 10
	for latency, expectedCount := range map[time.Duration]int{time.Millisecond: 1, 25 * time.Millisecond: 4} {
		a := newBackloggedAdmission()
		a.budget = budget.New(budget.Estimate{BytesPerSecond: bytesPerSecond})
		require.Equal(t, [...]int{0, 0, 1}, a.proposeNext(0, 1))
		a.recordProgress(latency, 1)
		require.Equal(t, [...]int{0, 0, expectedCount}, a.proposeNext(latency, 2))
		require.Equal(t, [...]int{0, 0, 0}, a.proposeNext(latency, 3))
	}
}

func TestLargeWritesWaitForASlowApplierButNotForAStalledOrDistantOne(t *testing.T) {
	const slowID, distantID = 2, 3
	a, now, index := newBackloggedAdmission(), time.Duration(0), uint64(0)
	a.backlogs.positionByID[distantID] = applyPosition{}
	commitLargeWrite := func(slowAppliedIndex uint64) (isAdmitted bool) {
		now += time.Millisecond
		a.recordProgress(now, index)
		a.backlogs.positionByID[slowID] = applyPosition{appliedIndex: slowAppliedIndex, commitIndex: index}
		index++
		return a.proposeNext(now, index)[classLarge] > 0
	}
	for range unappliedWindowCount {
		require.True(t, commitLargeWrite(0))
	}
	require.False(t, commitLargeWrite(0))
	require.True(t, commitLargeWrite(1))
	require.False(t, commitLargeWrite(1))
	now += largeEntryRetention
	for range 2 * unappliedWindowCount {
		require.True(t, commitLargeWrite(1))
	}
}
