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
// It replaces neither a backup with a higher revision nor a non-empty file that is not a backup.
func SaveFile(path string, write func(io.Writer) error) (Summary, error) {
	previousRevision, err := readPreviousRevision(path)
	if err != nil {
		return Summary{}, fmt.Errorf("%s is not replaced: %w", path, err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return Summary{}, err
	}
	summary, err := fillFile(file, write)
	if err == nil && summary.Revision < previousRevision {
		err = fmt.Errorf("%s is not replaced: it has revision %d, and the new backup only %d", path, previousRevision, summary.Revision)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return Summary{}, errors.Join(err, os.Remove(file.Name()))
	}
	return summary, disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// readPreviousRevision returns the revision of the backup at path, or 0 if the file is absent or empty.
func readPreviousRevision(path string) (uint64, error) {
	switch status, err := os.Lstat(path); {
	case errors.Is(err, os.ErrNotExist):
		return 0, nil
	case err != nil:
		return 0, err
	case !status.Mode().IsRegular():
		return 0, errors.New("it is not a regular file")
	case status.Size() == 0:
		return 0, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	input := newFileReader(file)
	err = input.readHeader()
	return input.summary.Revision, err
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
