package history

import "time"

// Part is an index of Breakdown. The values are part of the file format.
type Part int

// The parts, in the order in which a request meets them. docs/reference/time-analysis.md defines each.
const (
	PartClient Part = iota
	PartPacing
	PartRetry
	PartNetwork
	PartQueue
	PartFailover
	PartQuorum
	PartSync
	PartApply
	// PartUnsplit is a round trip to a member that reports no timing.
	PartUnsplit
	PartLimit
)

func (p Part) String() string {
	return [PartLimit]string{
		"client", "pacing", "retry", "network", "queue", "failover", "quorum", "sync", "apply", "unsplit",
	}[p]
}

// Breakdown divides the latency of one operation. PartNetwork can be negative by one tick of the member's kernel,
// which measures a part of PartQueue in whole ticks. Their means over many operations are exact.
type Breakdown [PartLimit]time.Duration

// Sum returns the latency.
func (b *Breakdown) Sum() (total time.Duration) {
	for _, duration := range b {
		total += duration
	}
	return total
}
