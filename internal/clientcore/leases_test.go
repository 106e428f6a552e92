package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	lease = wire.DefaultSessionLease
	// usableLease is lease without the drift margin.
	usableLease = 11760 * time.Millisecond
)

func startRenewal(t *testing.T, leases *Leases, now time.Duration) Renewal {
	t.Helper()
	_, renewals := leases.Advance(now)
	require.Len(t, renewals, 1)
	return renewals[0]
}

func TestDeadlineCountsFromTheFirstSend(t *testing.T) {
	var leases Leases
	require.Equal(t, LeaseUpdate{1, Safe, usableLease}, leases.Add(1, lease, 0, time.Second))
	require.Equal(t, 4*time.Second, leases.WakeTime())
	delayed := startRenewal(t, &leases, 4*time.Second)
	require.Equal(t, []LeaseUpdate{{1, Jeopardy, usableLease}, {1, Jeopardy, 4*time.Second + usableLease}},
		leases.Acknowledge(delayed, nil, 20*time.Second))
	require.False(t, leases.IsValid(1, 20*time.Second))

	current := startRenewal(t, &leases, 20*time.Second)
	require.Equal(t, []LeaseUpdate{{1, Safe, 20*time.Second + usableLease}}, leases.Acknowledge(current, nil, 21*time.Second))
	require.Empty(t, leases.Acknowledge(delayed, nil, 22*time.Second))
}

func TestExpiryIsFinal(t *testing.T) {
	var leases Leases
	leases.Add(1, lease, 0, 0)
	graceEnd := usableLease + wire.GracePeriod
	renewal := startRenewal(t, &leases, graceEnd-1)
	require.Equal(t, []LeaseUpdate{{1, Expired, usableLease}}, leases.Acknowledge(renewal, nil, graceEnd))
	require.Equal(t, Never, leases.WakeTime())
}

func TestAcknowledgementCoversOnlyItsLiveSessions(t *testing.T) {
	var leases Leases
	leases.Add(1, lease, 0, 0)
	leases.Add(2, lease, 0, 0)
	renewal := startRenewal(t, &leases, 4*time.Second)
	leases.Add(3, lease, time.Second, 5*time.Second)
	require.Equal(t, []LeaseUpdate{{1, Expired, usableLease}, {2, Safe, 4*time.Second + usableLease}},
		leases.Acknowledge(renewal, &wire.RenewResult{EndedSessionIds: []uint64{1}}, 5*time.Second))
}

func TestRenewalIsSplitAtTheMessageLimit(t *testing.T) {
	var leases Leases
	for sessionID := range uint64(wire.MaxRenewedSessions + 1) {
		leases.Add(sessionID+1, lease, 0, 0)
	}
	_, renewals := leases.Advance(4 * time.Second)
	require.Len(t, renewals, 2)
	require.Nil(t, wire.ValidateRequest(renewals[0].NewRequest()))
	require.Len(t, renewals[1].SessionIDs, 1)
}

// The cell is modelled with the fastest clock and the client with the slowest, while renewals and
// replies are delayed, duplicated, reordered and lost.
func TestClientDeadlineNeverPassesTheCellDeadline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var leases Leases
		var sent, applied []Renewal
		var realTime time.Duration
		getClientTime := func() time.Duration { return realTime * (100 - clock.MaxDriftPercent) / 100 }
		getCellTime := func() time.Duration { return realTime * (100 + clock.MaxDriftPercent) / 100 }
		cellDeadline, lastNumber := lease, uint64(0)
		leases.Add(1, lease, 0, 0)
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				realTime += time.Duration(rapid.IntRange(1, 60).Draw(t, "deciseconds")) * 100 * time.Millisecond
				_, renewals := leases.Advance(getClientTime())
				sent = append(sent, renewals...)
				require.Greater(t, leases.WakeTime(), getClientTime())
			},
			"apply": func(t *rapid.T) {
				if len(sent) > 0 && getCellTime() < cellDeadline {
					renewal := rapid.SampledFrom(sent).Draw(t, "renewal")
					if applied = append(applied, renewal); renewal.Number > lastNumber {
						cellDeadline, lastNumber = getCellTime()+lease, renewal.Number
					}
				}
			},
			"acknowledge": func(t *rapid.T) {
				if len(applied) > 0 {
					leases.Acknowledge(rapid.SampledFrom(applied).Draw(t, "renewal"), nil, getClientTime())
				}
			},
			"": func(t *rapid.T) {
				require.False(t, leases.IsValid(1, getClientTime()) && getCellTime() >= cellDeadline)
			},
		})
	})
}

func TestNearlyExpiredRenewalDoesNotEndJeopardy(t *testing.T) {
	const lease = wire.DefaultSessionLease
	var leases Leases
	leases.Add(1, lease, 0, 0)
	_, older := leases.Advance(2 * lease)
	_, newer := leases.Advance(2*lease + lease/2)
	now := 3*lease - time.Second
	assert.Empty(t, leases.Acknowledge(older[0], nil, now))
	assert.False(t, leases.IsValid(1, now))
	assert.Len(t, leases.Acknowledge(newer[0], nil, now), 1)
	assert.True(t, leases.IsValid(1, now))
}
