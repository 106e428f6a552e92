package shards_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestClosedClientKeepsItsShardsUntilTheHandlersReturn(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.stopDelay = 2 * wire.DefaultSessionLease
		g.addWorkers(2)
		g.requireBalance(2)
		closed := make(chan error, 1)
		go func() { closed <- g.workers[0].client.Close(t.Context()) }()

		time.Sleep(g.stopDelay - time.Millisecond)
		_, ownedCount := g.countOwnedShards()
		require.Equal(t, 5, ownedCount, "shards moved while their handlers ran")
		require.Empty(t, closed)
		_, err := g.workers[0].client.Put(t.Context(), "/final-state", nil)
		require.NoError(t, err, "a handler cannot save its state")

		require.NoError(t, <-closed)
		time.Sleep(settleTime)
		g.requireBalance(1)
	})
}

func TestCloseThatTimesOutLeavesTheShardsToTheLease(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.stopDelay = 5 * time.Second
		g.addWorkers(2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, g.workers[0].client.Close(ctx), client.ErrNotExecuted)

		time.Sleep(g.stopDelay - time.Second)
		_, ownedCount := g.countOwnedShards()
		require.Equal(t, 5, ownedCount, "shards moved while their handlers ran")
		time.Sleep(wire.DefaultSessionLease)
		g.requireBalance(1)
	})
}
