package election_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/election"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const path = "/leader"

func TestLeadershipMovesAfterAPartitionAndAResignation(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := clienttest.StartCell(t)
		steps, observed := make(chan string, 100), make(chan string, 100)
		startCandidate := func(name string) (*clienttest.Network, context.CancelFunc) {
			candidate, network := cell.Connect(client.Config{})
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				err := election.Run(ctx, candidate, election.Config{Path: path, Value: []byte(name)},
					func(ctx context.Context, _ *client.Lock) error {
						steps <- name + " leads"
						<-ctx.Done()
						steps <- name + " stops: " + context.Cause(ctx).Error()
						return nil
					})
				if !errors.Is(err, context.Canceled) {
					steps <- name + " fails: " + err.Error()
				}
			}()
			synctest.Wait()
			return network, cancel
		}
		observer, _ := cell.Connect(client.Config{})
		go func() {
			for leader, err := range election.WatchLeader(t.Context(), observer, path) {
				if err == nil {
					observed <- string(leader.Value)
				}
			}
		}()
		require.Empty(t, <-observed)
		networkOfA, _ := startCandidate("a")
		_, resignB := startCandidate("b")

		networkOfA.Refuse(cell.Endpoints...)
		time.Sleep(15 * time.Second)
		networkOfA.Refuse()
		time.Sleep(5 * time.Second)
		resignTime := time.Now()
		resignB()
		for _, expected := range []string{
			"a leads", "a stops: session is in jeopardy", "b leads", "b stops: context canceled", "a leads",
		} {
			require.Equal(t, expected, <-steps)
		}
		require.Zero(t, time.Since(resignTime))
		require.Equal(t, []string{"a", "b", "a"}, []string{<-observed, <-observed, <-observed})
	})
}

func TestRunResignsWithTheResultOfLead(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		candidate, _ := clienttest.StartCell(t).Connect(client.Config{})
		expected := errors.New("lead failed")
		err := election.Run(t.Context(), candidate, election.Config{Path: path},
			func(context.Context, *client.Lock) error { return expected })
		require.ErrorIs(t, err, expected)
		leader, err := election.GetLeader(t.Context(), candidate, path)
		require.NoError(t, err)
		require.Zero(t, leader)
		require.ErrorIs(t, election.Run(t.Context(), candidate, election.Config{Path: "relative"}, nil),
			client.ErrInvalidArgument)
	})
}
