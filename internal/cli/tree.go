package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/cli/filetree"
	"github.com/rookline/lockcell/internal/protocol/historyclient"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newImportCommand() *cobra.Command {
	var fence fenceFlags
	var options filetree.ImportOptions
	command := &cobra.Command{
		Use:   "import DIRECTORY PATH",
		Short: "Copy a local directory tree into the cell",
		Long: "Copy every file below the local DIRECTORY to the same relative path below PATH.\n\n" +
			"The whole tree is validated before the first write. Files that the cell already has with the\n" +
			"same content are skipped, so an interrupted import can be run again. Only --prune deletes files.",
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	fence.register(flags)
	flags.BoolVar(&options.IsAtomic, "atomic", false, fmt.Sprintf("make all changes at one revision; at most %d changed files and %d MiB",
		wire.MaxTransactionOperations, wire.MaxTransactionBytes>>20))
	flags.BoolVar(&options.Prunes, "prune", false, "delete the files below PATH that DIRECTORY lacks, except ephemeral ones")
	flags.BoolVar(&options.AllowsEmpty, "allow-empty", false, "accept a DIRECTORY without files; with --prune, that deletes every file below PATH")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "list the changes and make none")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		if info, err := os.Stat(arguments[0]); err != nil {
			return newUsageError("the local DIRECTORY is not accessible: %w", err)
		} else if !info.IsDir() {
			return newUsageError("the local DIRECTORY %q is not a directory", arguments[0])
		}
		// "/config/$NAME" ends with a slash if NAME is unset.
		if options.Prunes && (arguments[1] == "" || strings.HasSuffix(arguments[1], "/")) {
			return newUsageError("refusing to prune %q; name a directory below /, without a trailing slash", arguments[1])
		}
		tree, err := connectTree(i, getDirectoryArgument(arguments[1:]), fence)
		if err != nil {
			return err
		}
		return describeImportError(importTree(i, tree, arguments[0], options))
	})
}

func importTree(i *invocation, tree *filetree.Tree, directory string, options filetree.ImportOptions) error {
	job := func() ([]filetree.Change, error) { return tree.Import(i.ctx, directory, options) }
	if options.IsDryRun {
		return runDryTreeJob(i, "would import", tree, job)
	}
	return runTreeJob(i, "imported", tree, func() error {
		_, err := job()
		return err
	})
}

// dryRunResult is the JSON form of "import --dry-run" and "rm --dry-run".
type dryRunResult struct {
	filetree.Progress
	Changes []filetree.Change `json:"changes"`
}

// runDryTreeJob is runTreeJob for a job that only lists its changes.
func runDryTreeJob(i *invocation, verb string, tree *filetree.Tree, job func() ([]filetree.Change, error)) error {
	var changes []filetree.Change
	err := waitForTreeJob(i, verb, tree, func() (err error) {
		changes, err = job()
		return err
	})
	if err != nil {
		return err
	}
	return printDryRun(i, verb, dryRunResult{Progress: tree.GetProgress(), Changes: changes})
}

func printDryRun(i *invocation, verb string, result dryRunResult) error {
	return i.printResult(result, func() {
		for _, change := range result.Changes {
			i.printLine("%s %s", change.Action, change.Path)
		}
		i.printRow(formatTreeProgress(verb, result.Progress))
	})
}

func describeImportError(err error) error {
	switch {
	case errors.Is(err, filetree.ErrNoFiles):
		return addHint(newUsageError("the local DIRECTORY has no files"), "If that is intended, pass --allow-empty.")
	case errors.As(err, new(filetree.InvalidFileError)):
		return newUsageError("%w", err)
	case errors.Is(err, filetree.ErrTooLarge):
		return addHint(convertFailure(wire.NewError(wire.Code_TOO_LARGE, "%v", err)),
			"Import into a new directory without --atomic, and then change one file that names that directory.")
	case errors.Is(err, filetree.ErrConflict):
		return addHint(convertFailure(wire.NewError(wire.Code_REVISION_MISMATCH, "%v", err)), "Run the import again.")
	case getErrorCode(err) == wire.Code_REVISION_MISMATCH:
		return addHint(err, "Another client changed that file during the import. Run the import again.")
	default:
		return err
	}
}

func newExportCommand() *cobra.Command {
	var backupFile nonEmptyFlag
	command := &cobra.Command{
		Use:   "export PATH DIRECTORY",
		Short: "Copy a directory tree out of the cell or a backup",
		Long: "Copy every file below PATH to the same relative path below the local DIRECTORY. If PATH is\n" +
			"a file, copy it into DIRECTORY. Ephemeral files are skipped and counted.\n\n" +
			"Local files with the same content are skipped, so an interrupted export can be run again.\n" +
			"Each file of a cell is read at its own revision. With --at or --from-backup, all have one revision.",
		Args: cobra.ExactArgs(2),
	}
	command.Flags().Var(&backupFile, "from-backup", "read this `file` of 'lockcell backup save' instead of a cell")
	at := registerAtFlag(command)
	return newClientCommand(command, func(i *invocation, arguments []string) (err error) {
		path := getDirectoryArgument(arguments)
		switch {
		case backupFile == "":
			err = exportFromCell(i, path, arguments[1], at)
		case at.String() != "":
			err = newUsageError("--at reads a cell, so it excludes --from-backup (LOCKCELL_FROM_BACKUP)")
		default:
			err = exportFromBackup(i, string(backupFile), path, arguments[1])
		}
		if errors.Is(err, filetree.ErrNoFiles) {
			return convertFailure(wire.NewError(wire.Code_NOT_FOUND, "there is no file at or below %q", path))
		}
		return err
	})
}

func exportFromCell(i *invocation, path, directory string, atFlag *pointFlag) error {
	selection := historyclient.Selection{Path: path, IsRecursive: true}
	at, err := atFlag.parsePoint(i, selection)
	if err != nil {
		return err
	}
	tree, err := connectTree(i, path, fenceFlags{})
	if err != nil {
		return err
	}
	if at != nil {
		revision, err := i.newHistoryCell().ResolvePoint(at, selection)
		if err != nil {
			return err
		}
		tree.At = wire.NewRevisionPoint(revision)
	}
	return runTreeJob(i, "exported", tree, func() error { return tree.Export(i.ctx, directory) })
}

func exportFromBackup(i *invocation, backupFile, path, directory string) error {
	if err := convertFailure(wire.ValidatePath(path)); err != nil {
		return err
	}
	source, err := os.Open(backupFile)
	if err != nil {
		return newUsageError("--from-backup: %w", err)
	}
	defer source.Close()
	tree := &filetree.Tree{Path: path}
	return runTreeJob(i, "exported", tree, func() error { return tree.ExportBackup(i.ctx, source, directory) })
}

func connectTree(i *invocation, path string, fence fenceFlags) (*filetree.Tree, error) {
	conditions, err := fence.buildConditions()
	if err = cmp.Or(err, convertFailure(wire.ValidatePath(path))); err != nil {
		return nil, err
	}
	return &filetree.Tree{Path: path, Conditions: conditions, Execute: i.execute}, i.connect()
}

// runTreeJob runs job, which uses tree, and reports its progress and its result. verb starts each report.
func runTreeJob(i *invocation, verb string, tree *filetree.Tree, job func() error) error {
	if err := waitForTreeJob(i, verb, tree, job); err != nil {
		return err
	}
	progress := tree.GetProgress()
	return i.printResult(progress, func() { i.printRow(formatTreeProgress(verb, progress)) })
}

// waitForTreeJob is runTreeJob without the report of a success.
func waitForTreeJob(i *invocation, verb string, tree *filetree.Tree, job func() error) error {
	finished := make(chan error, 1)
	go func() { finished <- job() }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			if !i.isJSON {
				i.printNote("%s", formatTreeProgress(verb, tree.GetProgress()))
			}
		case err := <-finished:
			if err == nil {
				err = tree.MaybeCheckSequencers()
			}
			if failureKinds[getErrorCode(err)].exitCode == exitUnavailable && tree.MayHaveChangedCell() {
				err = &exitError{code: exitFailure, cause: err} // exitUnavailable would say that the command had no effect.
			}
			if err != nil {
				return fmt.Errorf("%w\n%s", err, formatTreeProgress(verb, tree.GetProgress()))
			}
			return nil
		}
	}
}

func formatTreeProgress(verb string, progress filetree.Progress) string {
	text := fmt.Sprintf("%s %d of %d files (%d bytes), %d unchanged",
		verb, progress.ChangedFiles, progress.FoundFiles, progress.ChangedBytes, progress.UnchangedFiles)
	if progress.PrunedFiles > 0 {
		text += fmt.Sprintf(", %d pruned", progress.PrunedFiles)
	}
	if progress.EphemeralFiles > 0 {
		text += fmt.Sprintf(", %d skipped as ephemeral", progress.EphemeralFiles)
	}
	if progress.Revision > 0 {
		text += fmt.Sprintf(", at revision %d", progress.Revision)
	}
	return text
}
