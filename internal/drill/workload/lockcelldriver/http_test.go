package lockcelldriver

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/drill/workload"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// observedConnection passes the bytes of each Read to observe.
type observedConnection struct {
	net.Conn
	observe func(received string)
}

func (c observedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.observe(string(buffer[:byteCount]))
	return byteCount, err
}

func TestHTTPClientLeavesASilentReplicaAndStoresNoResults(t *testing.T) {
	cell, ctx := celltest.Start(t, celltest.Options{InjectsFaults: true}), celltest.NewContext(t)
	other := cell.WaitForPrimary()
	silent := cell.Replicas[(slices.Index(cell.Replicas, other)+1)%len(cell.Replicas)]
	writer, err := history.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	defer writer.Close()
	results := make(chan error, 2)
	reportEvent := sync.OnceFunc(func() { results <- nil })
	client := newHTTPClient(workload.ClientConfig{
		History: writer, SessionLease: time.Minute,
		Replicas: []workload.Replica{{HTTPAddress: silent.HTTPAddress}, {HTTPAddress: other.HTTPAddress}},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return observedConnection{connection, func(received string) {
				if strings.Contains(received, "file_created") {
					reportEvent()
				}
			}}, err
		},
	}, nil)
	defer client.Abort()

	holder, err := client.OpenSession(ctx)
	require.NoError(t, err)
	waiter, err := client.OpenSession(ctx)
	require.NoError(t, err)
	held, err := holder.Acquire(ctx, "/lock", func() {})
	require.NoError(t, err)
	require.NoError(t, client.Watch(ctx, "/file"))
	queued := make(chan struct{})
	go func() {
		_, err := waiter.Acquire(ctx, "/lock", func() { close(queued) })
		results <- err
	}()
	<-queued

	require.NoError(t, silent.Pause())
	require.NoError(t, held.Release(ctx))
	require.NoError(t, client.Put(ctx, workload.Write{File: workload.File{Path: "/file"}}))
	for range 2 {
		select {
		case err := <-results:
			require.NoError(t, err)
		case <-ctx.Done():
			t.Fatal("the grant or the watch event did not arrive")
		}
	}

	require.NoError(t, client.Delete(ctx, "/file"))
	usage, err := celltest.ConnectClient(t, other.ClientAddress).GetUsage(ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, usage.SessionCount)
	require.Zero(t, usage.StoredBytes)
}
