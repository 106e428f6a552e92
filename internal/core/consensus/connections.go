package consensus

import "github.com/rookline/lockcell/internal/protocol/peerwire"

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

// IdleVoter returns a voter that had under a quarter of this primary's client connections at its election, or "".
func (n *Node) IdleVoter() string {
	if n.leadership == nil {
		return ""
	}
	return n.leadership.idleVoter
}

// findIdleVoter follows an election. The voter with the fewest connections loses it if it lacks the latest entry.
func (n *Node) findIdleVoter() string {
	const minConnectionCount = 128 // Fewer clients are no load for the other voters.
	if n.election.connectionCount < minConnectionCount {
		return ""
	}
	for _, source := range n.directory.Peers() {
		status := n.directory.GetCurrentStatus(source)
		isHealthy := status.GetElecting() && status.Phase == peerwire.Phase_PHASE_CAUGHT_UP && !status.Lagging
		if isHealthy && status.FasterVoterCount <= n.location.survey.FasterVoterCount && n.configuration.IsVoter(source.RaftID) &&
			status.ConnectionCount < n.election.connectionCount/4 {
			return source.Name
		}
	}
	return ""
}
