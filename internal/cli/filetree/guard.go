package filetree

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxGuardAttempts bounds the commits of an import while irrelevant changes, such as those of ephemeral files, fail its guard.
const maxGuardAttempts = 50

// ErrConflict says that an atomic import changed nothing, because of the writes of another client.
var ErrConflict = errors.New("the directory was changed during the import")

// commitWithGuard commits transaction only if, since the first page of the listing, no file of unchanged has changed
// and, if prunes is set, no permanent file was written. If a guard cannot list unchanged, it lists the files that may
// change: otherPaths, and those that have failed an earlier attempt.
func (t *Tree) commitWithGuard(transaction *wire.Transaction, unchanged []Change, otherPaths []string, prunes bool) (*wire.Response, error) {
	isUnchanged := make(map[string]bool)
	for _, file := range unchanged {
		isUnchanged[file.Path] = true
	}
	isConflict := func(file *wire.FileEntry) bool {
		otherPaths = append(otherPaths, file.GetPath()) // No attempt follows a conflict.
		isPermanent := file.GetInfo() != nil && file.GetInfo().GetEphemeralSessionId() == 0
		return isUnchanged[file.GetPath()] || prunes && isPermanent && file.GetPath() != t.Path
	}
	revision := t.firstListedRevision
	for range maxGuardAttempts {
		guard := &wire.FileGuard{Path: t.Path, UnchangedAfterRevision: revision, CoversPermanentFiles: prunes}
		if len(unchanged) > wire.MaxGuardPathHashes {
			otherPaths = otherPaths[max(len(otherPaths)-wire.MaxGuardPathHashes, 0):]
			guard.PathHashes, guard.InvertsPathHashes = hashPaths(slices.Values(otherPaths)), true
		} else {
			guard.PathHashes = hashPaths(maps.Keys(isUnchanged))
		}
		request := newTransactionRequest(transaction)
		request.FileGuard = guard
		response, err := t.executeMutation(request)
		if !errors.Is(err, client.ErrRejected) || !errors.Is(err, client.ErrFailedPrecondition) {
			return response, err
		}
		if revision, err = t.checkChanges(revision, isConflict); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: other writes came before each of %d attempts", ErrConflict, maxGuardAttempts)
}

func hashPaths(paths iter.Seq[string]) (sortedHashes []uint64) {
	for path := range paths {
		sortedHashes = append(sortedHashes, xxhash.Sum64String(path))
	}
	slices.Sort(sortedHashes)
	return slices.Compact(sortedHashes)
}

// checkChanges returns the current revision, unless isConflict is true for a file that has changed after afterRevision.
func (t *Tree) checkChanges(afterRevision uint64, isConflict func(*wire.FileEntry) bool) (uint64, error) {
	for cursor := (&wire.TreeCursor{Revision: afterRevision}); ; {
		response, err := t.Execute(&wire.Request{Operation: &wire.Request_ReadTree{ReadTree: &wire.ReadTree{Path: t.Path, Cursor: cursor}}})
		if err != nil {
			return 0, err
		}
		update := response.GetTree()
		if update.GetClearsCopy() {
			return 0, fmt.Errorf("%w: the cell no longer has the changes after revision %d", ErrConflict, afterRevision)
		}
		if index := slices.IndexFunc(update.GetFiles(), isConflict); index >= 0 {
			return 0, fmt.Errorf("%w: another client wrote or deleted %q", ErrConflict, update.GetFiles()[index].GetPath())
		}
		if cursor = update.GetCursor(); cursor.IsComplete() {
			return cursor.GetRevision(), nil
		}
	}
}
