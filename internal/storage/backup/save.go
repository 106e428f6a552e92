package backup

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// SaveFile stores the backup that write produces at path, readable only by its owner. It replaces an
// existing file atomically, and only with one that is durable and has been read back and verified.
// It replaces neither a more current backup nor a non-empty file that is not a backup.
func SaveFile(path string, write func(io.Writer) error) (Summary, error) {
	previous, err := readPreviousSummary(path)
	if err != nil {
		return Summary{}, fmt.Errorf("%s is not replaced: %w", path, err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return Summary{}, err
	}
	summary, err := fillFile(file, write)
	if refusal := checkReplacement(previous, summary); err == nil && refusal != nil {
		err = fmt.Errorf("%s is not replaced: %w", path, refusal)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return Summary{}, errors.Join(err, os.Remove(file.Name()))
	}
	return summary, disk.SyncDirectory(vfs.Default, filepath.Dir(path))
}

// readPreviousSummary returns the zero Summary if the file at path is absent or empty, and only the fields
// of the header if it is a damaged backup.
func readPreviousSummary(path string) (Summary, error) {
	switch status, err := os.Lstat(path); {
	case errors.Is(err, os.ErrNotExist):
		return Summary{}, nil
	case err != nil:
		return Summary{}, err
	case !status.Mode().IsRegular():
		return Summary{}, errors.New("it is not a regular file")
	case status.Size() == 0:
		return Summary{}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	if summary, err := Verify(io.NewSectionReader(file, 0, math.MaxInt64)); err == nil {
		return summary, nil
	}
	input := newFileReader(file)
	err = input.readHeader()
	return input.summary, err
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
