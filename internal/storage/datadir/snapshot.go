package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/pebblestore"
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
	state     *pebblestore.Store
}

// WriteSnapshot streams a checkpoint of the state that holds at least every batch committed before
// the call. Cancelling ctx does not interrupt a blocked write to w.
func (d *Directory) WriteSnapshot(ctx context.Context, w io.Writer) error {
	defer d.state.Load().RetainCheckpoint()()
	name := generateName(checkpointPrefix)
	defer d.scheduleRemoval(name)
	if err := d.state.Load().CreateCheckpoint(d.joinPath(name)); err != nil {
		return fmt.Errorf("create checkpoint: %w", err)
	}
	if err := writeArchive(&limitedWriter{ctx, d.snapshotLimiter, w}, d.options.FS, d.joinPath(name)); err != nil {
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
	if err := d.runWhileOpen(func() error { return createDirectory(d.options.FS, path) }); err != nil {
		return err
	}
	verifyFile := func(filePath string) error { return d.state.Load().VerifyFile(ctx, filePath) }
	if err := extractArchive(ctx, r, d.options.FS, path, verifyFile); err != nil {
		return err
	}
	return d.runWhileOpen(func() (err error) {
		if s.state, err = pebblestore.Open(path, d.options.getStoreOptions(d.caches), false); err == nil {
			d.staged[s] = struct{}{}
		}
		return err
	})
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
		if err := d.updateMetadataLocked(func(next *metadata) { next.StateName = s.name }); err != nil {
			return err
		}
		delete(d.staged, s)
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
