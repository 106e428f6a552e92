package state

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	maxPrefetchWorkers = 8
	// minKeysPerPrefetchWorker makes a worker's lookups take longer than starting it does.
	minKeysPerPrefetchWorker = 12
	// maxBatchRecords commands and renewed sessions end a batch of the store, so that a long series of
	// entries, as after a restart, is applied with buffers that fit the CPU's cache.
	maxBatchRecords = 4096
	// sessionsPerPrefetch keeps the pages of the prefetched sessions within the TLB.
	sessionsPerPrefetch = 128
)

// prefetcher performs in parallel the store lookups that Apply would perform one by one. A lookup
// costs several times as much as the rest of a command. Prefetching changes no result.
type prefetcher struct {
	keys                     kv.Table
	renewedIDs, requesterIDs []uint64
	sessions                 sessionPrefetcher
	workers                  [maxPrefetchWorkers]kv.Table
}

// prefetchRecords returns for how many of entries it has loaded the records: at least one.
func (m *Machine) prefetchRecords(entries []Entry) (entryCount int) {
	for recordCount := 0; entryCount < len(entries) && recordCount < maxBatchRecords; entryCount++ {
		for _, batch := range entries[entryCount].Body.GetBatches() {
			for _, command := range batch.Commands {
				m.collectPrefetchKeys(command.Request, command.Caller)
				recordCount += 1 + len(command.Request.GetRenewSessions().GetSessionIds())
			}
		}
	}
	m.prefetchKeys()
	return entryCount
}

func (m *Machine) prefetchKeys() {
	p := &m.prefetcher
	defer p.keys.Reset()
	workerCount := p.keys.Len() / minKeysPerPrefetchWorker
	if workerCount < 2 {
		return
	}
	results := p.workers[:min(workerCount, maxPrefetchWorkers, runtime.GOMAXPROCS(0))]
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for index := 1; index < len(results); index++ {
		workers.Go(func() { p.fetchKeys(m.store, &nextIndex, &results[index]) })
	}
	p.fetchKeys(m.store, &nextIndex, &results[0])
	workers.Wait()
	for index := range results {
		results[index].CopyTo(&m.writes.prefetched)
		results[index].Reset()
	}
}

func (m *Machine) prefetchFileInfos(paths []string) {
	for _, path := range paths {
		m.addPrefetchKey(buildPathKey(m.key, kindFileInfo, path))
	}
	m.prefetchKeys()
}

// prefetchHistoryHeads covers the claims of owner that fit the rest of the current step.
func (m *Machine) prefetchHistoryHeads(owner *session) {
	planned := m.work
	for owned := owner.claims.first; owned != none && !planned.isStepOver(); owned = m.locks.getSessionLinks(owned).next {
		path := m.locks.getPath(m.locks.claims.get(owned).lock)
		m.addPrefetchKey(buildHistoryHeadKey(m.key, m.header.LockHistory.Generation, path))
		planned.addChange(len(path))
	}
	m.prefetchKeys()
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

// fetchKeys skips a key whose lookup fails. Apply repeats that lookup if it needs the key.
func (p *prefetcher) fetchKeys(store kv.Reader, nextIndex *atomic.Int64, results *kv.Table) {
	var key []byte
	storeValue := func(value []byte) error {
		results.Set(key, value)
		return nil
	}
	for index := int(nextIndex.Add(1) - 1); index < p.keys.Len(); index = int(nextIndex.Add(1) - 1) {
		key = p.keys.Key(index)
		if found, err := store.Get(key, storeValue); !found && err == nil {
			results.Delete(key)
		}
	}
}

func (m *Machine) collectPrefetchKeys(request *wire.Request, caller *wire.Caller) {
	if id := request.GetId(); id != nil && id.SessionId == 0 {
		m.addPrefetchKey(buildRetainedResultKey(m.key, id, caller))
	}
	for _, condition := range request.GetTransaction().GetConditions() {
		if condition.Kind != wire.Condition_SEQUENCER {
			m.addPrefetchKey(buildPathKey(m.key, kindFileInfo, condition.Path))
		}
	}
	for _, operation := range request.GetTransaction().GetOperations() {
		m.addPrefetchKey(buildPathKey(m.key, kindFileInfo, operation.Path))
	}
	if path := cmp.Or(request.GetAcquire().GetPath(), request.GetRelease().GetPath()); path != "" {
		m.addPrefetchKey(buildHistoryHeadKey(m.key, m.header.LockHistory.Generation, path))
	}
}

// addPrefetchKey takes a key that was built in m.key.
func (m *Machine) addPrefetchKey(key []byte) {
	m.key = key
	if !m.writes.cache.get(key).IsKnown {
		m.prefetcher.keys.Set(key, nil)
	}
}
