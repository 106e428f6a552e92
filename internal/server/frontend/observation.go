package frontend

import (
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/administration"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/audit"
	"github.com/rookline/lockcell/internal/server/traffic"
)

// readClock is monotonic and positive.
func (s *Service) readClock() time.Duration { return time.Since(s.startedAt) + 1 }

func checkRequest(request *wire.Request, caller *logwire.Caller) *wire.Error {
	if caller != nil && caller.Principal == "" {
		return wire.NewError(wire.Code_UNAUTHENTICATED, "the request requires a client certificate")
	}
	return wire.ValidateRequest(request)
}

// newCall takes a request that has passed checkRequest.
func (s *Service) newCall(client *gateway.Client, request *wire.Request, now time.Duration) *gateway.Call {
	request.HashSecrets()
	call := gateway.NewCall(client, request)
	call.ArrivedAt = now
	if s.config.Traffic.IsActive() {
		call.Annotation = s.config.Traffic.RecordRequest(getTrafficClient(client), request)
	}
	if change := administration.DescribeChange(request); change != nil {
		call.Annotation = change
	}
	return call
}

func getIdentity(client *gateway.Client) audit.Client {
	if c, isFramed := client.Owner.(*connection); isFramed {
		return audit.Client{Principal: client.Caller.GetPrincipal(), RemoteHost: c.remoteHost}
	}
	origin := client.Owner.(*httpCall).origin
	return audit.Client{Principal: client.Caller.GetPrincipal(), RemoteHost: origin.connection.remoteHost, Forwarding: origin.forwarding}
}

func getTrafficClient(client *gateway.Client) traffic.Client {
	identity := getIdentity(client)
	return traffic.Client{Principal: identity.Principal, Host: identity.RemoteHost}
}

// observeReply counts reply as traffic, and records the end of a request in the metrics, the conditions and the audit log.
func (s *Service) observeReply(reply gateway.Reply) {
	if s.config.Traffic.IsActive() && reply.Operation != "" {
		target, _ := reply.Annotation.(*traffic.Target)
		s.config.Traffic.RecordResponse(getTrafficClient(reply.Client), target, reply.Response)
	}
	if !reply.IsLast || reply.Operation == "" {
		return
	}
	response, failure := reply.Response, reply.Response.Error
	if change, isChange := reply.Annotation.(*administration.Change); isChange {
		s.config.Audit.RecordChange(getIdentity(reply.Client), change, response.Revision, failure)
	}
	switch deniedIDs := response.GetRenew().GetDeniedSessionIds(); {
	case audit.IsDenial(failure):
		s.config.Audit.RecordDenial(getIdentity(reply.Client), reply.Operation, failure.Message)
	case len(deniedIDs) > 0:
		reason := fmt.Sprintf("the request may not renew session %d and %d others", deniedIDs[0], len(deniedIDs)-1)
		s.config.Audit.RecordDenial(getIdentity(reply.Client), reply.Operation, reason)
	case failure.GetCode() == wire.Code_OVERLOADED:
		s.refusals.recordRequest(reply.Operation)
	}
	if s.config.Observe != nil {
		s.config.Observe(reply.Operation, failure.GetCode(), s.readClock()-reply.ArrivedAt)
	}
}

func (s *Service) observeQueueDelay(inputs []input) {
	index := slices.IndexFunc(inputs, func(next input) bool { return next.request != nil })
	if index < 0 {
		return
	}
	delay := s.readClock() - inputs[index].request.ArrivedAt
	s.meanQueueDelay.Add((int64(delay) - s.meanQueueDelay.Load()) / queueDelayRoundCount)
	if s.config.ObserveQueueDelay != nil {
		s.config.ObserveQueueDelay(delay)
	}
}
