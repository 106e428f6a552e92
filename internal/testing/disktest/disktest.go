// Package disktest injects power losses, I/O errors and bit flips into an in-memory file system.
package disktest

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// ErrSkipSync makes a sync succeed without any effect when a Hook returns it.
var ErrSkipSync = errors.New("skip this sync")

// Operation describes a call to an FS or to one of its files.
type Operation struct {
	Path string
	// IsWrite is set for every operation that changes the file system, syncs included.
	IsWrite bool
	IsSync  bool
}

// Hook runs before an operation, which fails with the hook's error.
type Hook func(Operation) error

// FS is a crashable in-memory file system that calls a Hook.
type FS struct {
	vfs.FS
	memory *memoryFS

	mutex sync.Mutex
	hook  Hook
}

// memoryFS prevents a deadlock in vfs.MemFS of Pebble 2.1: Link and Lock acquire a read lock twice, and
// CrashClone can request the write lock in between.
type memoryFS struct {
	*vfs.MemFS
	cloneMutex sync.Mutex
}

func (fs *memoryFS) Link(oldPath, path string) error {
	fs.cloneMutex.Lock()
	defer fs.cloneMutex.Unlock()
	return fs.MemFS.Link(oldPath, path)
}

func (fs *memoryFS) Lock(path string) (io.Closer, error) {
	fs.cloneMutex.Lock()
	defer fs.cloneMutex.Unlock()
	return fs.MemFS.Lock(path)
}

func (fs *memoryFS) CrashClone(config vfs.CrashCloneCfg) *vfs.MemFS {
	fs.cloneMutex.Lock()
	defer fs.cloneMutex.Unlock()
	return fs.MemFS.CrashClone(config)
}

// NewFS returns an empty file system without a hook.
func NewFS() *FS { return wrapMemory(vfs.NewCrashableMem()) }

func wrapMemory(memory *vfs.MemFS) *FS {
	fs := &FS{memory: &memoryFS{MemFS: memory}}
	fs.FS = errorfs.Wrap(fs.memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			return nil // hookedFile reports them.
		default:
			return fs.runHook(Operation{Path: op.Path, IsWrite: op.Kind.ReadOrWrite() == errorfs.OpIsWrite})
		}
	}))
	return fs
}

// SetHook replaces the hook, which may be nil. Calls of the hook can be concurrent.
func (fs *FS) SetHook(hook Hook) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.hook = hook
}

func (fs *FS) runHook(operation Operation) error {
	fs.mutex.Lock()
	hook := fs.hook
	fs.mutex.Unlock()
	if hook == nil {
		return nil
	}
	return hook(operation)
}

// CloneAfterPowerLoss returns what a power loss at this moment leaves: the synced data, and each
// unsynced block and directory entry with a probability of unsyncedPercent.
func (fs *FS) CloneAfterPowerLoss(unsyncedPercent int, seed uint64) *FS {
	return wrapMemory(fs.memory.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0)),
	}))
}

// Create implements vfs.FS.
func (fs *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.newFileWrapper(path)(fs.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (fs *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return fs.newFileWrapper(path)(fs.FS.OpenReadWrite(path, category))
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldPath, path); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(path, category)
}

// OpenDir implements vfs.FS.
func (fs *FS) OpenDir(path string) (vfs.File, error) {
	return fs.newFileWrapper(path)(fs.FS.OpenDir(path))
}

func (fs *FS) newFileWrapper(path string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		return &hookedFile{File: file, fs: fs, path: path}, nil
	}
}

type hookedFile struct {
	vfs.File
	fs   *FS
	path string
	// offset is that of the next Write.
	offset int64
}

func (f *hookedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	f.offset += int64(count)
	return count, err
}

// WriteAt avoids that of vfs.MemFS, which extends a file one byte at a time. Write may modify its argument.
func (f *hookedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == f.offset {
		return f.Write(slices.Clone(data))
	}
	return f.File.WriteAt(data, offset)
}

func (f *hookedFile) Sync() error {
	err := f.fs.runHook(Operation{Path: f.path, IsWrite: true, IsSync: true})
	if errors.Is(err, ErrSkipSync) {
		return nil
	} else if err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *hookedFile) SyncData() error { return f.Sync() }

// ListFiles returns the paths of all files under path, sorted.
func ListFiles(t testing.TB, fs vfs.FS, path string) (paths []string) {
	t.Helper()
	status, err := fs.Stat(path)
	require.NoError(t, err)
	if !status.IsDir() {
		return []string{path}
	}
	names, err := fs.List(path)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		paths = append(paths, ListFiles(t, fs, fs.PathJoin(path, name))...)
	}
	return paths
}

// ReadFile returns the content of the file at path.
func ReadFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

// WriteFile durably replaces the file at path.
func WriteFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	require.NoError(t, disk.SyncDirectory(fs, fs.PathDir(path)))
}

// FlipBit durably inverts one bit of the byte at offset, also for those who have the file open.
func FlipBit(t testing.TB, fs vfs.FS, path string, offset int) {
	t.Helper()
	changed := ReadFile(t, fs, path)[offset] ^ 1<<(offset%8)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{changed}, int64(offset))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}
