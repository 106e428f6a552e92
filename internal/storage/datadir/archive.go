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

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
)

// A snapshot stream is a header, a tar archive of the files of a state, and the CRC-32C of both.
const snapshotHeader = "lockcell snapshot 0002\n"

// snapshotChunkBytes is the unit of reads, writes and rate limiting.
const snapshotChunkBytes = 128 << 10

// maxUnfinishedFiles bounds the received files that are being synced.
const maxUnfinishedFiles = 4

// fileNamePattern matches the names of a state's files, none of which leaves its directory.
var fileNamePattern = regexp.MustCompile(`^[0-9A-Za-z][0-9A-Za-z._-]{0,99}$`)

func writeArchive(w io.Writer, exportFiles func(disk.FileVisitor) error) error {
	checksum := crc32.New(disk.CastagnoliTable)
	// The buffer keeps its first error, and Flush returns it.
	buffered := bufio.NewWriterSize(w, snapshotChunkBytes)
	output := io.MultiWriter(checksum, buffered)
	_, _ = io.WriteString(output, snapshotHeader)
	archive := tar.NewWriter(output)
	buffer := make([]byte, snapshotChunkBytes)
	err := exportFiles(func(name string, sizeBytes int64, content io.Reader) error {
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: sizeBytes, Mode: 0o600}); err != nil {
			return err
		}
		_, err := io.CopyBuffer(archive, content, buffer)
		return err
	})
	if err != nil {
		return err
	}
	if err := archive.Close(); err != nil {
		return err
	}
	_, _ = buffered.Write(checksum.Sum(nil))
	return buffered.Flush()
}

func readArchiveHeader(r io.Reader) error {
	header := make([]byte, len(snapshotHeader))
	if _, err := io.ReadFull(r, header); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	if string(header) != snapshotHeader {
		return fmt.Errorf("%w: header is %q, expected %q", ErrInvalidSnapshot, header, snapshotHeader)
	}
	return nil
}

// extractArchive durably stores the files that follow the header in the directory at path. It syncs each file while
// the next ones arrive.
func extractArchive(ctx context.Context, r io.Reader, fs vfs.FS, path string) error {
	finishers, ctx := errgroup.WithContext(ctx)
	finishers.SetLimit(maxUnfinishedFiles)
	err := extractFiles(&cancellableReader{ctx, r}, fs, path, func(file vfs.File) {
		finishers.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
	})
	if err := cmp.Or(finishers.Wait(), err); err != nil {
		return err
	}
	return disk.SyncDirectory(fs, path)
}

// extractFiles passes each written file to finishFile, which must close it.
func extractFiles(r io.Reader, fs vfs.FS, path string, finishFile func(vfs.File)) error {
	checksum := crc32.New(disk.CastagnoliTable)
	_, _ = io.WriteString(checksum, snapshotHeader)
	input := io.TeeReader(r, checksum)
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
		finishFile(file)
	}
	return readChecksum(r, checksum.Sum(nil))
}

func readChecksum(r io.Reader, expected []byte) error {
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(r, actual); err != nil {
		return fmt.Errorf("read checksum: %w", err)
	}
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: checksum is %x, expected %x", ErrInvalidSnapshot, actual, expected)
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
