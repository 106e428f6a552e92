package consensus

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/placement"
)

// formerPrimaryIdleTime is how long a former primary gets no referrals. Without clients it wins the next election, so
// repeated failovers move no client.
const formerPrimaryIdleTime = 10 * time.Second

// SetClientLoad sets the ActiveClientCount and AcceptsClients of this voter's probes.
func (n *Node) SetClientLoad(activeClientCount uint32, acceptsClients bool) {
	n.location.survey.ActiveClientCount, n.location.survey.AcceptsClients = activeClientCount, acceptsClients
}

// ComputeReferrals returns the moves that give each backup the same number of active clients, of which this one has
// activeClientCount.
func (n *Node) ComputeReferrals(activeClientCount uint32) []placement.Referral {
	f := &n.following
	backups := slices.DeleteFunc(n.listOtherVoters(), func(voter placement.Peer) bool {
		return voter.Name == n.Primary() || (voter.Name == f.formerPrimaryName && n.now < f.formerPrimaryIdleUntil)
	})
	return n.location.survey.ComputeReferrals(activeClientCount, backups)
}

// MaxConnectionCount returns the number of client connections of this replica or, on the primary, of the busiest
// member.
func (n *Node) MaxConnectionCount() uint32 {
	count := n.election.connectionCount
	if n.leadership != nil {
		for _, known := range n.leadership.followers {
			count = max(count, known.load.ConnectionCount)
		}
	}
	return count
}
