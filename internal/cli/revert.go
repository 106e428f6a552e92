package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newRevertCommand() *cobra.Command {
	var fence fenceFlags
	var to pointFlag
	var options historyclient.RevertOptions
	command := &cobra.Command{
		Use:   "revert PATH --to POINT",
		Short: "Give a file or a directory tree its earlier contents",
		Long: fmt.Sprintf("Write the contents at POINT as new versions, and delete the files that were absent then. "+
			"Ephemeral\nfiles are left alone. The command fails if another client changes a file meanwhile.\n\n"+
			"Up to %d changes with up to %d MiB have one revision. A larger revert uses several transactions.\n\n%s",
			wire.MaxTransactionOperations, wire.MaxTransactionBytes>>20, pointHelp),
		Example: "  lockcell revert /config -r --to 10m --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	flags, selectionFlags := command.Flags(), registerSelectionFlags(command)
	fence.register(flags)
	flags.Var(&to, "to", "restore the contents at this `POINT`")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "list the changes and make none")
	flags.BoolVar(&options.RequiresAtomicity, "atomic", false, "fail if the changes need several transactions")
	flags.Var((*positiveFlag)(&options.IfUnchangedAfter), "if-unchanged-after",
		"fail if a file has changed after this `revision`, such as that of a dry run")
	return newClientCommand(command, func(i *invocation, arguments []string) (err error) {
		options.Selection = selectionFlags.selectPath(arguments[0])
		if options.Conditions, err = fence.buildConditions(); err != nil {
			return err
		}
		if options.To, err = to.parsePoint(i, options.Selection); options.To == nil {
			return cmp.Or(err, newUsageError("--to is required"))
		}
		return revertFiles(i, options)
	})
}

func revertFiles(i *invocation, options historyclient.RevertOptions) error {
	notes := newProgressLimiter(progressInterval)
	if !i.isJSON {
		options.ReportProgress = func(revertedCount, totalCount int) {
			notes.Do(func() { i.printNote("reverted %d of %d files", revertedCount, totalCount) })
		}
	}
	reversion, err := i.newHistoryCell().Revert(options)
	if err == nil && len(reversion.Changes) == 0 {
		err = rejectDirectory(i, options.Selection)
	}
	if err != nil {
		return describeRevertError(convertHistoryError(err), reversion.ToRevision)
	}
	result := apijson.NewReversion(reversion)
	return i.printResult(result, func() { printReversion(i.printer, result, options.IsDryRun) })
}

func describeRevertError(err error, toRevision uint64) error {
	switch getErrorCode(err) {
	case wire.Code_REVISION_MISMATCH:
		return addHint(err, "Nothing was reverted. 'lockcell history' names the other writer.")
	case wire.Code_TOO_LARGE:
		return addHint(err, "Revert smaller subtrees, or omit --atomic.")
	case wire.Code_OUTCOME_UNKNOWN:
		return addHint(err, fmt.Sprintf("Check 'lockcell history'. To finish, revert again with --to %d.", toRevision))
	default:
		return err
	}
}

func printReversion(p *printer, result apijson.Reversion, isDryRun bool) {
	for _, change := range result.Changes {
		p.printLine("%s %s", change.Action, change.Path)
	}
	verb, timing := "reverted", "at"
	if isDryRun {
		verb, timing = "would revert", "as of"
	}
	summary := fmt.Sprintf("%s %d files to revision %d, %s revision %d",
		verb, len(result.Changes), result.ToRevision, timing, result.Revision)
	if !result.IsAtomic {
		summary += ", in several transactions"
	}
	if result.EphemeralFiles > 0 {
		summary += fmt.Sprintf(", %d skipped as ephemeral", result.EphemeralFiles)
	}
	p.printLine("%s", summary)
}
