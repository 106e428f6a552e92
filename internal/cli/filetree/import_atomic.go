package filetree

import (
	"errors"
	"fmt"
	"os"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// ErrTooLarge says that the changes of an atomic import exceed a limit of one transaction.
var ErrTooLarge = errors.New("the import does not fit in one transaction")

// importAtomically also makes its transaction conditional on the files that it does not change, since a
// concurrent change to one would mix two versions. A guard covers those that exceed the limit of conditions.
func (t *Tree) importAtomically(root *os.Root, plan *importPlan, options ImportOptions) error {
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
	if conditionalCount < len(plan.unchanged) || options.Prunes {
		response, err = t.commitWithGuard(transaction, plan.unchanged[conditionalCount:], plan.otherPaths, options.Prunes)
	} else {
		response, err = t.executeTransaction(transaction)
	}
	if err != nil {
		return err
	}
	t.addProgress(plan.computeProgress(response.GetRevision()))
	return nil
}
