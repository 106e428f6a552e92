package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/filetree"
	"github.com/rookline/lockcell/internal/wire"
)

func newImportCommand() *cobra.Command {
	var fence fenceFlags
	command := &cobra.Command{
		Use:   "import DIRECTORY PATH",
		Short: "Copy a local directory tree into the cell",
		Long: "Copy every file below the local DIRECTORY to the same relative path below PATH.\n\n" +
			"The whole tree is validated before the first write. Files that the cell already has with the\n" +
			"same content are skipped, so an interrupted import can be run again. Nothing is deleted.",
		Args: cobra.ExactArgs(2),
	}
	fence.register(command.Flags())
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		if _, err := os.Stat(arguments[0]); err != nil {
			return newUsageError("the local DIRECTORY is not accessible: %w", err)
		}
		return runTreeJob(i, "imported", getDirectoryArgument(arguments[1:]), fence, func(tree *filetree.Tree) error {
			return tree.Import(i.ctx, arguments[0])
		})
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PATH DIRECTORY",
		Short: "Copy a directory tree out of the cell",
		Long: "Copy every file below PATH to the same relative path below the local DIRECTORY. If PATH is\n" +
			"a file, copy it into DIRECTORY. Ephemeral files are skipped and counted.\n\n" +
			"Local files with the same content are skipped, so an interrupted export can be run again.\n" +
			"Each file is read at its own revision; 'lockcell backup save' makes a consistent copy.",
		Args: cobra.ExactArgs(2),
	}
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		return runTreeJob(i, "exported", getDirectoryArgument(arguments), fenceFlags{}, func(tree *filetree.Tree) error {
			err := tree.Export(i.ctx, arguments[1])
			if errors.Is(err, filetree.ErrNoFiles) {
				return convertFailure(wire.NewError(wire.Code_NOT_FOUND, "there is no file at or below %q", tree.Path))
			}
			return err
		})
	})
}

// runTreeJob runs job on the files below path and reports its progress. verb is in the past tense.
func runTreeJob(i *invocation, verb, path string, fence fenceFlags, job func(*filetree.Tree) error) error {
	conditions, err := fence.buildConditions()
	if err = cmp.Or(err, convertFailure(wire.ValidatePath(path))); err != nil {
		return err
	}
	if err := i.connect(); err != nil {
		return err
	}
	tree := &filetree.Tree{Path: path, Conditions: conditions, Execute: i.execute}
	finished := make(chan error, 1)
	go func() { finished <- job(tree) }()
	for ticks := time.Tick(progressInterval); ; {
		select {
		case <-ticks:
			if !i.isJSON {
				i.printNote("%s", formatTreeProgress(verb, tree.GetProgress()))
			}
		case err := <-finished:
			progress := tree.GetProgress()
			if err == nil && progress.ChangedFiles == 0 && conditions != nil { // No transaction has checked the fence.
				check := &wire.CheckSequencer{Path: string(fence.lockPath), Sequencer: uint64(fence.sequencer)}
				_, err = i.execute(&wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}})
			}
			if err != nil {
				return fmt.Errorf("%w\n%s", err, formatTreeProgress(verb, progress))
			}
			return i.printResult(progress, func() { i.printRow(formatTreeProgress(verb, progress)) })
		}
	}
}

func formatTreeProgress(verb string, progress filetree.Progress) string {
	text := fmt.Sprintf("%s %d of %d files (%d bytes), %d unchanged",
		verb, progress.ChangedFiles, progress.FoundFiles, progress.ChangedBytes, progress.UnchangedFiles)
	if progress.EphemeralFiles > 0 {
		text += fmt.Sprintf(", %d skipped as ephemeral", progress.EphemeralFiles)
	}
	return text
}
