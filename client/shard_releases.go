package client

import (
	"context"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// releaseBatch is one ReleaseShards request.
type releaseBatch struct {
	grants []*wire.ShardGrant
	isSent bool
	// done is closed after err is set.
	done chan struct{}
	err  error
}

// releaseShard sends a single release at once. Those that begin while a request is unanswered share the next requests.
func (m *Membership) releaseShard(ctx context.Context, grant *ShardGrant) error {
	batch, previous := m.appendRelease(&wire.ShardGrant{Index: uint32(grant.Index), Sequencer: uint64(grant.Lock.Sequencer())})
	if previous != nil {
		<-previous.done
	}
	if batch != previous {
		m.sendReleases(ctx, batch)
	}
	return batch.err
}

// appendRelease returns the newest batch after and before it has added grant.
func (m *Membership) appendRelease(grant *wire.ShardGrant) (batch, previous *releaseBatch) {
	m.releaseMutex.Lock()
	defer m.releaseMutex.Unlock()
	if previous = m.newestBatch; previous == nil || previous.isSent || len(previous.grants) == wire.MaxShardsPerCommand {
		m.newestBatch = &releaseBatch{done: make(chan struct{})}
	}
	m.newestBatch.grants = append(m.newestBatch.grants, grant)
	return m.newestBatch, previous
}

func (m *Membership) sendReleases(ctx context.Context, batch *releaseBatch) {
	defer close(batch.done)
	m.releaseMutex.Lock()
	batch.isSent = true
	m.releaseMutex.Unlock()
	batch.err = m.mutate(ctx, &wire.Request{Operation: &wire.Request_ReleaseShards{
		ReleaseShards: &wire.ReleaseShards{Path: m.path, SessionId: m.session.id, Grants: batch.grants},
	}})
}
