package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/txn"
)

func TestLockHistoryMatchesDigestAfterRingWraps(t *testing.T) {
	for _, ringSize := range []uint64{4, 8, 12, 15, 16, txn.DefaultBounds.LockHistoryRingSize} {
		for _, forgetsHashes := range []bool{false, true} {
			h := newHarness(t, 0)
			h.tx.Bounds.LockHistoryRingSize = ringSize
			sessionID := h.openSession("")
			for range ringSize + locks.EventsPerHistoryChunk {
				h.cycleLock("/lock", sessionID)
				if forgetsHashes {
					h.reopen()
				}
			}
			require.NoError(t, h.VerifyRecords(ignoreRecord), "ringSize %d, forgetsHashes %t", ringSize, forgetsHashes)
		}
	}
}
