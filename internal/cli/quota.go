package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newQuotaCommand() *cobra.Command {
	return newCommandGroup("quota", "Show the usage of the cell and change its limits", newShowQuotaCommand(), newSetQuotaCommand())
}

func newShowQuotaCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Show the usage and the limits", Args: cobra.NoArgs}
	return newClientCommand(command, func(i *invocation, _ []string) error {
		request := &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}}
		return printResponse(i, request, apijson.NewUsage, func(p *printer, usage apijson.Usage) {
			p.printRow("RESOURCE", "USED", "LIMIT")
			p.printRow("stored-bytes", usage.StoredBytes, usage.Limits.MaxStoredBytes)
			p.printRow("files", usage.FileCount, "")
			p.printRow("sessions", usage.SessionCount, usage.Limits.MaxSessions)
			p.printRow("lock-claims", usage.LockClaimCount, usage.Limits.MaxLockClaims)
			p.printRow("result-retention", "", time.Duration(usage.Limits.ResultRetentionSeconds)*time.Second)
		})
	})
}

func newSetQuotaCommand() *cobra.Command {
	var maxStoredBytes, maxSessions, maxLockClaims positiveFlag
	command := &cobra.Command{Use: "set", Short: "Change the given limits", Args: cobra.NoArgs}
	flags := command.Flags()
	flags.Var(&maxStoredBytes, "max-stored-bytes", "limit of the bytes in files and retained request results")
	flags.Var(&maxSessions, "max-sessions", "limit of open sessions")
	flags.Var(&maxLockClaims, "max-lock-claims", "limit of lock holders and waiters together")
	retention := flags.Duration("result-retention", 0, "how long the result of a request with a caller's ID is kept")
	command.MarkFlagsOneRequired("max-stored-bytes", "max-sessions", "max-lock-claims", "result-retention")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		if flags.Changed("result-retention") && *retention < wire.MinResultRetention {
			return newUsageError("--result-retention is %v, expected at least %v", *retention, wire.MinResultRetention)
		}
		limits := &wire.Limits{
			MaxStoredBytes:         uint64(maxStoredBytes),
			MaxSessions:            uint64(maxSessions),
			MaxLockClaims:          uint64(maxLockClaims),
			ResultRetentionSeconds: uint64(*retention / time.Second),
		}
		return i.changeSettings(&wire.Request{Operation: &wire.Request_SetLimits{SetLimits: &wire.SetLimits{Limits: limits}}})
	})
}
