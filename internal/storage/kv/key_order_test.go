package kv

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRadixSortAgreesWithComparisons(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		keys, mask := make([]sortedKey, random.IntN(3000)), random.Uint64()&random.Uint64()>>random.IntN(64)
		for index := range keys {
			keys[index] = sortedKey{word: random.Uint64() & mask, wordLength: random.Uint32N(3)}
		}
		expected := slices.SortedFunc(slices.Values(keys), compareWords)
		sortByWords(keys)
		require.True(t, slices.Equal(expected, keys), "mask %x", mask)
	}
}
