package shards_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestErrorsOfJoinRouteAndDrainHaveAClass(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		assertMatches := func(err error, targets ...error) {
			for _, target := range targets {
				assert.ErrorIs(t, err, target)
			}
		}
		g := newGroup(t, 1)
		g.stopDelay = time.Second
		g.addWorkers(1)
		operator := g.connectOperator()
		_, err := shards.Join(t.Context(), operator, shards.Config{}, nil)
		assertMatches(err, client.ErrRejected, client.ErrInvalidArgument)

		table, err := operator.OpenShardTable(t.Context(), groupPath)
		require.NoError(t, err)
		defer table.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err = table.Route(ctx, 0, func(context.Context, client.ShardOwner) error { return client.ErrShardNotServed })
		assertMatches(err, client.ErrNotExecuted, client.ErrShardNotServed, context.DeadlineExceeded)
		assertMatches(g.workers[0].Drain(ctx), client.ErrOutcomeUnknown, context.DeadlineExceeded)
	})
}

func TestSecondJoinWithoutPrepareReceivesItsShard(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 2)
		g.addWorkers(1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*settleTime)
		defer cancel()
		session, err := g.connectOperator().NewSession(ctx)
		require.NoError(t, err)
		_, err = session.JoinGroup(ctx, groupPath, client.JoinOptions{Prepare: func(*client.ShardPreparation) {}})
		require.NoError(t, err)
		membership, err := session.JoinGroup(ctx, groupPath, client.JoinOptions{})
		require.NoError(t, err)
		grantCount := 0
		require.ErrorIs(t, membership.Follow(ctx, func(*client.ShardGrant) { grantCount++ }), context.DeadlineExceeded)
		require.Equal(t, 1, grantCount)
	})
}
