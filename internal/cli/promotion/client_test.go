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
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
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

// newDistantClient lists the voters and the standby members, and needs delay more for each dial of one in distant.
func (f *fixture) newDistantClient(distant members, delay time.Duration) *client.Client {
	return f.NewClientWithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if slices.Contains(listEndpoints(distant), address) {
			if err := clock.Sleep(ctx, delay); err != nil {
				return nil, err
			}
		}
		return f.Replicas[0].Dial(ctx, address)
	}, listEndpoints(slices.Concat(f.Replicas, f.Standbys))...)
}

func TestNewClientThatReachesBothCellsUsesTheSuccessor(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "replicated")
		f.cutOff(f.Replicas, f.Standbys)
		f.putAndReplicate("/file", "lost")
		f.promote(f.newOptions(f.Standbys))
		requireSuccessor := func() {
			for _, distant := range slices.Repeat([]members{f.Standbys, f.Replicas, nil}, 10) {
				user := f.newDistantClient(distant, 300*time.Millisecond)
				celltest.RequireContent(f.t, user, "/file", "replicated")
				user.Abort()
			}
		}
		requireSuccessor()
		stopAll(f.Replicas)
		startAll(f.Replicas)
		requireSuccessor()
		f.Standbys[0].Stop()
		requireSuccessor()
	})
}

func TestNewClientWaitsForStandbysOnlyIfThreeAreAbsent(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		// measureStart begins at the first dial of a voter, because the client dials its endpoints in a random order.
		measureStart := func() time.Duration {
			var startedAt atomic.Pointer[time.Time]
			user := f.NewClientWithDialer(func(ctx context.Context, address string) (net.Conn, error) {
				if slices.Contains(listEndpoints(f.Standbys), address) {
					return nil, clock.Sleep(ctx, time.Hour)
				}
				startedAt.CompareAndSwap(nil, new(time.Now()))
				return f.Replicas[0].Dial(ctx, address)
			}, listEndpoints(slices.Concat(f.Replicas, f.Standbys))...)
			defer user.Abort()
			return time.Since(*startedAt.Load())
		}
		stopAll(f.Standbys[:2])
		time.Sleep(2 * time.Second) // The voters exchange their addresses.
		for range 30 {
			require.Less(f.t, measureStart(), 200*time.Millisecond)
			time.Sleep(370 * time.Millisecond)
		}
		f.Standbys[2].Stop()
		time.Sleep(wire.PromotionSilence - time.Second)
		var durations []time.Duration
		for range 30 {
			durations = append(durations, measureStart())
		}
		require.InDelta(f.t, 0.7, slices.Max(durations).Seconds(), 0.01)
	})
}

func TestClientFollowsAPromotionAlthoughAReplacedVoterAnswers(t *testing.T) {
	runWithCell(t, func(f *fixture) {
		f.putAndReplicate("/file", "replicated")
		f.cutOff(f.Replicas, f.Standbys)
		stopAll(f.Replicas[1:])
		f.promote(f.newOptions(f.Standbys))
		f.requireContent("/file", "replicated")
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
