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
)

// prefetcher performs in parallel the store lookups that Apply would perform one by one. A lookup
// costs several times as much as the rest of a command. Prefetching changes no result.
type prefetcher struct {
	keys       kv.Table
	sessionIDs []uint64
	// loadedSum keeps the compiler from removing the loads of prefetchSessions.
	loadedSum uint64
	workers   [maxPrefetchWorkers]kv.Table
}

func (m *Machine) prefetchRecords(entries []Entry) {
	p := &m.prefetcher
	defer p.keys.Reset()
	for index := range entries {
		for _, batch := range entries[index].Body.GetBatches() {
			for _, command := range batch.Commands {
				m.collectPrefetchKeys(command.Request, command.Caller)
			}
		}
	}
	m.prefetchSessions()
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
	m.references = m.references[:0]
	for _, id := range p.sessionIDs {
		if found, _ := m.sessions.find(id); found != none {
			m.references = append(m.references, found)
		}
	}
	for index, found := range m.references {
		s := m.sessions.get(found)
		m.references[index] = s.results.last
		p.loadedSum += s.id + s.renewalNumber
	}
	for _, result := range m.references {
		if result != none {
			p.loadedSum += m.results.get(result).number
		}
	}
	p.sessionIDs = p.sessionIDs[:0]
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
