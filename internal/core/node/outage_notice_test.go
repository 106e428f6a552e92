package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARecentNoticeDelaysTheNext(t *testing.T) {
	var notice outageNotice
	var now time.Duration
	getDelayAfterOutage := func(duration time.Duration) time.Duration {
		now += duration
		notice.advance(false, now)
		notice.advance(true, now)
		return notice.dueAt - now
	}
	require.Equal(t, notServingDelay, getDelayAfterOutage(time.Minute), "the start of the replica")
	require.Equal(t, notServingDelay, getDelayAfterOutage(notServingDelay-1), "an ordinary failover")
	require.Equal(t, repeatedNotServingDelay, getDelayAfterOutage(notServingDelay))

	now += noticeBackoffPeriod
	notice.advance(true, now)
	require.Equal(t, now+notServingDelay, notice.dueAt)
}
