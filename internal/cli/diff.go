package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newDiffCommand() *cobra.Command {
	var from, to pointFlag
	command := &cobra.Command{
		Use:     "diff PATH --from POINT [--to POINT]",
		Short:   "Show how a file or a directory tree has changed",
		Long:    "Print a unified diff of each permanent file that differs between two points.\n\n" + pointHelp,
		Example: "  lockcell diff /config -r --from 1h",
		Args:    cobra.ExactArgs(1),
	}
	selectionFlags := registerSelectionFlags(command)
	command.Flags().Var(&from, "from", "the `POINT` of the old contents")
	command.Flags().Var(&to, "to", "the `POINT` of the new contents (default: now)")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		selection := selectionFlags.selectPath(getDirectoryArgument(arguments))
		fromPoint, err := from.parsePoint(i, selection)
		if fromPoint == nil {
			return cmp.Or(err, newUsageError("--from is required"))
		}
		toPoint, err := to.parsePoint(i, selection)
		if err != nil {
			return err
		}
		return printDifferences(i, selection, fromPoint, toPoint)
	})
}

// printDifferences prints each group of files as it arrives, so memory does not grow with their number.
func printDifferences(i *invocation, selection historyclient.Selection, from, to *wire.Point) error {
	cell, hasStarted, separator := i.newHistoryCell(), false, ""
	for page, err := range cell.ReadChangePages(selection, from, to) {
		if err == nil && len(page.GetChanges()) == 0 {
			err = rejectDirectory(i, selection)
		}
		if err != nil {
			return err
		}
		if i.isJSON && !hasStarted {
			fmt.Fprintf(i.stdout, `{"from_revision":"%d","to_revision":"%d","changes":[`,
				page.GetFromRevision(), page.GetToRevision())
		}
		hasStarted = true
		for changes := range slices.Chunk(apijson.ListContentChanges(page), wire.MaxGetFilesPaths) {
			oldFiles, newFiles, err := cell.ReadContents(page, changes)
			if err != nil {
				return err
			}
			for index := range changes {
				printDifference(i.printer, apijson.NewDifference(page, oldFiles[index], newFiles[index]), separator)
				separator = ","
			}
			if err := i.flush(); err != nil {
				return err
			}
		}
	}
	if i.isJSON {
		fmt.Fprintln(i.stdout, "]}")
	}
	return nil
}

// printDifference keeps tabs, and escapes the other control characters. jsonSeparator precedes the JSON form.
func printDifference(p *printer, difference apijson.Difference, jsonSeparator string) {
	switch {
	case p.isJSON:
		fmt.Fprintf(p.stdout, "%s%s", jsonSeparator, formatJSON(difference))
		return
	case difference.IsBinary:
		fmt.Fprintf(p.stdout, "%s binary file %s\n", difference.Action, escapeText(difference.Path))
	case difference.Diff == "":
		fmt.Fprintf(p.stdout, "%s empty file %s\n", difference.Action, escapeText(difference.Path))
	}
	for line := range strings.Lines(difference.Diff) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		for index, field := range fields {
			fields[index] = escapeText(field)
		}
		fmt.Fprintln(p.stdout, strings.Join(fields, "\t"))
	}
}
