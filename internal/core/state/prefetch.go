package state

import (
	"cmp"

	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/protocol/logwire"
)

// entriesPerPrefetch entries of a backlog wait for the disk together, so a member with a slow disk gets faster as it
// falls behind.
const entriesPerPrefetch = 8

// commandPrefetcher loads what the commands of an entry need into the CPU's cache, many commands at a time.
type commandPrefetcher struct {
	// commands has those of all batches, of which each is too short to hide the latency of memory.
	commands []*logwire.Command
	// The first prefetchedCount commands are prefetched, and the first begunCount have begun.
	prefetchedCount, begunCount int
	// These are scratch space.
	renewedIDs, requesterIDs, ownerIDs []uint64
}

// reset accepts nil, which drops the references to the previous entry.
func (p *commandPrefetcher) reset(entry *logwire.Entry) {
	clear(p.commands)
	p.commands, p.prefetchedCount, p.begunCount = p.commands[:0], 0, 0
	for _, batch := range entry.GetBatches() {
		p.commands = append(p.commands, batch.Commands...)
	}
}

// prefetchNextCommand precedes each command of the entry.
func (m *Machine) prefetchNextCommand() {
	p := &m.commandPrefetcher
	p.begunCount++
	if p.begunCount <= p.prefetchedCount {
		return
	}
	start := p.prefetchedCount
	p.renewedIDs, p.requesterIDs, p.ownerIDs = p.renewedIDs[:0], p.requesterIDs[:0], p.ownerIDs[:0]
	for ; p.prefetchedCount < len(p.commands) && p.prefetchedCount-start < sessions.PrefetchCount &&
		len(p.renewedIDs) < sessions.PrefetchCount; p.prefetchedCount++ {
		request := p.commands[p.prefetchedCount].Request
		if id := request.GetId().GetSessionId(); id != 0 {
			p.requesterIDs = append(p.requesterIDs, id)
		}
		if id := cmp.Or(request.GetAcquire().GetSessionId(), request.GetRelease().GetSessionId()); id != 0 {
			p.ownerIDs = append(p.ownerIDs, id)
		}
		p.renewedIDs = append(p.renewedIDs, request.GetRenewSessions().GetSessionIds()...)
	}
	m.sessions.PrefetchIDs(p.renewedIDs, nil)
	m.sessions.PrefetchIDs(p.requesterIDs, m.results.PrefetchRequester)
	m.sessions.PrefetchIDs(p.ownerIDs, m.locks.PrefetchOwner)
	m.locks.Prefetch(p.commands[start:p.prefetchedCount])
}
