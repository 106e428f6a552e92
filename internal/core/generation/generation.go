// Package generation orders the cells that replace each other. It has no state, and computes only on the values that it
// is given.
//
// A cell has three counters: revisions, sequencers and session IDs. When a cell of generation g is formed, and at
// each of its cold starts, they start at the Unix time in microseconds plus g times Step. A restored cell has a higher
// generation than the cell that it replaces. If the machines of that cell return within about a year, its counters
// therefore stay below all those of the restored cell.
package generation

import (
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// Step is the difference between the counters of consecutive generations. In microseconds it is 407 days.
	Step = 1 << 45
	// Max is the highest generation that an operator may name.
	Max = wire.MaxFloor / Step
	// counterLimit bounds the integers that a JavaScript number or another double holds exactly.
	counterLimit = 1 << 53
)

// ComputeFloor returns the value at which the counters of generation start at timeUnixUs.
func ComputeFloor(generation, timeUnixUs uint64) uint64 { return timeUnixUs + generation*Step }

// FindNearest returns the generation whose floor at timeUnixUs is nearest to counter.
func FindNearest(counter, timeUnixUs uint64) uint64 {
	return (max(counter, timeUnixUs) - timeUnixUs + Step/2) / Step
}

// Proposal is what is known about a cell that is being formed.
type Proposal struct {
	TimeUnixUs uint64
	// Floor is the operator's lower bound of the counters, or 0.
	Floor uint64
	// EarlierGeneration is the highest generation of the backup file, the continuity records and the reachable members.
	EarlierGeneration uint64
	// MinGeneration is the operator's lower bound of the generation.
	MinGeneration uint64
	// IsRestored says that the state comes from a backup file. IsCopy says that the cell then replaces no other.
	IsRestored, IsCopy bool
}

// Choose returns the generation of the proposed cell, and the value above which its counters start. It fails if a
// further generation would take the counters to 2^53 within Step, unless an operator's floor has put them above that.
func Choose(p Proposal) (generation, floor uint64, err error) {
	floorGeneration := (max(p.Floor, p.TimeUnixUs) - p.TimeUnixUs + Step - 1) / Step
	if !p.IsRestored && p.Floor != 0 {
		return floorGeneration, p.Floor, nil
	}
	existing := max(p.EarlierGeneration, floorGeneration)
	generation = max(existing, p.MinGeneration)
	if p.IsRestored && !p.IsCopy {
		generation = max(generation, p.EarlierGeneration+1)
	}
	floor = ComputeFloor(generation, p.TimeUnixUs)
	if generation > existing && floor+Step > counterLimit && ComputeFloor(existing, p.TimeUnixUs) < counterLimit {
		return 0, 0, fmt.Errorf("generation %d is above the limit of %d, which keeps the sequencers below 2^53; "+
			"if all programs store sequencers as 64-bit integers, `lockcell init --floor %d` accepts it",
			generation, max((counterLimit-min(p.TimeUnixUs, counterLimit))/Step, 1)-1, floor)
	}
	return generation, floor, nil
}
