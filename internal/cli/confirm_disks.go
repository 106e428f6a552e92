package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	defaultConfirmationTimeout = time.Minute
	confirmedElectionTimeout   = 5 * time.Second
	primaryPollInterval        = 100 * time.Millisecond
)

func newConfirmDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disks",
		Short: "Let a bare majority start the cell after a reboot",
		Long: "Declare that no running replica's disk was restored or reverted, and wait for a primary.\n\n" +
			"After a reboot a replica cannot verify its disk, so the cell starts only with four of five voters, or three of three.\n" +
			"If you cannot start that many, this command lets a majority start it. If a disk is old after all, the cell loses\n" +
			"the writes that only the absent voters have. --endpoints must list every running replica.\n" +
			"The command has no effect on a cell that has a primary.",
		Args: cobra.NoArgs,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "also confirm a data directory that is a copy or is known to be old")
	timeout := command.Flags().Duration("timeout", defaultConfirmationTimeout, "how long to wait for a primary")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		ctx, cancel, err := i.startPolling(*timeout)
		if err != nil {
			return err
		}
		defer cancel()
		if err := confirmDisks(ctx, i, *acceptsDataLoss); err != nil {
			return err
		}
		status, err := waitForEndpoint(ctx, i, func(answer health.Endpoint) bool { return answer.Ready })
		if err != nil {
			return err
		}
		return i.printResult(status, func() { i.printLine("The cell is serving. The primary is %s.", status.Primary) })
	})
}

// confirmDisks sends a confirmation to every endpoint that answers, unless one of them has a primary.
func confirmDisks(ctx context.Context, i *invocation, acceptsDataLoss bool) error {
	endpoints, err := queryEndpoints(ctx, i)
	if err != nil {
		return err
	}
	answers := health.GetAnswers(endpoints)
	if len(answers) == 0 {
		return endpoints[0].Cause
	}
	if slices.ContainsFunc(answers, hasPrimary) {
		return nil
	}
	var refusals []error
	for _, answer := range answers {
		if err := confirmDisk(ctx, i, answer.Endpoint, acceptsDataLoss); err != nil {
			refusals = append(refusals, err)
		}
	}
	if len(refusals) == 0 {
		return nil
	}
	// The replicas that have accepted may be a majority without those that have refused.
	if len(refusals) < len(answers) && isElectionPossible(ctx, i) {
		return nil
	}
	return refusals[0]
}

func confirmDisk(ctx context.Context, i *invocation, endpoint string, acceptsDataLoss bool) error {
	request := &wire.Request{Operation: &wire.Request_ConfirmDisk{ConfirmDisk: &wire.ConfirmDisk{AcceptDataLoss: acceptsDataLoss}}}
	response, err := i.executeAt(ctx, endpoint, request)
	// A replica that has not opened its data directory knows no members, and only returns its status.
	if status := response.GetStatus(); status.GetRole() == wire.RoleRecovering && len(status.GetMembers()) == 0 {
		failure := wire.NewError(wire.Code_UNAVAILABLE, "the disk of replica %s was not confirmed: %s", status.GetName(), status.GetProblem())
		return addHint(convertFailure(failure), "Repeat the command when 'lockcell status' advises it.")
	}
	return err
}

// isElectionPossible reports whether a replica learns of a primary within confirmedElectionTimeout.
func isElectionPossible(ctx context.Context, i *invocation) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmedElectionTimeout)
	defer cancel()
	_, err := waitForEndpoint(ctx, i, hasPrimary)
	return err == nil
}

func hasPrimary(answer health.Endpoint) bool { return answer.Primary != "" }

// waitForEndpoint returns the status of the first endpoint that matches.
func waitForEndpoint(ctx context.Context, i *invocation, matches func(health.Endpoint) bool) (*apijson.ReplicaStatus, error) {
	for {
		endpoints, err := queryEndpoints(ctx, i)
		if err != nil {
			return nil, err
		}
		for _, answer := range health.GetAnswers(endpoints) {
			if matches(answer) {
				return answer.ReplicaStatus, nil
			}
		}
		if clock.Sleep(ctx, primaryPollInterval) != nil {
			return nil, addHint(convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "no replica is ready yet")),
				"Check that --endpoints lists every running replica. 'lockcell status' names each problem.")
		}
	}
}
