package tcpsocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

var (
	firstAddress  = netip.MustParseAddr("127.0.0.1")
	secondAddress = netip.MustParseAddr("127.0.0.2")
	errNoAnswer   = errors.New("no answer")
)

// fakeResolver returns its latest answer after that answer's delay. An answer without addresses is errNoAnswer.
type fakeResolver struct {
	nameCache
	answer      atomic.Pointer[fakeAnswer]
	lookupCount atomic.Int64
}

type fakeAnswer struct {
	delay     time.Duration
	addresses []netip.Addr
}

func newFakeResolver(delay time.Duration, addresses ...netip.Addr) *fakeResolver {
	r := &fakeResolver{}
	r.setAnswer(delay, addresses...)
	r.lookUp = func(context.Context, string) ([]netip.Addr, error) {
		answer := r.answer.Load()
		r.lookupCount.Add(1)
		time.Sleep(answer.delay)
		if len(answer.addresses) == 0 {
			return nil, errNoAnswer
		}
		return answer.addresses, nil
	}
	return r
}

func (r *fakeResolver) setAnswer(delay time.Duration, addresses ...netip.Addr) {
	r.answer.Store(&fakeAnswer{delay, addresses})
}

func (r *fakeResolver) requireResult(t *testing.T, expectedDelay time.Duration, expected ...netip.Addr) {
	t.Helper()
	startedAt := time.Now()
	actual, err := r.resolve(t.Context(), "host")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, expectedDelay, time.Since(startedAt))
}

func TestLastAnswerReplacesASlowOrFailedLookup(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := newFakeResolver(0, firstAddress, secondAddress)
		r.requireResult(t, 0, firstAddress, secondAddress)
		r.recordConnection("host", secondAddress)
		r.requireResult(t, 0, firstAddress, secondAddress)

		r.setAnswer(0)
		r.requireResult(t, 0, secondAddress, firstAddress)
		r.setAnswer(10 * time.Second)
		r.requireResult(t, promptLookupTime, secondAddress, firstAddress)
		r.requireResult(t, 0, secondAddress, firstAddress)
		time.Sleep(time.Minute)
		require.EqualValues(t, 4, r.lookupCount.Load(), "dials share the lookup in progress")
	})
}

func TestNameThatMovesIsFollowed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := newFakeResolver(0, firstAddress)
		r.requireResult(t, 0, firstAddress)
		r.recordConnection("host", firstAddress)
		r.setAnswer(time.Millisecond, secondAddress)
		r.requireResult(t, time.Millisecond, secondAddress)

		r.setAnswer(5*time.Second, firstAddress)
		r.requireResult(t, promptLookupTime, secondAddress)
		time.Sleep(5 * time.Second)
		r.requireResult(t, promptLookupTime, firstAddress)
		time.Sleep(time.Minute)
	})
}

func TestFirstLookupOutlastsItsDial(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := newFakeResolver(5*time.Second, firstAddress)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := r.resolve(ctx, "host")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		r.requireResult(t, 2*time.Second, firstAddress)

		r.setAnswer(0)
		_, err = r.resolve(t.Context(), "unknown")
		require.ErrorIs(t, err, errNoAnswer)
	})
}

func TestRefreshIsRateLimitedAndTheCacheIsBounded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := newFakeResolver(0, firstAddress)
		for range 2 * refreshInterval / time.Second {
			r.refresh("host")
			time.Sleep(time.Second)
		}
		require.EqualValues(t, 2, r.lookupCount.Load())
		for index := range maxNameCount {
			r.refresh(fmt.Sprint("host", index))
		}
		time.Sleep(time.Second)
		require.Len(t, r.recordByHost, maxNameCount)
		require.NotContains(t, r.recordByHost, "host")
	})
}

func TestDialTriesEveryAddress(t *testing.T) {
	listener, err := ClientOptions.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, err := net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	r := newFakeResolver(0, secondAddress, firstAddress)
	conn, err := ClientOptions.dial(t.Context(), "host:"+port, time.Minute, &r.nameCache)
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, listener.Addr().String(), conn.RemoteAddr().String())
	require.Equal(t, firstAddress, r.recordByHost["host"].connected)
}

func TestHedgeSelectsTheFirstSuccessAndDiscardsLaterOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var discarded []int
		startedAt := time.Now()
		value, index, err := runHedged(t.Context(), 4, func(ctx context.Context, index int) (int, error) {
			switch index {
			case 0:
				<-ctx.Done()
			case 1:
				return 0, errNoAnswer
			}
			return 10 + index, nil
		}, func(late int) { discarded = append(discarded, late) })
		require.NoError(t, err)
		require.Equal(t, []int{12, 2}, []int{value, index})
		require.Equal(t, []int{10}, discarded)
		require.Equal(t, hedgeDelay, time.Since(startedAt))
	})
}
