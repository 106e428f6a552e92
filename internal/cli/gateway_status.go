package cli

import (
	"slices"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/health"
)

// queryGatewayOnlyMembers returns the status of the gateway-only members that are not among endpoints. They carry the clients,
// so their conditions say when to add another. One that does not answer is left out, because the primary reports on it.
func queryGatewayOnlyMembers(i *invocation, endpoints []health.Endpoint) []health.Endpoint {
	return queryMembers(i, endpoints, func(member apijson.Member) bool { return member.GatewayOnly })
}

// queryMembers returns the answers of the selected members that are not among endpoints, from their advertised addresses.
func queryMembers(i *invocation, endpoints []health.Endpoint, isSelected func(apijson.Member) bool) []health.Endpoint {
	answers := health.GetAnswers(endpoints)
	current := health.FindMostCurrent(answers)
	if current == nil {
		return nil
	}
	members := *i
	members.config.Endpoints = nil
	for _, member := range current.Members {
		hasAnswered := slices.ContainsFunc(answers, func(answer health.Endpoint) bool { return answer.Name == member.Name })
		if isSelected(member) && !hasAnswered && clientcore.MayFollowAddress(member.ClientAddress, i.config.Credentials != nil) {
			members.config.Endpoints = append(members.config.Endpoints, member.ClientAddress)
		}
	}
	statuses, _ := queryEndpoints(i.ctx, &members) // It fails only if none answers.
	return slices.DeleteFunc(health.GetAnswers(statuses), func(answer health.Endpoint) bool { return answer.CellID != current.CellID })
}
