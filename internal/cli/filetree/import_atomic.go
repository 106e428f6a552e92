package filetree

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ErrTooLarge says that the changes of an atomic import exceed a limit of one transaction.
var ErrTooLarge = errors.New("the import does not fit in one transaction")

// importAtomically also makes its transaction conditional on the files that it does not change, since a
// concurrent change to one would mix two versions. A guard covers those that exceed the limit of conditions.
func (t *Tree) importAtomically(ctx context.Context, root *os.Root, plan *importPlan, options ImportOptions) error {
	changes := plan.listChanges()
	switch totalBytes, maxChanges := sumSizes(changes), t.getMaxConditionalChanges(); {
	case len(changes) == 0:
		return nil
	case len(changes) > maxChanges:
		return fmt.Errorf("%w: it changes %d files, the limit is %d", ErrTooLarge, len(changes), maxChanges)
	case totalBytes > wire.MaxTransactionBytes:
		return fmt.Errorf("%w: it writes %d bytes, the limit is %d", ErrTooLarge, totalBytes, wire.MaxTransactionBytes)
	}
	transaction, err := t.buildConditionalTransaction(root, changes)
	if err != nil {
		return err
	}
	conditionalCount := min(len(plan.unchanged), wire.MaxTransactionConditions-len(transaction.Conditions))
	for _, file := range plan.unchanged[:conditionalCount] {
		transaction.Conditions = append(transaction.Conditions, file.buildCondition())
	}
	if options.IsDryRun {
		return nil
	}
	var response *wire.Response
	needsGuard := conditionalCount < len(plan.unchanged) || options.Prunes
	if needsGuard {
		response, err = t.commitWithGuard(transaction, plan.unchanged[conditionalCount:], plan.otherPaths, options.Prunes)
	} else {
		response, err = t.executeTransaction(transaction)
	}
	if err != nil {
		return err
	}
	t.addProgress(plan.computeProgress(response.GetRevision()))
	if !needsGuard {
		return nil
	}
	if err := t.detectConflict(ctx, plan, conditionalCount, options.Prunes); err != nil {
		// err is not wrapped, because its class could say that the import had no effect.
		return fmt.Errorf("the import was committed at revision %d, but its verification failed: %s", response.GetRevision(), err.Error())
	}
	return nil
}

// detectConflict looks for changes between the listing of plan and the commit that no condition excluded: to
// plan.unchanged from index conditionalCount on and, if prunes is set, the creation of any file. A cell that has not
// finished its upgrade to state format 5 ignores the guard against them.
func (t *Tree) detectConflict(ctx context.Context, plan *importPlan, conditionalCount int, prunes bool) error {
	infoByPath, err := t.readMetadata(ctx)
	if err != nil {
		return err
	}
	commitRevision := t.GetProgress().Revision
	for index, file := range plan.unchanged {
		revision := infoByPath[file.Path].GetModifyRevision()
		if index >= conditionalCount && revision != file.listedRevision && revision < commitRevision {
			return fmt.Errorf("another client changed or deleted %q meanwhile", file.Path)
		}
		delete(infoByPath, file.Path)
	}
	for filePath, info := range infoByPath {
		if prunes && info.GetEphemeralSessionId() == 0 && info.GetModifyRevision() < commitRevision {
			return fmt.Errorf("another client created %q meanwhile", filePath)
		}
	}
	return nil
}
