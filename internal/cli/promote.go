package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/promotion"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// promotionReport is the result of the promote command.
type promotionReport struct {
	CellID     string   `json:"cell_id"`
	Generation uint64   `json:"generation"`
	Primary    string   `json:"primary"`
	Voters     []string `json:"voters"`
	// Revision and Time describe the last state of the replaced cell that the new cell has. Format 5 has no time.
	Revision apijson.Uint64 `json:"revision"`
	Time     time.Time      `json:"time,omitzero"`
	Planned  bool           `json:"planned"`
}

func newPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote --endpoints STANDBY,...",
		Short: "Replace the cell by three or five of its standby members",
		Long: "Make three or five running standby members the voters of a new cell, which replaces theirs.\n\n" +
			"After the loss of the voters, the new cell has every write that reached one of the members. The command\n" +
			"waits until they have been without a primary for 5 s. With --planned it stops a running cell instead,\n" +
			"and loses no write. All sessions end. If the command or a member crashes, repeat the command.",
		Example: "  lockcell promote --endpoints s1:7401,s2:7401,s3:7401",
		Args:    cobra.NoArgs,
	}
	isPlanned := command.Flags().Bool("planned", false, "move a running cell, with no write lost")
	timeout := command.Flags().Duration("timeout", defaultInitializationTimeout, "how long to wait for the members")
	var restore restoreFlags
	restore.register(command, "")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		if usesDefaultEndpoints(command) {
			return newUsageError("--endpoints is required, with the client addresses of 3 or 5 standby members")
		}
		minGeneration, err := restore.validate(command)
		if err != nil {
			return err
		}
		if err := i.setTimeout(*timeout); err != nil {
			return err
		}
		result, err := runPromotion(i, promotion.Options{
			IsPlanned: *isPlanned, MinGeneration: minGeneration, GrantDelay: restore.grantDelay,
		})
		if err != nil {
			return err
		}
		return printPromotion(i, result)
	})
}

func runPromotion(i *invocation, options promotion.Options) (promotion.Result, error) {
	ctx, cancel := i.newRequestContext()
	defer cancel()
	ctx, deny := context.WithCancelCause(ctx)
	defer deny(nil)
	options.Endpoints = i.config.Endpoints
	options.Call = func(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
		response, err := i.executeAt(ctx, endpoint, request)
		if errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrPermissionDenied) {
			deny(err)
		}
		return response, err
	}
	if notes := newProgressLimiter(defaultStatusTimeout); !i.isJSON {
		options.ReportWait = func(reason error) { notes.Do(func() { i.printNote("waiting: %v", reason) }) }
	}
	result, err := promotion.Run(ctx, options)
	code, hint := wire.Code_UNAVAILABLE, "Nothing was changed."
	switch {
	case err == nil:
		return result, nil
	case errors.Is(context.Cause(ctx), client.ErrRejected), errors.Is(context.Cause(ctx), client.ErrUnauthenticated):
		return result, context.Cause(ctx)
	case errors.As(err, new(promotion.IncompleteError)):
		code, hint = wire.Code_OUTCOME_UNKNOWN, "The promotion has begun. Remove the cause, and repeat the command."
	case errors.As(err, new(promotion.RefusalError)):
		code = wire.Code_FAILED_PRECONDITION
	}
	return result, addHint(convertFailure(wire.NewError(code, "%v", err)), hint)
}

func printPromotion(i *invocation, result promotion.Result) error {
	plan := result.Status.Promotion
	status := apijson.NewReplicaStatus(&wire.Response{Result: &wire.Response_Status{Status: result.Status}})
	report := promotionReport{
		CellID: status.CellID, Generation: status.Generation, Primary: status.Primary,
		Revision: apijson.Uint64(plan.Revision), Planned: plan.IsPlanned,
	}
	var timeText string
	if plan.TimeUnixUs != 0 {
		report.Time = time.UnixMicro(plan.TimeUnixUs).UTC()
		timeText = ", as of " + report.Time.Format("2006-01-02T15:04:05.000Z07:00")
	}
	for _, voter := range plan.Members {
		report.Voters = append(report.Voters, voter.Name)
	}
	return i.printResult(report, func() {
		if result.WasComplete {
			i.printLine("The members were already promoted, so nothing was changed.")
		}
		i.printLine("The voters of cell %s are %s. The primary is %s.",
			report.CellID, promotion.FormatNames(plan), report.Primary)
		loss := "Any later write is lost."
		if report.Planned {
			loss = "No write is lost."
		}
		i.printLine("The last revision of the replaced cell is %d%s. %s", report.Revision, timeText, loss)
		i.printLine("The generation is %d. Record it for --after-generation.", report.Generation)
	})
}
