package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockHistoryMatchesDigestAfterRingWraps(t *testing.T) {
	for _, ringSize := range []uint64{4, 8, 12, 15, 16, defaultBounds.lockHistoryRingSize} {
		for _, forgetsHashes := range []bool{false, true} {
			h := newHarness(t, 0)
			h.bounds.lockHistoryRingSize = ringSize
			sessionID := h.openSession("")
			for range ringSize + eventsPerHistoryChunk {
				if h.cycleLock("/lock", sessionID); forgetsHashes {
					h.chunkHashes = nil // As after a restart.
				}
			}
			require.NoError(t, h.VerifyRecords(ignoreRecord), "ringSize %d, forgetsHashes %t", ringSize, forgetsHashes)
		}
	}
}
