package consensus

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
