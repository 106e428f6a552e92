package state

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/locks"
	"github.com/rookline/lockcell/internal/core/state/results"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/iterations"
)

func TestCountersCrossIntegerBoundaries(t *testing.T) {
	for _, boundary := range []uint64{1 << 31, 1 << 32, 1 << 53} {
		floor := boundary - 50
		h := newHarness(t, floor)
		_, err := h.Apply([]Entry{{Index: floor, Term: boundary}}, testGatewayNonce)
		require.NoError(t, err)
		sessionID := h.openSession("")
		for expected := floor + 1; expected <= floor+100; expected++ {
			request := newRequest(&wire.Acquire{Path: fmt.Sprint("/", expected), SessionId: sessionID})
			request.Id = &wire.RequestId{SessionId: sessionID, Number: expected, LowestOutstanding: expected - 1}
			h.requireSuccess(request)
			h.reopen()
			response := h.requireSuccess(request)
			require.True(t, response.Deduplicated)
			require.Equal(t, expected, response.GetAcquire().Sequencer)
			require.Equal(t, expected, response.Revision)
		}
		require.Equal(t, floor+201, h.Position().Index)
	}
}

func TestPositionIsStoredWithState(t *testing.T) {
	store := kv.NewMemoryStore()
	h := openHarness(t, store, txn.DefaultBounds)
	require.Equal(t, Position{Format: txn.OldestFormatVersion}, h.Position())
	output, err := h.Apply([]Entry{
		{Index: 1, Term: 1, Metadata: []byte("members")},
		{Index: 2, Term: 3, Body: newLogEntry(nil, newPutRequest("/f", nil))},
	}, testGatewayNonce+1)
	require.NoError(t, err)
	require.Empty(t, output.Results, "the batch belongs to another gateway")
	expected := Position{
		Index: 2, Term: 3, Format: txn.OldestFormatVersion, Metadata: []byte("members"), Revision: 1,
		Checksum: output.Checksums[1], MaxCounter: 1,
	}
	require.Equal(t, expected, output.Position)

	store.Flush()
	h.requireSuccess(newPutRequest("/lost", nil))
	actual, err := ReadPosition(store.CloneDurable())
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	_, err = h.Apply([]Entry{{Index: 3}}, testGatewayNonce)
	require.ErrorContains(t, err, "entry index 3 does not exceed applied index 3")
}

func TestChecksumKeepsOverwrittenDifference(t *testing.T) {
	first, second := newHarness(t, 0), newHarness(t, 0)
	first.requireSuccess(newPutRequest("/f", []byte("a")), newDeleteRequest("/f"))
	second.requireSuccess(newPutRequest("/f", []byte("b")), newDeleteRequest("/f"))
	first.advanceClock(time.Second)
	second.advanceClock(time.Second)
	require.NotEqual(t, first.Position().Checksum, second.Position().Checksum)
}

func TestSecondInitializeIsIgnored(t *testing.T) {
	h := newHarness(t, 10)
	sessionID := h.openSession("")
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1000}})
	require.EqualValues(t, 11, h.cycleLock("/l", sessionID))
}

func overwriteKey(t *testing.T, store kv.Store, key, value []byte) {
	t.Helper()
	batch := store.NewBatch()
	batch.Set(key, value)
	require.NoError(t, batch.Commit(0))
}

func TestOpenRejectsDamagedRecords(t *testing.T) {
	h := newHarness(t, 0)
	sessionID := h.openSession("")
	for name, test := range map[string]struct {
		key, value []byte
		expected   error
	}{
		"newer format":      {txn.HeaderKey, []byte{FormatVersion + 1}, ErrUnsupportedFormat},
		"truncated header":  {txn.HeaderKey, []byte{FormatVersion, 0}, kv.ErrCorrupt},
		"truncated session": {codec.BuildNumberKey(nil, codec.KindSession, sessionID), []byte{1}, kv.ErrCorrupt},
		"absent session": {codec.BuildNumberKey(nil, codec.KindSessionResult, sessionID+1, 1), []byte{1, 1},
			kv.ErrCorrupt},
		"uncounted claim": {locks.BuildLockKey(nil, []byte("/l"), 1), []byte{1, 1, 1, 1, 1, byte(sessionID)},
			kv.ErrCorrupt},
	} {
		store := h.store.(*kv.MemoryStore).Clone()
		overwriteKey(t, store, test.key, test.value)
		_, err := Open(store)
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestDamagedFileIsReportedAndCanBeOverwritten(t *testing.T) {
	for _, kind := range []byte{codec.KindFileContent, codec.KindFileInfo} {
		h, intact, put := newHarness(t, 0), newHarness(t, 0), newPutRequest("/f", []byte("content"))
		get := newRequest(&wire.GetFile{Path: "/f", MetadataOnly: kind == codec.KindFileInfo})
		h.requireSuccess(put)
		intact.requireSuccess(put)
		overwriteKey(t, h.store, codec.BuildPathKey(nil, kind, "/f"), []byte{0})
		h.reopen()
		require.Equal(t, wire.Code_UNAVAILABLE, h.Read(get, nil).Error.GetCode())
		require.ErrorIs(t, h.Damage(), kv.ErrCorrupt)
		require.Equal(t, formatMessage(intact.requireSuccess(put)), formatMessage(h.requireSuccess(put)))
		require.Equal(t, intact.Position(), h.Position())
		require.Nil(t, h.Read(get, nil).Error)
		require.NoError(t, h.VerifyRecords(func(_, _ []byte) error { return nil }), "kind %c", kind)
	}
}

func TestUndecodableRecordStopsApply(t *testing.T) {
	h := newHarness(t, 0)
	h.requireSuccess(newPutRequest("/f", []byte("content")))
	for _, kind := range []byte{codec.KindFileContent, codec.KindFileInfo} {
		overwriteKey(t, h.store, codec.BuildPathKey(nil, kind, "/f"), []byte{0})
	}
	h.reopen()
	_, err := h.Apply([]Entry{{Index: 3, Body: newLogEntry(nil, newDeleteRequest("/f"))}}, testGatewayNonce)
	require.ErrorIs(t, err, kv.ErrCorrupt)
	require.Equal(t, wire.Code_UNAVAILABLE, h.Read(newRequest(&wire.GetLock{Path: "/l"}), nil).Error.GetCode())
	h.reopen()
	require.EqualValues(t, 2, h.Position().Index)
}

// TestConcurrentReadsHaveExactRevisions keeps a file present at exactly the odd revisions.
func TestConcurrentReadsHaveExactRevisions(t *testing.T) {
	h := newHarness(t, 0)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isDone.Store(true)
	for _, request := range []*wire.Request{
		newRequest(&wire.GetFile{Path: "/f"}), newRequest(&wire.GetFile{Path: "/f", CachedRevision: 1}),
		newRequest(&wire.ListDirectory{Path: "/"}),
	} {
		readers.Go(func() {
			for !isDone.Load() && !t.Failed() {
				before := h.Position().Revision
				response := h.Read(request, nil)
				exists := response.GetFile() != nil || len(response.GetDirectory().GetEntries()) > 0
				assert.Equal(t, response.Revision%2 == 1, exists, "revision %d", response.Revision)
				assert.GreaterOrEqual(t, response.Revision, before)
				assert.GreaterOrEqual(t, h.Read(newRequest(&wire.ListSessions{}), nil).Revision, before)
			}
		})
	}
	for range iterations.ScaleCount(3000) {
		h.requireSuccess(newPutRequest("/f", nil), newRequest(&wire.CloseSession{SessionId: h.openSession("")}))
		h.requireSuccess(newDeleteRequest("/f"))
	}
}

func TestExpiryWorkIsBoundedPerEntry(t *testing.T) {
	h := newHarness(t, 0)
	populateFleet(h, 3000)
	h.advanceClock(wire.DefaultSessionLease)
	require.Greater(t, h.Usage().SessionCount, uint64(3000-txn.DefaultBounds.MaxExpiryWorkPerEntry))
	h.events = nil

	// A session that awaits removal is dead, and no extension or renewal revives it.
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true})
	h.reopen()
	require.Equal(t, []uint64{3000},
		h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: []uint64{3000}})).GetRenew().EndedSessionIds)
	require.True(t, h.Position().HasDueWork)
	for h.Position().HasDueWork {
		h.advanceClock(0)
	}
	require.Zero(t, h.Usage().SessionCount)
	for _, event := range h.events {
		require.NotEqual(t, wire.Event_LOCK_ACQUIRED, event.Type)
	}
}

func TestSessionResultsAreBounded(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.MaxResultsPerSession = 100
	sessionID := h.openSession("")
	submit := func(number, lowestOutstanding uint64) wire.Code {
		request := newPutRequest("/f", nil)
		request.Id = &wire.RequestId{SessionId: sessionID, Number: number, LowestOutstanding: lowestOutstanding}
		return h.submitRequest(request).Error.GetCode()
	}
	for number := range uint64(100) {
		require.Zero(t, submit(number+2, 1))
	}
	require.Equal(t, wire.Code_OVERLOADED, submit(102, 1))
	require.Zero(t, submit(1, 1))
	for number := uint64(102); number < 300; number++ {
		require.Zero(t, submit(number, number))
	}
	require.Equal(t, results.SpareResultSlots, h.countKeys(codec.KindSessionResult))
	require.EqualValues(t, 299, h.Position().Revision)
}

func readHeapBytes() (live, scannable int64) {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
}

func TestSessionsAndLocksHoldFewPointers(t *testing.T) {
	const sessionCount = 20000
	h := newHarness(t, 0)
	populateFleet(h, sessionCount)
	h.applyLogEntry(&logwire.Entry{DropsHistories: true}) // The buckets of the lock history have a fixed size.
	runtime.GC()                                          // Pools are emptied by the second collection.
	liveBefore, scannableBefore := readHeapBytes()
	reopened := openHarness(t, h.store, txn.DefaultBounds)
	live, scannable := readHeapBytes()
	runtime.KeepAlive([]*harness{h, reopened})
	require.Less(t, (live-liveBefore)/sessionCount, int64(600))
	require.Less(t, (scannable-scannableBefore)/sessionCount, int64(4))
}
