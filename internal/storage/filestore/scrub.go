package filestore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/internal/storage/disk"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const verifiedChunkBytes = 128 << 10

// Scrub verifies every committed byte of the data files on the device, at the byte rate of limiter, and that the indexes
// match the records. It keeps only one file open, so that cleaning can free the others.
// Damage yields kv.ErrCorrupt. No error stops the store.
func (s *Store) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	return s.verifyFiles(ctx, limiter, dropCachedPages, new(atomic.Int64))
}

// VerifyFiles is Scrub without a rate limit, and through the page cache. It adds its progress to verifiedBytes.
func (s *Store) VerifyFiles(ctx context.Context, verifiedBytes *atomic.Int64) error {
	return s.verifyFiles(ctx, rate.NewLimiter(rate.Inf, verifiedChunkBytes), func(vfs.File) {}, verifiedBytes)
}

// RewriteDamagedFiles tries to rewrite each file that fails its checksum or a read, which ends damage in garbage.
// A damaged live value stays damaged in a file that Scrub accepts, so the caller must also read all records afterwards.
func (s *Store) RewriteDamagedFiles(ctx context.Context, limiter *rate.Limiter) error {
	partitions := s.current.Load().partitions
	for _, p := range partitions {
		err := s.verifyFile(ctx, partitions, p, limiter, dropCachedPages, new(atomic.Int64))
		if err != nil && !errors.Is(err, kv.ErrInconsistent) && ctx.Err() == nil {
			if err := s.rewriteFile(p.file); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (s *Store) verifyFiles(ctx context.Context, limiter *rate.Limiter, prepareFile func(vfs.File), verifiedBytes *atomic.Int64) error {
	partitions := s.current.Load().partitions
	for _, p := range partitions {
		err := s.verifyFile(ctx, partitions, p, limiter, prepareFile, verifiedBytes)
		hasSameFile := func(current *partition) bool { return current.file == p.file }
		switch {
		case s.Err() != nil:
			return s.Err()
		case errors.Is(err, os.ErrNotExist) && !slices.ContainsFunc(s.current.Load().partitions, hasSameFile):
		case errors.Is(err, os.ErrNotExist), errors.Is(err, io.EOF):
			return disk.NewCorruptionError("verify %s: %w", s.getFilePath(p.FileNumber), err)
		case err != nil:
			return fmt.Errorf("verify %s: %w", s.getFilePath(p.FileNumber), err)
		}
	}
	return s.Err()
}

func (s *Store) verifyFile(
	ctx context.Context, partitions []*partition, p *partition, limiter *rate.Limiter, prepareFile func(vfs.File), verifiedBytes *atomic.Int64,
) error {
	file, err := s.fs.Open(s.getFilePath(p.FileNumber))
	if err != nil {
		return err
	}
	defer file.Close()
	prepareFile(file)
	source := &checksumReader{ctx: ctx, store: s, limiter: limiter, file: file, length: int(p.Length), verifiedBytes: verifiedBytes}
	verifier := tableVerifier{store: s, partitions: partitions, partition: p, reader: bufio.NewReaderSize(source, min(verifiedChunkBytes, source.length))}
	tablesErr := verifier.verifyTables()
	_, _ = verifier.reader.Discard(source.length) // source.err has any error but the end of the committed bytes.
	switch {
	case source.err != nil:
		return source.err
	case source.checksum != p.Checksum:
		return disk.NewCorruptionError("checksum mismatch: %08x, expected %08x", source.checksum, p.Checksum)
	case tablesErr != nil:
		return fmt.Errorf("%w: table before offset %d: %s", kv.ErrInconsistent, verifier.offset, tablesErr.Error())
	}
	return nil
}

// checksumReader reads the first length bytes of file at the rate of limiter, and computes their CRC-32C.
type checksumReader struct {
	ctx            context.Context
	store          *Store
	limiter        *rate.Limiter
	file           vfs.File
	offset, length int
	verifiedBytes  *atomic.Int64
	checksum       uint32
	// err is the first failure.
	err error
}

func (r *checksumReader) Read(buffer []byte) (int, error) {
	if r.offset == r.length {
		return 0, io.EOF
	}
	chunk := buffer[:min(len(buffer), r.limiter.Burst(), r.length-r.offset)]
	if r.err == nil {
		r.err = cmp.Or(r.store.Err(), r.limiter.WaitN(r.ctx, len(chunk)))
	}
	if r.err == nil {
		_, r.err = r.file.ReadAt(chunk, int64(r.offset))
	}
	if r.err != nil {
		return 0, r.err
	}
	r.offset += len(chunk)
	r.checksum = crc32.Update(r.checksum, disk.CastagnoliTable, chunk)
	r.verifiedBytes.Add(int64(len(chunk)))
	return len(chunk), nil
}
