package generation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// now is in January 2027, when the last generation below 2^53 is lastGeneration.
	now            = 1_800_000_000_000_000
	lastGeneration = 203
)

func TestChoose(t *testing.T) {
	for name, test := range map[string]struct {
		proposal           Proposal
		expectedGeneration uint64
		// expectedFloor defaults to that of expectedGeneration.
		expectedFloor uint64
	}{
		"new cell":            {Proposal{}, 0, 0},
		"emptied directories": {Proposal{EarlierGeneration: 3}, 3, 0},
		"low floor":           {Proposal{Floor: 1000, EarlierGeneration: 3}, 0, 1000},
		"floor just ahead":    {Proposal{Floor: now + 1}, 1, now + 1},
		"floor above 2^53":    {Proposal{Floor: now + 500*Step}, 500, 0},
		"first restore":       {Proposal{IsRestored: true}, 1, 0},
		"later restore":       {Proposal{IsRestored: true, EarlierGeneration: 3, MinGeneration: 2, Floor: 1000}, 4, 0},
		"recorded generation": {Proposal{IsRestored: true, EarlierGeneration: 3, MinGeneration: 8}, 8, 0},
		"restore with floor":  {Proposal{IsRestored: true, EarlierGeneration: 3, Floor: now + 6*Step + 1}, 7, 0},
		"copy":                {Proposal{IsRestored: true, IsCopy: true, EarlierGeneration: 3}, 3, 0},
		"last restore":        {Proposal{IsRestored: true, EarlierGeneration: lastGeneration - 1}, lastGeneration, 0},
		"restore above 2^53":  {Proposal{IsRestored: true, EarlierGeneration: 500}, 501, 0},
	} {
		test.proposal.TimeUnixUs = now
		generation, floor, err := Choose(test.proposal)
		require.NoError(t, err, name)
		require.Equal(t, test.expectedGeneration, generation, name)
		if test.expectedFloor == 0 {
			test.expectedFloor = now + generation*Step
		}
		require.Equal(t, test.expectedFloor, floor, name)
	}
}

func TestLimitKeepsTheCountersBelow2To53UntilAFloorLiftsIt(t *testing.T) {
	require.Less(t, ComputeFloor(lastGeneration, now)+Step, uint64(1<<53))
	for _, proposal := range []Proposal{{EarlierGeneration: lastGeneration}, {MinGeneration: lastGeneration + 1}} {
		proposal.TimeUnixUs, proposal.IsRestored = now, true
		_, _, err := Choose(proposal)
		require.ErrorContains(t, err, "generation 204 is above the limit of 203")
		require.ErrorContains(t, err, "--floor 8977611906121728")

		proposal.TimeUnixUs, proposal.Floor = now+1_000_000, 8977611906121728
		generation, _, err := Choose(proposal)
		require.NoError(t, err)
		require.EqualValues(t, lastGeneration+1, generation)
	}
}
