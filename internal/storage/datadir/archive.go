package datadir

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// A snapshot stream is snapshotHeader, a tar archive of a checkpoint's files, and the CRC-32C of both.
const snapshotHeader = "lockcell snapshot 0001\n"

// snapshotChunkBytes is the unit of reads, writes and rate limiting.
const snapshotChunkBytes = 128 << 10

// maxUnfinishedFiles bounds the received files that are being synced and verified.
const maxUnfinishedFiles = 4

// fileNamePattern matches the names of Pebble's files, none of which leaves its directory.
var fileNamePattern = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z._-]{0,99}$`)

func writeArchive(w io.Writer, fs vfs.FS, path string) error {
	names, err := fs.List(path)
	if err != nil {
		return err
	}
	slices.Sort(names)
	checksum := crc32.New(disk.CastagnoliTable)
	// The buffer keeps its first error, and Flush returns it.
	buffered := bufio.NewWriterSize(w, snapshotChunkBytes)
	output := io.MultiWriter(checksum, buffered)
	_, _ = io.WriteString(output, snapshotHeader)
	archive := tar.NewWriter(output)
	buffer := make([]byte, snapshotChunkBytes)
	for _, name := range names {
		if err := archiveFile(archive, fs, fs.PathJoin(path, name), buffer); err != nil {
			return err
		}
	}
	if err := archive.Close(); err != nil {
		return err
	}
	_, _ = buffered.Write(checksum.Sum(nil))
	return buffered.Flush()
}

func archiveFile(archive *tar.Writer, fs vfs.FS, path string, buffer []byte) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	status, err := file.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: fs.PathBase(path), Size: status.Size(), Mode: 0o600}); err != nil {
		return err
	}
	_, err = io.CopyBuffer(archive, io.LimitReader(file, status.Size()), buffer)
	return err
}

// extractArchive durably stores the files of a snapshot stream in the directory at path. It syncs
// each file and passes it to verifyFile while the next ones arrive.
func extractArchive(ctx context.Context, r io.Reader, fs vfs.FS, path string, verifyFile func(path string) error) error {
	finishers, ctx := errgroup.WithContext(ctx)
	finishers.SetLimit(maxUnfinishedFiles)
	// Damage does not end the transfer: only the stream's checksum tells whether the sender has it too.
	var damage atomic.Pointer[error]
	err := extractFiles(&cancellableReader{ctx, r}, fs, path, func(file vfs.File, filePath string) {
		finishers.Go(func() error {
			err := errors.Join(file.Sync(), file.Close())
			if err == nil {
				err = verifyFile(filePath)
			}
			if errors.Is(err, kv.ErrCorrupt) {
				damage.Store(&err)
				return nil
			}
			return err
		})
	})
	if err := cmp.Or(finishers.Wait(), err); err != nil {
		return err
	}
	if err := damage.Load(); err != nil {
		return *err
	}
	return disk.SyncDirectory(fs, path)
}

// extractFiles passes each written file to finishFile, which must close it.
func extractFiles(r io.Reader, fs vfs.FS, path string, finishFile func(file vfs.File, path string)) error {
	checksum := crc32.New(disk.CastagnoliTable)
	input := io.TeeReader(r, checksum)
	if err := expectBytes(input, "header", []byte(snapshotHeader)); err != nil {
		return err
	}
	archive := tar.NewReader(input)
	buffer := make([]byte, snapshotChunkBytes)
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if header.Typeflag != tar.TypeReg || !fileNamePattern.MatchString(header.Name) {
			return fmt.Errorf("%w: unexpected file %q", ErrInvalidSnapshot, header.Name)
		}
		filePath := fs.PathJoin(path, header.Name)
		file, err := extractFile(archive, fs, filePath, buffer)
		if err != nil {
			return err
		}
		finishFile(file, filePath)
	}
	return expectBytes(r, "checksum", checksum.Sum(nil))
}

func expectBytes(r io.Reader, description string, expected []byte) error {
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(r, actual); err != nil {
		return fmt.Errorf("read %s: %w", description, err)
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: %s is %q, expected %q", ErrInvalidSnapshot, description, actual, expected)
	}
	return nil
}

func extractFile(content io.Reader, fs vfs.FS, path string, buffer []byte) (vfs.File, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: disk.BytesPerSync})
	if _, err := io.CopyBuffer(file, content, buffer); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// limitedWriter delays writes according to a rate limiter.
type limitedWriter struct {
	ctx     context.Context
	limiter *rate.Limiter
	output  io.Writer
}

func (w *limitedWriter) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, snapshotChunkBytes) {
		if err := w.limiter.WaitN(w.ctx, len(chunk)); err != nil {
			return writtenBytes, err
		}
		count, err := w.output.Write(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// cancellableReader fails once its context is done.
type cancellableReader struct {
	ctx   context.Context
	input io.Reader
}

func (r *cancellableReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.input.Read(buffer)
}
