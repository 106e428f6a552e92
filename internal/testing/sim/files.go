package sim

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/raftlog"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

// With settings.usesFiles, a replica reads and writes the production data directory, on a crashable file system in
// memory. The memory log and store of its disk get the same writes, and are the model of that directory: they say what a
// crash may leave. They also decide sizes, truncation and the fate of unsynced writes, which in the directory depend on
// its background goroutines. The schedule thus remains a function of the seed.

const (
	// logSegmentBytes is small, so that short runs rotate and recycle segments.
	logSegmentBytes = 8 << 10

	stateFilesRecovered    = "recovered a data directory from its files"
	stateSnapshotExtracted = "installed the files of a snapshot"
)

// openFiles opens the data directory of d, and checks what it has recovered.
func (s *simulation) openFiles(d *disk) {
	if d.files == nil {
		d.files, d.survivingBlockPercent = disktest.NewFS(), 50
	} else {
		s.countState(stateFilesRecovered)
	}
	var err error
	d.directory, err = datadir.Open("/replica", datadir.Options{
		FS: d.files, FlushInterval: time.Hour, LogSegmentBytes: logSegmentBytes, SnapshotBytesPerSecond: math.MaxInt32,
	})
	s.requireNoError(err)
	s.cleanups = append(s.cleanups, d.closeFiles)
	if !slices.EqualFunc(s.listRecords(d.directory.Store()), s.listRecords(d.store), bytes.Equal) {
		s.failf("incorrect recovery", "the state differs from the one flushed at index %d", d.store.DurableIndex())
	}
	log := d.directory.Log()
	if isRecovered := func(expected *raftlog.MemoryLog) bool { return s.isSameLog(log, expected) }; !isRecovered(d.log) {
		if !slices.ContainsFunc(d.unsyncedLogs, isRecovered) {
			s.failf("incorrect recovery", "the log has [%d, %d] and %v, but [%d, %d] and %v were synced",
				log.FirstIndex(), log.LastIndex(), log.HardState(), d.log.FirstIndex(), d.log.LastIndex(), d.log.HardState())
		}
		term, err := d.log.Term(d.log.FirstIndex() - 1)
		s.requireNoError(errors.Join(err, log.Reset(d.log.FirstIndex()-1, term),
			log.Append(d.log.HardState(), s.listEntries(d.log, d.log.FirstIndex())), log.SetVoteMetadata(d.log.VoteMetadata()), log.Sync()))
	}
	d.unsyncedLogs = nil
}

func (d *disk) closeFiles() {
	if d.directory != nil {
		if err := d.directory.Close(); err != nil {
			panic(err)
		}
		d.directory = nil
	}
}

// listRecords returns keys and values alternately.
func (s *simulation) listRecords(store kv.Reader) (records [][]byte) {
	iterator, err := store.NewIterator(nil, nil)
	s.requireNoError(err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.Value()
		s.requireNoError(err)
		records = append(records, bytes.Clone(iterator.Key()), bytes.Clone(value))
	}
	s.requireNoError(iterator.Close())
	return records
}

func (s *simulation) listEntries(log raftlog.Log, firstIndex uint64) []*raftpb.Entry {
	entries, err := log.Entries(firstIndex, log.LastIndex()+1, math.MaxUint64)
	s.requireNoError(err)
	return entries
}

func (s *simulation) isSameLog(actual, expected raftlog.Log) bool {
	a, b, firstIndex := actual.HardState(), expected.HardState(), expected.FirstIndex()
	return a.GetTerm() == b.GetTerm() && a.GetVote() == b.GetVote() && a.GetCommit() == b.GetCommit() &&
		bytes.Equal(actual.VoteMetadata(), expected.VoteMetadata()) && actual.FirstIndex() == firstIndex && actual.LastIndex() == expected.LastIndex() &&
		slices.EqualFunc(s.listEntries(actual, firstIndex), s.listEntries(expected, firstIndex), func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() && a.GetType() == b.GetType() && bytes.Equal(a.Data, b.Data)
		})
}

// takeSnapshot returns a copy of the flushed state.
func (d *disk) takeSnapshot(needsFlush bool) (*disk, error) {
	writeSnapshot := d.directory.WriteFlushedSnapshot
	if needsFlush {
		d.store.Flush()
		writeSnapshot = d.directory.WriteSnapshot
	}
	snapshot := &disk{store: d.store.CloneDurable(), archive: new(bytes.Buffer)}
	if d.divergedIndex <= d.store.DurableIndex() {
		snapshot.divergedIndex = d.divergedIndex
	}
	if d.directory == nil {
		return snapshot, nil
	}
	return snapshot, writeSnapshot(context.Background(), snapshot.archive)
}

func (d *disk) installSnapshot(snapshot *disk) error {
	if d.store, d.divergedIndex = snapshot.store, snapshot.divergedIndex; d.directory == nil {
		return nil
	}
	received, err := d.directory.ReceiveSnapshot(context.Background(), snapshot.archive)
	if err != nil {
		return err
	}
	return received.Install()
}

func (d *disk) flushState() error {
	if d.store.Flush(); d.directory == nil {
		return nil
	}
	return d.directory.FlushState()
}

// fileStore reads the store of a data directory, and writes to its model too.
type fileStore struct {
	kv.Store
	model *kv.MemoryStore
}

func (s fileStore) NewBatch() kv.Batch   { return batchPair{s.Store.NewBatch(), s.model.NewBatch()} }
func (s fileStore) DurableIndex() uint64 { return s.model.DurableIndex() }

type batchPair struct {
	kv.Batch
	model kv.Batch
}

func (b batchPair) Set(key, value []byte) { b.Batch.Set(key, value); b.model.Set(key, value) }
func (b batchPair) Delete(key []byte)     { b.Batch.Delete(key); b.model.Delete(key) }

func (b batchPair) SetWithSuffix(key, value []byte, suffix kv.Suffix) {
	b.Batch.SetWithSuffix(key, value, suffix)
	b.model.SetWithSuffix(key, value, suffix)
}

func (b batchPair) DeleteRange(lower, upper []byte) {
	b.Batch.DeleteRange(lower, upper)
	b.model.DeleteRange(lower, upper)
}

func (b batchPair) Commit(appliedIndex uint64) error {
	return errors.Join(b.Batch.Commit(appliedIndex), b.model.Commit(appliedIndex))
}
