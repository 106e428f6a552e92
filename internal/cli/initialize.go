package cli

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	defaultInitializationTimeout = 2 * time.Minute
	initializationRetryDelay     = 100 * time.Millisecond
)

func newInitCommand() *cobra.Command {
	var floor positiveFlag
	command := &cobra.Command{
		Use:   "init",
		Short: "Form a new cell, once",
		Long: "Form a new cell from replicas that 'lockcell serve' started on empty or restored data directories.\n\n" +
			"It waits until every replica in their --peers answers, and fails if the cell exists already.",
		Args: cobra.NoArgs,
	}
	command.Flags().Var(&floor, "floor", "start revisions, sequencers and session IDs above this number (default: the Unix time in microseconds)")
	timeout := command.Flags().Duration("timeout", defaultInitializationTimeout, "how long to wait for the replicas")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		ctx, cancel, err := i.startPolling(*timeout)
		if err != nil {
			return err
		}
		defer cancel()
		status, err := (&initializer{invocation: i, floor: uint64(floor)}).run(ctx)
		if err != nil {
			return err
		}
		return i.printResult(status, func() {
			replicaCount := 0
			for _, member := range status.Members {
				if !member.GatewayOnly && !member.IsStandby() {
					replicaCount++
				}
			}
			i.printLine("Initialized cell %s with %d replicas. The primary is %s.",
				status.CellID, replicaCount, status.Primary)
			if status.Generation > 0 {
				i.printLine("The generation is %d. Record it for 'lockcell backup restore --after-generation'.",
					status.Generation)
			}
		})
	})
}

// initializer forms a cell and waits until the endpoints are ready.
type initializer struct {
	*invocation
	floor uint64
	// hasRequested distinguishes a cell that this command formed from one that existed before.
	hasRequested bool
}

func (z *initializer) run(ctx context.Context) (*apijson.ReplicaStatus, error) {
	var lastErr error
	notes := newProgressLimiter(defaultStatusTimeout)
	for {
		status, err := z.attemptInitialization(ctx)
		if err == nil || errors.Is(err, client.ErrRejected) || getErrorCode(err) == wire.Code_FAILED_PRECONDITION {
			return status, err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if clock.Sleep(ctx, initializationRetryDelay) != nil {
			return nil, addHint(lastErr, "Start every replica in --peers with 'lockcell serve', then run 'lockcell init' again.")
		}
		if !z.isJSON {
			notes.Do(func() { z.printNote("waiting: %v", err) })
		}
	}
}

func (z *initializer) attemptInitialization(ctx context.Context) (*apijson.ReplicaStatus, error) {
	endpoints, err := queryEndpoints(ctx, z.invocation)
	if err != nil {
		return nil, err
	}
	answers := health.GetAnswers(endpoints)
	current := health.FindMostCurrent(answers)
	switch {
	case current == nil:
		return nil, endpoints[0].Cause
	case current.CellID == "" && answers[0].Role != wire.RoleUninitialized:
		// The replica is still opening its data directory.
	case current.CellID == "" && strings.Contains(answers[0].Problem, wire.SilentPeerText):
		// The replica would hold the request without a reply, and could form the cell after this command has failed.
		return nil, convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "%s reports that %s", answers[0].Name, answers[0].Problem))
	case current.CellID == "":
		z.hasRequested = true
		request := &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{Floor: z.floor}}}
		if _, err := z.executeAt(ctx, answers[0].Endpoint, request); err != nil {
			return nil, err
		}
		return nil, convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "the cell was formed, but its replicas are not ready yet"))
	case !z.hasRequested:
		failure := wire.NewError(wire.Code_FAILED_PRECONDITION, "the cell is already initialized: replica %s belongs to cell %s", current.Name, current.CellID)
		return nil, addHint(convertFailure(failure), "Nothing was changed. Replicas rejoin their cell by themselves; 'lockcell status' shows their state.")
	}
	for _, answer := range answers {
		if !answer.Ready {
			return nil, convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "replica %s is not ready: %s", answer.Name, answer.Problem))
		}
	}
	return current, nil
}
