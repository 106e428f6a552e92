package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeOfTheShedFractionMovesOnlyTheDifference(t *testing.T) {
	h := newHarness(t, Limits{})
	for range 200 {
		h.connect()
	}
	listShedClients := func(fraction float64) (indexes []int) {
		h.SetShedFraction(fraction)
		for index, c := range h.clients {
			c.call(newGet("/file"))
			if c.sentStatus.Shedding {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	quarter, half := listShedClients(0.25), listShedClients(0.5)
	require.InDelta(t, 50, len(quarter), 2)
	require.InDelta(t, 100, len(half), 2)
	require.Subset(t, half, quarter)
	require.Len(t, listShedClients(1), 200)
	require.Empty(t, listShedClients(0))
}

func TestClientsLearnOfTheEndOfAShortStallSoon(t *testing.T) {
	const clientCount, activeCount = 1000, 100
	h := newHarness(t, Limits{})
	for range clientCount {
		h.connect()
	}
	h.SetShedFraction(1)
	for _, c := range h.clients[:activeCount] {
		c.call(newGet("/file"))
	}
	for range 70 {
		h.SetShedFraction(0)
		h.runFor(statusPushDuration / 70)
	}
	for _, c := range h.clients {
		require.False(t, c.sentStatus.Shedding)
	}
}
