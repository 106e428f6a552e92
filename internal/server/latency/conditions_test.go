package latency

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestConditionNamesTheCause(t *testing.T) {
	const tickInterval, fast, slow = 100 * time.Millisecond, time.Millisecond, 71 * time.Millisecond
	for name, test := range map[string]struct {
		record                        func(m *Monitor, tick int)
		expectedName, expectedMessage string
	}{
		"long link": {record: func(m *Monitor, _ int) { m.RecordHeartbeatReply("r3", m.readClock()-slow) }},
		"rare slow sync": {record: func(m *Monitor, tick int) {
			m.RecordStage(StageFsync, fast)
			if tick%10 == 0 {
				m.RecordStage(StageFsync, slow)
			}
		}},
		"one pause": {record: func(m *Monitor, tick int) {
			if tick == 40 {
				m.recordTimerLateness(m.readClock(), 4*time.Second)
			}
		}},
		"slow link": {func(m *Monitor, _ int) { m.RecordHeartbeatReply("r2", m.readClock()-slow) }, "slow_link", "r2 answers about 70ms late"},
		"slow disk": {func(m *Monitor, _ int) { m.RecordStage(StageFsync, slow) }, "slow_disk", "71ms"},
		"long sync among fast ones": {func(m *Monitor, tick int) {
			m.RecordStage(StageFsync, fast)
			if tick%10 == 0 {
				m.RecordStage(StageFsync, 400*time.Millisecond)
			}
		}, "slow_disk", "400ms"},
		"stalls": {func(m *Monitor, _ int) {
			m.recordTimerLateness(m.readClock(), slow)
			m.RecordStage(StageFsync, slow)
			m.RecordHeartbeatReply("r2", m.readClock()-slow)
		}, "slow_replica", "stalls"},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Hour
			monitor := NewMonitor(promauto.With(nil), func() time.Duration { return now })
			monitor.RecordHeartbeatReply("r2", now-fast)
			for tick := range 50 {
				now += tickInterval
				test.record(monitor, tick)
			}
			var status, laterStatus wire.ReplicaStatus
			monitor.AddConditions(&status)
			now += windowSeconds * time.Second
			monitor.AddConditions(&laterStatus)
			require.Empty(t, laterStatus.Conditions)
			if test.expectedName == "" {
				require.Empty(t, status.Conditions)
				return
			}
			require.Len(t, status.Conditions, 1)
			require.Equal(t, test.expectedName, status.Conditions[0].Name)
			require.Contains(t, status.Conditions[0].Message, test.expectedMessage)
		})
	}
}
