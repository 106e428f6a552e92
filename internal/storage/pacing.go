package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A paced compaction pauses before each write for pauseFactor times the time since its previous
	// pause, and so uses about a quarter of a core.
	pauseFactor        = 3
	maxCompactionPause = 30 * time.Millisecond
	// Compactions run at full speed while level 0 is deeper than maxPacedLevel0Depth, or a drain of the
	// write buffer is larger than maxPacedBatchBytes.
	maxPacedLevel0Depth = 6
	maxPacedBatchBytes  = 12 << 20
)

// Pebble's categories for the output of compactions (getDiskWriteCategoryForCompaction in its compaction.go).
const (
	compactionCategory  vfs.DiskWriteCategory = "pebble-compaction"
	blobRewriteCategory vfs.DiskWriteCategory = "pebble-blob-file-rewrite"
)

// pacingFS spreads compactions over time. At the reference load they need a twentieth of a core, but
// would take a whole one for a second or two, on all replicas at once. Flushes are never delayed.
type pacingFS struct {
	vfs.FS
	isPaced   atomic.Bool
	resumedAt atomic.Pointer[time.Time]
}

func (fs *pacingFS) recordLoad(level0Depth, batchBytes int) {
	fs.isPaced.Store(level0Depth <= maxPacedLevel0Depth && batchBytes <= maxPacedBatchBytes)
}

func (fs *pacingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	if err == nil && (category == compactionCategory || category == blobRewriteCategory) {
		fs.resumedAt.Store(new(time.Now()))
		file = pacedFile{file, fs}
	}
	return file, err
}

func (fs *pacingFS) Unwrap() vfs.FS { return fs.FS }

type pacedFile struct {
	vfs.File
	fs *pacingFS
}

func (f pacedFile) Write(data []byte) (int, error) {
	if f.fs.isPaced.Load() {
		time.Sleep(min(pauseFactor*time.Since(*f.fs.resumedAt.Load()), maxCompactionPause))
		f.fs.resumedAt.Store(new(time.Now()))
	}
	return f.File.Write(data)
}
