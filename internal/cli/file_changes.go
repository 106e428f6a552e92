package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// fenceFlags make a mutation conditional on a grant. "lockcell lock" sets both in the environment of
// its COMMAND.
type fenceFlags struct {
	lockPath  nonEmptyFlag
	sequencer positiveFlag
}

func (f *fenceFlags) register(flags *pflag.FlagSet) {
	flags.Var(&f.lockPath, "lock", "fail unless --sequencer is a current grant of the lock at this `path`")
	flags.Var(&f.sequencer, "sequencer", "the sequencer for --lock")
}

func (f *fenceFlags) buildConditions() ([]*wire.Condition, error) {
	switch {
	case *f == fenceFlags{}:
		return nil, nil
	case f.lockPath == "" || f.sequencer == 0:
		return nil, newUsageError("--lock (LOCKCELL_LOCK) and --sequencer (LOCKCELL_SEQUENCER) are required together")
	default:
		return []*wire.Condition{{Kind: wire.Condition_SEQUENCER, Path: string(f.lockPath), Value: uint64(f.sequencer)}}, nil
	}
}

// changeFlags are the conditions and the request ID of a change to one file.
type changeFlags struct {
	fence      fenceFlags
	ifRevision positiveFlag
	ifAbsent   bool
	ifExists   bool
	requestID  nonEmptyFlag
	// emptyGuard is set if the change must not replace any content.
	emptyGuard *wire.FileGuard
}

func (f *changeFlags) register(flags *pflag.FlagSet) {
	f.fence.register(flags)
	flags.Var(&f.ifRevision, "if-revision", "fail unless the file has this modify revision")
	registerRequestIDFlag(flags, &f.requestID)
}

func registerRequestIDFlag(flags *pflag.FlagSet, requestID *nonEmptyFlag) {
	flags.Var(requestID, "request-id", "a unique `ID`; repeating the command with it returns the first result (default: random)")
}

func (f *changeFlags) buildTransaction(operation *wire.FileOperation) (*wire.Transaction, error) {
	conditions, err := f.fence.buildConditions()
	condition := &wire.Condition{Path: operation.GetPath()}
	switch {
	case f.ifRevision != 0:
		condition.Kind, condition.Value = wire.Condition_MODIFY_REVISION, uint64(f.ifRevision)
	case f.ifAbsent:
		condition.Kind = wire.Condition_ABSENT
	case f.ifExists:
		condition.Kind = wire.Condition_EXISTS
	}
	if condition.Kind != wire.Condition_KIND_UNSPECIFIED {
		conditions = append(conditions, condition)
	}
	return &wire.Transaction{Conditions: conditions, Operations: []*wire.FileOperation{operation}}, err
}

func (f *changeFlags) changeFile(i *invocation, operation *wire.FileOperation) error {
	transaction, err := f.buildTransaction(operation)
	if err != nil {
		return err
	}
	request := &wire.Request{FileGuard: f.emptyGuard, Operation: &wire.Request_Transaction{Transaction: transaction}}
	response, err := i.executeMutation(string(f.requestID), request)
	if f.emptyGuard != nil && getErrorCode(err) == wire.Code_FAILED_PRECONDITION {
		return newEmptyInputError(operation.GetPath())
	} else if err != nil {
		return err
	}
	return i.printResult(apijson.NewFileChange(operation.GetPath(), response), nil)
}

func newPutCommand() *cobra.Command {
	var flags changeFlags
	command := &cobra.Command{
		Use:   "put PATH [FILE]",
		Short: "Write a file, from FILE or standard input",
		Example: "  echo 16 | lockcell put /config/shard-count --if-absent\n" +
			"  lockcell put /state/7 state.json --lock /shards/7 --sequencer \"$SEQUENCER\"",
		Args: cobra.RangeArgs(1, 2),
	}
	flags.register(command.Flags())
	command.Flags().BoolVar(&flags.ifAbsent, "if-absent", false, "fail if the file exists")
	command.Flags().BoolVar(&flags.ifExists, "if-exists", false, "fail unless the file exists")
	allowsEmpty := command.Flags().Bool("allow-empty", false, "let an empty standard input or pipe replace the content of the file")
	command.MarkFlagsMutuallyExclusive("if-revision", "if-absent", "if-exists")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		// An invalid path is reported before the command blocks on standard input.
		if err := convertFailure(wire.ValidatePath(arguments[0])); err != nil {
			return err
		}
		content, err := i.readInput(arguments[1:], wire.MaxFileSizeBytes)
		if err != nil {
			return err
		}
		operation := &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: arguments[0], Content: content}
		if len(content) == 0 && isStream(arguments[1:]) && !*allowsEmpty && !flags.ifAbsent {
			return flags.putEmptyInput(i, operation)
		}
		return flags.changeFile(i, operation)
	})
}

// putEmptyInput keeps a command that failed before "put" in a pipeline from erasing the file. A condition
// that does not hold is reported first, as it would be for any other input.
func (f *changeFlags) putEmptyInput(i *invocation, operation *wire.FileOperation) error {
	path := operation.GetPath()
	transaction, err := f.buildTransaction(operation)
	if err != nil {
		return err
	}
	response, err := i.execute(newStatRequest(path, nil))
	switch {
	case getErrorCode(err) == wire.Code_PERMISSION_DENIED:
		return fmt.Errorf("the input is empty, so put without --allow-empty reads the size of the file first: %w", err)
	case err != nil && getErrorCode(err) != wire.Code_NOT_FOUND:
		return err
	case response.GetFile().GetInfo().GetSize() == 0:
		f.emptyGuard = &wire.FileGuard{Path: path}
		return f.changeFile(i, operation)
	}
	if f.requestID != "" {
		if stored, err := f.findStoredResult(i, path, transaction); err != nil {
			return err
		} else if stored != nil {
			return i.printResult(apijson.NewFileChange(path, stored), nil)
		}
	}
	if check := (&wire.Transaction{Conditions: transaction.GetConditions()}); len(check.GetConditions()) > 0 {
		if _, err := i.execute(&wire.Request{Operation: &wire.Request_Transaction{Transaction: check}}); err != nil {
			return err
		}
	}
	return newEmptyInputError(path)
}

// findStoredResult returns the result of transaction under f.requestID, or nil if the cell has none or lacks guards.
func (f *changeFlags) findStoredResult(i *invocation, path string, transaction *wire.Transaction) (*wire.Response, error) {
	guard := &wire.FileGuard{Path: path, OnlyReplays: true}
	response, err := i.executeMutation(string(f.requestID), &wire.Request{FileGuard: guard, Operation: &wire.Request_Transaction{Transaction: transaction}})
	if getErrorCode(err) == wire.Code_FAILED_PRECONDITION {
		return nil, nil
	}
	return response, err
}

func newEmptyInputError(path string) error {
	return addHint(newUsageError("the input is empty, so %q was not replaced", path), "To empty the file, pass --allow-empty.")
}

func isStandardInput(fileArguments []string) bool {
	return len(fileArguments) == 0 || fileArguments[0] == "-"
}

// isStream reports whether the input can be the output of another command: standard input under any name, or a pipe.
func isStream(fileArguments []string) bool {
	if isStandardInput(fileArguments) {
		return true
	}
	info, err := os.Stat(fileArguments[0])
	standardInput, _ := os.Stdin.Stat() // SameFile is false for nil.
	return fileArguments[0] != os.DevNull && (err != nil || !info.Mode().IsRegular() || os.SameFile(info, standardInput))
}

// readInput reads the file named by fileArguments, or standard input if there is none or it is "-".
func (i *invocation) readInput(fileArguments []string, limitBytes int) ([]byte, error) {
	source := i.command.InOrStdin()
	if !isStandardInput(fileArguments) {
		file, err := os.Open(fileArguments[0])
		if err != nil {
			usage := strings.TrimSuffix(i.command.Use, " [FILE]")
			return nil, addHint(newUsageError("%w", err), "FILE names a local file. To write a literal value: printf VALUE | lockcell "+usage)
		}
		defer file.Close()
		source = file
	}
	var content []byte
	var err error
	// A read of standard input cannot be cancelled, so a signal abandons it.
	if err := runUnlessInterrupted(i.ctx, func() { content, err = io.ReadAll(io.LimitReader(source, int64(limitBytes)+1)) }); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("read the content: %w", err)
	}
	if len(content) > limitBytes {
		return nil, convertFailure(wire.NewError(wire.Code_TOO_LARGE, "the content is too large: the limit is %d bytes", limitBytes))
	}
	return content, nil
}
