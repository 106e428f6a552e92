package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaIsStaleOnlyWhileItIsSecondsBehind(t *testing.T) {
	n := &Node{}
	require.True(t, n.IsStale(), "a recovering replica")
	n.rejoin.Finish()
	n.progress.commitIndex = 1
	n.measureLag()
	for index, step := range []struct {
		elapsed                       time.Duration
		isApplied, isLagging, isStale bool
	}{
		{time.Millisecond, true, false, false},
		{time.Second, false, true, false},
		{2 * time.Second, false, true, true},
		{time.Millisecond, true, true, true},
		{time.Second, false, true, true},
		{time.Millisecond, true, true, false},
		{time.Millisecond, true, false, false},
	} {
		n.now += step.elapsed
		if step.isApplied {
			n.progress.appliedIndex = n.progress.commitIndex
			n.progress.commitIndex++
		}
		n.measureLag()
		require.Equal(t, []bool{step.isLagging, step.isStale}, []bool{n.IsLagging(), n.IsStale()}, "step %d", index)
	}
}
