package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestReferenceIndexAgreesWithMap uses few distinct hashes, half of them near the largest, so that
// hashes collide and probe sequences wrap around.
func TestReferenceIndexAgreesWithMap(t *testing.T) {
	const referenceCount, hashCount = 200, 64
	random := rand.New(rand.NewPCG(1, 2))
	var hashes [hashCount]uint32
	for index := range hashes {
		hashes[index] = ^(random.Uint32() >> (index % 2 * 6))
	}
	index, isInserted := newReferenceIndex(0), map[reference]bool{}
	for range 5000 {
		if changed := 1 + reference(random.IntN(referenceCount)); isInserted[changed] {
			index.remove(hashes[changed%hashCount], changed)
			delete(isInserted, changed)
		} else {
			index.insert(hashes[changed%hashCount], changed)
			isInserted[changed] = true
		}
		require.Len(t, index, len(isInserted))
		for expected := reference(1); expected <= referenceCount; expected++ {
			actual := index.find(hashes[expected%hashCount], func(r reference) bool { return r == expected })
			if (actual == expected) != isInserted[expected] {
				t.Fatalf("find returned %d for reference %d; inserted: %t", actual, expected, isInserted[expected])
			}
		}
	}
}
