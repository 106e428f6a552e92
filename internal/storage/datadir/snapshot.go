package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
	"github.com/rookline/lockcell/internal/storage/kv"
)

var (
	// ErrInvalidSnapshot means that a snapshot stream is malformed or was altered in transit.
	ErrInvalidSnapshot = errors.New("invalid snapshot stream")
	// ErrSenderCorrupt means that a snapshot arrived intact but its files or records are damaged. The receiver's
	// own data is not affected; the sender should call VerifyState.
	ErrSenderCorrupt = errors.New("the snapshot sender's state is damaged")
)

// Snapshot is a received state that is durable but not in use. Install or Discard ends it.
type Snapshot struct {
	directory *Directory
	name      string
	state     *filestore.Store
}

// WriteSnapshot streams a copy of the state that holds at least every batch committed before
// the call. Cancelling ctx does not interrupt a blocked write to w.
func (d *Directory) WriteSnapshot(ctx context.Context, w io.Writer) error {
	return d.writeSnapshot(ctx, w, d.state.Load().ExportFiles)
}

// WriteFlushedSnapshot is WriteSnapshot for the state as of the last flush.
func (d *Directory) WriteFlushedSnapshot(ctx context.Context, w io.Writer) error {
	return d.writeSnapshot(ctx, w, d.state.Load().ExportFlushedFiles)
}

func (d *Directory) writeSnapshot(ctx context.Context, w io.Writer, exportFiles func(disk.FileVisitor) error) error {
	if err := writeArchive(&limitedWriter{ctx, d.snapshotLimiter, w}, exportFiles); err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	return nil
}

// ReceiveSnapshot stores and verifies the stream of one WriteSnapshot, and reads nothing after its
// end. Its errors never wrap kv.ErrCorrupt. Cancelling ctx does not interrupt a blocked read from r.
func (d *Directory) ReceiveSnapshot(ctx context.Context, r io.Reader) (*Snapshot, error) {
	snapshot := &Snapshot{directory: d, name: generateName(statePrefix)}
	err := snapshot.receiveState(ctx, r)
	if err == nil {
		return snapshot, nil
	}
	if snapshot.state != nil {
		snapshot.Discard()
	} else {
		d.scheduleRemoval(snapshot.name)
	}
	return nil, fmt.Errorf("receive snapshot: %w", attributeToSender(err))
}

// GetProcessedBytes returns a counter that grows while ReceiveSnapshot verifies what it has received.
func (d *Directory) GetProcessedBytes() int64 { return d.processedBytes.Load() }

// attributeToSender keeps the corruption of a received state from passing for that of local data.
func attributeToSender(err error) error {
	if errors.Is(err, kv.ErrCorrupt) {
		return fmt.Errorf("%w: %s", ErrSenderCorrupt, err.Error())
	}
	return err
}

// VerifyState is ScrubState at the rate of a snapshot.
func (d *Directory) VerifyState(ctx context.Context) error {
	return d.state.Load().Scrub(ctx, d.snapshotLimiter)
}

// RewriteDamagedFiles is filestore.Store.RewriteDamagedFiles for the current state, at the rate of a snapshot.
func (d *Directory) RewriteDamagedFiles(ctx context.Context) error {
	return d.state.Load().RewriteDamagedFiles(ctx, d.snapshotLimiter)
}

// RebuildIndexes derives the indexes of the state from its records again.
func (d *Directory) RebuildIndexes() error { return d.state.Load().RebuildIndexes() }

// runWhileOpen runs operation, during which the directory cannot close, unless it has failed.
func (d *Directory) runWhileOpen(operation func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.failure != nil {
		return d.failure
	}
	return operation()
}

func (s *Snapshot) receiveState(ctx context.Context, r io.Reader) error {
	d, path := s.directory, s.directory.joinPath(s.name)
	if err := readArchiveHeader(&cancellableReader{ctx, r}); err != nil {
		return err
	}
	if err := d.runWhileOpen(func() error { return createDirectory(d.options.FS, path) }); err != nil {
		return err
	}
	if err := extractArchive(ctx, r, d.options.FS, path); err != nil {
		return err
	}
	err := d.runWhileOpen(func() (err error) {
		s.state, err = filestore.Open(path, d.options.getStoreOptions())
		if err == nil {
			d.staged[s] = struct{}{} // The directory is now responsible for closing the state.
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.state.VerifyFiles(ctx, &d.processedBytes)
}

// Reader reads the received state.
func (s *Snapshot) Reader() kv.Reader { return s.state }

// Verify returns the result of verify for the received state, with ErrSenderCorrupt in place of kv.ErrCorrupt.
func (s *Snapshot) Verify(verify func(kv.Reader) error) error {
	return attributeToSender(verify(s.state))
}

// Install atomically and durably replaces the directory's state. The previous Store returns ErrClosed
// from then on. The log is not changed. After an error the directory must be reopened, and then holds
// either of the two states.
func (s *Snapshot) Install() error {
	d := s.directory
	var previousName string
	err := d.runWhileOpen(func() error {
		if _, isStaged := d.staged[s]; !isStaged {
			return errors.New("snapshot was already installed or discarded")
		}
		if err := s.state.Err(); err != nil {
			return attributeToSender(err)
		}
		previousName = d.metadata.Load().StateName
		if err := d.updateMetadataLocked(func(next *metadata) { next.StateName, next.Damage = s.name, "" }); err != nil {
			return err
		}
		delete(d.staged, s)
		s.state.Buffered().RaiseFlushThreshold(d.flushThresholdBytes)
		d.state.Swap(s.state).Close()
		return nil
	})
	if err != nil {
		return fmt.Errorf("install snapshot: %w", err)
	}
	d.scheduleRemoval(previousName)
	return nil
}

// Discard removes the received state. It does nothing after Install or Discard.
func (s *Snapshot) Discard() {
	d := s.directory
	d.mutex.Lock()
	_, isStaged := d.staged[s]
	if isStaged {
		delete(d.staged, s)
		s.state.Close()
	}
	d.mutex.Unlock()
	if isStaged {
		d.scheduleRemoval(s.name)
	}
}
