package slab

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
	index, isInserted := newIndex(0), map[Reference]bool{}
	for range 5000 {
		if changed := 1 + Reference(random.IntN(referenceCount)); isInserted[changed] {
			index.Remove(hashes[changed%hashCount], changed)
			delete(isInserted, changed)
		} else {
			index.Insert(hashes[changed%hashCount], changed)
			isInserted[changed] = true
		}
		require.Len(t, index, len(isInserted))
		for expected := Reference(1); expected <= referenceCount; expected++ {
			actual := index.Find(hashes[expected%hashCount], func(r Reference) bool { return r == expected })
			if (actual == expected) != isInserted[expected] {
				t.Fatalf("find returned %d for reference %d; inserted: %t", actual, expected, isInserted[expected])
			}
		}
	}
}
