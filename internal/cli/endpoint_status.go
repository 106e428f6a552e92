package cli

import (
	"context"
	"errors"
	"sync"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

// executeAt sends one copy of request to one endpoint, even if that replica is not serving.
func (i *invocation) executeAt(ctx context.Context, endpoint string, request *wire.Request) (*wire.Response, error) {
	config := i.config
	config.PinnedEndpoint, config.FailFast = endpoint, true
	replica, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	defer replica.Abort()
	return rawclient.Execute(ctx, replica, request)
}

// queryEndpoints asks all endpoints concurrently. It fails only if the command is interrupted, or if none answers
// and one of them rejects the credentials.
func queryEndpoints(ctx context.Context, i *invocation) ([]health.Endpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, i.timeout)
	defer cancel()
	statuses := make([]health.Endpoint, len(i.config.Endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range i.config.Endpoints {
		queries.Go(func() {
			response, err := i.executeAt(ctx, endpoint, &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}})
			if err != nil {
				statuses[index] = health.Endpoint{Endpoint: endpoint, Error: err.Error(), Cause: err}
			} else {
				statuses[index] = health.Endpoint{Endpoint: endpoint, ReplicaStatus: new(apijson.NewReplicaStatus(response))}
			}
		})
	}
	queries.Wait()
	if err := context.Cause(i.ctx); err != nil {
		return nil, err
	}

	answers := health.GetAnswers(statuses)
	for _, status := range statuses {
		if len(answers) == 0 && errors.Is(status.Cause, client.ErrUnauthenticated) {
			return nil, status.Cause
		}
	}
	if usesDefaultEndpoints(i.command) && len(answers) > 0 && len(answers[0].Members) > 0 {
		// "lockcell dev --replicas 3" listens only on the first three default endpoints.
		statuses = statuses[:min(len(statuses), len(answers[0].Members))]
	}
	return statuses, nil
}
