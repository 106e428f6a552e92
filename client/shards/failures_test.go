package shards_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

// addFaultyWorker adds a worker with the name "faulty", and returns its log.
func (g *group) addFaultyWorker(handler shards.Handler) *logBuffer {
	log, config := new(logBuffer), g.config
	g.config.Name, g.config.Logger, g.handler = "faulty", slog.New(slog.NewTextHandler(log, nil)), handler
	g.addWorkers(1)
	g.config, g.handler = config, nil
	return log
}

func (g *group) connectOperator() *client.Client {
	operator, _ := g.cell.Connect(client.Config{})
	return operator
}

func (g *group) readGroup() client.Group {
	description, err := g.connectOperator().GetGroup(g.t.Context(), groupPath)
	require.NoError(g.t, err)
	return description
}

func TestFileCommandsAndDeletionCannotBreakALiveGroup(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 10)
		g.addWorkers(2)
		operator := g.connectOperator()
		_, err := operator.Put(t.Context(), groupPath+"/settings", []byte(`{"shard_count":5}`))
		require.NoError(t, err)
		for entry, err := range operator.Walk(t.Context(), groupPath) {
			require.NoError(t, err)
			_, err = operator.Delete(t.Context(), groupPath+"/"+entry.Name)
			require.NoError(t, err)
		}
		require.ErrorIs(t, operator.DeleteGroup(t.Context(), groupPath), client.ErrFailedPrecondition)

		_, err = shards.Join(t.Context(), operator, shards.Config{Path: groupPath, ShardCount: 5}, nil)
		require.ErrorIs(t, err, client.ErrInvalidArgument, "the handler would get indexes beyond ShardCount")
		g.addWorkers(1)
		g.requireBalance(3)
	})
}

func TestFleetThatStartsSlowlyLoadsEachShardOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 500)
		g.config.GroupOptions = nil
		for range 5 {
			g.addWorkers(1)
		}
		require.True(t, g.readGroup().IsStarting)
		time.Sleep(3 * time.Second)
		require.Equal(t, 500, g.requireBalance(5))
	})
}

func TestShardsOfAFailingHandlerMoveOnceAnotherWorkerExists(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 4)
		log := g.addFaultyWorker(func(context.Context, shards.Shard) {})
		time.Sleep(2 * time.Minute)
		description := g.readGroup()
		require.Zero(t, description.MoveCount, "the only worker keeps its sequencers")
		require.True(t, description.Workers[0].IsFailing)
		require.Contains(t, description.Workers[0].LastFailure, "the handler returned early")
		require.Contains(t, log.String(), "a shard handler is failing")

		g.addWorkers(1)
		g.requireBalance(1)
		require.Equal(t, 4, g.readGroup().Workers[1].ShardCount)
	})
}

func TestReportedFailureMovesOnlyThatShard(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 6)
		g.addWorkers(1)
		var report sync.Once
		g.addFaultyWorker(func(ctx context.Context, shard shards.Shard) {
			isFirst := false
			report.Do(func() { isFirst = true })
			if isFirst {
				assert.NoError(t, shard.ReportFailure(ctx, errors.New("no\ndisk "+strings.Repeat("é", 200))))
				<-ctx.Done()
				assert.ErrorIs(t, context.Cause(ctx), shards.ErrRevoked)
			}
			<-ctx.Done()
		})
		faulty := g.readGroup().Workers[1]
		require.Equal(t, 2, faulty.ShardCount)
		require.Contains(t, faulty.LastFailure, "no disk é")
	})
}

func TestHandlerThatNeverReturnsIsReportedAndCanBeCordoned(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g, unblocked := newGroup(t, 4), make(chan struct{})
		log := g.addFaultyWorker(func(ctx context.Context, _ shards.Shard) {
			<-unblocked
			<-ctx.Done()
		})
		unblock := sync.OnceFunc(func() { close(unblocked) })
		defer unblock()
		g.addWorkers(1)
		time.Sleep(time.Minute)
		faulty := g.readGroup().Workers[0]
		require.Equal(t, []int{4, 2}, []int{faulty.ShardCount, faulty.StuckCount})
		require.Contains(t, log.String(), "a shard handler has not returned")

		operator := g.connectOperator()
		require.NoError(t, operator.CordonWorker(t.Context(), groupPath, "faulty"))
		require.NoError(t, operator.RevokeSession(t.Context(), faulty.SessionID))
		time.Sleep(wire.DefaultSessionLease + settleTime)
		g.requireBalance(1)
		unblock()
		time.Sleep(time.Minute)
		require.Zero(t, g.requireBalance(1))
		require.True(t, g.readGroup().Workers[1].IsCordoned, "the worker has joined again")
	})
}

func TestReleaseTimeoutLetsTheSessionExpire(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		g := newGroup(t, 4)
		g.config.ReleaseTimeout = 5 * time.Second
		g.addFaultyWorker(func(context.Context, shards.Shard) { <-t.Context().Done() })
		g.addWorkers(1)
		time.Sleep(g.config.ReleaseTimeout + wire.DefaultSessionLease/2)
		_, ownedCount := g.countOwnedShards()
		require.Zero(t, ownedCount, "every handler's context has ended, and the lease has not")
		time.Sleep(wire.DefaultSessionLease / 2)
		g.requireBalance(1)
	})
}

func TestWorkerThatReplacesItsSessionAfterAnOutageIsNotFailing(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const outage = 2 * time.Minute
		g := newGroup(t, 12)
		g.addWorkers(2)
		outageEnd := time.Now().Add(outage)
		for _, w := range g.workers {
			w.network.SetFilter(func(clienttest.Message) bool { return !time.Now().Before(outageEnd) })
		}
		g.cell.Suspend(outage)
		time.Sleep(outage)
		for range 20 {
			time.Sleep(time.Second)
			require.Zero(t, g.readGroup().FailingWorkerCount)
		}
		g.requireBalance(2)
	})
}

// refuseFailureReports answers as a cell with exhausted disks does.
func refuseFailureReports(message clienttest.Message) (shouldDeliver bool) {
	if message.IsRequest() && message.Request.GetReportShardFailure() != nil {
		message.ReplyWithError(wire.Code_OVERLOADED)
		return false
	}
	return true
}

func TestRefusedFailureReportDelaysNoRetry(t *testing.T) {
	const failureCount, prepareTimeout = 5, 2 * time.Second
	for _, failure := range []string{"early return", "failed preparation", "slow preparation"} {
		t.Run(failure, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				cell := clienttest.StartCell(t)
				connection, network := cell.Connect(client.Config{})
				network.SetFilter(refuseFailureReports)
				var attemptCount atomic.Int64
				var isServed atomic.Bool
				config := shards.Config{Path: groupPath, ShardCount: 1, Logger: slog.New(slog.DiscardHandler)}
				config.GroupOptions = []client.GroupOption{
					client.WithStartDelay(0), client.WithPrepareTimeout(prepareTimeout),
				}
				config.Prepare = func(context.Context, shards.Preparation) (any, error) {
					if failure == "failed preparation" && attemptCount.Add(1) <= failureCount {
						return nil, errors.New("no database")
					}
					if failure == "slow preparation" {
						time.Sleep(2 * prepareTimeout)
					}
					return "state", nil
				}
				_, err := shards.Join(t.Context(), connection, config, func(ctx context.Context, _ shards.Shard) {
					if failure != "early return" || attemptCount.Add(1) > failureCount {
						isServed.Store(true)
						<-ctx.Done()
					}
				})
				require.NoError(t, err)
				time.Sleep(15 * time.Second)
				require.True(t, isServed.Load())
			})
		})
	}
}
