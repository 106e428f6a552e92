package state

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/rookline/lockcell/internal/kv"
	"github.com/rookline/lockcell/internal/wire"
)

const (
	maxPrefetchWorkers = 8
	// minKeysPerPrefetchWorker makes a worker's lookups take longer than starting it does.
	minKeysPerPrefetchWorker = 12
	// maxPrefetchedRecords ends a batch of the store, so that a long series of entries, as after a
	// restart, is applied with buffers that fit the CPU's cache.
	maxPrefetchedRecords = 4096
)

// prefetcher performs in parallel the store lookups that Apply would perform one by one. A lookup
// costs several times as much as the rest of a command. Prefetching changes no result.
type prefetcher struct {
	keys kv.Table
	// requesterIDs are those of sessionIDs that store a result.
	sessionIDs, requesterIDs []uint64
	// loadedSum keeps the compiler from removing the loads of prefetchSessions.
	loadedSum uint64
	workers   [maxPrefetchWorkers]kv.Table
}

// prefetchRecords returns for how many of entries it has loaded the records: at least one.
func (m *Machine) prefetchRecords(entries []Entry) (entryCount int) {
	p := &m.prefetcher
	for ; entryCount < len(entries) && p.keys.Len()+len(p.sessionIDs) < maxPrefetchedRecords; entryCount++ {
		for _, batch := range entries[entryCount].Body.GetBatches() {
			for _, command := range batch.Commands {
				m.collectPrefetchKeys(command.Request, command.Caller)
			}
		}
	}
	m.prefetchKeys()
	m.prefetchSessions()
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

// prefetchSessions loads sessions and their results into the CPU's cache. The cache misses of one
// short loop overlap, while those of a command follow each other.
func (m *Machine) prefetchSessions() {
	p := &m.prefetcher
	for _, id := range p.sessionIDs {
		p.loadedSum += uint64(m.sessions.byID.prefetchSlot(hashIndexKey(id)))
	}
	m.references = m.references[:0]
	for _, id := range p.sessionIDs {
		if found := m.sessions.byID.find(hashIndexKey(id), func(reference) bool { return true }); found != none {
			m.references = append(m.references, found)
		}
	}
	for _, found := range m.references {
		p.loadedSum += m.sessions.get(found).id
	}
	for _, id := range p.requesterIDs {
		if _, s := m.sessions.find(id); s != nil && s.results.last != none {
			p.loadedSum += m.results.get(s.results.last).number
		}
	}
	p.sessionIDs, p.requesterIDs = p.sessionIDs[:0], p.requesterIDs[:0]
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
	} else if id != nil {
		m.prefetcher.sessionIDs = append(m.prefetcher.sessionIDs, id.SessionId)
		m.prefetcher.requesterIDs = append(m.prefetcher.requesterIDs, id.SessionId)
	}
	m.prefetcher.sessionIDs = append(m.prefetcher.sessionIDs, request.GetRenewSessions().GetSessionIds()...)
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
