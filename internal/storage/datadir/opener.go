package datadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Opener opens the data directory of one process again and again. Its zero value is ready for use.
type Opener struct {
	// device is the file system on which Open has last found the data, or nil.
	device *vfs.DeviceID
}

// Open is like the function Open, but creates data only on the file system that has last held it. While that is
// unmounted, a replica would otherwise rejoin its cell below the mount point, and lose that data at the next mount.
func (o *Opener) Open(path string, options Options) (*Directory, error) {
	fs := options.withDefaults().FS
	dataPath := fs.PathJoin(path, dataName)
	if err := o.checkDevice(fs, dataPath); err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	directory, err := Open(path, options)
	_ = o.checkDevice(fs, dataPath) // This only records the device of new data.
	return directory, err
}

func (o *Opener) checkDevice(fs vfs.FS, dataPath string) error {
	for path := dataPath; ; path = fs.PathDir(path) {
		switch status, err := fs.Stat(path); {
		case errors.Is(err, os.ErrNotExist) && fs.PathDir(path) != path:
			continue
		case err != nil:
			return err
		case path == dataPath:
			o.device = new(status.DeviceID())
		case o.device != nil && *o.device != status.DeviceID():
			return errors.New("the data is absent, and the path now leads to another file system: " +
				"mount its volume again, or restart the replica if that is lost")
		}
		return nil
	}
}
