package state

// HasManyClaims reports whether the lock at path has over claimCount holders and waiters.
func (m *Machine) HasManyClaims(path string, claimCount int) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	found := m.locks.find(path)
	if found == none {
		return false
	}
	current := m.locks.get(found).claims.first
	for ; current != none && claimCount > 0; claimCount-- {
		current = m.locks.getLockLinks(current).next
	}
	return current != none
}

// GetCompactedRevision returns the oldest cursor that ReadEvents accepts. It does not block.
func (m *Machine) GetCompactedRevision() uint64 {
	return m.committed.Load().header.WatchHistory.CompactedRevision
}
