package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/wire"
)

// These limits keep about 1 MiB in flight, so a bulk job adds little to the latency of other clients.
const (
	maxConcurrentTransactions = 4
	maxBatchBytes             = wire.MaxFileSizeBytes
)

// Import copies the files below the local directory to t.Path. It writes nothing unless all of them
// are regular files with a valid name and size, and none would replace an ephemeral file. A file that
// already has the same checksum keeps its revision and causes no watch event.
func (t *Tree) Import(ctx context.Context, directory string) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	names, err := t.findLocalFiles(ctx, root)
	if err != nil {
		return err
	}
	slices.Sort(names)
	storedChecksums := make(map[string]uint64)
	err = t.listFiles(ctx, func(entries []*wire.DirectoryEntry) {
		for _, entry := range entries {
			if sessionID := entry.GetInfo().GetEphemeralSessionId(); sessionID == 0 {
				storedChecksums[entry.GetName()] = entry.GetInfo().GetChecksum()
			} else if _, isReplaced := slices.BinarySearch(names, entry.GetName()); isReplaced {
				t.recordFailure(entry.GetName(), fmt.Errorf("it would make an ephemeral file of session %d permanent", sessionID))
			}
		}
	})
	if err = errors.Join(err, t.getFailures()); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTransactions)
	startChunks(ctx, group, names, wire.MaxTransactionOperations, func(chunk []string) error {
		return t.importFiles(root, chunk, storedChecksums)
	})
	return group.Wait()
}

func (t *Tree) findLocalFiles(ctx context.Context, root *os.Root) ([]string, error) {
	var names []string
	err := fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			t.addProgress(Progress{FoundFiles: 1})
			names = append(names, name)
			err = t.validateLocalFile(name, entry)
		}
		if err != nil {
			t.recordFailure(name, err)
		}
		return context.Cause(ctx)
	})
	return names, errors.Join(err, t.getFailures())
}

func (t *Tree) validateLocalFile(name string, entry fs.DirEntry) error {
	if failure := wire.ValidatePath(path.Join(t.Path, name)); failure != nil {
		return errors.New(failure.GetMessage())
	}
	switch info, err := entry.Info(); {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return errors.New("not a regular file; symbolic links are not followed")
	case info.Size() > wire.MaxFileSizeBytes:
		return fmt.Errorf("the file has %d bytes, the limit is %d", info.Size(), wire.MaxFileSizeBytes)
	}
	return nil
}

func (t *Tree) importFiles(root *os.Root, names []string, storedChecksums map[string]uint64) error {
	var batch []*wire.FileOperation
	var batchBytes uint64
	for _, name := range names {
		content, err := readLocalFile(root, name)
		if err != nil {
			return err
		}
		if checksum, isStored := storedChecksums[name]; isStored && checksum == xxhash.Sum64(content) {
			t.addProgress(Progress{UnchangedFiles: 1})
			continue
		}
		if len(batch) > 0 && batchBytes+uint64(len(content)) > maxBatchBytes {
			if err := t.commit(batch, batchBytes); err != nil {
				return err
			}
			batch, batchBytes = nil, 0
		}
		batch = append(batch, &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: path.Join(t.Path, name), Content: content})
		batchBytes += uint64(len(content))
	}
	if len(batch) == 0 {
		return nil
	}
	return t.commit(batch, batchBytes)
}

// readLocalFile reads at most one byte more than a cell accepts. It does not block on a named pipe.
func readLocalFile(root *os.Root, name string) ([]byte, error) {
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, wire.MaxFileSizeBytes+1))
}
