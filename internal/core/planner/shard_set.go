package planner

import "math/bits"

const shardsPerWord = 64

// shardSet has one bit for each shard. The zero value is empty.
type shardSet []uint64

func (s *shardSet) contains(index uint32) bool {
	return int(index/shardsPerWord) < len(*s) && (*s)[index/shardsPerWord]&(1<<(index%shardsPerWord)) != 0
}

func (s *shardSet) add(index uint32) {
	for int(index/shardsPerWord) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[index/shardsPerWord] |= 1 << (index % shardsPerWord)
}

func (s *shardSet) setMembership(index uint32, isMember bool) {
	if isMember {
		s.add(index)
	} else if s.contains(index) {
		(*s)[index/shardsPerWord] &^= 1 << (index % shardsPerWord)
	}
}

// listIndexes returns the shards of s in ascending order.
func (s *shardSet) listIndexes() (indexes []uint32) {
	for wordIndex, word := range *s {
		for ; word != 0; word &= word - 1 {
			indexes = append(indexes, uint32(wordIndex*shardsPerWord+bits.TrailingZeros64(word)))
		}
	}
	return indexes
}
