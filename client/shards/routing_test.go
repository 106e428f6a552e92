package shards_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestRouteRepeatsOnlyRefusedRequests(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, ctx := newGroup(t, 1), t.Context()
		g.addWorkers(1)
		router := g.connectOperator()
		table, err := router.OpenShardTable(ctx, groupPath)
		require.NoError(t, err)
		servesAt := time.Now().Add(preloadTime)
		send := func(context.Context, client.ShardOwner) error {
			if time.Now().Before(servesAt) {
				return client.ErrShardNotServed
			}
			return io.EOF
		}

		shortContext, cancel := context.WithTimeout(ctx, settleTime)
		defer cancel()
		require.ErrorIs(t, table.Route(shortContext, 0, send), context.DeadlineExceeded)
		require.Equal(t, io.EOF, table.Route(ctx, 0, send), "the owner begins to serve without a change of the table")
		require.Less(t, time.Since(servesAt), settleTime/2)

		require.NoError(t, router.DisableShard(ctx, groupPath, 0))
		time.Sleep(settleTime)
		enabledAt := time.Now().Add(settleTime)
		time.AfterFunc(settleTime, func() { assert.NoError(t, router.EnableShard(ctx, groupPath, 0)) })
		require.Equal(t, io.EOF, table.Route(ctx, 0, send))
		require.WithinRange(t, time.Now(), enabledAt, enabledAt.Add(settleTime/4))
		time.Sleep(settleTime)

		require.ErrorIs(t, table.Route(ctx, 1, send), client.ErrInvalidArgument)
		table.Close()
		require.ErrorIs(t, table.Route(ctx, 0, send), client.ErrClosed)
	})
}
