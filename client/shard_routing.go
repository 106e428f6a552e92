package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The delay before Route sends a refused request to the same owner again doubles between these bounds.
const (
	minRouteRetryDelay = 5 * time.Millisecond
	maxRouteRetryDelay = 250 * time.Millisecond
)

// ErrShardNotServed tells [ShardTable.Route] that a worker has not executed a request, so that it can be sent again.
var ErrShardNotServed = errors.New("the shard is not served")

// Route calls send with the owner of a shard, and returns its result. While the shard has no owner, it waits for one.
//
// send returns an error that wraps [ErrShardNotServed] if the worker has refused the request or could not be dialed.
// Route then calls it again: at once when the owner changes, and otherwise after a short delay, because a new owner
// can still be starting. If ctx ends first, the result wraps both its error and the last refusal.
func (t *ShardTable) Route(ctx context.Context, index int, send func(context.Context, ShardOwner) error) error {
	for delay := minRouteRetryDelay; ; delay = min(2*delay, maxRouteRetryDelay) {
		if err := t.Err(); err != nil {
			return err
		}
		// The count is 0 while the group is absent, as it can be for a time after a restore.
		if shardCount := t.ShardCount(); index < 0 || shardCount > 0 && index >= shardCount {
			return newRejection(wire.NewError(wire.Code_INVALID_ARGUMENT,
				"the shard index is %d; shard group %q has %d shards", index, t.path, shardCount))
		}
		result := ErrShardNotServed
		owner, isOwned := t.GetOwner(index)
		if isOwned {
			result = send(ctx, owner)
		}
		if !errors.Is(result, ErrShardNotServed) {
			return result
		}
		t.waitForNextOwner(ctx, index, owner.Sequencer, clock.AddJitter(delay))
		if ctx.Err() != nil {
			return newStopError(fmt.Errorf("route to shard %d of group %q: %w: %w", index, t.path, ctx.Err(), result))
		}
	}
}

// waitForNextOwner returns when the sequencer of a shard differs from known, after timeout, or when ctx or the table ends.
func (t *ShardTable) waitForNextOwner(ctx context.Context, index int, known Sequencer, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		revision := t.Revision()
		owner, _ := t.GetOwner(index)
		if owner.Sequencer != known {
			return
		}
		if _, err := t.WaitForChange(ctx, revision); err != nil {
			return
		}
	}
}
