package backup

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/disk"
)

// SaveFile stores the backup that write produces at path, readable only by its owner. It replaces an
// existing file atomically, and only with one that is durable and has been read back and verified.
func SaveFile(path string, write func(io.Writer) error) (Summary, error) {
	if status, err := os.Lstat(path); err == nil && !status.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return Summary{}, err
	}
	summary, err := fillFile(file, write)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return Summary{}, errors.Join(err, os.Remove(file.Name()))
	}
	return summary, disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func fillFile(file *os.File, write func(io.Writer) error) (Summary, error) {
	if err := write(file); err != nil {
		return Summary{}, err
	}
	if err := file.Sync(); err != nil {
		return Summary{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	return Verify(file)
}
