package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// takeRanges returns the epoch, the previous token and the last token of each range since its previous call.
func (f *fixture) takeRanges() (ranges [][3]uint64) {
	f.router.Flush()
	for _, commands := range f.ranges {
		ranges = append(ranges, [3]uint64{commands.Epoch, commands.PreviousToken, commands.LastToken})
	}
	f.ranges = nil
	return ranges
}

func TestResendStartsANewEpochOnlyIfAResultMayBeMissing(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	f.submit(newWrite(0))
	f.submit(&wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{}}})
	f.submit(newWrite(0))
	require.Equal(t, [][3]uint64{{0, 0, 1}, {0, 1, 3}}, f.takeRanges())
	f.router.Complete(1, &wire.Response{})
	f.router.ReportReconnect("primary")
	require.Equal(t, [][3]uint64{{0, 2, 3}}, f.takeRanges())
	f.router.ResetState(0)
	require.Equal(t, [][3]uint64{{1, 2, 3}}, f.takeRanges())
	f.advanceTime(laneStallTimeout + timeStep)
	require.Equal(t, [][3]uint64{{2, 2, 3}}, f.takeRanges())
}

func TestLargeWriteIsRelayedOnlyByAStaleVoter(t *testing.T) {
	view := View{Primary: "primary", CreditBytes: MaxCreditBytes}
	f := newFixture(t, view)
	small, large := f.submit(newWrite(0)), f.submit(newWrite(largeRequestBytes))
	f.takeSentTokens()
	view.Lagging = true
	f.router.SetView(view)
	f.router.Flush()
	require.Equal(t, []uint64{small.token}, f.takeSentTokens())
	view.Stale = true
	f.router.SetView(view)
	f.router.Flush()
	require.Equal(t, []uint64{large.token}, f.takeSentTokens())
	require.True(t, large.wasRelayed)
}

func TestLastingOverloadLeavesNoWriteInDoubt(t *testing.T) {
	const sizeBytes, serviceTime = MaxCreditBytes / 4, 8 * timeStep
	f := newFixture(t, View{Primary: "primary"})
	var primaryQueue []uint64
	for range 3 * CallTimeout / serviceTime {
		for range 4 {
			f.submit(newWrite(sizeBytes))
			f.advanceTime(serviceTime / 4)
		}
		primaryQueue = append(primaryQueue, f.takeSentTokens()...)
		f.router.Complete(primaryQueue[0], &wire.Response{})
		primaryQueue = primaryQueue[1:]
	}
	succeededCount := 0
	for _, response := range f.responses {
		if response.Error == nil {
			succeededCount++
		} else {
			require.Equal(t, wire.Code_OVERLOADED, response.Error.Code)
		}
	}
	require.Equal(t, int(3*CallTimeout/serviceTime), succeededCount)
}

func TestWritesThatWaitedForAPrimaryAreNotRefused(t *testing.T) {
	f := newFixture(t, View{Primary: "primary"})
	f.router.SetView(View{})
	first, second := f.submit(newWrite(MaxCreditBytes)), f.submit(newWrite(MaxCreditBytes))
	f.advanceTime(CallTimeout - time.Second)
	f.router.SetView(View{Primary: "successor", Term: 1, CreditBytes: MaxCreditBytes})
	f.advanceTime(time.Second / 2)
	f.router.Complete(first.token, &wire.Response{})
	f.router.Flush()
	require.Equal(t, []uint64{first.token, second.token}, f.takeSentTokens())
}
