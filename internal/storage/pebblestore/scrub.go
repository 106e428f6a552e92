package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// The layout of a blob file's index block, whose decoder Pebble does not export (sstable/blob/blocks.go).
const (
	blobIndexHeaderBytes  = 4
	blobIndexOffsetColumn = 1
)

// Scrub verifies every block of the current tables and blob files, at the byte rate of limiter. It
// bypasses the caches and keeps only one file open, so that compactions can delete the others.
// Damage yields kv.ErrCorrupt. No error stops the database.
func (d *Database) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	names, err := d.listDataFiles()
	if err != nil {
		return err
	}
	for _, name := range names {
		err := d.verifyPath(ctx, d.fs.PathJoin(d.path, name), func(file vfs.File) vfs.File {
			dropCachedPages(file)
			return limitedFile{file, ctx, limiter}
		})
		if errors.Is(err, os.ErrNotExist) {
			if currentNames, err := d.listDataFiles(); err != nil {
				return err
			} else if !slices.Contains(currentNames, name) {
				continue
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// VerifyFile verifies every block of the table or blob file at path, which can belong to another
// database with the same options, and ignores other files. Damage yields kv.ErrCorrupt. It also works
// after Close, and no error stops the database.
func (d *Database) VerifyFile(ctx context.Context, path string) error {
	if !strings.HasSuffix(path, tableSuffix) && !strings.HasSuffix(path, blobSuffix) {
		return nil
	}
	return d.verifyPath(ctx, path, func(file vfs.File) vfs.File { return file })
}

// verifyPath reads the file at path through wrapFile.
func (d *Database) verifyPath(ctx context.Context, path string, wrapFile func(vfs.File) vfs.File) error {
	file, err := d.fs.FS.Open(path)
	if err == nil {
		defer file.Close()
		err = d.verifyBlocks(ctx, path, borrowedFile{wrapFile(file)})
	}
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || pebble.IsCorruptionError(err) {
		return disk.NewCorruptionError("verify %s: %w", path, err)
	} else if err != nil {
		return fmt.Errorf("verify %s: %w", path, err)
	}
	return nil
}

// listDataFiles returns the names of the tables and blob files of the current version.
func (d *Database) listDataFiles() (names []string, err error) {
	if err := d.Acquire(); err != nil {
		return nil, err
	}
	defer d.Release()
	for isListed := false; !isListed && err == nil; {
		version := d.Pebble.DebugCurrentVersion()
		// A version may be read only while it has a reference. An iterator holds one to the current version.
		iterator, openErr := d.Pebble.NewIter(nil)
		if openErr != nil {
			return nil, d.Check(openErr)
		}
		if isListed = version == d.Pebble.DebugCurrentVersion(); isListed {
			for level := range version.Levels {
				for table := range version.Levels[level].All() {
					names = append(names, table.TableBacking.DiskFileNum.String()+tableSuffix)
				}
			}
			for file := range version.BlobFiles.All() {
				names = append(names, file.Physical.FileNum.String()+blobSuffix)
			}
		}
		err = d.Check(iterator.Close())
	}
	return names, err
}

func (d *Database) verifyBlocks(ctx context.Context, path string, file vfs.File) error {
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	if strings.HasSuffix(path, blobSuffix) {
		return verifyBlobBlocks(ctx, readable)
	}
	table, err := sstable.NewReader(ctx, readable, d.tableOptions)
	if err != nil {
		return err
	}
	defer table.Close()
	// This skips value blocks. With the default comparer they hold only overwritten versions of a key.
	return table.ValidateBlockChecksums()
}

func verifyBlobBlocks(ctx context.Context, readable objstorage.Readable) error {
	file, err := blob.NewFileReader(ctx, readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	defer file.Close()
	indexBlock, err := file.ReadIndexBlock(ctx, block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer indexBlock.Release()
	index := colblk.DecodeBlock(indexBlock.BlockData(), blobIndexHeaderBytes)
	offsets := colblk.DecodeColumn(&index, blobIndexOffsetColumn, index.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	for row := range index.Rows() {
		handle := block.Handle{Offset: offsets.At(row), Length: offsets.At(row+1) - offsets.At(row) - block.TrailerLen}
		values, err := file.ReadValueBlock(ctx, block.NoReadEnv, nil, handle)
		if err != nil {
			return err
		}
		values.Release()
	}
	return nil
}

// limitedFile delays reads according to a rate limiter.
type limitedFile struct {
	vfs.File
	ctx     context.Context
	limiter *rate.Limiter
}

func (f limitedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	for chunk := range slices.Chunk(buffer, f.limiter.Burst()) {
		if err := f.limiter.WaitN(f.ctx, len(chunk)); err != nil {
			return 0, err
		}
	}
	return f.File.ReadAt(buffer, offset)
}

// borrowedFile stays open at Close: Pebble's readers close a file only if their creation succeeded.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }
