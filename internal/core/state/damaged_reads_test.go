package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestResumedWatchOmitsNoEventOfADamagedHistory(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	createEveryKind(h)
	for _, floor := range []uint64{10, 20} { // A cold start leaves revisions without events too.
		h.requireSuccess(newPutRequest("/a", nil), newPutRequest("/b", nil))
		h.applyLogEntry(&logwire.Entry{ColdStartFloor: floor})
	}
	for afterRevision := uint64(1); afterRevision <= h.Position().Revision; afterRevision++ {
		expected, _, err := readEvents(h.Machine, afterRevision, 100)
		require.NoError(t, err)
		visitDamagedStores(t, h.store, "w", func(damaged kv.Store, description string) {
			if actual, _, err := readEvents(openThenDamage(h, damaged).Machine, afterRevision, 100); err == nil {
				require.Equal(t, formatMessages(expected), formatMessages(actual), description)
			}
		})
	}
}

// isCorrectOrUnavailable reads from the state of h, whose store was replaced by damaged while it ran.
func isCorrectOrUnavailable(h *harness, damaged kv.Store, request *wire.Request) bool {
	response := openThenDamage(h, damaged).Read(request, nil)
	return response.Error.GetCode() == wire.Code_UNAVAILABLE ||
		formatMessage(response) == formatMessage(h.Read(request, nil))
}

func TestSessionsFromADamagedStoreAreCorrectOrFail(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 1)
	createEveryKind(h)
	h.openSession("second")
	h.openSession("third")
	ownerID := h.Read(newRequest(&wire.ListSessions{}), nil).GetSessions().Sessions[0].Id
	visitDamagedStores(t, h.store, "est", func(damaged kv.Store, description string) {
		for _, request := range []*wire.Request{
			newRequest(&wire.ListSessions{}), newRequest(&wire.ListSessions{PageSize: 1}),
			newRequest(&wire.GetSession{SessionId: ownerID}),
		} {
			require.True(t, isCorrectOrUnavailable(h, damaged, request), "%s: %v", description, request)
		}
	})
}

func TestListedLockIsCorrectOrFails(t *testing.T) {
	t.Parallel()
	h, request := newHarness(t, 1), newRequest(&wire.ListLocks{Path: "/"})
	h.requireSuccess(
		newRequest(&wire.Acquire{Path: "/delayed", SessionId: h.openSession("crashed"), LockDelayMs: 60_000}))
	h.advanceClock(wire.DefaultSessionLease + time.Second)
	for _, path := range []string{"/delayed", "/l", "/l"} {
		h.requireSuccess(newRequest(&wire.Acquire{
			Path: path, SessionId: h.openSession("owner"), Wait: true, Value: []byte("value"),
		}))
	}
	require.Len(t, h.Read(request, nil).GetLocks().GetLocks(), 2)
	visitDamagedStores(t, h.store, "ls", func(damaged kv.Store, description string) {
		require.True(t, isCorrectOrUnavailable(h, damaged, request), description)
	})
}

// The memory is ahead of the view of a listing, which is no damage.
func TestListingOfLocksAcceptsLaterChanges(t *testing.T) {
	h, request := newHarness(t, 1), newRequest(&wire.ListLocks{Path: "/"})
	acquire := func() {
		h.requireSuccess(
			newRequest(&wire.Acquire{Path: "/l", SessionId: h.openSession("owner"), Wait: true, LockDelayMs: 60_000}))
	}
	expire := func() { h.advanceClock(40 * time.Second) }
	for _, change := range []func(){acquire, acquire, expire, expire, expire} {
		expected, view := formatMessage(h.Read(request, nil)), h.store.(*kv.MemoryStore).Clone()
		change()
		current := h.store
		h.store = view
		require.Equal(t, expected, formatMessage(h.Read(request, nil)))
		h.store = current
	}
	require.Zero(t, h.countKeys(codec.KindLock))
}

// Nothing in the range of the request shows that the records have existed.
func TestReadNoticesTheLossOfEveryRecordOfAnItem(t *testing.T) {
	h := newHistoryHarness(t, wire.StateFormat5) // Format 6 notices the loss of a lock's history.
	createEveryKind(h)
	for kinds, request := range map[string]*wire.Request{
		"cf": newRequest(&wire.GetFile{Path: "/d/f"}), "l": newRequest(&wire.ListLocks{Path: "/"}),
		"h": newRequest(&wire.GetLockHistory{Path: "/l"}),
	} {
		damaged := h.store.(*kv.MemoryStore).Clone()
		batch := damaged.NewBatch()
		for _, kind := range []byte(kinds) {
			batch.DeleteRange([]byte{kind}, []byte{kind + 1})
		}
		require.NoError(t, batch.Commit(0))
		knownissue.ExpectFailure(t, "known-15", isCorrectOrUnavailable(h, damaged, request))
	}
}

func TestMutationOfAFileWithoutItsMetadataRecordHasTheCorrectEffects(t *testing.T) {
	deletion := newRequest(
		&wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_DELETE, Path: "/f"}}})
	for _, isDeletionLost := range []bool{false, true} {
		h := newHarness(t, 1)
		h.requireSuccess(newPutRequest("/f", []byte("old")), newPutRequest("/other", nil))
		content, err := codec.ReadValue(h.store, []byte("c/f"))
		require.NoError(t, err)
		if isDeletionLost {
			h.requireSuccess(deletion)
		}
		store := h.store.(*kv.MemoryStore).Clone()
		batch := store.NewBatch()
		batch.Delete([]byte("f/f"))
		batch.Set([]byte("c/f"), content)
		require.NoError(t, batch.Commit(0))
		damaged, err := Open(store)
		require.NoError(t, err)

		entries := []Entry{{Index: h.Position().Index + 1, Body: newLogEntry(nil, newPutRequest("/f", []byte("new")))}}
		for _, machine := range []*Machine{h.Machine, damaged} {
			_, err := machine.Apply(entries, 0)
			require.NoError(t, err)
		}
		require.Equal(t, h.Position().Checksum, damaged.Position().Checksum)
		require.ErrorIs(t, damaged.Damage(), kv.ErrInconsistent)
		require.NoError(t, damaged.VerifyRecords(func(_, _ []byte) error { return nil }))
	}
}
