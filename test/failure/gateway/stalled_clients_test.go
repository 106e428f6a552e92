package gateway_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// On virtual time only a replica that waits for a client misses a heartbeat.
func TestClientsThatStopReadingCauseNoElection(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		primary, _ := cell.WaitUntilHealthy()
		expectedTerm, writer := primary.GetTerm(), cell.NewClient(primary.ClientAddress)
		celltest.PutFile(t, writer, "/large", string(make([]byte, wire.MaxFileSizeBytes)))
		createFiles(t, writer, "/data/", wire.MaxPageSize)
		load := celltest.StartLoadWithClients(t, func() *client.Client {
			return cell.NewClient(primary.ClientAddress)
		}, 100)

		put := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/flood"}}}
		for _, gateway := range cell.Replicas {
			connect := func() rawConnection {
				socket, err := gateway.Dial(t.Context(), gateway.ClientAddress)
				require.NoError(t, err)
				c, err := exchangeHellos(t, socket)
				require.NoError(t, err)
				return c
			}
			for _, request := range []*wire.Request{
				{Operation: &wire.Request_Watch{Watch: &wire.Watch{Path: "/data", Recursive: true}}},
				{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/large"}}},
				{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: "/data"}}},
				{Operation: &wire.Request_Transaction{Transaction: put}},
			} {
				neverRead := connect()
				for request.Tag = 1; request.Tag <= 500; request.Tag++ {
					_ = neverRead.Send(request) // fails after an eviction
				}
			}
			_, err := connect().socket.Write(binary.BigEndian.AppendUint32(nil, wire.MaxClientFrameBytes))
			require.NoError(t, err)
		}
		load.WaitForProgress()
		createFiles(t, writer, "/data/"+strings.Repeat("x", 200), wire.MaxPageSize)
		time.Sleep(3 * time.Second)
		load.Stop()
		require.Equal(t, expectedTerm, primary.GetTerm())
	})
}
