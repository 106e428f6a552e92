package filestore

import (
	"slices"
	"strings"
)

// EstimateRequiredBytes returns the size of the records whose keys start with one of firstKeyBytes, plus their share
// of EstimateCompactionBytes.
func (s *Store) EstimateRequiredBytes(firstKeyBytes string) uint64 {
	total := measureUsage(slices.DeleteFunc(slices.Clone(s.current.Load().partitions), func(p *partition) bool {
		return len(p.lower) == 0 || strings.IndexByte(firstKeyBytes, p.lower[0]) < 0
	}))
	return uint64(total.liveBytes + 2*total.tableBytes)
}
