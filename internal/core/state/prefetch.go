package state

import (
	"hash/maphash"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// sessionsPerPrefetch keeps the pages of the prefetched sessions within the TLB.
const sessionsPerPrefetch = 128

// prefetcher is the scratch space of prefetchSessions and prefetchLocks, which change no result.
type prefetcher struct {
	renewedIDs, requesterIDs []uint64
	records                  recordPrefetcher
}

// prefetchSessions loads the sessions of commands, and their last results, into the CPU's cache. It
// returns for how many commands it has: at least one.
func (m *Machine) prefetchSessions(commands []*logwire.Command) (commandCount int) {
	p := &m.prefetcher
	for ; commandCount < len(commands) && len(p.renewedIDs)+len(p.requesterIDs) < sessionsPerPrefetch; commandCount++ {
		request := commands[commandCount].Request
		if id := request.GetId().GetSessionId(); id != 0 {
			p.requesterIDs = append(p.requesterIDs, id)
		}
		p.renewedIDs = append(p.renewedIDs, request.GetRenewSessions().GetSessionIds()...)
	}
	p.records.prefetch(&m.sessions, p.renewedIDs, func(s *session) uint64 { return s.id })
	p.records.prefetch(&m.sessions, p.requesterIDs, func(s *session) uint64 {
		if s.results.last == none {
			return s.id
		}
		return s.id + m.results.get(s.results.last).number
	})
	p.renewedIDs, p.requesterIDs = p.renewedIDs[:0], p.requesterIDs[:0]
	return commandCount
}

// prefetchLocks loads the locks that commands acquire, release or check, and their first claims, into the CPU's cache.
func (m *Machine) prefetchLocks(commands []*logwire.Command) {
	p := &m.prefetcher.records
	p.hashes = p.hashes[:0]
	for _, command := range commands {
		if path := getLockPath(command.Request); path != "" {
			p.hashes = append(p.hashes, uint32(maphash.String(indexSeed, path)))
		}
	}
	p.findReferences(&m.locks.byPathHash)
	for _, found := range p.references {
		p.loadedSum += uint64(m.locks.get(found).waiterCount)
	}
	for _, found := range p.references {
		if first := m.locks.get(found).claims.first; first != none {
			c := m.locks.claims.get(first)
			p.loadedSum += c.sequencer + uint64(c.hash) + uint64(m.locks.getPath(found)[0])
		}
	}
}

// getLockPath returns the path of the lock that request most likely needs, or "".
func getLockPath(request *wire.Request) string {
	switch operation := request.GetOperation().(type) {
	case *wire.Request_Acquire:
		return operation.Acquire.GetPath()
	case *wire.Request_Release:
		return operation.Release.GetPath()
	case *wire.Request_Transaction:
		if conditions := operation.Transaction.GetConditions(); len(conditions) > 0 {
			return conditions[0].Path
		}
	}
	return ""
}

// recordPrefetcher loads slab records into the CPU's cache. The cache misses of one short loop overlap,
// while those of a command follow each other.
type recordPrefetcher struct {
	hashes     []uint32
	references []reference
	// loadedSum keeps the compiler from removing the loads.
	loadedSum uint64
}

// prefetch calls load for the sessions with ids or, after a collision of hashes, for others.
func (p *recordPrefetcher) prefetch(sessions *sessionTable, ids []uint64, load func(*session) uint64) {
	p.hashes = p.hashes[:0]
	for _, id := range ids {
		p.hashes = append(p.hashes, hashIndexKey(id))
	}
	p.findReferences(&sessions.byID)
	for _, found := range p.references {
		p.loadedSum += load(sessions.get(found))
	}
}

// findReferences sets p.references to the first match in index of each of p.hashes that has one.
func (p *recordPrefetcher) findReferences(index *referenceIndex) {
	p.references = p.references[:0]
	for _, hash := range p.hashes {
		p.loadedSum += uint64(index.prefetchSlot(hash))
	}
	for _, hash := range p.hashes {
		if found := index.find(hash, func(reference) bool { return true }); found != none {
			p.references = append(p.references, found)
		}
	}
}
