package workload

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
)

const (
	filesPerDirectory = 1000
	// zipfExponent gives the most popular of a million files 7% of the accesses.
	zipfExponent = 1.01
	// scatterPrime exceeds every file count, so multiplication by it permutes the file indexes.
	scatterPrime = 2_147_483_647
)

func formatDatasetDirectory(prefix string, directoryIndex int) string {
	return prefix + "/files/" + strconv.Itoa(directoryIndex)
}

// formatDatasetPath returns the path of the preloaded file with the given index.
func formatDatasetPath(prefix string, fileIndex int) string {
	return prefix + "/files/" + strconv.Itoa(fileIndex/filesPerDirectory) + "/" + strconv.Itoa(fileIndex%filesPerDirectory)
}

// drawFileSize returns 64 B-1 KiB with probability 0.9, 1-10 KiB with 0.098 and 10-256 KiB with 0.002,
// log-uniform in each range.
func drawFileSize(random *rand.Rand) int {
	low, high := 64.0, 1024.0
	switch quantile := random.Float64(); {
	case quantile >= 0.998:
		low, high = 10<<10, maxFileBytes
	case quantile >= 0.9:
		low, high = 1<<10, 10<<10
	}
	return int(low * math.Pow(high/low, random.Float64()))
}

// zipfSampler draws indexes with Zipf popularity. Popular indexes are scattered, so that the popular
// files do not share storage blocks. Samplers with equal seed and count agree on the ranking.
type zipfSampler struct {
	ranks  *rand.Zipf
	count  uint64
	offset uint64
}

func newZipfSampler(random *rand.Rand, seed uint64, count int) zipfSampler {
	return zipfSampler{
		ranks:  rand.NewZipf(random, zipfExponent, 1, uint64(count-1)),
		count:  uint64(count),
		offset: mixBits(seed) % uint64(count),
	}
}

func (z zipfSampler) drawIndex() int {
	return int((z.ranks.Uint64()*scatterPrime + z.offset) % z.count)
}

// contentSource generates incompressible file contents. Within one seed, no two contents are equal as
// long as every source has its own streamID. It is safe for concurrent use.
type contentSource struct {
	seed       uint64
	streamID   uint64
	valueCount atomic.Uint64
}

// generateContent returns sizeBytes bytes, which must be at least minFileBytes.
func (s *contentSource) generateContent(sizeBytes int) []byte {
	// The first two words are a permutation of (streamID, valueCount).
	first := mixBits(s.valueCount.Add(1) ^ mixBits(s.streamID^mixBits(s.seed)))
	second := s.streamID ^ mixBits(first)
	content := make([]byte, (sizeBytes+7)&^7)
	binary.LittleEndian.PutUint64(content, first)
	binary.LittleEndian.PutUint64(content[8:], second)
	generator := rand.NewPCG(first, second)
	for offset := minFileBytes; offset < len(content); offset += 8 {
		binary.LittleEndian.PutUint64(content[offset:], generator.Uint64())
	}
	return content[:sizeBytes]
}

// mixBits is the SplitMix64 output function, a permutation of the 64-bit integers.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func newRandom(seed, streamID uint64) *rand.Rand {
	return rand.New(rand.NewPCG(mixBits(seed), mixBits(streamID)))
}
