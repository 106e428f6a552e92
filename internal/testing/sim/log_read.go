package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
)

// cachedEntryCount is smaller than the server's cache, so that short faults need reads from the disk too.
const cachedEntryCount = 32

// CachedEntries returns only recent entries that the current start has appended.
func (l failingLog) CachedEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := l.Entries(low, high, maxBytes)
	if !l.disk.cachesWholeLog && (low <= l.disk.lastIndexAtStart || low+cachedEntryCount <= l.LastIndex()) {
		return nil, err
	}
	return entries, err
}

func (e *engine) ReadLog(request consensus.LogRead, finish func([]*raftpb.Entry) node.Input) {
	s := e.simulation
	s.countState("log read from the disk")
	// The log can change between the read and its completion.
	entries, err := replica.ReadLog(e.disk.Log(), request)
	s.requireNoError(err)
	e.scheduleIO(&e.host.logWriter, s.writeLatency, func() {
		e.process.post(finish(entries))
	})
}
