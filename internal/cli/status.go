package cli

import (
	"cmp"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const defaultStatusTimeout = 3 * time.Second

// cellStatus is the result of the status command.
type cellStatus struct {
	health.Report
	Replicas []health.Endpoint `json:"replicas"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each replica's role, and why the cell is unhealthy",
		Long: "Ask every endpoint for its status and name each problem. The first line has the most urgent one, with its remedy.\n\n" +
			"The exit code is 0 if the cell is healthy, even with warnings, 1 if it serves with a problem, and 6 if it does not serve.",
		Args: cobra.NoArgs,
	}
	timeout := command.Flags().Duration("timeout", defaultStatusTimeout, "how long to wait for each replica")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		if err := i.setTimeout(*timeout); err != nil {
			return err
		}
		i.config.Insecure = true // The status of any user's replica may be shown, since the command sends no data.
		endpoints, err := queryEndpoints(i.ctx, i)
		if err != nil {
			return err
		}
		endpoints = append(endpoints, queryGatewayOnlyMembers(i, endpoints)...)
		report := cellStatus{health.DiagnoseCell(endpoints, findPrimaryStatus(i, endpoints)), endpoints}
		if err := i.printResult(report, func() { printHealth(i, report) }); err != nil || report.State == health.StateHealthy {
			return err
		}
		if report.State == health.StateDegraded {
			return &exitError{code: exitFailure}
		}
		return &exitError{code: exitUnavailable}
	})
}

// findPrimaryStatus returns the primary's view, which has the progress of every member. It returns nil
// if the listing of the members fails, as it does without the admin permission, and the primary does not answer either.
func findPrimaryStatus(i *invocation, endpoints []health.Endpoint) *apijson.ReplicaStatus {
	current := health.FindMostCurrent(health.GetAnswers(endpoints))
	switch {
	case current == nil || !current.Ready:
		return nil
	case current.Role == wire.RolePrimary:
		return current
	}
	execute := i.execute
	if current.Role == wire.RoleStandby { // A client sends it no request unless it is pinned.
		index := slices.IndexFunc(endpoints, func(e health.Endpoint) bool { return e.ReplicaStatus == current })
		execute = func(request *wire.Request) (*wire.Response, error) {
			ctx, cancel := i.newRequestContext()
			defer cancel()
			return i.executeAt(ctx, endpoints[index].Endpoint, request)
		}
	}
	response, err := execute(&wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{}}})
	if err == nil {
		return new(apijson.NewReplicaStatus(response))
	}
	answers := queryMembers(i, endpoints, func(member apijson.Member) bool { return member.Name == current.Primary })
	if len(answers) == 0 || answers[0].Role != wire.RolePrimary {
		return nil
	}
	return answers[0].ReplicaStatus
}

func printHealth(i *invocation, report cellStatus) {
	if report.NextStep != "" {
		i.printLine("Next step: %s", report.NextStep)
		i.printLine("")
	}
	printReplicas(i, report.Replicas)
	i.printLine("")
	if report.Primary == "" {
		i.printLine("The cell is %s.", report.DescribeState())
	} else {
		i.printLine("The cell is %s. The primary is %s.", report.DescribeState(), report.Primary)
	}
	if report.Generation != nil && *report.Generation > 0 {
		i.printLine("The generation is %d.", *report.Generation)
	}
	for _, member := range report.Standbys {
		i.printLine("Standby member %s is %d ms behind.", member.Name, member.LagMs)
	}
	for _, problem := range report.Problems {
		i.printLine("- %s", problem)
	}
	for _, warning := range report.Warnings {
		i.printLine("- warning: %s", warning)
	}
	for _, move := range report.Moves {
		age := time.Duration(move.AgeMs) * time.Millisecond
		i.printLine("%s ago, %s %s.", age.Round(time.Second), move.Replica, move.Reason)
	}
}

func printReplicas(i *invocation, replicas []health.Endpoint) {
	var members []apijson.Member
	if current := health.FindMostCurrent(health.GetAnswers(replicas)); current != nil {
		members = current.Members
	}
	i.printRow("ENDPOINT", "NAME", "ROLE", "TERM", "APPLIED", "VERSION", "CONNECTIONS", "ZONE", "PARENT")
	for _, replica := range replicas {
		if replica.ReplicaStatus == nil {
			i.printRow(replica.Endpoint, "", "unreachable", "", "", "", "", "", "")
			continue
		}
		zone, parent := "", ""
		for _, member := range members {
			if member.Name != replica.Name {
				continue
			}
			zone = member.Zone
			if member.Subscription != nil {
				parent = member.Parent
			}
		}
		i.printRow(replica.Endpoint, replica.Name, replica.Role, replica.Term, replica.AppliedIndex, replica.Version,
			replica.ConnectionCount, cmp.Or(zone, "-"), cmp.Or(parent, "-"))
	}
}
