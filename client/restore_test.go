package client_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestWritesThatWaitForTheInternalSessionDoNotReachARestoredCell(t *testing.T) {
	for name, outage := range map[string]time.Duration{"safe": time.Second, "jeopardy": 20 * time.Second, "expired": 70 * time.Second} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				f.putFile("/a", "")
				f.network.Refuse(f.cell.Endpoints...)
				time.Sleep(outage)
				var results []<-chan error
				for range 3 {
					results = append(results, startCall(func() error { return getError(f.Put(f.getContext(), "/a", nil)) }))
				}
				f.cell.Replace()
				time.Sleep(time.Second)
				f.network.Refuse()
				for _, result := range results {
					requireClass(t, <-result, client.ErrNotExecuted, client.ErrCellReplaced)
				}
				require.ErrorIs(t, getError(f.Get(f.getContext(), "/a")), client.ErrNotFound)
				f.putFile("/a", "")
			})
		})
	}
}

func TestBackupIsNotSavedFromAnotherCellAtTheSameAddress(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		own, other := clienttest.StartCell(t), clienttest.StartCell(t)
		other.Replace()
		var dialed atomic.Pointer[clienttest.Cell]
		dialed.Store(own)
		connected, err := client.New(t.Context(), client.Config{
			Endpoints: own.Endpoints, Insecure: true,
			Dialer: func(ctx context.Context, address string) (net.Conn, error) { return dialed.Load().Dial(ctx, address) },
		})
		require.NoError(t, err)
		defer connected.Abort()
		time.Sleep(standbyDialTime)
		dialed.Store(other)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireClass(t, connected.SaveBackup(ctx, io.Discard, nil), client.ErrNotExecuted, context.DeadlineExceeded)
	})
}
