package filestore

import (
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
)

const verifiedChunkBytes = 128 << 10

// Scrub verifies every committed byte of the data files on the device, at the byte rate of limiter. It keeps only one
// file open, so that cleaning can free the others. Damage yields kv.ErrCorrupt. No error stops the store.
func (s *Store) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	return s.verifyFiles(ctx, limiter, dropCachedPages, new(atomic.Int64))
}

// VerifyFiles is Scrub without a rate limit, and through the page cache. It adds its progress to verifiedBytes.
func (s *Store) VerifyFiles(ctx context.Context, verifiedBytes *atomic.Int64) error {
	return s.verifyFiles(ctx, rate.NewLimiter(rate.Inf, verifiedChunkBytes), func(vfs.File) {}, verifiedBytes)
}

func (s *Store) verifyFiles(ctx context.Context, limiter *rate.Limiter, prepareFile func(vfs.File), verifiedBytes *atomic.Int64) error {
	for _, p := range s.current.Load().partitions {
		err := s.verifyFile(ctx, p, limiter, prepareFile, verifiedBytes)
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

func (s *Store) verifyFile(ctx context.Context, p *partition, limiter *rate.Limiter, prepareFile func(vfs.File), verifiedBytes *atomic.Int64) error {
	file, err := s.fs.Open(s.getFilePath(p.FileNumber))
	if err != nil {
		return err
	}
	defer file.Close()
	prepareFile(file)
	var checksum uint32
	buffer := make([]byte, min(verifiedChunkBytes, limiter.Burst(), int(p.Length)))
	for offset := 0; offset < int(p.Length) && s.Err() == nil; offset += len(buffer) {
		chunk := buffer[:min(len(buffer), int(p.Length)-offset)]
		if err := limiter.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
		if _, err := file.ReadAt(chunk, int64(offset)); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, disk.CastagnoliTable, chunk)
		verifiedBytes.Add(int64(len(chunk)))
	}
	if checksum != p.Checksum {
		return disk.NewCorruptionError("checksum mismatch: %08x, expected %08x", checksum, p.Checksum)
	}
	return nil
}
