package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history PATH",
		Short: "List who changed a file or a directory tree, and when",
		Long: "List the retained versions of the file at PATH, newest first. Ephemeral files have none.\n" +
			"'lockcell diff' shows what has changed, and 'lockcell revert' undoes it.",
		Example: "  lockcell history /config -r --limit 20",
		Args:    cobra.ExactArgs(1),
	}
	selectionFlags, limit := registerSelectionFlags(command), registerLimitFlag(command)
	command.AddCommand(newRetainCommand(), newRetentionsCommand(), newPurgeCommand(), newAdministrativeHistoryCommand())
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		selection := selectionFlags.selectPath(getDirectoryArgument(arguments))
		response, err := i.execute(selection.NewVersionsRequest("", 1))
		if page := response.GetVersions(); err == nil && len(page.GetVersions())+len(page.GetNextPageToken()) == 0 {
			if err = rejectDirectory(i, selection); err == nil && !i.isJSON {
				i.printNote("%q has no retained version that you may read", selection.Path)
			}
		}
		if err != nil {
			return err
		}
		return listing[apijson.Version]{
			field: "versions", limit: uint64(*limit),
			buildRequest: func(pageToken string) *wire.Request { return selection.NewVersionsRequest(pageToken, 0) },
			convertPage: func(response *wire.Response) ([]apijson.Version, string) {
				return apijson.NewVersionList(response).Versions, response.GetVersions().GetNextPageToken()
			},
			header: []any{"REVISION", "TIME", "PRINCIPAL", "CHANGE", "SIZE", "PATH"}, printItem: printVersion,
		}.printAll(i)
	})
}

func registerLimitFlag(command *cobra.Command) *positiveFlag {
	limit := new(positiveFlag)
	command.Flags().Var(limit, "limit", "list only the newest `N` changes")
	return limit
}

func printVersion(p *printer, version apijson.Version) {
	var size any = version.Size
	if version.Deleted {
		size = ""
	}
	p.printRow(version.Revision, version.Time, version.Principal, version.Change, size, version.Path)
}

func newRetainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retain PATH",
		Short: "Set how much history a subtree keeps",
		Long: "Give the later changes at and below PATH a budget of their own. For /, change the default, which all\n" +
			"other files share. An omitted limit keeps its value or takes the default, and 0 keeps no history.",
		Example: "  lockcell history retain /config --duration 720h --max-bytes 100000000",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	duration := flags.Duration("duration", 0, "how long a replaced version is kept")
	var maxBytes decimalFlag
	flags.Var(&maxBytes, "max-bytes", "limit of the bytes in the kept versions")
	removes := flags.Bool("remove", false, "return PATH to the default")
	command.MarkFlagsOneRequired("duration", "max-bytes", "remove")
	command.MarkFlagsMutuallyExclusive("remove", "duration")
	command.MarkFlagsMutuallyExclusive("remove", "max-bytes")
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		change := &wire.SetHistoryRetention{Path: arguments[0], Remove: *removes}
		if *duration < 0 || *duration%time.Second != 0 {
			return newUsageError("--duration is %v, expected 0 or more whole seconds", *duration)
		}
		if flags.Changed("duration") {
			change.DurationSeconds = new(uint64(*duration / time.Second))
		}
		if flags.Changed("max-bytes") {
			change.MaxBytes = new(uint64(maxBytes))
		}
		return i.changeSettings(&wire.Request{Operation: &wire.Request_SetHistoryRetention{SetHistoryRetention: change}})
	})
}

func newRetentionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "retentions", Short: "Show the budgets of the history", Args: cobra.NoArgs}
	return newClientCommand(command, func(i *invocation, _ []string) error {
		list := &wire.Request_ListHistoryRetentions{ListHistoryRetentions: &wire.ListHistoryRetentions{}}
		return printResponse(i, &wire.Request{Operation: list}, apijson.NewRetentionList, printRetentions)
	})
}

func printRetentions(p *printer, list apijson.RetentionList) {
	p.printRow("PATH", "DURATION", "STORED-BYTES", "MAX-BYTES")
	for _, retention := range list.Retentions {
		duration := time.Duration(retention.DurationSeconds) * time.Second
		p.printRow(retention.Path, duration, retention.StoredBytes, retention.MaxBytes)
	}
}

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge PATH",
		Short: "Delete the earlier versions of a file or a directory tree",
		Long: "Delete the retained changes of PATH, such as a published secret. The current content stays, so replace\n" +
			"or delete that first. Old logs and backup files can still contain the purged versions.",
		Args: cobra.ExactArgs(1),
	}
	selectionFlags := registerSelectionFlags(command)
	return newClientCommand(command, func(i *invocation, arguments []string) error {
		selection := selectionFlags.selectPath(arguments[0])
		if selection.Path == "/" { // It is what "/$NAME" becomes if NAME is unset.
			return newUsageError("refusing to purge the history of every file; name a path below /")
		}
		// An administrator without the read permission can still purge.
		if err := rejectDirectory(i, selection); err != nil && getErrorCode(err) != wire.Code_PERMISSION_DENIED {
			return err
		}
		purge := &wire.PurgeHistory{Path: selection.Path, Recursive: selection.IsRecursive}
		return i.changeSettings(&wire.Request{Operation: &wire.Request_PurgeHistory{PurgeHistory: purge}})
	})
}

func newAdministrativeHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "admin", Short: "List the changes of access rules, quotas, groups and members", Args: cobra.NoArgs,
	}
	limit := registerLimitFlag(command)
	return newClientCommand(command, func(i *invocation, _ []string) error {
		return listing[apijson.AdministrativeChange]{
			field: "changes", limit: uint64(*limit),
			buildRequest: func(pageToken string) *wire.Request {
				return &wire.Request{Operation: &wire.Request_ListAdministrativeChanges{
					ListAdministrativeChanges: &wire.ListAdministrativeChanges{PageToken: pageToken},
				}}
			},
			convertPage: func(response *wire.Response) ([]apijson.AdministrativeChange, string) {
				return apijson.NewAdministrativeChangeList(response).Changes,
					response.GetAdministrativeChanges().GetNextPageToken()
			},
			header: []any{"NUMBER", "TIME", "PRINCIPAL", "OPERATION", "ARGUMENTS"}, printItem: printAdministrativeChange,
		}.printAll(i)
	})
}

func printAdministrativeChange(p *printer, change apijson.AdministrativeChange) {
	var arguments []string
	for _, argument := range change.Arguments {
		arguments = append(arguments, fmt.Sprintf("%s=%q", argument.Name, argument.Value))
	}
	p.printRow(change.Number, change.Time, change.Principal, change.Operation, strings.Join(arguments, " "))
}
