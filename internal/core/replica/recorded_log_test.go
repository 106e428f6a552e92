package replica

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/continuity"
	"github.com/rookline/lockcell/internal/storage/raftlog"
)

type memoryRecordStore struct {
	record continuity.Record
	exists bool
	// beforeSave runs at each instant at which the log and the record can disagree.
	beforeSave func()
}

func (m *memoryRecordStore) Load(uint64) (continuity.Record, bool, error) {
	return m.record, m.exists, nil
}

func (m *memoryRecordStore) Restore() {}

func (m *memoryRecordStore) Save(record continuity.Record) {
	if m.beforeSave != nil {
		m.beforeSave()
	}
	m.record, m.exists = record, true
}

// verifyCopy returns the result of a restart on the durable part of disk, and changes neither argument.
func verifyCopy(t *testing.T, disk *raftlog.MemoryLog, store *memoryRecordStore) peerwire.DiskTrust {
	t.Helper()
	trust, err := newRecordedLog(
		disk.CloneDurable(),
		&memoryRecordStore{record: store.record, exists: store.exists},
	).verifyRecord(1, false, func() error { return nil })
	require.NoError(t, err)
	return trust
}

func startLog(t *testing.T, disk *raftlog.MemoryLog, store continuity.Store, isNew bool) *RecordedLog {
	t.Helper()
	log := newRecordedLog(disk, store)
	_, err := log.verifyRecord(1, isNew, func() error { return nil })
	require.NoError(t, err)
	return log
}

func writeDurably(t *testing.T, log raftlog.Log, term, vote, firstIndex uint64, entryTerms ...uint64) {
	t.Helper()
	var entries []*raftpb.Entry
	for offset, entryTerm := range entryTerms {
		entries = append(entries, &raftpb.Entry{Index: new(firstIndex + uint64(offset)), Term: &entryTerm})
	}
	require.NoError(t, log.Append(&raftpb.HardState{Term: &term, Vote: &vote}, entries))
	require.NoError(t, log.Sync())
}

func TestEveryEarlierDiskIsOutdatedAndNoCrashIs(t *testing.T) {
	disk, store := raftlog.NewMemoryLog(), &memoryRecordStore{}
	log := startLog(t, disk, store, true)
	store.beforeSave = func() { require.Equal(t, peerwire.DiskTrust_DISK_VERIFIED, verifyCopy(t, disk, store)) }
	var images []*raftlog.MemoryLog
	for step, write := range []func(){
		func() { writeDurably(t, log, 3, 0, 1, 1, 3, 3) },
		func() { writeDurably(t, log, 4, 0, 0) },
		func() { writeDurably(t, log, 4, 7, 0) },
		func() { writeDurably(t, log, 4, 7, 2, 2) }, // The log becomes shorter, and its last term lower.
		func() { writeDurably(t, log, 4, 7, 3, 4, 4, 4) },
		func() { writeDurably(t, log, 5, 0, 0) },
		func() { require.NoError(t, log.Reset(4, 5)) },
		func() { require.NoError(t, log.Reset(50, 5)) },
	} {
		images = append(images, disk.CloneDurable())
		write()
		store.beforeSave()
		for index, image := range images {
			require.Equal(
				t,
				peerwire.DiskTrust_DISK_OUTDATED,
				verifyCopy(t, image, store),
				"image %d after step %d",
				index,
				step,
			)
		}
	}
}

func TestDiskWithMoreWritesOfAnotherHistoryIsOutdated(t *testing.T) {
	abandoned, store := raftlog.NewMemoryLog(), &memoryRecordStore{}
	for term := range uint64(9) {
		writeDurably(t, abandoned, term+1, 1, term+1, 1)
	}
	writeDurably(t, startLog(t, raftlog.NewMemoryLog(), store, true), 2, 0, 1, 1, 2)
	require.Equal(t, peerwire.DiskTrust_DISK_OUTDATED, verifyCopy(t, abandoned, store))
}

func TestNewRecordVerifiesNothingUntilItIsComplete(t *testing.T) {
	disk, store := raftlog.NewMemoryLog(), &memoryRecordStore{}
	log := startLog(t, disk, store, false)
	writeDurably(t, log, 1, 0, 1, 1)
	require.Equal(t, peerwire.DiskTrust_DISK_UNVERIFIED, verifyCopy(t, disk, store))
	log.markComplete()
	require.Equal(t, peerwire.DiskTrust_DISK_VERIFIED, verifyCopy(t, disk, store))
}

func TestRecordStaysUntilTheOutdatedDiskIsMarked(t *testing.T) {
	store, failure := &memoryRecordStore{}, errors.New("the disk is full")
	writeDurably(t, startLog(t, raftlog.NewMemoryLog(), store, true), 1, 0, 1, 1)
	_, err := newRecordedLog(raftlog.NewMemoryLog(), store).verifyRecord(1, false, func() error { return failure })
	require.ErrorIs(t, err, failure)
	require.Equal(t, peerwire.DiskTrust_DISK_OUTDATED, verifyCopy(t, raftlog.NewMemoryLog(), store))
}
