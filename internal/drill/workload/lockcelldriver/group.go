package lockcelldriver

import (
	"context"
	"errors"
	"strconv"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
)

const zoneLabelKey = "zone"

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
	client *nativeClient
}

func (l *shardLock) Check(ctx context.Context) error { return l.client.checkGrant(ctx, l.grant) }

// Release is not supported, because package shards releases the lock.
func (l *shardLock) Release(context.Context) error { return errors.ErrUnsupported }

func (c *nativeClient) JoinGroup(ctx context.Context, group workload.Group, worker workload.GroupWorker) (func(context.Context) error, error) {
	config := shards.Config{
		Path: group.Path, ShardCount: group.ShardCount,
		Name: worker.Name, Host: worker.Host, Labels: map[string]string{zoneLabelKey: strconv.Itoa(worker.Zone)},
		Prepare: func(ctx context.Context, preparation shards.Preparation) (any, error) {
			return nil, worker.Prepare(ctx, preparation.Index)
		},
		SessionOptions: []client.SessionOption{client.WithLease(c.sessionLease)},
	}
	member, err := shards.Join(ctx, c.client, config, func(ownership context.Context, shard shards.Shard) {
		if err := worker.Start(shard.Index); err != nil {
			_ = shard.ReportFailure(ownership, err) // The next call of the handler repeats the report.
			return
		}
		start := clock.Now()
		worker.Serve(ownership, shard.Index, &shardLock{grant{shard.Path, uint64(shard.Sequencer)}, c})
		c.observer.recordEvent(history.Record{
			Kind: history.KindShardOwned, Path: shard.Path, LockPath: group.Path, Value: uint64(shard.Index),
			Session: uint64(shard.Session.ID()), Sequencer: uint64(shard.Sequencer),
			// A handler returns shortly after the end of the lease, when a timer has ended its context.
			Sent: start, Completed: min(clock.Now(), c.observer.getSession(shard.Session.ID()).deadline),
		})
	})
	if err != nil {
		return nil, err
	}
	c.background.Go(func() { <-member.Done() })
	return member.Drain, nil
}

func (c *nativeClient) CountSettledShards(ctx context.Context, group workload.Group) (int, error) {
	for info, err := range c.client.ListGroups(ctx, group.Path) {
		return info.ShardCount - max(info.UnservedCount, info.UnownedCount) - info.PreparingCount - info.MovingCount, err
	}
	return 0, workload.ErrNotFound
}

func (c *nativeClient) ResizeGroup(ctx context.Context, group workload.Group) error {
	return c.client.ResizeGroup(ctx, group.Path, group.ShardCount)
}

func (c *nativeClient) LimitShardsPerWorker(ctx context.Context, group workload.Group, shardCount int) error {
	return c.client.ConfigureGroup(ctx, group.Path, client.WithMaxShardsPerWorker(shardCount))
}

func (c *nativeClient) SetShardCosts(ctx context.Context, group workload.Group, costs map[int]int) error {
	return c.client.SetShardCosts(ctx, group.Path, costs)
}

func (c *nativeClient) CordonZone(ctx context.Context, group workload.Group, zone int) error {
	return c.client.CordonLabel(ctx, group.Path, zoneLabelKey, strconv.Itoa(zone))
}

func (c *nativeClient) FollowShardTable(ctx context.Context, group workload.Group) (func(int) string, error) {
	table, err := c.client.OpenShardTable(ctx, group.Path)
	return func(shardIndex int) string {
		owner, _ := table.GetOwner(shardIndex)
		return owner.WorkerName
	}, err
}
