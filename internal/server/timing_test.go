package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestTimingSeparatesOwnSyncFromQuorum(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.New(t, servertest.Options{OnVirtualTime: true})
		cell.StartReplicas()
		cell.Initialize()
		primary, backups := cell.WaitUntilHealthy()
		sender := cell.NewClient(backups[0].ClientAddress)
		timeRequest := func(request *wire.Request) (member *wire.Timing) {
			ctx := rawclient.WithTiming(t.Context(), func(timing *clientcore.CallTiming) {
				member = timing.Member
				sum := member.QueueUs + member.FailoverUs + member.QuorumUs + member.SyncUs + member.ApplyUs
				require.InDelta(t, timing.RoundTrip.Microseconds(), sum, 2000)
			})
			_, err := rawclient.Execute(ctx, sender, request)
			require.NoError(t, err)
			return member
		}
		timeWrite := func() *wire.Timing {
			operations := []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/file"}}
			return timeRequest(&wire.Request{
				Id:        &wire.RequestId{Key: time.Now().String()},
				Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}},
			})
		}
		delayByReplica := map[*servertest.Replica]time.Duration{
			backups[0]: 10 * time.Millisecond, backups[1]: 15 * time.Millisecond, primary: 15 * time.Millisecond,
		}
		for replica, delay := range delayByReplica {
			replica.Disk.SetHook(func(operation disktest.Operation) error {
				if operation.IsSync {
					time.Sleep(delay)
				}
				return nil
			})
			defer replica.Disk.SetHook(nil)
		}
		write := timeWrite()
		require.InDelta(t, 10_000, write.SyncUs, 1000)
		require.InDelta(t, 5000, write.QuorumUs, 1000)
		require.Zero(t, write.FailoverUs)

		read := timeRequest(&wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/file"}}})
		require.Zero(t, read.SyncUs)
		response, err := rawclient.Execute(t.Context(), sender, &wire.Request{
			Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/file"}},
		})
		require.NoError(t, err)
		require.Nil(t, response.Timing)
	})
}
