package watch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

var errCompacted = errors.New("compacted")

// testReplica is a hub and the stored history behind it.
type testReplica struct {
	*Hub
	mutex             sync.Mutex
	events            []*wire.Event
	revision          uint64
	compactedRevision uint64
	readEventCount    int
}

func startReplica(t testing.TB) *testReplica {
	t.Helper()
	r := &testReplica{}
	r.Hub = NewHub(Config{ReadEvents: r.readEvents, HandleEvents: func([]*wire.Event, bool) {}})
	t.Cleanup(r.Close)
	return r
}

func (r *testReplica) readEvents(afterRevision uint64, maxEvents int) ([]*wire.Event, uint64, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if afterRevision < r.compactedRevision {
		return nil, 0, errCompacted
	}
	findAfter := func(revision uint64) int {
		return sort.Search(len(r.events), func(index int) bool { return r.events[index].Revision > revision })
	}
	start := findAfter(afterRevision)
	cursor := r.events[min(start+maxEvents, len(r.events))-1].Revision
	r.readEventCount += findAfter(cursor) - start
	return r.events[start:findAfter(cursor)], cursor, nil
}

// store adds one revision to the stored history. Paths that end in "lock" are locks.
func (r *testReplica) store(paths ...string) ([]*wire.Event, uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.revision++
	for _, path := range paths {
		event := &wire.Event{Type: wire.Event_FILE_MODIFIED, Path: path, Revision: r.revision}
		if strings.HasSuffix(path, "lock") {
			event.Type = wire.Event_LOCK_ACQUIRED
		}
		r.events = append(r.events, event)
	}
	return r.events[len(r.events)-len(paths):], r.revision
}

// recorder is a watch that checks the cursor of each batch.
type recorder struct {
	selector      Selector
	afterRevision uint64
	cursor        uint64
	events        []*wire.Event
	err           error
}

func startRecorder(subscriber *Subscriber, selector Selector, afterRevision uint64, beforeSend func()) *recorder {
	r := &recorder{selector: selector, afterRevision: afterRevision, cursor: afterRevision}
	send := func(batch *wire.WatchBatch) error {
		beforeSend()
		for _, event := range batch.Events {
			if event.Revision <= r.cursor || event.Revision > batch.Cursor {
				return fmt.Errorf("revision %d in the batch (%d, %d]", event.Revision, r.cursor, batch.Cursor)
			}
		}
		if batch.Cursor < r.cursor || batch.SizeVT() > wire.MaxClientFrameBytes {
			return fmt.Errorf("batch (%d, %d] of %d bytes", r.cursor, batch.Cursor, batch.SizeVT())
		}
		r.events, r.cursor = append(r.events, batch.Events...), batch.Cursor
		return nil
	}
	subscriber.Watch(Options{Selector: selector, AfterRevision: afterRevision, Send: send, HandleError: func(err error) { r.err = err }})
	return r
}

func (r *recorder) requireComplete(t *testing.T, history []*wire.Event) {
	t.Helper()
	require.NoError(t, r.err)
	remaining, prefix := r.events, strings.TrimSuffix(r.selector.Path, "/")+"/"
	for _, event := range history {
		isSelected := event.Path == r.selector.Path || r.selector.Recursive && strings.HasPrefix(event.Path, prefix)
		if !isSelected || event.IsLockEvent() != r.selector.Locks || event.Revision <= r.afterRevision {
			continue
		}
		if len(remaining) == 0 || remaining[0].Revision != event.Revision || remaining[0].Path != event.Path {
			t.Fatalf("watch %+v missed %v", r.selector, event)
		}
		remaining = remaining[1:]
	}
	require.Empty(t, remaining)
}

// Random schedules of writes, snapshots, new watches and slow clients must deliver exactly the
// matching events.
func TestEveryWatchSeesItsEventsInOrder(t *testing.T) {
	paths := []string{"/", "/a", "/ab", "/a/b", "/a/b/c", "/a/lock", "/lock", "/rare"}
	for seed := range uint64(10) {
		virtualtime.RunTest(t, func(t *testing.T) {
			random, replica := rand.New(rand.NewPCG(seed, 0)), startReplica(t)
			subscribers := []*Subscriber{replica.NewSubscriber(), replica.NewSubscriber(), replica.NewSubscriber()}
			var recorders []*recorder
			for range 4000 {
				switch step := random.IntN(1000); {
				case step < 10:
					index := random.IntN(len(subscribers))
					selector := Selector{Path: paths[random.IntN(len(paths))], Recursive: random.IntN(2) == 0, Locks: random.IntN(4) == 0}
					recorders = append(recorders, startRecorder(subscribers[index], selector, random.Uint64N(replica.revision+1), func() {
						time.Sleep(time.Duration(index*index) * 50 * time.Millisecond)
					}))
				case step < 12:
					_, revision := replica.store("/rare")
					replica.Reset(revision)
				case step < 200:
					time.Sleep(time.Millisecond)
				default:
					replica.Publish(replica.store(paths[1+random.IntN(6)], paths[1+random.IntN(6)], paths[1+random.IntN(6)]))
				}
			}
			time.Sleep(10 * time.Minute)
			replica.Close()
			for _, r := range recorders {
				r.requireComplete(t, replica.events)
				require.Equal(t, replica.revision, r.cursor, "seed %d: progress notifications reach the last revision", seed)
			}
		})
	}
}

func TestBlockedSubscriberIsBoundedAndLearnsOfCompaction(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		replica, unblocked := startReplica(t), make(chan struct{})
		everything, slowSubscriber := Selector{Path: "/", Recursive: true}, replica.NewSubscriber()
		var slowWatches []*recorder
		for range 500 {
			slowWatches = append(slowWatches, startRecorder(slowSubscriber, everything, 0, func() { <-unblocked }))
		}
		fast := startRecorder(replica.NewSubscriber(), everything, 0, func() {})
		longPath := "/" + strings.Repeat("x", wire.MaxPathBytes-1)
		for index := range 2 * maxRecentBytes / wire.MaxPathBytes {
			if replica.Publish(replica.store(longPath)); index%1000 == 0 {
				synctest.Wait()
			}
		}
		synctest.Wait()
		fast.requireComplete(t, replica.events)
		require.LessOrEqual(t, slowSubscriber.pendingCount, maxPendingEventCount)
		require.LessOrEqual(t, replica.recent.ring.sizeBytes, maxRecentBytes)

		replica.compactedRevision = replica.revision
		close(unblocked)
		synctest.Wait()
		for _, slow := range slowWatches {
			require.ErrorIs(t, slow.err, errCompacted)
		}
	})
}

func TestLargeBacklogIsSplitBetweenRevisions(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		replica, longPath := startReplica(t), "/"+strings.Repeat("x", wire.MaxPathBytes-1)
		r := startRecorder(replica.NewSubscriber(), Selector{Path: longPath}, 0, func() {})
		synctest.Wait()
		for range maxPendingEventCount / 3 {
			replica.store(longPath, longPath, longPath)
		}
		replica.Publish(replica.events, replica.revision)
		synctest.Wait()
		r.requireComplete(t, replica.events)
	})
}

func TestResumingWatchesShareReadsOfTheStoredHistory(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		replica := startReplica(t)
		for index := range 5000 {
			replica.store(fmt.Sprint("/file/", index%200))
		}
		replica.Reset(replica.revision)
		var recorders []*recorder
		for index := range 200 {
			recorders = append(recorders, startRecorder(replica.NewSubscriber(), Selector{Path: fmt.Sprint("/file/", index)}, 0, func() {}))
		}
		synctest.Wait()
		for _, r := range recorders {
			r.requireComplete(t, replica.events)
		}
		require.Equal(t, len(replica.events), replica.readEventCount)
	})
}

func dispatchFileEvents(hub *Hub, count int) {
	events := make([]*wire.Event, 1000)
	for index := range events {
		events[index] = &wire.Event{Type: wire.Event_FILE_MODIFIED, Path: fmt.Sprint("/fleet/files/", index)}
	}
	for revision := uint64(0); revision < uint64(count); {
		for _, event := range events {
			revision++
			event.Revision = revision
		}
		hub.dispatch(publication{events: events, revision: revision})
	}
}

func BenchmarkDispatchEvent(b *testing.B) {
	for _, watchCount := range []int{10, 100_000} {
		b.Run(fmt.Sprint("unrelated_watches=", watchCount), func(b *testing.B) {
			replica := startReplica(b)
			subscriber := replica.NewSubscriber()
			for index := range watchCount {
				startRecorder(subscriber, Selector{Path: fmt.Sprint("/fleet/maps/", index), Recursive: true}, 0, func() {})
			}
			b.ResetTimer()
			dispatchFileEvents(replica.Hub, b.N)
		})
	}
}

func BenchmarkResumeAfter50000UnrelatedEvents(b *testing.B) {
	replica := startReplica(b)
	dispatchFileEvents(replica.Hub, 50_000)
	for index := 0; b.Loop(); index++ {
		selector := Selector{Path: fmt.Sprint("/fleet/maps/", index)}
		for cursor := uint64(0); cursor < 50_000; {
			encoded, nextCursor, _ := replica.recent.findCandidates(selector, cursor)
			decodeEvents(encoded, selector, cursor)
			cursor = nextCursor
		}
	}
}

func TestNewEventsAreHandledBeforeABacklogIsDispatched(t *testing.T) {
	r, dispatchedRevisions := &testReplica{}, make(chan uint64, 1)
	r.Hub = NewHub(Config{ReadEvents: r.readEvents, HandleEvents: func(events []*wire.Event, _ bool) {
		if len(events) > 1 {
			r.Publish(r.store("/lock"))
		} else if len(events) == 1 {
			dispatchedRevisions <- r.getDispatchedRevisionLocked() // Only this goroutine changes it.
		}
	}})
	defer r.Close()
	for range 10 * dispatchEventCount {
		r.store("/file")
	}
	r.Publish(r.events, r.revision)
	require.EqualValues(t, dispatchEventCount, <-dispatchedRevisions)
	require.NoError(t, r.WaitForRevision(t.Context(), 10*dispatchEventCount+1))
}
