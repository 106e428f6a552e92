package workload

import (
	"bytes"
	"compress/flate"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRatesAddUpToTheReferenceLoad(t *testing.T) {
	require.Equal(t, 15_000, datasetReadRate+shardStateReadRate+absentReadRate+currentCheckRate+staleCheckRate)
	require.Equal(t, 1_500, overwriteRate+shardStateWriteRate+shardMapWriteRate+createOrDeleteRate)
	const acquireRate = uncontendedJobRate + 2*contendedJobRate
	require.Equal(t, 4_000, 2*acquireRate)
	require.Equal(t, acquireRate/10, contendedJobRate)
}

func TestEveryShardHasAnOwnerAndAStandbyThatNeverBothCrash(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		workerCount := rapid.IntRange(1, 50).Draw(t, "workerCount")
		shardCount := rapid.IntRange((workerCount+1)/2, 300).Draw(t, "shardCount")
		workersByShard, preferredCounts := make([][]int, shardCount), make([]int, shardCount)
		for workerIndex := range workerCount {
			claims := assignShards(workerIndex, workerCount, shardCount)
			require.NotEmpty(t, claims)
			for _, claim := range claims {
				workersByShard[claim.shardIndex] = append(workersByShard[claim.shardIndex], workerIndex)
				if claim.isPreferred {
					preferredCounts[claim.shardIndex]++
				}
			}
		}
		for shardIndex, workers := range workersByShard {
			require.Len(t, workers, 2)
			require.Equal(t, 1, preferredCounts[shardIndex])
			require.True(t, workerCount == 1 || workers[0]%2 != workers[1]%2)
		}
	})
}

func TestCrashSequenceVisitsEveryEvenWorkerOnce(t *testing.T) {
	var actual []int
	for position := range 6 {
		actual = append(actual, selectEvenWorker(3, position, 11))
	}
	require.ElementsMatch(t, []int{0, 2, 4, 6, 8, 10}, actual)
}

func TestFileSizeDistribution(t *testing.T) {
	const sampleCount = 500_000
	// Each range has half of its files below the geometric mean of its bounds.
	expectedFractionBelow := map[int]float64{64: 0, 256: 0.45, 1 << 10: 0.9, 3238: 0.949, 10 << 10: 0.998, 256 << 10: 1}
	counts := map[int]int{}
	random := newRandom(1, 1)
	for range sampleCount {
		counts[drawFileSize(random)]++
	}
	for bound, expected := range expectedFractionBelow {
		belowCount := 0
		for size := range bound {
			belowCount += counts[size]
		}
		require.InDelta(t, expected, float64(belowCount)/sampleCount, min(expected, 1-expected, 0.03)/10, "bound %d", bound)
	}
}

func TestZipfSamplersAgreeOnThePopularFiles(t *testing.T) {
	const fileCount, sampleCount = 1_000_000, 50_000
	counts := map[int]int{}
	for streamID := range uint64(2) {
		sampler := newZipfSampler(newRandom(5, streamID), 5, fileCount)
		for range sampleCount {
			counts[sampler.drawIndex()]++
		}
	}
	maximum := 0
	for index, count := range counts {
		require.Less(t, index, fileCount)
		maximum = max(maximum, count)
	}
	require.InDelta(t, 0.074, float64(maximum)/(2*sampleCount), 0.005)
	require.Greater(t, len(counts), 25_000)
}

func TestContentsAreUniqueAndIncompressible(t *testing.T) {
	var all []byte
	distinct := map[string]bool{}
	for seed := range uint64(3) {
		for streamID := range uint64(3) {
			source := &contentSource{seed: seed, streamID: streamID}
			for sizeBytes := minFileBytes; sizeBytes < minFileBytes+100; sizeBytes++ {
				content := source.generateContent(sizeBytes)
				require.Len(t, content, sizeBytes)
				distinct[string(content[:minFileBytes])] = true
				all = append(all, content...)
			}
		}
	}
	require.Len(t, distinct, 900)

	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	_, err = compressor.Write(all)
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.GreaterOrEqual(t, compressed.Len(), len(all))
}
