// Package descriptors divides a replica's limit of file descriptors between its uses.
package descriptors

import (
	"fmt"
	"syscall"
)

const (
	maxUsedCount = 1 << 17
	// minReservedCount descriptors, half of a small limit or a tenth of a large one, are not given to clients.
	minReservedCount = 1000
	// otherCount descriptors of the reserve, or half of a small one, are left to peers, the log and snapshots.
	otherCount = 500
)

// Budget holds the number of descriptors for each use that could exhaust the limit.
type Budget struct {
	// ConnectionCount bounds the client and HTTP connections.
	ConnectionCount int
	// StateFileCount is what remains for the state, which keeps one file open for each partition.
	StateFileCount int
}

// GetBudget returns the budget of this process.
func GetBudget() Budget {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		panic(fmt.Sprintf("read RLIMIT_NOFILE: %v", err))
	}
	return divideLimit(limit.Cur)
}

func divideLimit(limit uint64) Budget {
	usedCount := int(min(limit, maxUsedCount))
	reservedCount := min(max(minReservedCount, usedCount/10), usedCount/2)
	return Budget{
		ConnectionCount: usedCount - reservedCount, StateFileCount: reservedCount - min(otherCount, reservedCount/2),
	}
}
