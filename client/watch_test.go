package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func (f *fixture) startWatch(options client.WatchOptions) *client.Watcher {
	f.t.Helper()
	options.Recursive = true
	watcher, err := f.Watch(f.getContext(), "/d", options)
	require.NoError(f.t, err)
	f.t.Cleanup(watcher.Close)
	return watcher
}

// collectRevisions returns the revision of each event until ctx ends.
func collectRevisions(ctx context.Context, watcher *client.Watcher) (revisions []client.Revision, err error) {
	for err == nil {
		var events []client.Event
		events, err = watcher.Next(ctx)
		for _, event := range events {
			revisions = append(revisions, event.Revision)
		}
	}
	return revisions, err
}

func TestWatchDeliversEachEventOnceAcrossFaults(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		writer, watcher := f.connectAnother(), f.startWatch(client.WatchOptions{})
		var expected, actual []client.Revision
		result := startCall(func() (err error) {
			actual, err = collectRevisions(f.newContext(2*time.Minute), watcher)
			return err
		})
		for step := range 300 {
			switch active, _ := f.recorder.GetConnections(); step % 100 {
			case 10:
				f.network.Refuse(active)
			case 30:
				f.cell.SetStatus(active, &wire.GatewayStatus{Serving: true, IsPrimary: true})
			case 50:
				silenceEndpoints(f, active)
			}
			expected = append(expected, writer.putFile("/d/a", "").ModifyRevision)
			time.Sleep(200 * time.Millisecond)
		}
		require.ErrorIs(t, <-result, context.DeadlineExceeded)
		require.Equal(t, expected, actual)
		require.GreaterOrEqual(t, f.recorder.CountSends(clientcore.SendRetry), 5)
	})
}

func TestWatchStartsPromptlyDespiteASilentGateway(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		active, _ := f.recorder.GetConnections()
		silenceEndpoints(f, active)
		startTime := time.Now()
		f.startWatch(client.WatchOptions{})
		require.Less(t, time.Since(startTime), 50*time.Millisecond)
	})
}

func TestSlowWatcherResumesAfterItsQueueOverflowed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		watcher := f.startWatch(client.WatchOptions{})
		var expected []client.Revision
		for index := range 2000 {
			expected = append(expected, f.putFile(fmt.Sprint("/d/", strings.Repeat("x", 900), index), "").ModifyRevision)
			time.Sleep(time.Millisecond)
		}
		actual, err := collectRevisions(f.newContext(time.Second), watcher)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, expected, actual)
		require.Positive(t, f.recorder.CountSends(clientcore.SendRetry))
	})
}

func TestWatchResumesFromACursor(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		first := f.startWatch(client.WatchOptions{Locks: true})
		result := startCall(func() error { return getError(first.Next(f.getContext())) })
		first.Close()
		require.ErrorIs(t, <-result, client.ErrClosed)

		lock := f.acquireLock("/d/lock")
		events, err := f.startWatch(client.WatchOptions{Locks: true, AfterRevision: first.Cursor()}).Next(f.getContext())
		require.NoError(t, err)
		require.Equal(t, []client.Event{{
			Type: client.LockAcquired, Path: "/d/lock", Revision: first.Cursor() + 1,
			Sequencer: lock.Sequencer(), SessionID: lock.Session().ID(),
		}}, events)

		failFirstCopies(f, 1, wire.Code_HISTORY_COMPACTED)
		_, err = f.Watch(f.getContext(), "/d", client.WatchOptions{AfterRevision: first.Cursor()})
		requireClass(t, err, client.ErrRejected, client.ErrHistoryCompacted)
	})
}

func TestWatchIsServedWhileEveryGatewayLags(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		watcher, err := f.Watch(f.getContext(), "/a", client.WatchOptions{})
		require.NoError(t, err)
		defer watcher.Close()
		result := startCall(func() error { return getError(watcher.Next(f.newContext(12 * time.Second))) })
		_, standbys := f.recorder.GetConnections()
		for _, endpoint := range f.cell.Endpoints {
			f.cell.SetStatus(endpoint, &wire.GatewayStatus{Serving: true, Relaying: true, Stale: endpoint != standbys[0]})
		}
		time.Sleep(10 * time.Second)
		f.putFile("/a", "")
		require.NoError(t, <-result)
	})
}

func TestOnlyWatchOfALostConnectionResumesAtOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		watcher := f.startWatch(client.WatchOptions{})
		time.Sleep(10 * time.Second)
		active, _ := f.recorder.GetConnections()
		f.network.Refuse(active)
		start := time.Now()
		f.putFile("/d/a", "")
		require.NoError(t, getError(watcher.Next(f.getContext())))
		require.Less(t, time.Since(start), 100*time.Millisecond)
	})
}
