package subscriber

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolCountsAWriteUntilItsLastEntryIsApplied(t *testing.T) {
	var s spool
	s.add(5, 100)
	s.add(9, 30)
	for _, step := range []struct{ appliedIndex, expectedBytes uint64 }{{4, 130}, {8, 30}, {20, 0}} {
		s.removeUpTo(step.appliedIndex)
		require.Equal(t, step.expectedBytes, s.sizeBytes)
	}
}
