package primary

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
)

func TestCellHasTheDiskPressureOfAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		// voters holds the pressure of each voter, the primary first, '-' for one that has not answered, or 'l' for
		// one that has space but lags.
		voters              string
		inherited, expected logwire.DiskPressure
		termAge             time.Duration
	}{
		"full minority":                      {voters: "22000"},
		"full majority":                      {voters: "00112", expected: 1},
		"exhausted majority":                 {voters: "01222", expected: 2},
		"full minority and brief silence":    {voters: "0011-"},
		"full minority and a stopped voter":  {voters: "0011-", termAge: time.Minute, expected: 1},
		"full minority and a lagging voter":  {voters: "0011l", termAge: time.Minute, expected: 1},
		"majority beside a stopped voter":    {voters: "0002-", termAge: time.Minute},
		"new primary of a full cell":         {voters: "0----", inherited: 1, expected: 1},
		"stopped voters without a full disk": {voters: "00---", inherited: 1, termAge: time.Minute},
	} {
		pressure := diskPressure{own: logwire.DiskPressure(test.voters[0] - '0'), inherited: test.inherited}
		pressure.startTerm(0)
		for raftID, voter := range test.voters {
			if voter == 'l' {
				pressure.recordReport(uint64(raftID), logwire.DiskPressure_DISK_PRESSURE_NONE, false, test.termAge)
			} else if raftID > 0 && voter != '-' {
				pressure.recordReport(uint64(raftID), logwire.DiskPressure(voter-'0'), true, test.termAge)
			}
		}
		actual := pressure.computeForMajority(test.termAge, func(getValue func(uint64, bool) uint64) uint64 {
			var values []uint64
			for raftID := range uint64(len(test.voters)) {
				values = append(values, getValue(raftID, raftID == 0))
			}
			slices.Sort(values)
			return values[len(values)/2]
		})
		require.Equal(t, test.expected, actual, name)
	}
}
