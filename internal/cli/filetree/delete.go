package filetree

import (
	"context"
	"errors"
	"path"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Delete deletes every file below t.Path and then the file at t.Path.
func (t *Tree) Delete(ctx context.Context) error {
	if err := t.DeleteBelow(ctx); err != nil {
		return err
	}
	ownFile, err := t.findOwnFile()
	if ownFile == nil {
		return err
	}
	return t.deleteFiles(path.Dir(t.Path), []*wire.DirectoryEntry{ownFile})
}

// DeleteBelow deletes every file below t.Path. Files that are created meanwhile may remain.
func (t *Tree) DeleteBelow(ctx context.Context) error {
	return t.processFiles(ctx, wire.MaxTransactionOperations, maxConcurrentTransactions, func(entries []*wire.DirectoryEntry) error {
		return t.deleteFiles(t.Path, entries)
	})
}

// ListDeletions returns the changes that DeleteBelow or, with includesOwnFile, Delete would make. It makes none.
func (t *Tree) ListDeletions(ctx context.Context, includesOwnFile bool) ([]Change, error) {
	changes := []Change{}
	addChange := func(filePath string, info *wire.FileInfo) {
		changes = append(changes, Change{Action: ActionDelete, Path: filePath})
		t.addProgress(Progress{ChangedFiles: 1, ChangedBytes: info.GetSize()})
	}
	if includesOwnFile {
		ownFile, err := t.findOwnFile()
		if err != nil {
			return nil, err
		}
		if ownFile != nil {
			addChange(t.Path, ownFile.GetInfo())
		}
	}
	err := t.listFiles(ctx, func(entries []*wire.DirectoryEntry) {
		t.addProgress(Progress{FoundFiles: len(entries)})
		for _, entry := range entries {
			addChange(path.Join(t.Path, entry.GetName()), entry.GetInfo())
		}
	})
	return changes, err
}

// deleteFiles bisects entries if another client has deleted one of them, which fails the transaction.
func (t *Tree) deleteFiles(parentPath string, entries []*wire.DirectoryEntry) error {
	var operations []*wire.FileOperation
	var totalBytes uint64
	for _, entry := range entries {
		operations = append(operations, &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path.Join(parentPath, entry.GetName())})
		totalBytes += entry.GetInfo().GetSize()
	}
	if err := t.commit(operations, totalBytes); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if len(entries) == 1 {
		t.addProgress(Progress{FoundFiles: -1})
		return nil
	}
	if err := t.deleteFiles(parentPath, entries[:len(entries)/2]); err != nil {
		return err
	}
	return t.deleteFiles(parentPath, entries[len(entries)/2:])
}
