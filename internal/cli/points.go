package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const pointHelp = "A POINT is a revision, an RFC 3339 time such as 2027-01-10T14:30:00Z, or an age such as 10m."

// pointFlag selects a past state of files. It has no variable, which would make a whole script read old files.
type pointFlag struct{ nonEmptyFlag }

func registerAtFlag(command *cobra.Command) *pointFlag {
	at := new(pointFlag)
	command.Flags().Var(at, "at", "read the permanent files at this `POINT`: a revision, an RFC 3339 time or an age")
	return at
}

// parsePoint returns nil if the flag is absent.
func (f *pointFlag) parsePoint(i *invocation, selection historyclient.Selection) (*wire.Point, error) {
	point, err := i.newHistoryCell().ParsePoint(f.String(), selection)
	return point, convertHistoryError(err)
}

func (i *invocation) newHistoryCell() historyclient.Cell {
	return historyclient.Cell{Execute: i.execute, GetCode: getErrorCode}
}

// convertHistoryError converts a *historyclient.Error, and returns any other err unchanged.
func convertHistoryError(err error) error {
	if failure, ok := errors.AsType[*historyclient.Error](err); ok {
		return convertFailure(failure.Failure)
	}
	return err
}

// selectionFlags select a file or a subtree.
type selectionFlags struct{ isRecursive bool }

func registerSelectionFlags(command *cobra.Command) *selectionFlags {
	f := new(selectionFlags)
	command.Flags().BoolVarP(&f.isRecursive, "recursive", "r", false, "also include every file below PATH")
	return f
}

func (f *selectionFlags) selectPath(path string) historyclient.Selection {
	return historyclient.Selection{Path: path, IsRecursive: f.isRecursive}
}

// rejectDirectory is for a command that has found nothing at selection. It fails if the reason is a missing -r.
func rejectDirectory(i *invocation, selection historyclient.Selection) error {
	if selection.IsRecursive {
		return nil
	}
	own, err := i.execute(selection.NewVersionsRequest("", 1))
	if err != nil || len(own.GetVersions().GetVersions()) > 0 {
		return err
	}
	selection.IsRecursive = true
	below, _ := i.execute(selection.NewVersionsRequest("", 1)) // The caller may be unable to read the subtree.
	if len(below.GetVersions().GetVersions()) == 0 && !hasFilesBelow(i, selection.Path, nil) {
		return nil
	}
	return newUsageError("%q is or was a directory; pass -r to include the files below it", selection.Path)
}
