package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// isOperation reports whether m is a request that the application caused.
func isOperation(m message) bool {
	return m.IsRequest() && m.Request.GetPing() == nil && m.Request.GetBatchBoundary() == nil && m.Request.GetRenewSessions() == nil
}

func isWriteReply(m message) bool { return m.Request.GetTransaction() != nil && m.Response != nil }

// failFirstCopies answers the next copyCount copies with code instead of delivering them.
func failFirstCopies(f *fixture, copyCount int, code wire.Code) {
	f.network.SetFilter(func(m message) bool {
		if !isOperation(m) || copyCount == 0 {
			return true
		}
		copyCount--
		m.ReplyWithError(code)
		return false
	})
}

func TestWriteWithALostReplyIsResentAtOnceAndAppliedOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		active, _ := f.recorder.GetConnections()
		replies := f.network.Withhold(func(m message) bool { return isWriteReply(m) && m.Endpoint == active })
		result := startCall(func() error { return getError(f.Put(f.getContext(), "/a", nil, client.IfAbsent())) })
		<-replies
		closeTime := time.Now()
		f.network.Refuse(active)
		require.NoError(t, <-result)
		require.Zero(t, time.Since(closeTime))
		events := f.recorder.Events()
		require.True(t, events.Replies[len(events.Replies)-1].Response.GetDeduplicated())
	})
}

func TestRetryableRepliesAreRetriedUnderOneID(t *testing.T) {
	for _, code := range []wire.Code{wire.Code_UNAVAILABLE, wire.Code_OVERLOADED, wire.Code_OUTCOME_UNKNOWN} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFixture(t)
			session := f.createSession()
			failFirstCopies(f, 4, code)
			f.putFile("/a", "", client.InSession(session))
			sends := f.recorder.Events().Sends[1:]
			require.Len(t, sends, 5)
			for _, send := range sends {
				require.EqualValues(t, 1, send.Request.GetId().GetNumber())
			}
		})
	}
}

func TestWriteThatEveryGatewayRefusesIsNotExecuted(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/first", "")
		failFirstCopies(f, 1000, wire.Code_OVERLOADED)
		_, err := f.Put(f.newContext(10*time.Second), "/a", nil)
		requireClass(t, err, client.ErrNotExecuted, client.ErrOverloaded, context.DeadlineExceeded)
		require.Less(t, f.recorder.CountSends(clientcore.SendRetry), 40, "retries must back off")
	})
}

func TestWriteIsNotExecutedWhileItsSessionIsUnanswered(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.network.SetFilter(func(message) bool { return false })
		requireClass(t, getError(f.Put(f.newContext(time.Second), "/a", nil)), client.ErrNotExecuted, context.DeadlineExceeded)
		requireClass(t, getError(f.Get(f.newContext(time.Second), "/a")), client.ErrNotExecuted, context.DeadlineExceeded)
	})
}

// One copy commits without a reply and every other copy is refused. "Not executed" would invite the
// caller to repeat the write under a new ID.
func TestRefusedHedgeOfACommittedWriteIsOutcomeUnknown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		isFirstCopy := true
		f.network.SetFilter(func(m message) bool {
			if m.Request.GetTransaction() == nil {
				return true
			}
			if m.IsRequest() && !isFirstCopy {
				m.ReplyWithError(wire.Code_UNAVAILABLE)
			}
			defer func() { isFirstCopy = false }()
			return isFirstCopy
		})
		_, err := f.Put(f.newContext(2*time.Second), "/a", nil)
		requireClass(t, err, client.ErrOutcomeUnknown, context.DeadlineExceeded)
		require.NotErrorIs(t, err, client.ErrUnavailable)
		require.Positive(t, f.recorder.CountSends(clientcore.SendHedge))
		require.NoError(t, getError(f.Get(f.getContext(), "/a")))
	})
}

func TestCommittedWriteWhoseSessionExpiredIsOutcomeUnknown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		replies := f.network.Withhold(isWriteReply)
		result := startCall(func() error { return getError(f.Put(f.getContext(), "/a", []byte("first"))) })
		<-replies
		f.network.Refuse(f.cell.Endpoints...)
		f.network.SetFilter(nil)
		expected := f.connectAnother().putFile("/a", "second")
		time.Sleep(20 * time.Second)
		f.network.Refuse()
		requireClass(t, <-result, client.ErrOutcomeUnknown)
		actual, err := f.Stat(f.getContext(), "/a")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestExpiredInternalSessionIsReplaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/a", "")
		f.network.Refuse(f.cell.Endpoints...)
		time.Sleep(20 * time.Second)
		f.network.Refuse()
		f.putFile("/b", "")

		// This time the client learns of the end only from the reply to its write.
		sessions := f.recorder.Events().Sessions
		closeSession := &wire.CloseSession{SessionId: uint64(sessions[len(sessions)-1].SessionID)}
		request := &wire.Request{SessionSecret: []byte(f.createSession().Secret()), Operation: &wire.Request_CloseSession{CloseSession: closeSession}}
		require.NoError(t, getError(rawclient.Execute(f.getContext(), f.Client, request)))
		f.putFile("/c", "", client.IfAbsent())
	})
}

func TestFileGuardAppliesInTheNextInternalSession(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/a", "content")
		closeSession := &wire.CloseSession{SessionId: uint64(f.recorder.Events().Sessions[0].SessionID)}
		request := &wire.Request{SessionSecret: []byte(f.createSession().Secret()), Operation: &wire.Request_CloseSession{CloseSession: closeSession}}
		require.NoError(t, getError(rawclient.Execute(f.getContext(), f.Client, request)))

		truncation := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/a"}}}
		request = &wire.Request{FileGuard: &wire.FileGuard{Path: "/a"}, Operation: &wire.Request_Transaction{Transaction: truncation}}
		require.ErrorIs(t, getError(rawclient.Execute(f.getContext(), f.Client, request)), client.ErrFailedPrecondition)
	})
}

func TestCallerRequestIDSurvivesTheClient(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		id := client.WithRequestID(client.NewRequestID())
		original := f.putFile("/a", "x", id)
		require.Empty(t, f.recorder.Events().Sessions)
		f.Abort()
		restarted := f.connectAnother()
		require.Equal(t, original, restarted.putFile("/a", "x", id))
		requireClass(t, getError(restarted.Put(f.getContext(), "/a", []byte("y"), id)), client.ErrRejected, client.ErrRequestIDReused)
	})
}

func TestMembershipChangeIsSentOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		requests := f.network.Withhold(isOperation)
		result := startCall(func() error { return getError(f.RemoveMember(f.getContext(), "r3")) })
		time.Sleep(5 * time.Second)
		f.network.Refuse((<-requests).Endpoint)
		requireClass(t, <-result, client.ErrOutcomeUnknown)
		require.Len(t, f.recorder.Events().Sends, 1)
	})
}

func TestRequestWindowBlocksWritesBehindAnUnansweredOne(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		replies := f.network.Withhold(func(m message) bool { return isWriteReply(m) && m.Request.GetId().GetNumber() == 1 })
		first := startCall(func() error { return getError(f.Put(f.getContext(), "/first", nil)) })
		var writers sync.WaitGroup
		const writerCount = 16
		for index := range writerCount {
			writers.Go(func() {
				for range client.MaxRequestWindow/writerCount + 1 {
					assert.NoError(t, getError(f.Put(t.Context(), fmt.Sprint("/", index), nil)))
				}
			})
		}
		synctest.Wait()
		require.Equal(t, 1+client.MaxRequestWindow, f.cell.CountRequests())
		(<-replies).Deliver()
		writers.Wait()
		require.NoError(t, <-first)
	})
}

func TestReplacedCellInvalidatesSessionsAndWatches(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/a", "")
		lock := f.acquireLock("/lock")
		lockContext := lock.Context()
		watcher, err := f.Watch(f.getContext(), "/a", client.WatchOptions{})
		require.NoError(t, err)
		defer watcher.Close()

		f.cell.Replace()
		requireClass(t, getError(watcher.Next(f.getContext())), client.ErrRejected, client.ErrCellReplaced, client.ErrHistoryCompacted)
		<-lockContext.Done()
		requireClass(t, lock.WaitUntilValid(f.getContext()), client.ErrRejected, client.ErrCellReplaced, client.ErrSessionExpired)
		require.ErrorIs(t, getError(f.Put(f.getContext(), "/a", nil, client.FencedBy(lock))), client.ErrStaleSequencer)
		require.Greater(t, f.acquireLock("/lock").Sequencer(), lock.Sequencer())
	})
}
