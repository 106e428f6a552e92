package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// format4Observer makes each status that of a cell in state format 4.
type format4Observer struct{}

func (format4Observer) ObserveConnection(client.ConnectionEvent) {}
func (format4Observer) ObserveSession(client.SessionEvent)       {}
func (format4Observer) ObserveSend(rawclient.SendEvent)          {}

func (format4Observer) ObserveReply(event rawclient.ReplyEvent) {
	if status := event.Response.GetStatus(); status != nil {
		status.StateFormat = wire.StateFormat4
	}
}

func TestCrashOfTheCommandIsNotReportedInStateFormat4(t *testing.T) {
	cell, _ := startGroup(t, 1)
	ctx := celltest.NewContext(t)
	connection, err := client.New(ctx, client.Config{Endpoints: cell.Endpoints(), Observer: format4Observer{}})
	require.NoError(t, err)
	defer connection.Abort()
	granted := make(chan shards.Shard, 1)
	_, err = shards.Join(ctx, connection, shards.Config{Path: "/g"}, func(ctx context.Context, shard shards.Shard) {
		granted <- shard
		<-ctx.Done()
	})
	require.NoError(t, err)

	job, shard := newShardJob(&invocation{ctx: ctx, cell: connection}, 0, 0), <-granted
	job.owned[0], job.session = &handlerCall{Shard: shard}, shard.Session
	job.reportCrash()
	group, err := connection.GetGroup(ctx, "/g")
	require.NoError(t, err)
	require.Zero(t, group.FailureCount)
}
