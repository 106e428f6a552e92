package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func drawFloor(t *rapid.T) uint64 {
	return drawValue[uint64](t, "floor", 250, 1<<31-3, 1<<32-3, 1<<53-3, wire.MaxFloor)
}

func TestMachineMatchesReferenceModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floor := drawFloor(t)
		h, model := newHarness(t, floor), newReferenceModel(floor)
		model.expiresOnePerEntry = rapid.Bool().Draw(t, "one expiry per entry")
		if model.expiresOnePerEntry {
			h.tx.Bounds.MaxExpiryWorkPerEntry = 1
		}
		generator := logGenerator{t: t, model: model}
		for range drawValue(t, "entry count", 5, 30, 60) {
			entry := generator.drawEntry()
			expected, actual := model.applyLogEntry(entry), h.applyLogEntry(entry)
			for _, response := range actual {
				if response.Error != nil {
					require.NotEmpty(t, response.Error.Message)
					response.Error.Message = ""
				}
			}
			require.Equal(t, formatMessages(expected), formatMessages(actual))
			requireEqualFiles(t, model, h)
			requireEqualLocks(t, model, h)
		}
		require.Equal(t, formatMessages(model.events), formatMessages(h.events))
		stored, cursor, err := readEvents(h.Machine, floor, len(h.events))
		require.NoError(t, err)
		require.Equal(t, model.revision, cursor)
		require.Equal(t, formatMessages(model.events), formatMessages(stored))
	})
}

func requireEqualFiles(t *rapid.T, model *referenceModel, h *harness) {
	expected := new(wire.Directory)
	for _, path := range generatedFilePaths {
		response := h.Read(newRequest(&wire.GetFile{Path: path}), nil)
		require.Equal(t, model.revision, response.Revision)
		require.Equal(t, formatMessage(model.files[path]), formatMessage(response.GetFile()))
		if file := model.files[path]; file != nil {
			expected.Entries = append(expected.Entries, &wire.DirectoryEntry{Name: path[1:], Info: file.Info})
		}
	}
	actual := h.Read(newRequest(&wire.ListDirectory{Path: "/", Recursive: true}), nil).GetDirectory()
	require.Equal(t, formatMessage(expected), formatMessage(actual))
	require.EqualValues(t, len(model.files), h.Usage().FileCount)
}

func requireEqualLocks(t *rapid.T, model *referenceModel, h *harness) {
	expected := new(wire.LockList)
	for _, path := range generatedLockPaths {
		info := model.describeLock(path)
		require.Equal(t, formatMessage(info),
			formatMessage(h.Read(newRequest(&wire.GetLock{Path: path}), nil).GetLock()))
		if len(model.getClaims(path)) > 0 || model.delays[path] != nil {
			expected.Locks = append(expected.Locks, info)
		}
		for sequencer := model.sequencer - 3; sequencer <= model.sequencer; sequencer++ {
			response := h.Read(newRequest(&wire.CheckSequencer{Path: path, Sequencer: sequencer}), nil)
			require.Equal(t, model.isCurrentGrant(path, sequencer), response.Error == nil)
		}
	}
	require.Equal(t, formatMessage(expected),
		formatMessage(h.Read(newRequest(&wire.ListLocks{Path: "/"}), nil).GetLocks()))
	require.EqualValues(t, len(model.claims), h.Usage().LockClaimCount)
	require.EqualValues(t, len(model.sessions), h.Usage().SessionCount)
}

// smallBounds makes a short log reach every limit, split revisions and drop history.
var smallBounds = txn.Bounds{
	MaxExpiryWorkPerEntry: 3, MaxWorkPerStep: 5, MaxClaimsPerSession: 2, MaxEphemeralFilesPerSession: 2,
	MaxResultsPerSession:  3,
	MaxRevisionEventBytes: 300, WatchSegmentBytes: 1000, LockHistoryGenerationBytes: 300, LockHistoryRingSize: 4,
	LockHistoryBucketCount: 2, LockHistoryTurnBytes: 100, LockHistoryRoundsPerCompaction: 3,
	MaxOutputEventBytes: txn.DefaultBounds.MaxOutputEventBytes, AnswersClosesAtOnce: true,
}

// TestStateDependsOnlyOnLog applies one log entry by entry, and again in random groups with reopening.
func TestStateDependsOnlyOnLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		floor := drawFloor(t)
		single, grouped := newHarness(t, floor), newHarness(t, floor)
		single.tx.Bounds = drawValue(t, "bounds", smallBounds, txn.DefaultBounds)
		grouped.tx.Bounds = single.tx.Bounds
		generator := logGenerator{t: t, model: newReferenceModel(floor), defersDueWork: true}
		for range drawValue(t, "group count", 2, 10, 20) {
			var entries []*logwire.Entry
			var expected Output
			for range rapid.IntRange(1, 10).Draw(t, "group size") {
				entry := generator.drawEntry()
				generator.model.applyLogEntry(entry)
				output := single.applyLogEntries(entry)
				entries = append(entries, entry)
				expected.Results = append(expected.Results, output.Results...)
				expected.Checksums = append(expected.Checksums, output.Checksums...)
			}
			actual := grouped.applyLogEntries(entries...)
			if rapid.Bool().Draw(t, "reopen") {
				grouped.reopen()
			}
			require.Len(t, actual.Results, len(expected.Results))
			for index, result := range expected.Results {
				require.Equal(t, formatMessage(result.Response), formatMessage(actual.Results[index].Response))
			}
			require.Equal(t, expected.Checksums, actual.Checksums)
			require.Equal(t, single.Position(), grouped.Position())
			require.Equal(t, single.getDigest(), grouped.getDigest())
		}
		require.Equal(t, formatMessages(single.events), formatMessages(grouped.events))
		requireNothingLeaks(t, grouped)
	})
}

// requireNothingLeaks deletes all files and lets everything else expire.
func requireNothingLeaks(t *rapid.T, h *harness) {
	for _, path := range generatedFilePaths {
		h.submitRequest(newDeleteRequest(path))
	}
	for h.advanceClock(25 * time.Hour); h.Position().NeedsClock; {
		require.Less(t, h.Position().LeaseClock, 100*time.Hour)
		h.advanceClock(time.Minute)
	}
	h.applyLogEntry(&logwire.Entry{ExtendLeases: true})
	require.Equal(t, 1, h.countKeys(codec.KindExtension))
	for kind := byte('a'); kind <= 'z'; kind++ {
		if !slices.Contains([]byte{
			codec.KindHeader, codec.KindDigest, codec.KindWatchHistory, codec.KindLockHistory, codec.KindExtension,
			codec.KindLockJournal, codec.KindFileChange, codec.KindHistoryIndex,
		}, kind) {
			require.Zero(t, h.countKeys(kind), "keys of kind %c", kind)
		}
	}
	require.Zero(t, h.Usage().StoredBytes)
	require.Zero(t, h.GetFileHistoryUsage().SizeBytes)
	require.True(t, h.sessions.IsEmpty())
	require.True(t, h.results.IsEmpty())
	require.True(t, h.locks.IsEmpty())
}
