package placement

import (
	"math"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

// Referral asks a fraction of a voter's active clients to move to another voter.
type Referral struct {
	VoterName string
	Fraction  float64
}

// ComputeReferrals returns the moves from a voter with clientCount active clients to those of peers that have clearly
// fewer. If every voter makes its moves, all that accept clients end with the same number.
func (s *Survey) ComputeReferrals(clientCount uint32, peers []Peer) (referrals []Referral) {
	ownCount, voterCount := float64(clientCount), 1.0
	tolerance := ownCount/32 + 2*math.Sqrt(ownCount) // The second term is the noise of a count.
	for _, peer := range peers {
		probe := peer.Link.latest
		if !peer.IsCurrent || !probe.AcceptsClients || s.Distances.GetDistance(peer.Name) > distance.Near ||
			s.Estimate.IsMuchFasterThan(peer.Link.GetEstimate()) {
			continue
		}
		voterCount++
		if excess := ownCount - float64(probe.ActiveClientCount); excess > tolerance {
			referrals = append(referrals, Referral{peer.Name, excess / ownCount})
		}
	}
	for index := range referrals {
		referrals[index].Fraction /= voterCount
	}
	return referrals
}
