package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

func newFormat2Harness(t require.TestingT) *harness {
	h := openHarness(t, kv.NewMemoryStore(), txn.DefaultBounds)
	h.applyLogEntry(&logwire.Entry{Initialize: &logwire.Initialize{Floor: 1, StateFormat: txn.OldestFormatVersion}})
	return h
}

// createEveryKind stores the file /d/f, and a record of each kind that an idle cell can have.
func createEveryKind(h *harness) {
	sessionID := h.openSession("owner")
	put := newPutRequest("/d/f", []byte("content"))
	put.Id, put.GetTransaction().Operations[0].EphemeralSessionId = &wire.RequestId{SessionId: sessionID, Number: 1},
		sessionID
	acquire := newRequest(&wire.Acquire{Path: "/l", SessionId: sessionID})
	acquire.Id = &wire.RequestId{Key: "key"}
	setRule := newRequest(
		&wire.SetAcl{Rule: &wire.AclRule{Path: "/", Principal: "p", Permissions: wire.PermissionRead}})
	setRule.Id = &wire.RequestId{GatewayNonce: 1, Number: 1, ExpiresAtNs: 1}
	h.requireSuccess(put, acquire, setRule)
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true})
}

// visitDamagedStores calls visit with a copy of store for each flipped bit, loss and extra copy of each record of
// kinds.
func visitDamagedStores(t *testing.T, store kv.Store, kinds string, visit func(damaged kv.Store, description string)) {
	t.Helper()
	replace := func(deletedKey, key, value []byte) {
		damaged := store.(*kv.MemoryStore).Clone()
		batch := damaged.NewBatch()
		batch.Delete(deletedKey)
		if key != nil {
			batch.Set(key, value)
		}
		require.NoError(t, batch.Commit(0))
		visit(damaged, fmt.Sprintf("deleted %q and set %q to %q", deletedKey, key, value))
	}
	for _, kind := range []byte(kinds) {
		recordCount := 0
		require.NoError(t, codec.ScanPrefix(store, []byte{kind}, func(key, value []byte) error {
			recordCount++
			replace(key, nil, nil)
			replace(nil, append(bytes.Clone(key), 'x'), value)
			for bit := range 8 * (len(key) + len(value)) {
				record := slices.Concat(key, value)
				record[bit/8] ^= 1 << (bit % 8)
				replace(key, record[:len(key)], record[len(key):])
			}
			return nil
		}))
		require.NotZero(t, recordCount, "records of kind %q", kind)
	}
}

func TestVerificationFindsEveryDamagedRecord(t *testing.T) {
	for kinds, h := range map[string]*harness{
		"acdefgjklmqrstwx": newHarness(t, 1), "h": newHistoryHarness(t, wire.StateFormat5), "cf": newFormat2Harness(t),
	} {
		createEveryKind(h)
		require.NoError(t, h.VerifyRecords(ignoreRecord))
		visitDamagedStores(t, h.store, kinds, func(damaged kv.Store, description string) {
			require.ErrorIs(t, VerifyRecords(damaged, ignoreRecord), kv.ErrCorrupt, description)
		})
	}
}

func TestOpenFindsDamageInEveryRecordThatItLoads(t *testing.T) {
	h := newHarness(t, 1)
	createEveryKind(h)
	visitDamagedStores(t, h.store, "alrstx", func(damaged kv.Store, description string) {
		machine, err := Open(damaged)
		if err == nil {
			err = machine.Damage()
		}
		require.ErrorIs(t, err, kv.ErrCorrupt, description)
	})
}

// A replica serves from such a state if no voter has an intact one.
func TestReadOfADamagedLockSessionOrRuleIsCorrectOrFails(t *testing.T) {
	h := newHarness(t, 1)
	createEveryKind(h)
	listLocks := newRequest(&wire.ListLocks{Path: "/"})
	lock := h.Read(listLocks, nil).GetLocks().Locks[0]
	holder := lock.Holders[0]
	requests := []*wire.Request{
		listLocks, newRequest(&wire.GetLock{Path: lock.Path}),
		newRequest(&wire.CheckSequencer{Path: lock.Path, Sequencer: holder.Sequencer}),
		newRequest(&wire.WaitLock{Path: lock.Path, SessionId: holder.SessionId}),
		newRequest(&wire.GetSession{SessionId: holder.SessionId}), newRequest(&wire.ListSessions{}),
		newRequest(&wire.ListAcls{}),
	}
	visitDamagedStores(t, h.store, "alstx", func(damaged kv.Store, description string) {
		machine, err := Open(damaged)
		if err != nil {
			return
		}
		for _, request := range requests {
			if response := machine.Read(request, nil); response.Error.GetCode() != wire.Code_UNAVAILABLE {
				require.Equal(t, formatMessage(h.Read(request, nil)), formatMessage(response), description)
			}
		}
		require.Nil(t, machine.Read(newRequest(&wire.GetFile{Path: "/d/f"}), nil).Error, description)
	})
}

// openThenDamage returns a machine with the state of intact, whose store was replaced by damaged while it ran.
func openThenDamage(intact *harness, damaged kv.Store) *harness {
	h := openHarness(intact.t, intact.store, intact.tx.Bounds)
	h.store = damaged
	return h
}

func TestReadOfADamagedFileIsCorrectOrFails(t *testing.T) {
	for _, h := range []*harness{newHarness(t, 1), newFormat2Harness(t)} {
		createEveryKind(h)
		for _, request := range []*wire.GetFile{
			{Path: "/d/f"}, {Path: "/d/f", MetadataOnly: true}, {Path: "/d/f", CachedRevision: 3}, {Path: "/d/g"},
		} {
			requireCorrectOrUnavailable(t, h, newRequest(request))
		}
	}
}

func requireCorrectOrUnavailable(t *testing.T, h *harness, request *wire.Request) {
	t.Helper()
	expected := formatMessage(h.Read(request, nil))
	visitDamagedStores(t, h.store, "cf", func(damaged kv.Store, description string) {
		if response := openThenDamage(h, damaged).Read(request,
			nil); response.Error.GetCode() != wire.Code_UNAVAILABLE {
			require.Equal(t, expected, formatMessage(response), description)
		}
	})
}

func TestListingOfADamagedFileIsCorrectOrFails(t *testing.T) {
	h := newHarness(t, 1)
	createEveryKind(h)
	for _, request := range []*wire.ListDirectory{{Path: "/"}, {Path: "/d"}, {Path: "/", Recursive: true}} {
		requireCorrectOrUnavailable(t, h, newRequest(request))
	}
}

func TestWatchHistoryShowsNoDamagedEvent(t *testing.T) {
	h := newHarness(t, 1)
	createEveryKind(h)
	visitDamagedStores(t, h.store, "w", func(damaged kv.Store, description string) {
		events, _, _ := readEvents(openThenDamage(h, damaged).Machine, 1, 100)
		require.Subset(t, formatMessages(h.events), formatMessages(events), description)
	})
}

func TestReplayOfADamagedResultIsCorrectOrDiverges(t *testing.T) {
	h, put := newHarness(t, 1), newPutRequest("/f", nil)
	put.Id = &wire.RequestId{Key: "key"}
	h.requireSuccess(put)
	replay := func(store kv.Store) (Output, error) {
		return openHarness(t, store, txn.DefaultBounds).Apply([]Entry{{Index: 9, Body: newLogEntry(nil, put)}},
			testGatewayNonce)
	}
	expected, err := replay(h.store.(*kv.MemoryStore).Clone())
	require.NoError(t, err)
	visitDamagedStores(t, h.store, "k", func(damaged kv.Store, description string) {
		if actual, err := replay(damaged); err == nil && actual.Position.Checksum == expected.Position.Checksum {
			require.Equal(t, formatMessage(expected.Results[0].Response), formatMessage(actual.Results[0].Response),
				description)
		}
	})
}

func TestUpgradeComparesTheRecordsOfFormat2(t *testing.T) {
	h := newFormat2Harness(t)
	createEveryKind(h)
	upgrade := func(store kv.Store) (checksum uint64) {
		if machine, err := Open(store); err == nil {
			output, _ := machine.Apply([]Entry{{Index: 9, Body: &logwire.Entry{StateFormat: FormatVersion}}}, 0)
			checksum = output.Position.Checksum
		}
		return checksum
	}
	intactChecksum := upgrade(h.store.(*kv.MemoryStore).Clone())
	require.NotZero(t, intactChecksum)
	visitDamagedStores(t, h.store, "aehlqstwx", func(damaged kv.Store, description string) {
		require.NotEqual(t, intactChecksum, upgrade(damaged), description)
	})
}

// One machine keeps its digest from an empty state on, and the other derives it whenever it opens in format 2.
func TestDigestDoesNotDependOnWhereFormat2WasOpened(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		running, reopened := newFormat2Harness(t), newFormat2Harness(t)
		running.tx.Bounds, reopened.tx.Bounds = smallBounds, smallBounds
		generator := logGenerator{t: t, model: newReferenceModel(1)}
		const entryCount = 30
		reopenIndex := rapid.IntRange(0, entryCount-1).Draw(t, "reopen index")
		upgradeIndex := rapid.IntRange(reopenIndex, entryCount-1).Draw(t, "upgrade index")
		for index := range entryCount {
			entry := generator.drawEntry()
			generator.model.applyLogEntry(entry)
			if index == reopenIndex {
				reopened.reopen()
			}
			if index == upgradeIndex {
				entry.StateFormat = FormatVersion
			}
			require.Equal(t, running.applyLogEntries(entry).Checksums, reopened.applyLogEntries(entry).Checksums)
		}
		require.Equal(t, running.getDigest(), reopened.getDigest())
	})
}

// If the newest record of a key is lost, the file store returns the previous one, which has a valid checksum.
func TestReadOfAnOutdatedFileRecordFails(t *testing.T) {
	deletion := newRequest(
		&wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_DELETE, Path: "/d/f"}}})
	for _, change := range []*wire.Request{newPutRequest("/d/f", []byte("new")), deletion} {
		for _, kind := range []byte{codec.KindFileContent, codec.KindFileInfo} {
			h, key := newHarness(t, 1), codec.BuildPathKey(nil, kind, "/d/f")
			h.requireSuccess(newPutRequest("/d/f", []byte("old")))
			outdated, err := codec.ReadValue(h.store, key)
			require.NoError(t, err)
			h.requireSuccess(change)
			batch := h.store.NewBatch()
			batch.Set(key, outdated)
			require.NoError(t, batch.Commit(0))
			for _, request := range []*wire.Request{
				newRequest(&wire.GetFile{Path: "/d/f"}), newRequest(&wire.GetFile{Path: "/d/f", MetadataOnly: true}),
				newRequest(&wire.GetFile{Path: "/d/f", CachedRevision: 2}),
				newRequest(&wire.GetFiles{Paths: []string{"/d/f"}}),
				newRequest(&wire.ListDirectory{Path: "/d"}), newRequest(&wire.ReadTree{Path: "/d"}),
			} {
				require.Equal(t, wire.Code_UNAVAILABLE, h.Read(request, nil).Error.GetCode(), "kind %q, request %v",
					kind, request)
			}
			require.ErrorIs(t, h.Damage(), kv.ErrCorrupt)
		}
	}
}
