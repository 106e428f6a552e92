package cli

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/apijson"
	"github.com/rookline/lockcell/internal/wire"
)

const defaultStatusTimeout = 3 * time.Second

// endpointStatus has either the answer of one endpoint or the reason why there is none.
type endpointStatus struct {
	Endpoint string `json:"endpoint"`
	*apijson.ReplicaStatus
	Error string `json:"error,omitempty"`
	err   error
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each replica's role, and why the cell is unhealthy",
		Long: "Ask every endpoint for its status and name each problem.\n\n" +
			"The exit code is 0 if the cell is healthy, 1 if it serves with a problem, and 6 if it does not serve.",
		Args: cobra.NoArgs,
	}
	timeout := command.Flags().Duration("timeout", defaultStatusTimeout, "how long to wait for each replica")
	return newClientCommand(command, func(i *invocation, _ []string) error {
		if err := i.setTimeout(*timeout); err != nil {
			return err
		}
		endpoints, err := queryEndpoints(i.ctx, i)
		if err != nil {
			return err
		}
		health := diagnoseCell(endpoints, findPrimaryStatus(i, endpoints))
		if err := i.printResult(health, func() { printHealth(i, health) }); err != nil || health.State == stateHealthy {
			return err
		}
		if health.State == stateDegraded {
			return &exitError{code: exitFailure}
		}
		return &exitError{code: exitUnavailable}
	})
}

// executeAt sends one copy of request to one endpoint, even if that replica is not serving.
func (i *invocation) executeAt(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
	config := i.config
	config.PinnedEndpoint, config.FailFast = endpoint, true
	replica, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	defer replica.Abort()
	return replica.Execute(ctx, request)
}

// queryEndpoints asks all endpoints concurrently. It fails only if none answers and one of them
// rejects the credentials.
func queryEndpoints(ctx context.Context, i *invocation) ([]endpointStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, i.timeout)
	defer cancel()
	statuses := make([]endpointStatus, len(i.config.Endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range i.config.Endpoints {
		queries.Go(func() {
			response, err := i.executeAt(ctx, endpoint, &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
			if err != nil {
				statuses[index] = endpointStatus{Endpoint: endpoint, Error: err.Error(), err: err}
			} else {
				statuses[index] = endpointStatus{Endpoint: endpoint, ReplicaStatus: new(apijson.NewReplicaStatus(response))}
			}
		})
	}
	queries.Wait()

	answers := getAnswers(statuses)
	for _, status := range statuses {
		if len(answers) == 0 && errors.Is(status.err, client.ErrUnauthenticated) {
			return nil, status.err
		}
	}
	if usesDefaultEndpoints(i.command) && len(answers) > 0 && len(answers[0].Members) > 0 {
		// "lockcell dev --replicas 3" listens only on the first three default endpoints.
		statuses = statuses[:min(len(statuses), len(answers[0].Members))]
	}
	return statuses, nil
}

// findPrimaryStatus returns the primary's view, which has the progress of every member. It returns nil
// if the primary is not an endpoint and the caller may not list the members.
func findPrimaryStatus(i *invocation, endpoints []endpointStatus) *apijson.ReplicaStatus {
	current := findMostCurrent(getAnswers(endpoints))
	switch {
	case current == nil || !current.Ready:
		return nil
	case current.Role == wire.RolePrimary:
		return current
	}
	response, err := i.execute(&wire.Request{Operation: &wire.Request_Administer{Administer: &wire.Administer{}}})
	if err != nil {
		return nil
	}
	return new(apijson.NewReplicaStatus(response))
}

func printHealth(i *invocation, health cellHealth) {
	i.printRow("ENDPOINT", "NAME", "ROLE", "TERM", "APPLIED", "VERSION")
	for _, replica := range health.Replicas {
		if replica.ReplicaStatus == nil {
			i.printRow(replica.Endpoint, "", "unreachable", "", "", "")
		} else {
			i.printRow(replica.Endpoint, replica.Name, replica.Role, replica.Term, replica.AppliedIndex, replica.Version)
		}
	}
	i.printLine("")
	if health.Primary == "" {
		i.printLine("The cell is %s.", health.State)
	} else {
		i.printLine("The cell is %s. The primary is %s.", health.State, health.Primary)
	}
	for _, problem := range health.Problems {
		i.printLine("- %s", problem)
	}
}
