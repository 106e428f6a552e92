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
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// Scrub verifies every block of the current tables and blob files, at the byte rate of limiter. It
// bypasses the caches and keeps only one file open, so that compactions can delete the others.
// Damage yields kv.ErrCorrupt. No error stops the database.
func (d *Database) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	files, err := d.listFiles(new(fileSet))
	if err != nil {
		return err
	}
	for name := range files.byName {
		err := d.verifyPath(ctx, d.fs.PathJoin(d.path, name), func(file vfs.File) vfs.File {
			dropCachedPages(file)
			return limitedFile{file, ctx, limiter}
		})
		if errors.Is(err, os.ErrNotExist) {
			if current, err := d.listFiles(files); err != nil {
				return err
			} else if current.byName[name] == nil {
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

func (d *Database) verifyBlocks(ctx context.Context, path string, file vfs.File) error {
	if strings.HasSuffix(path, blobSuffix) {
		return verifyBlobBlocks(ctx, file)
	}
	table, err := d.openTable(file)
	if err != nil {
		return err
	}
	defer table.Close()
	// This skips value blocks. With the default comparer they hold only overwritten versions of a key.
	return table.ValidateBlockChecksums()
}

func verifyBlobBlocks(ctx context.Context, file vfs.File) error {
	index, err := loadBlobIndex(file)
	if err != nil {
		return err
	}
	reader, err := openBlobReader(file)
	if err != nil {
		return err
	}
	defer reader.Close()
	for blockIndex := range index.blockCount {
		values, err := reader.ReadValueBlock(ctx, block.NoReadEnv, nil, index.locateBlobBlock(blockIndex))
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
