package client

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// releaseBatchDelay lets the handlers that one revocation ends share a request. Waiting for the response to the
// previous request instead would leave all shards but the first unowned for a second round trip.
const releaseBatchDelay = time.Millisecond

// releaseBatch is one ReleaseShards request.
type releaseBatch struct {
	grants []*wire.ShardGrant
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// releaseShard releases grant, in one request with the releases that begin within releaseBatchDelay.
func (m *Membership) releaseShard(ctx context.Context, grant *ShardGrant) error {
	batch, isFirst := m.appendRelease(&wire.ShardGrant{Index: uint32(grant.Index), Sequencer: uint64(grant.Lock.Sequencer())})
	if isFirst {
		time.Sleep(releaseBatchDelay)
		m.sendReleases(ctx, batch)
	}
	<-batch.done
	return batch.err
}

func (m *Membership) appendRelease(grant *wire.ShardGrant) (batch *releaseBatch, isFirst bool) {
	m.releaseMutex.Lock()
	defer m.releaseMutex.Unlock()
	if isFirst = m.openBatch == nil || len(m.openBatch.grants) == wire.MaxShardsPerCommand; isFirst {
		m.openBatch = &releaseBatch{done: make(chan struct{})}
	}
	m.openBatch.grants = append(m.openBatch.grants, grant)
	return m.openBatch, isFirst
}

func (m *Membership) sendReleases(ctx context.Context, batch *releaseBatch) {
	defer close(batch.done)
	m.releaseMutex.Lock()
	if m.openBatch == batch {
		m.openBatch = nil
	}
	m.releaseMutex.Unlock()
	batch.err = m.mutate(ctx, &wire.Request{Operation: &wire.Request_ReleaseShards{
		ReleaseShards: &wire.ReleaseShards{Path: m.path, SessionId: m.session.id, Grants: batch.grants},
	}})
}
