package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeliveryRatioIgnoresOneLossyPeer(t *testing.T) {
	lossy, clean := segmentCounts{sentCount: 1000, lostCount: 50}, segmentCounts{sentCount: 30}
	require.InDelta(t, 1, computeDeliveryRatio([]segmentCounts{clean, lossy, clean, clean}), 0.001)
	require.InDelta(t, 0.95, computeDeliveryRatio([]segmentCounts{lossy, lossy, lossy, lossy}), 0.001)
	require.Zero(t, computeDeliveryRatio([]segmentCounts{lossy, clean}), "too few segments remain")
}

func TestNeedlessRetransmissionIsNoLoss(t *testing.T) {
	var counts segmentCounts
	counts.recordTotals(100, 5)
	counts.recordTotals(200, 0)
	require.InDelta(t, 1, computeDeliveryRatio([]segmentCounts{counts, counts}), 0.001)
}
