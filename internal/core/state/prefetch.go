package state

import (
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// entriesPerPrefetch entries of a backlog wait for the disk together, so a member with a slow disk gets faster as it
// falls behind.
const entriesPerPrefetch = 8

// prefetchSessions loads the sessions of commands, and their last results, into the CPU's cache. It
// returns for how many commands it has: at least one.
func (m *Machine) prefetchSessions(commands []*logwire.Command) (commandCount int) {
	for ; commandCount < len(commands) &&
		len(m.renewedIDs)+len(m.requesterIDs) < sessions.PrefetchCount; commandCount++ {
		request := commands[commandCount].Request
		if id := request.GetId().GetSessionId(); id != 0 {
			m.requesterIDs = append(m.requesterIDs, id)
		}
		m.renewedIDs = append(m.renewedIDs, request.GetRenewSessions().GetSessionIds()...)
	}
	m.sessions.PrefetchIDs(m.renewedIDs, func(*sessions.Session) uint64 { return 0 })
	m.results.PrefetchRequesters(m.requesterIDs)
	m.sessions.PrefetchIDs(m.requesterIDs, m.locks.PrefetchOwner)
	m.renewedIDs, m.requesterIDs = m.renewedIDs[:0], m.requesterIDs[:0]
	return commandCount
}
