package filestore

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/storage/disk"
)

const (
	readAttemptCount = 3
	readRetryDelay   = time.Second
	readProbeBytes   = 64 << 10
)

// ClassifyReadError adds kv.ErrCorrupt to cause if that is the EIO of a bad sector: its file stays unreadable, while a
// new file in probeDirectory can be written to the device and read back. A volume that fails as a whole, or only
// briefly, may still have all its data.
func ClassifyReadError(ctx context.Context, fs vfs.FS, probeDirectory string, cause error) error {
	failed, isPathError := errors.AsType[*os.PathError](cause)
	if !isPathError || failed.Op != "read" || !errors.Is(failed, syscall.EIO) {
		return cause
	}
	for range readAttemptCount {
		if clock.Sleep(ctx, readRetryDelay) != nil || probeDevice(fs, probeDirectory) != nil || !errors.Is(readFromDevice(fs, failed.Path), syscall.EIO) {
			return cause
		}
	}
	return disk.NewCorruptionError("a file stays unreadable on a working volume: %w", cause)
}

func probeDevice(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, "read-probe")
	err := disk.ReplaceFile(fs, path, func(file vfs.File) error {
		content := make([]byte, readProbeBytes)
		_, _ = rand.Read(content) // A file system may store zeros without the device.
		_, err := file.Write(content)
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(readFromDevice(fs, path), fs.Remove(path))
}

func readFromDevice(fs vfs.FS, path string) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	dropCachedPages(file)
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
	return err
}
