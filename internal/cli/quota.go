package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newQuotaCommand() *cobra.Command {
	return newCommandGroup("quota", "Show and change the limits of the cell, of subtrees and of principals",
		newShowQuotaCommand(), newSetQuotaCommand(), newRemoveQuotaCommand())
}

// quotaReport is the result of "quota show". Usage is nil if the caller may see only some of the quotas.
type quotaReport struct {
	*apijson.Usage
	apijson.QuotaList
}

func newShowQuotaCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Aliases: []string{"ls"}, Short: "Show the usage and the limits", Args: cobra.NoArgs}
	return newClientCommand(command, func(i *invocation, _ []string) error {
		list, err := i.execute(&wire.Request{Operation: &wire.Request_ListQuotas{ListQuotas: &wire.ListQuotas{}}})
		if err != nil {
			return err
		}
		quotas := list.GetQuotas().GetQuotas()
		report := quotaReport{QuotaList: apijson.NewQuotaList(list)}
		usage, err := i.execute(&wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}})
		if err == nil {
			report.Usage = new(apijson.NewUsage(usage))
		} else if getErrorCode(err) != wire.Code_PERMISSION_DENIED || len(quotas) == 0 {
			return err
		}
		return i.printResult(report, func() {
			printCellUsage(i.printer, report.Usage, report.ShardCount)
			if report.Usage != nil && len(quotas) > 0 {
				i.printLine("")
			}
			printQuotas(i.printer, quotas)
		})
	})
}

func printCellUsage(p *printer, usage *apijson.Usage, shardCount uint64) {
	if usage == nil {
		return
	}
	p.printRow("RESOURCE", "USED", "LIMIT")
	p.printRow("stored-bytes", usage.StoredBytes, usage.Limits.MaxStoredBytes)
	p.printRow("files", usage.FileCount, "")
	p.printRow("sessions", usage.SessionCount, usage.Limits.MaxSessions)
	p.printRow("lock-claims", usage.LockClaimCount, usage.Limits.MaxLockClaims)
	if shardCount > 0 {
		p.printRow("shards", shardCount, usage.Limits.MaxLockClaims)
	}
	p.printRow("result-retention", "", time.Duration(usage.Limits.ResultRetentionSeconds)*time.Second)
}

func printQuotas(p *printer, quotas []*wire.Quota) {
	if len(quotas) > 0 {
		p.printRow("PATH", "PRINCIPAL", "RESOURCE", "USED", "LIMIT")
	}
	for _, quota := range quotas {
		for _, use := range quota.ListUses() {
			used := strconv.FormatUint(use.Used, 10)
			if quota.GetCounting() {
				used += " (counting)"
			}
			p.printRow(quota.GetPath(), quota.GetPrincipal(), strings.ReplaceAll(use.Resource, "_", "-"), used, use.Limit)
		}
	}
}

// quotaScopeFlags select the quota of a subtree or a principal.
type quotaScopeFlags struct{ path, principal nonEmptyFlag }

func (f *quotaScopeFlags) register(command *cobra.Command) {
	command.Flags().Var(&f.path, "path", "select the quota of the files at and below this `path`")
	command.Flags().Var(&f.principal, "principal", "select the quota of the clients with this certificate `name`")
	command.MarkFlagsMutuallyExclusive("path", "principal")
}

func newSetQuotaCommand() *cobra.Command {
	var scope quotaScopeFlags
	var limits wire.Limits
	command := &cobra.Command{
		Use:   "set",
		Short: "Change the given limits",
		Long: "Change the given limits of the cell, of the subtree at --path, or of --principal.\n\n" +
			"A subtree has --max-stored-bytes, and a principal --max-sessions and --max-lock-claims. For them, 0 removes a limit.",
		Example: "  lockcell quota set --path /billing --max-stored-bytes 1000000000\n" +
			"  lockcell quota set --principal billing --max-sessions 500 --max-lock-claims 2000",
		Args: cobra.NoArgs,
	}
	scope.register(command)
	flags := command.Flags()
	flags.Var((*decimalFlag)(&limits.MaxStoredBytes), "max-stored-bytes", "limit of the bytes in files and, for the cell, in retained request results")
	flags.Var((*decimalFlag)(&limits.MaxSessions), "max-sessions", "limit of open sessions")
	flags.Var((*decimalFlag)(&limits.MaxLockClaims), "max-lock-claims", "limit of lock holders and waiters together")
	retention := flags.Duration("result-retention", 0, "how long the result of a request with a caller's ID is kept")
	command.MarkFlagsOneRequired("max-stored-bytes", "max-sessions", "max-lock-claims", "result-retention")
	command.MarkFlagsMutuallyExclusive("path", "principal", "result-retention")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		if scope != (quotaScopeFlags{}) {
			return scope.setQuota(i, &limits)
		}
		for _, name := range []string{"max-stored-bytes", "max-sessions", "max-lock-claims"} {
			if flags.Changed(name) && command.Flag(name).Value.String() == "0" {
				return newUsageError("--%s is 0, expected a positive limit for the cell", name)
			}
		}
		if flags.Changed("result-retention") && *retention < wire.MinResultRetention {
			return newUsageError("--result-retention is %v, expected at least %v", *retention, wire.MinResultRetention)
		}
		limits.ResultRetentionSeconds = uint64(*retention / time.Second)
		return i.changeSettings(&wire.Request{Operation: &wire.Request_SetLimits{SetLimits: &wire.SetLimits{Limits: &limits}}})
	})
}

func (f *quotaScopeFlags) setQuota(i *invocation, limits *wire.Limits) error {
	omitIfAbsent := func(flagName string, limit uint64) *uint64 {
		if !i.command.Flags().Changed(flagName) {
			return nil
		}
		return &limit
	}
	err := changeQuota(i, &wire.SetQuota{
		Path: string(f.path), Principal: string(f.principal),
		MaxStoredBytes: omitIfAbsent("max-stored-bytes", limits.GetMaxStoredBytes()),
		MaxSessions:    omitIfAbsent("max-sessions", limits.GetMaxSessions()),
		MaxLockClaims:  omitIfAbsent("max-lock-claims", limits.GetMaxLockClaims()),
	})
	if err == nil && f.principal != "" && i.config.Credentials == nil && !i.isJSON {
		i.printNote("the quota is stored, but has no effect until the cell uses TLS")
	}
	return err
}

func newRemoveQuotaCommand() *cobra.Command {
	var scope quotaScopeFlags
	command := &cobra.Command{
		Use: "rm", Aliases: []string{"remove"}, Short: "Remove the quota of a subtree or a principal", Args: cobra.NoArgs,
	}
	scope.register(command)
	command.MarkFlagsOneRequired("path", "principal")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		return changeQuota(i, wire.NewQuotaRemoval(string(scope.path), string(scope.principal)))
	})
}

func changeQuota(i *invocation, change *wire.SetQuota) error {
	return i.changeSettings(&wire.Request{Operation: &wire.Request_SetQuota{SetQuota: change}})
}
