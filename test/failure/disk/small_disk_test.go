package disk_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
)

// smallDisk is a directory on a file system of its own.
type smallDisk struct {
	fs   vfs.FS
	path string
}

type createDiskFunc func(t *testing.T, sizeBytes int64) smallDisk

// runOnEachFileSystem runs test in memory and on each real file system that the process may mount.
func runOnEachFileSystem(t *testing.T, test func(*testing.T, createDiskFunc)) {
	t.Helper()
	t.Run("memory", func(t *testing.T) { test(t, createMemoryDisk) })
	t.Run("tmpfs", func(t *testing.T) { test(t, createTmpfsDisk) })
	t.Run("ext4", func(t *testing.T) { test(t, createExt4Disk) })
}

func createTmpfsDisk(t *testing.T, sizeBytes int64) smallDisk {
	t.Helper()
	return mountDisk(t, "-t", "tmpfs", "-o", fmt.Sprint("size=", sizeBytes), "tmpfs")
}

func createExt4Disk(t *testing.T, sizeBytes int64) smallDisk {
	t.Helper()
	imagePath := filepath.Join(t.TempDir(), "image")
	runOrSkip(t, "mkfs.ext4", "-q", "-m", "0", "-b", "4096", imagePath, fmt.Sprint(sizeBytes>>10, "k"))
	return mountDisk(t, "-o", "loop", imagePath)
}

func mountDisk(t *testing.T, arguments ...string) smallDisk {
	t.Helper()
	if testing.Short() {
		t.Skip("-short selects only the file system in memory")
	}
	path := t.TempDir()
	runOrSkip(t, "mount", append(arguments, path)...)
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
	return smallDisk{vfs.Default, path}
}

func runOrSkip(t *testing.T, program string, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), program, arguments...).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a file system: %s: %v: %s", program, err, output)
	}
}

func createMemoryDisk(_ *testing.T, sizeBytes int64) smallDisk {
	return smallDisk{boundedFS{vfs.NewMem(), sizeBytes}, "/"}
}

// boundedFS fails each write that would make its files larger than capacityBytes.
type boundedFS struct {
	vfs.FS
	capacityBytes int64
}

func (fs boundedFS) measureTree(path string) (sizeBytes int64) {
	status, err := fs.Stat(path)
	if err != nil || strings.Contains(path, "checkpoint-") { // A checkpoint consists of hard links.
		return 0
	}
	if !status.IsDir() {
		return status.Size()
	}
	names, _ := fs.List(path)
	for _, name := range names {
		sizeBytes += fs.measureTree(fs.PathJoin(path, name))
	}
	return sizeBytes
}

func (fs boundedFS) getFreeBytes() int64 { return max(0, fs.capacityBytes-fs.measureTree("/")) }

func (fs boundedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(fs.capacityBytes), AvailBytes: uint64(fs.getFreeBytes())}, nil
}

func (fs boundedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.wrapFile(fs.FS.Create(path, category))
}

func (fs boundedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return fs.wrapFile(fs.FS.OpenReadWrite(path, category))
}

func (fs boundedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &boundedFile{File: file, fs: fs}, nil
}

type boundedFile struct {
	vfs.File
	fs     boundedFS
	offset int64
}

func (f *boundedFile) Write(data []byte) (int, error) {
	return f.WriteAt(data, f.offset)
}

func (f *boundedFile) WriteAt(data []byte, offset int64) (int, error) {
	status, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if growthBytes := offset + int64(len(data)) - status.Size(); growthBytes > 0 && growthBytes > f.fs.getFreeBytes() {
		return 0, &os.PathError{Op: "write", Path: status.Name(), Err: syscall.ENOSPC}
	}
	if offset != f.offset {
		return f.File.WriteAt(data, offset)
	}
	f.offset += int64(len(data))
	return f.File.Write(data) // WriteAt would extend the file one byte at a time.
}
