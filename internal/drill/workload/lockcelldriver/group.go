package lockcelldriver

import (
	"context"
	"errors"
	"path"
	"sync/atomic"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

// nativeFence is a workload.Lock that can fence a write of a nativeClient.
type nativeFence interface {
	newCondition() client.WriteOption
}

func (g grant) newCondition() client.WriteOption {
	return client.IfSequencer(g.path, client.Sequencer(g.sequencer))
}

// shardLock is the lock of one call of a shards.Handler.
type shardLock struct {
	grant
	client    *nativeClient
	ownership context.Context
	// ownedAt is the latest time at which the handler's context was seen not to have ended.
	ownedAt atomic.Int64
}

func (l *shardLock) newCondition() client.WriteOption {
	if now := clock.Now(); l.ownership.Err() == nil {
		l.ownedAt.Store(int64(now))
	}
	return l.grant.newCondition()
}

func (l *shardLock) Check(ctx context.Context) error { return l.client.checkGrant(ctx, l.grant) }

// Release is not supported, because package shards releases the lock.
func (l *shardLock) Release(context.Context) error { return errors.ErrUnsupported }

func (c *nativeClient) JoinGroup(ctx context.Context, group workload.Group, serve workload.ShardHandler) (func(context.Context) error, error) {
	config := shards.Config{
		Path: group.Path, ShardCount: group.ShardCount, MaxShardsPerWorker: group.MaxShardsPerWorker,
		SessionOptions: []client.SessionOption{client.WithLease(c.sessionLease)},
	}
	member, err := shards.Join(ctx, c.client, config, func(ownership context.Context, shard shards.Shard) {
		lock := &shardLock{grant: grant{shard.Path, uint64(shard.Sequencer)}, client: c, ownership: ownership}
		start := clock.Now()
		serve(ownership, shard.Index, lock)
		if end := time.Duration(lock.ownedAt.Load()); end != 0 {
			c.observer.recordEvent(history.Record{Kind: history.KindLockValid, Path: lock.path, Sequencer: lock.sequencer, Sent: start, Completed: end})
		}
	})
	if err != nil {
		return nil, err
	}
	c.background.Go(func() { <-member.Done() })
	return member.Drain, nil
}

func (c *nativeClient) CountOwnedShards(ctx context.Context, group workload.Group) (int, error) {
	return c.ListLocks(ctx, path.Dir(shards.LockPath(group.Path, 0)))
}
