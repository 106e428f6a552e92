package promotion_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// droppingConn discards what is written to it while isDropping is set.
type droppingConn struct {
	net.Conn
	isDropping *atomic.Bool
}

func (c droppingConn) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// observedClient lists the voters and the standby members.
type observedClient struct {
	*client.Client
	standbyDialCount atomic.Int32
	// losesVoters makes the voters seem paused: they accept connections, and answer nothing.
	losesVoters atomic.Bool
}

func (f *fixture) newObservedClient() *observedClient {
	time.Sleep(2 * time.Second) // The voters exchange their addresses.
	c, standbyEndpoints := &observedClient{}, listEndpoints(f.Standbys)
	c.Client = f.NewClientWithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := f.Replicas[0].Dial(ctx, address)
		if slices.Contains(standbyEndpoints, address) {
			c.standbyDialCount.Add(1)
		} else if err == nil {
			connection = droppingConn{connection, &c.losesVoters}
		}
		return connection, err
	}, append(f.Endpoints(), standbyEndpoints...)...)
	celltest.PutFile(f.t, c.Client, "/file", "content")
	time.Sleep(time.Second)
	c.standbyDialCount.Store(0)
	return c
}

func TestClientDialsNoStandbyDuringFailovers(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		user := f.newObservedClient()
		for _, voter := range slices.Concat(f.Replicas, f.Replicas) {
			voter.Stop()
			celltest.PutFile(f.t, user.Client, "/file", "")
			time.Sleep(2 * time.Second)
			voter.Start()
			f.WaitUntilHealthy()
		}
		require.Zero(f.t, user.standbyDialCount.Load())
	})
}

func TestNewClientThatReachesBothCellsUsesTheSuccessor(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "replicated")
		f.cutOff(f.Replicas, f.Standbys)
		f.putAndReplicate("/file", "lost")
		f.promote(f.newOptions(f.Standbys))
		standbyEndpoints := listEndpoints(f.Standbys)
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if slices.Contains(standbyEndpoints, address) {
				time.Sleep(70 * time.Millisecond) // The round trip to the other region.
			}
			return f.Replicas[0].Dial(ctx, address)
		}
		user, err := f.TryNewClient(dial, append(f.Endpoints(), standbyEndpoints...)...)
		if err != nil {
			require.ErrorContains(f.t, err, "the endpoints belong to different cells")
			knownissue.ExpectFailure(f.t, "standby-2", false)
			return
		}
		file, err := user.Get(celltest.NewContext(f.t), "/file")
		require.NoError(f.t, err)
		knownissue.ExpectFailure(f.t, "standby-2", string(file.Content) == "replicated")
	})
}

func TestClientOfSilentVotersFollowsAPromotionWithFewDials(t *testing.T) {
	for _, outage := range []time.Duration{0, 30 * time.Second} {
		runWithCell(t, func(f *fixture) {
			user := f.newObservedClient()
			session, err := user.NewSession(celltest.NewContext(f.t))
			require.NoError(f.t, err)
			user.losesVoters.Store(true)
			f.cutOff(f.Replicas, f.Standbys)
			ctx, cancel := context.WithTimeout(f.t.Context(), outage+9*time.Second)
			defer cancel()
			var command sync.WaitGroup
			defer command.Wait()
			command.Go(func() {
				time.Sleep(outage)
				_, _ = f.tryPromotion(f.newOptions(f.Standbys)) // The read below fails without it.
			})
			_, err = user.Get(ctx, "/file")
			require.ErrorIs(f.t, err, client.ErrCellReplaced)
			celltest.RequireContent(f.t, user.Client, "/file", "content")
			<-session.Done()
			require.Less(f.t, user.standbyDialCount.Load(), int32(8+outage/(5*time.Second)))
		})
	}
}
