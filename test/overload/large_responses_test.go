// Package overload measures a real replica under more requests than it admits.
package overload

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/frameconn"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/test/steadyclient"
)

const (
	holderCount    = 5000
	readerCount    = 4000
	readsPerReader = 3
	lockPath       = "/large"
)

func TestMain(m *testing.M) { steadyclient.RunMain(m) }

// lockReader reads lockPath on a new connection.
type lockReader func(*localcell.Replica) (isRefused bool, err error)

func readOverHTTP(replica *localcell.Replica) (isRefused bool, err error) {
	httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Get("http://" + replica.HTTPAddress + "/v1/locks" + lockPath)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode != http.StatusOK, err
}

func readOverFrames(replica *localcell.Replica) (isRefused bool, err error) {
	socket, err := net.Dial("tcp", replica.ClientAddress)
	if err != nil {
		return false, err
	}
	frames := frameconn.New(socket, frameconn.Options{MaxFrameBytes: wire.MaxClientFrameBytes})
	defer frames.Close()
	// After a failed send, the next read fails too.
	_ = frames.Send(&wire.ClientHello{ProtocolVersion: wire.ProtocolVersion})
	_ = frames.Send(&wire.Request{Tag: 1, Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: lockPath}}})
	response := &wire.Response{}
	for err = frames.ReadMessage(&wire.ServerHello{}); err == nil && response.Tag == 0; {
		err = frames.ReadMessage(response)
	}
	return response.Error != nil, err
}

func createHolders(ctx context.Context, holders *client.Client) error {
	var group errgroup.Group
	group.SetLimit(200)
	for range holderCount {
		group.Go(func() error {
			session, err := holders.NewSession(ctx, client.WithLease(wire.MaxSessionLease))
			if err == nil {
				_, err = session.Acquire(ctx, lockPath, client.Shared(),
					client.WithValue(bytes.Repeat([]byte("v"), wire.MaxLockValueBytes)))
			}
			return err
		})
	}
	return group.Wait()
}

// BenchmarkReadersOfALargeLock reports the replica's peak memory and the worst latency of another client.
func BenchmarkReadersOfALargeLock(b *testing.B) {
	b.Run("http", func(b *testing.B) { measureReaders(b, readOverHTTP) })
	b.Run("frames", func(b *testing.B) { measureReaders(b, readOverFrames) })
}

func measureReaders(b *testing.B, readLock lockReader) {
	b.Helper()
	cell := celltest.Start(b, celltest.Options{ReplicaCount: 1})
	holders := celltest.NewClient(b, client.Config{Endpoints: cell.Endpoints()})
	require.NoError(b, createHolders(b.Context(), holders))
	stopSteadyClient := steadyclient.Start(b, cell.Replicas[0].ClientAddress)
	var answeredCount, refusedCount, failedCount, activeCount atomic.Int64
	var readers sync.WaitGroup
	activeCount.Store(readerCount)
	for range readerCount {
		readers.Go(func() {
			defer activeCount.Add(-1)
			for range readsPerReader * b.N {
				switch isRefused, err := readLock(cell.Replicas[0]); {
				case err != nil:
					failedCount.Add(1)
				case isRefused:
					refusedCount.Add(1)
				default:
					answeredCount.Add(1)
				}
			}
		})
	}
	readers.Wait()
	steady := stopSteadyClient()
	process, err := procfs.NewProc(cell.Replicas[0].Process().ID())
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
	b.ReportMetric(float64(steady.WorstWrite.Milliseconds()), "worst-write-ms")
	b.ReportMetric(float64(steady.WorstCall.Milliseconds()), "worst-ms")
	b.ReportMetric(float64(answeredCount.Load()), "answered")
	b.ReportMetric(float64(refusedCount.Load()), "refused")
	b.ReportMetric(float64(failedCount.Load()), "disconnected")
}
