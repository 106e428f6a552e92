package datadir

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/filestore"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/storage/pebblestore"
)

// convertDirectory copies the Pebble database of an earlier release into a new state. One write of the metadata then
// selects that state and raises the version. Until then the earlier release can still open the directory; afterwards
// it refuses it, before the log can hold an entry that it would misread.
func (d *Directory) convertDirectory() error {
	startedAt := time.Now()
	previousName, name := d.metadata.Load().StateName, generateName(statePrefix)
	d.options.Logger.Info("converting the data directory of an earlier release")
	d.removals.Wait() // An interrupted conversion may hold the space that this one needs.
	state, err := d.convertState(previousName, name)
	if err != nil {
		d.scheduleRemoval(name)
		return fmt.Errorf("convert the state of an earlier release: %w", err)
	}
	d.state.Store(state)
	if err := d.updateMetadata(func(next *metadata) { next.Version, next.StateName = FormatVersion, name }); err != nil {
		return err
	}
	d.scheduleRemoval(previousName)
	d.options.Logger.Info("converted the data directory", "duration", time.Since(startedAt))
	return nil
}

// convertState durably creates the state with name from the Pebble database with sourceName.
func (d *Directory) convertState(sourceName, name string) (*filestore.Store, error) {
	var state *filestore.Store
	err := d.runWhileOpen(func() (err error) {
		state, err = filestore.Create(d.joinPath(name), d.options.getStoreOptions())
		return err
	})
	if err != nil {
		return nil, err
	}
	var readErr error
	writeErr := state.Write(0, func(destination kv.Writer) {
		readErr = pebblestore.Read(d.options.FS, d.joinPath(sourceName), func(source kv.Reader) error {
			return kv.VisitRecords(source, func(key, value []byte) error {
				destination.Set(key, value)
				return state.Err()
			})
		})
	})
	// In this order, a failed write does not pass for damage in the source.
	if err := cmp.Or(writeErr, readErr, disk.SyncDirectory(d.options.FS, d.dataPath)); err != nil {
		state.Close()
		return nil, err
	}
	return state, nil
}
