package cli

import (
	"slices"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/health"
)

// queryGatewayOnlyMembers returns the status of the gateway-only members that are not among endpoints. They carry the clients,
// so their conditions say when to add another. One that does not answer is left out, because the primary reports on it.
func queryGatewayOnlyMembers(i *invocation, endpoints []health.Endpoint) []health.Endpoint {
	answers := health.GetAnswers(endpoints)
	current := health.FindMostCurrent(answers)
	if current == nil {
		return nil
	}
	gateways := *i
	gateways.config.Endpoints = nil
	for _, member := range current.Members {
		hasAnswered := slices.ContainsFunc(answers, func(answer health.Endpoint) bool { return answer.Name == member.Name })
		if member.GatewayOnly && !hasAnswered && clientcore.MayFollowAddress(member.ClientAddress, i.config.Credentials != nil) {
			gateways.config.Endpoints = append(gateways.config.Endpoints, member.ClientAddress)
		}
	}
	statuses, _ := queryEndpoints(i.ctx, &gateways) // It fails only if none answers.
	return slices.DeleteFunc(health.GetAnswers(statuses), func(answer health.Endpoint) bool { return answer.CellID != current.CellID })
}
