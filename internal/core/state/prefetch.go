package state

import (
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// sessionsPerPrefetch keeps the pages of the prefetched sessions within the TLB.
const sessionsPerPrefetch = 128

// prefetcher is the scratch space of prefetchSessions, which changes no result.
type prefetcher struct {
	renewedIDs, requesterIDs []uint64
	sessions                 sessionPrefetcher
}

// prefetchSessions loads the sessions of commands, and their last results, into the CPU's cache. It
// returns for how many commands it has: at least one.
func (m *Machine) prefetchSessions(commands []*wire.Command) (commandCount int) {
	p := &m.prefetcher
	for ; commandCount < len(commands) && len(p.renewedIDs)+len(p.requesterIDs) < sessionsPerPrefetch; commandCount++ {
		request := commands[commandCount].Request
		if id := request.GetId().GetSessionId(); id != 0 {
			p.requesterIDs = append(p.requesterIDs, id)
		}
		p.renewedIDs = append(p.renewedIDs, request.GetRenewSessions().GetSessionIds()...)
	}
	p.sessions.prefetch(&m.sessions, p.renewedIDs, func(s *session) uint64 { return s.id })
	p.sessions.prefetch(&m.sessions, p.requesterIDs, func(s *session) uint64 {
		if s.results.last == none {
			return s.id
		}
		return s.id + m.results.get(s.results.last).number
	})
	p.renewedIDs, p.requesterIDs = p.renewedIDs[:0], p.requesterIDs[:0]
	return commandCount
}

// sessionPrefetcher loads sessions into the CPU's cache. The cache misses of one short loop overlap,
// while those of a command follow each other.
type sessionPrefetcher struct {
	hashes     []uint32
	references []reference
	// loadedSum keeps the compiler from removing the loads.
	loadedSum uint64
}

// prefetch calls load for the sessions with ids or, after a collision of hashes, for others.
func (p *sessionPrefetcher) prefetch(sessions *sessionTable, ids []uint64, load func(*session) uint64) {
	p.hashes, p.references = p.hashes[:0], p.references[:0]
	for _, id := range ids {
		p.hashes = append(p.hashes, hashIndexKey(id))
	}
	for _, hash := range p.hashes {
		p.loadedSum += uint64(sessions.byID.prefetchSlot(hash))
	}
	for _, hash := range p.hashes {
		if found := sessions.byID.find(hash, func(reference) bool { return true }); found != none {
			p.references = append(p.references, found)
		}
	}
	for _, found := range p.references {
		p.loadedSum += load(sessions.get(found))
	}
}
