package filetree

import (
	"context"
	"io"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// These limits keep about 1 MiB in flight, so a bulk job adds little to the latency of other clients.
const (
	maxConcurrentTransactions = 4
	maxBatchBytes             = wire.MaxFileSizeBytes
)

// ImportOptions selects the variant of Import.
type ImportOptions struct {
	// IsAtomic makes all changes at one revision, or none.
	IsAtomic bool
	// Prunes also deletes the permanent files below Tree.Path that the local directory lacks.
	Prunes bool
	// AllowsEmpty accepts a local directory without files, for which Import otherwise returns ErrNoFiles.
	AllowsEmpty bool
	// IsDryRun reports the changes and the progress without writing.
	IsDryRun bool
}

// Import copies the files below the local directory to t.Path, and returns the changes in the order of
// their paths. It writes nothing unless all files are regular, with a valid name and size, and none
// would replace an ephemeral file. A file that already has the same checksum keeps its revision and
// causes no watch event.
func (t *Tree) Import(ctx context.Context, directory string, options ImportOptions) ([]Change, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	plan, err := t.planImport(ctx, root, options)
	if err != nil {
		return nil, err
	}
	switch {
	case options.IsAtomic:
		err = t.importAtomically(root, plan, options)
	case !options.IsDryRun:
		err = t.importInBatches(ctx, root, plan)
	}
	if err != nil {
		return nil, err
	}
	if options.IsDryRun {
		t.addProgress(plan.computeProgress(0))
	}
	return plan.listChanges(), nil
}

// importInBatches deletes nothing until every write has succeeded, so a renamed file is never absent.
func (t *Tree) importInBatches(ctx context.Context, root *os.Root, plan *importPlan) error {
	err := processChunks(ctx, plan.writes, t.getMaxConditionalChanges(), func(writes []Change) error { return t.writeFiles(root, writes) })
	if err != nil {
		return err
	}
	return processChunks(ctx, plan.deletions, t.getMaxConditionalChanges(), func(deletions []Change) error {
		transaction, err := t.buildConditionalTransaction(root, deletions)
		if err == nil {
			_, err = t.executeTransaction(transaction)
		}
		if err == nil {
			t.addProgress(Progress{PrunedFiles: len(deletions)})
		}
		return err
	})
}

func processChunks(ctx context.Context, changes []Change, chunkSize int, process func([]Change) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentTransactions)
	startChunks(ctx, group, changes, chunkSize, process)
	return group.Wait()
}

// writeFiles writes a file only if it equals its listing. Otherwise it may have become ephemeral.
func (t *Tree) writeFiles(root *os.Root, writes []Change) error {
	var batch []*wire.FileOperation
	var conditions []*wire.Condition
	var batchBytes uint64
	for _, write := range writes {
		operation, err := t.buildOperation(root, write)
		if err != nil {
			return err
		}
		if len(batch) > 0 && batchBytes+uint64(len(operation.Content)) > maxBatchBytes {
			if err := t.commit(batch, batchBytes, conditions...); err != nil {
				return err
			}
			batch, conditions, batchBytes = nil, nil, 0
		}
		batch, conditions = append(batch, operation), append(conditions, write.buildCondition())
		batchBytes += uint64(len(operation.Content))
	}
	return t.commit(batch, batchBytes, conditions...)
}

func (t *Tree) buildOperation(root *os.Root, change Change) (*wire.FileOperation, error) {
	if change.Action == ActionDelete {
		return &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: change.Path}, nil
	}
	content, err := readLocalFile(root, t.getRelativePath(change.Path))
	return &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: change.Path, Content: content}, err
}

// getMaxConditionalChanges bounds the argument of buildConditionalTransaction.
func (t *Tree) getMaxConditionalChanges() int {
	return min(wire.MaxTransactionOperations, wire.MaxTransactionConditions-len(t.Conditions))
}

// buildConditionalTransaction returns a transaction that fails if a file of changes differs from its
// listing, in which case it may have become ephemeral.
func (t *Tree) buildConditionalTransaction(root *os.Root, changes []Change) (*wire.Transaction, error) {
	transaction := &wire.Transaction{Conditions: slices.Clone(t.Conditions)}
	for _, change := range changes {
		operation, err := t.buildOperation(root, change)
		if err != nil {
			return nil, err
		}
		transaction.Conditions = append(transaction.Conditions, change.buildCondition())
		transaction.Operations = append(transaction.Operations, operation)
	}
	return transaction, nil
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
