package descriptors

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitIsDividedBetweenConnectionsAndStateFiles(t *testing.T) {
	for limit, expected := range map[uint64]Budget{
		512:            {ConnectionCount: 256, StateFileCount: 128},
		4096:           {ConnectionCount: 3096, StateFileCount: 500},
		20_000:         {ConnectionCount: 18_000, StateFileCount: 1500},
		math.MaxUint64: {ConnectionCount: 117_965, StateFileCount: 12_607},
	} {
		require.Equal(t, expected, divideLimit(limit), "limit %d", limit)
	}
}
