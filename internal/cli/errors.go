package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// failureKinds gives the exit code of each error code, and what the user can do next.
var failureKinds = map[wire.Code]struct {
	exitCode int
	hint     string
}{
	wire.Code_INVALID_ARGUMENT:  {exitUsage, ""},
	wire.Code_TOO_LARGE:         {exitUsage, "Split the content, or store it elsewhere and put its location in the file."},
	wire.Code_REQUEST_ID_REUSED: {exitUsage, "The earlier request may have taken effect. Use a new --request-id only for a different change."},
	wire.Code_NOT_FOUND:         {exitNotFound, ""},
	wire.Code_SESSION_EXPIRED:   {exitNotFound, "'lockcell session ls' lists the open sessions."},
	wire.Code_REVISION_MISMATCH: {exitConditionFailed, "Read the file and its modify revision again with 'lockcell get --json'."},
	wire.Code_STALE_SEQUENCER:   {exitConditionFailed, "That grant has ended; 'lockcell locks history' shows when and why."},
	wire.Code_LOCK_HELD:         {exitLockHeld, "'lockcell locks show' names any holder, and 'lockcell status' any grant delay."},
	wire.Code_HISTORY_COMPACTED: {exitFailure, "Choose a later point: a number is a revision, and an age needs a unit. 'lockcell history retain' keeps more history."},
	wire.Code_UNAUTHENTICATED:   {exitAccessDenied, "Check --tls-ca, --tls-cert and --tls-key. A member logs why it rejects a certificate, and 'lockcell cert' issues one."},
	wire.Code_PERMISSION_DENIED: {exitAccessDenied, "An operator can grant access with 'lockcell acl set'."},
	wire.Code_QUOTA_EXCEEDED:    {exitFailure, "'lockcell quota show' reports the usage, and 'lockcell quota set' raises a limit. 'lockcell status' names full disks."},
	wire.Code_UNAVAILABLE:       {exitUnavailable, "'lockcell status' names the cause. Retry, or raise --timeout."},
	wire.Code_OVERLOADED:        {exitUnavailable, "Retry later, or raise --timeout."},
	wire.Code_OUTCOME_UNKNOWN:   {exitOutcomeUnknown, "Check whether the change took effect before you repeat it."},
}

// hintsByMessage replace the hint of an error whose message contains text.
var hintsByMessage = []struct{ text, hint string }{
	{wire.RestrictedGatewayText, "List only voters in --endpoints."},
	{wire.UnknownOperationText, "The member runs an earlier release. Repeat the command after the cell's upgrade."},
	{wire.PurgedHistoryText, "Choose a later point, or only paths that were not purged. 'lockcell history admin' lists the purges."},
	{": no reply)", "Check that the members run, and that --endpoints has their --listen-client addresses."},
	{"time: unknown unit", durationHint},
	{"time: missing unit", durationHint},
}

const durationHint = "A duration needs the unit h, m, s or ms, as in 720h or 1m30s."

// localError is a failure that the command detected itself. It is reported like one from the cell.
type localError struct{ failure *wire.Error }

func (e *localError) Error() string { return e.failure.GetMessage() }

// getErrorCode returns Code_CODE_UNSPECIFIED unless err wraps a localError or a client.Error.
func getErrorCode(err error) wire.Code {
	if local, ok := errors.AsType[*localError](err); ok {
		return local.failure.GetCode()
	}
	if remote, ok := errors.AsType[*client.Error](err); ok {
		return wire.ParseCode(remote.Code)
	}
	return wire.Code_CODE_UNSPECIFIED
}

// convertFailure returns nil if failure is nil.
func convertFailure(failure *wire.Error) error {
	if failure == nil {
		return nil
	}
	return &localError{failure: failure}
}

// hintError replaces the hint that is printed after an error.
type hintError struct {
	error
	hint string
}

func (e *hintError) Unwrap() error { return e.error }

func addHint(err error, hint string) error { return &hintError{error: err, hint: hint} }

func formatHelpHint(command *cobra.Command) string {
	return fmt.Sprintf("Run '%s --help' for usage.", command.CommandPath())
}

// errorReport is the JSON form of a failed command.
type errorReport struct {
	apijson.Error
	Hint     string `json:"hint,omitempty"`
	exitCode int
}

// reportError prints err to the standard error of command and returns the exit code.
func reportError(ctx context.Context, command *cobra.Command, err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok && exit.cause == nil {
		return exit.code
	}
	report := describeError(command, err)
	// An interrupted mutation keeps its report, because the user must learn that it may take effect.
	if interruption := findInterruption(ctx, err); interruption != nil && report.exitCode != exitOutcomeUnknown {
		report = errorReport{
			Error:    apijson.Error{Code: "interrupted", Message: interruption.Error()},
			exitCode: exitSignalBase + int(interruption.signal),
		}
	}
	output := newPrinter(command)
	if output.isJSON {
		fmt.Fprintf(output.stderr, "%s\n", formatJSON(report))
		return report.exitCode
	}
	for line := range strings.SplitSeq(report.Message, "\n") {
		if line != "" {
			output.printNote("%s", strings.ReplaceAll(line, "\t", "  "))
		}
	}
	if report.Hint != "" {
		fmt.Fprintln(output.stderr, report.Hint)
	}
	return report.exitCode
}

func describeError(command *cobra.Command, err error) errorReport {
	report := errorReport{Error: apijson.Error{Code: "failed", Message: err.Error()}, exitCode: exitFailure}
	if code := getErrorCode(err); code != wire.Code_CODE_UNSPECIFIED {
		kind := failureKinds[code]
		report.Code, report.Retryable = code.Name(), code.IsRetryable()
		report.exitCode, report.Hint = cmp.Or(kind.exitCode, exitFailure), kind.hint
		if remote, ok := errors.AsType[*client.Error](err); ok {
			report.OldestRevision = apijson.Uint64(remote.OldestRevision)
		} else if local, ok := errors.AsType[*localError](err); ok {
			report.OldestRevision = apijson.Uint64(local.failure.GetOldestRevision())
		}
		if code == wire.Code_HISTORY_COMPACTED && command.Name() == "watch" {
			report.Hint = "Read the current state with 'lockcell ls --json' and watch from its revision."
		}
		if flag := command.Flag("tls-cert"); code == wire.Code_PERMISSION_DENIED && flag != nil && !flag.Changed {
			report.Hint = "Run the command as the cell's user, give the cell TLS with 'lockcell cert', or pass --insecure to both."
		}
	}
	if exit, ok := errors.AsType[*exitError](err); ok {
		if report.exitCode = exit.code; exit.code == exitUsage {
			report.Code = wire.Code_INVALID_ARGUMENT.Name()
			report.Hint = formatHelpHint(command)
		}
	}
	if hinted, ok := errors.AsType[*hintError](err); ok {
		report.Hint = hinted.hint
	}
	for _, cause := range hintsByMessage {
		if strings.Contains(report.Message, cause.text) {
			report.Hint = cause.hint
		}
	}
	return report
}
