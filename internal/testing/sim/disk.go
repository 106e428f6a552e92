package sim

import (
	"bytes"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/raftlog"
	"github.com/rookline/lockcell/internal/testing/disktest"
)

var errInjected = errors.New("injected write failure")

// disk is a data directory. It implements replica.Disk.
type disk struct {
	identity []byte
	log      *raftlog.MemoryLog
	store    *kv.MemoryStore
	// isCopied and isOutdated are the marks of datadir.Directory.
	isCopied, isOutdated bool
	// isRolledBack is the truth, which the replica cannot read. It lasts until the replica has caught up.
	isRolledBack bool
	// committedAtRollback is the last committed index at the time of the rollback.
	committedAtRollback uint64
	// divergedIndex is the first entry that may have been applied incorrectly, or 0.
	divergedIndex uint64
	// lastIndexAtStart is the last index of log when the current engine was opened.
	lastIndexAtStart uint64
	cachesWholeLog   bool
	// writesUntilFailure is 1 if the next write fails, and 0 if none will.
	writesUntilFailure int

	// files is nil unless the run uses files, and directory unless they are open.
	files     *disktest.FS
	directory *datadir.Directory
	// survivingBlockPercent is the share of the unsynced blocks of files that a crash keeps.
	survivingBlockPercent int
	// unsyncedLogs holds log after each write to files since the last sync.
	unsyncedLogs []*raftlog.MemoryLog
	// archive is the stream of a snapshot.
	archive *bytes.Buffer
}

func newDisk() *disk { return &disk{log: raftlog.NewMemoryLog(), store: kv.NewMemoryStore()} }

func (d *disk) Identity() []byte { return d.identity }
func (d *disk) Log() raftlog.Log { return failingLog{d.log, d} }

func (d *disk) Store() kv.Store {
	if d.directory != nil {
		return fileStore{d.directory.Store(), d.store}
	}
	return d.store
}

func (d *disk) IsCopied() bool   { return d.isCopied }
func (d *disk) IsOutdated() bool { return d.isOutdated }

func (d *disk) MarkOutdated() error {
	return d.write(func() error { d.isCopied, d.isOutdated = true, true; return nil })
}

func (d *disk) SaveIdentity(identity []byte) error {
	return d.write(func() error { d.identity = identity; return nil })
}

func (d *disk) write(perform func() error) error {
	if d.writesUntilFailure > 0 {
		if d.writesUntilFailure--; d.writesUntilFailure == 0 {
			return errInjected
		}
	}
	return perform()
}

// cloneDurable returns what a power loss would leave.
func (d *disk) cloneDurable() *disk {
	clone := *d
	clone.log, clone.store, clone.writesUntilFailure = d.log.CloneDurable(), d.store.CloneDurable(), 0
	if d.directory != nil {
		clone.files, clone.directory = d.files.CloneAfterPowerLoss(d.survivingBlockPercent, d.log.LastIndex()), nil
	} else if d.files != nil {
		clone.files = d.files.CloneAfterPowerLoss(100, 0)
	}
	return &clone
}

func (d *disk) getRaftID() uint64 { return d.decodeIdentity().RaftId }
func (d *disk) hasDispute() bool  { return len(d.decodeIdentity().Disputes) > 0 }

func (d *disk) decodeIdentity() *peerwire.Identity {
	identity := &peerwire.Identity{}
	if err := identity.UnmarshalVT(d.identity); err != nil {
		panic(err)
	}
	return identity
}

// containsEntry reports whether log holds the entry, or has dropped it behind the durable state.
func containsEntry(log raftlog.Log, index, term uint64) bool {
	actual, err := log.Term(index)
	return index+1 < log.FirstIndex() || err == nil && actual == term
}

// failingLog makes each write of a log a point at which its disk can fail.
type failingLog struct {
	*raftlog.MemoryLog
	disk *disk
}

// change applies write to the memory log and to any log in files.
func (l failingLog) change(isSynced bool, write func(raftlog.Log) error) error {
	d, err := l.disk, write(l.MemoryLog)
	if err != nil || d.directory == nil {
		return err
	}
	if d.unsyncedLogs = append(d.unsyncedLogs, l.Clone()); isSynced {
		d.unsyncedLogs = nil
	}
	return write(d.directory.Log())
}

func (d *disk) syncLog() error { return failingLog{d.log, d}.change(true, raftlog.Log.Sync) }

func (l failingLog) Append(state *raftpb.HardState, entries []*raftpb.Entry) error {
	return l.disk.write(func() error {
		return l.change(false, func(log raftlog.Log) error { return log.Append(state, entries) })
	})
}

func (l failingLog) SetVoteMetadata(metadata []byte) error {
	return l.disk.write(func() error {
		return l.change(false, func(log raftlog.Log) error { return log.SetVoteMetadata(metadata) })
	})
}

func (l failingLog) Sync() error { return l.disk.write(l.disk.syncLog) }

func (l failingLog) Reset(index, term uint64) error {
	return l.disk.write(func() error { return l.change(true, func(log raftlog.Log) error { return log.Reset(index, term) }) })
}

func (l failingLog) Truncate(index, retainBytes uint64) error {
	firstIndex := l.FirstIndex()
	if err := l.MemoryLog.Truncate(index, retainBytes); err != nil || l.FirstIndex() == firstIndex {
		return err
	}
	return l.change(false, func(log raftlog.Log) error { return log.Truncate(l.FirstIndex()-1, 0) })
}

func (l failingLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if directory := l.disk.directory; directory != nil {
		return directory.Log().Entries(low, high, maxBytes)
	}
	return l.MemoryLog.Entries(low, high, maxBytes)
}
