package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/datadir"
)

func newBackupCommand() *cobra.Command {
	return newCommandGroup("backup", "Save, verify and restore backup files",
		newBackupSaveCommand(), newBackupExtractCommand(), newBackupVerifyCommand(), newBackupRestoreCommand())
}

// maxBackupAttempts lets every replica of a large cell interrupt one transfer, as a damaged one does.
const maxBackupAttempts = 7

func newBackupSaveCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "save FILE",
		Short: "Save a consistent copy of a running cell",
		Long: "Save a consistent copy of a running cell, with every write acknowledged before the command.\n" +
			"FILE is replaced only by a complete, verified backup. --timeout limits the time without progress.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}, func(i *invocation, arguments []string) error {
		for attempt := 1; ; attempt++ {
			var receivedBytes uint64
			err := saveBackupFile(i.printer, arguments[0], i.timeout, func(output io.Writer) error { return i.downloadBackup(output, &receivedBytes) })
			if receivedBytes == 0 || !errors.Is(err, client.ErrUnavailable) || attempt == maxBackupAttempts {
				return err
			}
		}
	})
}

func saveBackupFile(output *printer, path string, lockTimeout time.Duration, write func(io.Writer) error) error {
	if path == "" || path == "-" {
		return newUsageError("FILE is %q, expected the path of a file", path)
	}
	summary, err := backup.SaveFile(path, lockTimeout, write)
	if err != nil {
		return err
	}
	return printBackupSummary(output, "Saved "+path, summary)
}

// extractLockTimeout lets another process verify the largest backup file before it replaces that.
const extractLockTimeout = 10 * time.Minute

func newBackupExtractCommand() *cobra.Command {
	var dataDirectory string
	var acceptsDispute bool
	command := &cobra.Command{
		Use:   "extract FILE --data-dir DIR",
		Short: "Save a backup from a stopped replica, after the permanent loss of a majority",
		Long: "Save a backup from the data directory of a stopped replica, after the permanent loss of a majority.\n\n" +
			"It has every write in that replica's log, acknowledged or not, and lacks those that never reached it.\n" +
			"The replica's data is not changed. A temporary copy of its state is made beside FILE.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dataDirectory == "" {
				return newUsageError("--data-dir is required")
			}
			return saveBackupFile(newPrinter(command), arguments[0], extractLockTimeout, func(output io.Writer) error {
				return backup.Extract(command.Context(), output, dataDirectory, filepath.Dir(arguments[0]), acceptsDispute, newPrinter(command).printNote)
			})
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the data `directory` of a stopped replica")
	command.Flags().BoolVar(&acceptsDispute, "confirm-disputed-state", false, "declare that this state is correct, although another replica has disputed it")
	registerJSONFlag(command)
	return command
}

func (i *invocation) downloadBackup(output io.Writer, receivedBytes *uint64) error {
	if err := i.connect(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(i.ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(i.timeout, func() { cancel(fmt.Errorf("no backup data arrived for %v", i.timeout)) })
	defer idleTimer.Stop()
	reportProgress := newBackupProgress(i.printer, "received")
	err := i.cell.SaveBackup(ctx, output, func(writtenBytes, estimatedTotalBytes uint64) {
		idleTimer.Reset(i.timeout)
		*receivedBytes = writtenBytes
		reportProgress(writtenBytes, estimatedTotalBytes)
	})
	if writeErr, isLocal := errors.AsType[*os.PathError](err); isLocal {
		return writeErr // The client's error also matches ErrUnavailable.
	}
	return err
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check that a backup file is complete and unaltered",
		Long:  "Check that a backup file is complete and unaltered. FILE may be - for standard input.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return processBackupFile(command, arguments[0], "Verified "+arguments[0], backup.Verify)
		},
	}
	registerJSONFlag(command)
	return command
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var flags restoreFlags
	var dataDirectory string
	command := &cobra.Command{
		Use:   "restore FILE... --data-dir DIR",
		Short: "Create the data directory of a new cell's replica from a backup file",
		Long: "Create the data directory of a new cell's replica from a backup file. FILE may be - for standard input.\n\n" +
			"Stop the old cell, restore the same file on every replica of the new one, start them with\n" +
			"'lockcell serve' and run 'lockcell init' once. The old cell's sessions and locks end.\n\n" +
			"'lockcell init' prints the new cell's generation. Record it, and pass it to the next restore as\n" +
			"--after-generation, so that the sequencers of that restore exceed those of this cell.\n\n" +
			"After the loss of a majority, pass the files of all survivors: the most current one is restored.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if dataDirectory == "" {
				return newUsageError("--data-dir is required")
			}
			minGeneration, err := flags.validate(command)
			if err != nil {
				return err
			}
			grantDelay := flags.grantDelay
			options.MinGeneration, options.GrantDelay = minGeneration, grantDelay
			path, heading := arguments[0], "Restored to "+dataDirectory
			if len(arguments) > 1 {
				if path, err = chooseBackupFile(command, arguments); err != nil {
					return err
				}
				heading += fmt.Sprintf(" from %s, the most current of %d files", path, len(arguments))
			}
			err = processBackupFile(command, path, heading, func(input io.Reader) (backup.Summary, error) {
				summary, err := backup.Restore(input, dataDirectory, options)
				if err == nil && summary.GrantDelayMs > grantDelay.Milliseconds() {
					printRaisedGrantDelay(newPrinter(command), grantDelay, summary)
				}
				return summary, err
			})
			if errors.Is(err, datadir.ErrNotEmpty) {
				return addHint(err, "Choose another --data-dir, or stop its replica and move the directory away.")
			}
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the `directory` to create; it must be absent or empty")
	flags.register(command, "; equally on every replica")
	command.Flags().BoolVar(&options.IsCopy, "copy", false,
		"create an unrelated cell for tests, to which no running client moves; equally on every replica")
	command.MarkFlagsMutuallyExclusive("copy", "after-generation")
	registerJSONFlag(command)
	return command
}

func printRaisedGrantDelay(output *printer, requestedDelay time.Duration, summary backup.Summary) {
	if !output.isJSON {
		output.printNote("--grant-delay is raised from %v to %v, the longest lease plus the longest lock-delay in the backup file",
			requestedDelay, time.Duration(summary.GrantDelayMs)*time.Millisecond)
	}
}

// chooseBackupFile verifies the files at paths and returns the most current one.
func chooseBackupFile(command *cobra.Command, paths []string) (string, error) {
	if slices.Contains(paths, "-") {
		return "", newUsageError("FILE may be - only if it is the only one")
	}
	summaries := make([]backup.Summary, len(paths))
	for index, path := range paths {
		var err error
		if summaries[index], err = readBackupFile(command, path, backup.Verify); err != nil {
			return "", err
		}
	}
	index, err := backup.ChooseMostCurrent(summaries)
	return paths[index], err
}

type backupProcessor func(io.Reader) (backup.Summary, error)

// processBackupFile prints the result of readBackupFile.
func processBackupFile(command *cobra.Command, path, heading string, process backupProcessor) error {
	summary, err := readBackupFile(command, path, process)
	if err != nil {
		return err
	}
	return printBackupSummary(newPrinter(command), heading, summary)
}

// readBackupFile runs process on the file at path and reports its progress.
func readBackupFile(command *cobra.Command, path string, process backupProcessor) (backup.Summary, error) {
	input := &progressReader{ctx: command.Context(), source: command.InOrStdin(), report: newBackupProgress(newPrinter(command), "read")}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return backup.Summary{}, err
		}
		defer file.Close()
		status, err := file.Stat()
		if err != nil {
			return backup.Summary{}, err
		}
		input.source, input.totalBytes = file, uint64(status.Size())
	}
	summary, err := process(input)
	if errors.Is(err, backup.ErrInvalid) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return summary, err
}

func printBackupSummary(output *printer, heading string, summary backup.Summary) error {
	return output.printResult(summary, func() {
		output.printLine("%s", heading)
		output.printRow("Revision:", summary.Revision)
		output.printRow("Log term:", summary.LogTerm)
		output.printRow("Log index:", summary.LogIndex)
		output.printRow("Records:", summary.RecordCount)
		output.printRow("Size:", fmt.Sprintf("%d bytes", summary.SizeBytes))
		output.printRow("Checksum:", summary.Checksum)
		if summary.GrantDelayMs == 0 {
			output.printRow("Generation:", summary.Generation)
			return
		}
		output.printRow("Generation:", fmt.Sprintf("%d, unless 'lockcell init' prints a higher one", summary.Generation))
		output.printRow("Grant delay:", time.Duration(summary.GrantDelayMs)*time.Millisecond)
	})
}
