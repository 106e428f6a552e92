package pebblestore

import (
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	exportPath       = "/state"
	exportBatchBytes = 8 << 20
)

// newExportOptions gives the tables the layout that the receiving release would.
func newExportOptions(fs vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS: fs, Logger: quietLogger{}, FormatMajorVersion: pebble.FormatValueSeparation, DisableWAL: true,
		// Nothing may read a table, because it is removed once it has been passed on.
		DisableAutomaticCompactions: true, DisableTableStats: true, L0StopWritesThreshold: math.MaxInt32,
	}
	options.TargetFileSizes[0] = 2 * exportBatchBytes
	options.Levels[0] = pebble.LevelOptions{
		IndexBlockSize: 256 << 10, FilterPolicy: bloom.FilterPolicy(10),
		Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 96, MaxBlobReferenceDepth: 128, RewriteMinimumAge: time.Hour, TargetGarbageRatio: 1,
		}
	}
	return options
}

// exporter builds a database in memory, and passes each file on as soon as it is complete.
type exporter struct {
	fs       vfs.FS
	database *pebble.DB
	batch    *pebble.Batch
	visit    disk.FileVisitor
}

// ExportFiles passes the files of a database with the records of source to visit. It needs no disk space.
func ExportFiles(source kv.Reader, visit disk.FileVisitor) error {
	fs := vfs.NewMem()
	database, err := pebble.Open(exportPath, newExportOptions(fs))
	if err != nil {
		return err
	}
	e := &exporter{fs: fs, database: database, batch: database.NewBatch(), visit: visit}
	err = kv.VisitRecords(source, e.addRecord)
	if err == nil {
		err = e.flushBatch()
	}
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	return e.moveFiles(func(name string) bool { return name != "LOCK" })
}

func (e *exporter) addRecord(key, value []byte) error {
	err := e.batch.Set(key, value, nil)
	if err != nil || e.batch.Len() < exportBatchBytes {
		return err
	}
	return e.flushBatch()
}

func (e *exporter) flushBatch() error {
	if err := errors.Join(e.batch.Commit(pebble.NoSync), e.batch.Close(), e.database.Flush()); err != nil {
		return err
	}
	e.batch = e.database.NewBatch()
	return e.moveFiles(func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") })
}

// moveFiles passes the selected files to visit, and removes them.
func (e *exporter) moveFiles(isSelected func(name string) bool) error {
	names, err := e.fs.List(exportPath)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err == nil && isSelected(name) {
			err = e.moveFile(name)
		}
	}
	return err
}

func (e *exporter) moveFile(name string) error {
	path := e.fs.PathJoin(exportPath, name)
	file, err := e.fs.Open(path)
	if err != nil {
		return err
	}
	status, err := file.Stat()
	if err == nil {
		err = e.visit(name, status.Size(), io.LimitReader(file, status.Size()))
	}
	return errors.Join(err, file.Close(), e.fs.Remove(path))
}
