package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/router"
)

func TestPartsAreConsecutive(t *testing.T) {
	const us = time.Microsecond
	var log EntryLog
	log.RecordWrite(7, 8, 120*us)
	log.RecordSync(7, 7, 150*us)
	log.RecordCommit(7, 8, 160*us)
	for name, test := range map[string]struct {
		timeline router.Timeline
		// expected has the queue, the failover, the quorum, the sync and the apply.
		expected [5]uint32
	}{
		"write":                  {router.Timeline{SentAt: 100 * us, EntryIndex: 7}, [5]uint32{100, 0, 30, 30, 40}},
		"commit before own sync": {router.Timeline{SentAt: 100 * us, EntryIndex: 8}, [5]uint32{100, 0, 20, 40, 40}},
		"forgotten entry": {
			router.Timeline{SentAt: 100 * us, EntryIndex: 7 + retainedEntryCount}, [5]uint32{100, 0, 100, 0, 0},
		},
		"resent after its commit": {
			router.Timeline{FirstSentAt: 100 * us, SentAt: 170 * us, EntryIndex: 7}, [5]uint32{100, 70, 0, 0, 30},
		},
		"read": {
			router.Timeline{FirstSentAt: 10 * us, SentAt: 100 * us, ConfirmedAt: 190 * us}, [5]uint32{10, 90, 90, 0, 10},
		},
		"never sent":      {router.Timeline{}, [5]uint32{200, 0, 0, 0, 0}},
		"never a primary": {router.Timeline{FirstSentAt: 50 * us}, [5]uint32{50, 150, 0, 0, 0}},
	} {
		test.timeline.EndedAt = 200 * us
		parts := log.SplitLatency(&test.timeline, 200*us)
		actual := [5]uint32{parts.QueueUs, parts.FailoverUs, parts.QuorumUs, parts.SyncUs, parts.ApplyUs}
		require.Equal(t, test.expected, actual, name)
	}
}
