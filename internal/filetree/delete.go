package filetree

import (
	"context"
	"errors"
	"path"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/wire"
)

// Delete deletes every file below t.Path. Files that are created meanwhile may remain.
func (t *Tree) Delete(ctx context.Context) error {
	return t.processFiles(ctx, wire.MaxTransactionOperations, maxConcurrentTransactions, t.deleteFiles)
}

// deleteFiles bisects entries if another client has deleted one of them, which fails the transaction.
func (t *Tree) deleteFiles(entries []*wire.DirectoryEntry) error {
	var operations []*wire.FileOperation
	var totalBytes uint64
	for _, entry := range entries {
		operations = append(operations, &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path.Join(t.Path, entry.GetName())})
		totalBytes += entry.GetInfo().GetSize()
	}
	if err := t.commit(operations, totalBytes); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if len(entries) == 1 {
		t.addProgress(Progress{FoundFiles: -1})
		return nil
	}
	if err := t.deleteFiles(entries[:len(entries)/2]); err != nil {
		return err
	}
	return t.deleteFiles(entries[len(entries)/2:])
}
