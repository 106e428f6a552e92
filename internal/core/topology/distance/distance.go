// Package distance ranks peers by their zone labels and measured round trips. Clients, subscribers and voters all use
// it, so it imports no other package of the cell.
package distance

import (
	"slices"
	"time"
)

const (
	// minDifference exceeds the round trip between the zones of one region, and the jitter of a busy machine.
	minDifference = 10 * time.Millisecond
	sampleCount   = 8
)

// Distance is a coarse rank, so that similar peers are equal and share the load. A lower one is preferred.
type Distance int

const (
	// InZone is a peer with the caller's zone label, whose round trip is similar to the least one or unknown.
	InZone Distance = iota
	// Near is any other peer whose round trip is similar to the least one or unknown.
	Near
	// Remote is a peer whose round trip is much longer than the least one. Each higher value doubles the round trip.
	Remote
)

// Estimate returns the distance from a caller in ownZone to a peer in peerZone. An empty zone is unknown. roundTrip is
// the peer's, and leastRoundTrip is the least among the peers that the caller chooses from; 0 means not measured.
//
// For example, with round trips of 1, 3, 20 and 70 ms and no labels, the distances are Near, Near, Remote and Remote+2.
func Estimate(ownZone, peerZone string, roundTrip, leastRoundTrip time.Duration) Distance {
	result := Near
	for limit := getSlowLimit(leastRoundTrip); limit <= roundTrip && limit <= time.Minute; limit = getSlowLimit(limit) {
		result++
	}
	if result == Near && ownZone != "" && ownZone == peerZone {
		return InZone
	}
	return result
}

// IsMuchSlower reports whether latency is at least twice reference, and at least 10 ms more.
func IsMuchSlower(latency, reference time.Duration) bool {
	return latency >= getSlowLimit(reference)
}

func getSlowLimit(reference time.Duration) time.Duration {
	return max(2*reference, reference+minDifference)
}

// RoundTrip keeps the latest eight samples of the round trip to one peer. The zero value has none.
type RoundTrip struct {
	samples [sampleCount]time.Duration
	count   int
}

// AddSample records a round trip, and discards the oldest of eight.
func (r *RoundTrip) AddSample(sample time.Duration) {
	r.samples[r.count%sampleCount] = max(sample, 1)
	r.count++
}

// GetMinimum returns the least sample, which excludes queueing and retransmissions, or 0 without a sample.
func (r *RoundTrip) GetMinimum() time.Duration {
	return slices.Min(r.samples[:min(max(r.count, 1), sampleCount)])
}

// GetHigh returns the second highest sample, which includes the delays that recur but not a single one. With fewer
// than two samples it equals GetMinimum.
func (r *RoundTrip) GetHigh() time.Duration {
	sorted := r.samples
	slices.Sort(sorted[:])
	return max(sorted[sampleCount-2], r.GetMinimum())
}
