package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/cli/filetree"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

type removeFlags struct {
	changeFlags
	isRecursive, isBelowOnly, isDryRun bool
}

func newRemoveCommand() *cobra.Command {
	var f removeFlags
	command := &cobra.Command{Use: "rm PATH", Short: "Delete a file or a directory tree", Args: cobra.ExactArgs(1)}
	flags := command.Flags()
	f.register(flags)
	flags.BoolVarP(&f.isRecursive, "recursive", "r", false,
		"also delete every file below PATH, in several transactions")
	flags.BoolVar(&f.isBelowOnly, "all-below", false, "like --recursive, but keep a file at PATH itself")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "list the files and delete none")
	for _, flagName := range []string{"if-revision", "request-id"} {
		command.MarkFlagsMutuallyExclusive("recursive", flagName)
		command.MarkFlagsMutuallyExclusive("all-below", flagName)
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		path := arguments[0]
		switch {
		case f.isRecursive || f.isBelowOnly:
			return f.removeTree(i, path)
		case f.isDryRun:
			return addDirectoryHint(i, path, nil, f.previewFileRemoval(i, path))
		default:
			err := f.changeFile(i, &wire.FileOperation{Kind: wire.FileOperation_DELETE, Path: path})
			return addDirectoryHint(i, path, nil, err)
		}
	})
}

func (f *removeFlags) removeTree(i *invocation, path string) error {
	// A trailing slash stays invalid here: it is what "/jobs/$NAME" becomes if NAME is unset.
	if path == "/" {
		return newUsageError("refusing to delete every file of the cell; name a directory below /")
	}
	if err := refuseSafeguard("rm --recursive", "atomic"); err != nil {
		return err
	}
	tree, err := connectTree(i, path, f.fence)
	switch {
	case err != nil:
		return err
	case f.isDryRun:
		return runDryTreeJob(i, "would delete", tree, func() ([]filetree.Change, error) {
			return tree.ListDeletions(i.ctx, !f.isBelowOnly)
		})
	case f.isBelowOnly:
		return runTreeJob(i, "deleted", tree, func() error { return tree.DeleteBelow(i.ctx) })
	default:
		return runTreeJob(i, "deleted", tree, func() error { return tree.Delete(i.ctx) })
	}
}

// previewFileRemoval checks the conditions of the deletion with reads, so it stores no request ID.
func (f *removeFlags) previewFileRemoval(i *invocation, path string) error {
	tree, err := connectTree(i, path, f.fence)
	if err != nil {
		return err
	}
	response, err := i.execute(newStatRequest(path, nil))
	info, expectedRevision := response.GetFile().GetInfo(), uint64(f.ifRevision)
	switch {
	case expectedRevision != 0 && getErrorCode(err) == wire.Code_NOT_FOUND:
		err = convertFailure(wire.NewError(wire.Code_REVISION_MISMATCH,
			"file %q does not exist, expected modify revision %d", path, expectedRevision))
	case expectedRevision != 0 && err == nil && info.GetModifyRevision() != expectedRevision:
		err = convertFailure(wire.NewError(wire.Code_REVISION_MISMATCH,
			"file %q has modify revision %d, expected %d", path, info.GetModifyRevision(), expectedRevision))
	}
	if err = cmp.Or(tree.MaybeCheckSequencers(), err); err != nil {
		return err
	}
	progress := filetree.Progress{FoundFiles: 1, ChangedFiles: 1, ChangedBytes: info.GetSize()}
	changes := []filetree.Change{{Action: filetree.ActionDelete, Path: path}}
	return printDryRun(i, "would delete", dryRunResult{Progress: progress, Changes: changes})
}
