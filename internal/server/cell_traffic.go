package server

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// memberTraffic is the sample of one member.
type memberTraffic struct {
	name   string
	report *wire.Traffic
}

// getCellTraffic makes all members take a sample at the same time, and adds them up. It needs no primary.
func (s *server) getCellTraffic(request *wire.GetTraffic) *wire.Response {
	status := s.getStatus()
	var missingNames []string
	for _, member := range status.Members {
		if member.Name != status.Name {
			missingNames = append(missingNames, member.Name)
		}
	}
	if len(status.Members) == 0 {
		return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "replica %q does not know the members: %s", status.Name, status.Problem)
	}
	query := &peerwire.TrafficExchange{Id: rand.Uint64(), CellId: status.CellId, Request: request}
	replies := make(chan memberTraffic, len(missingNames))
	s.trafficReplies.Store(query.Id, replies)
	defer s.trafficReplies.Delete(query.Id)
	for _, name := range missingNames {
		s.sendTrafficExchange(name, query)
	}

	sample, failure := s.traffic.TakeSample(func() { s.sleep(request.GetDuration()) })
	if failure != nil {
		return &wire.Response{Error: failure}
	}
	timeout := time.After(wire.TrafficReplyTimeout)
	for isWaiting := true; isWaiting && len(missingNames) > 0; {
		select {
		case reply := <-replies:
			if index := slices.Index(missingNames, reply.name); index >= 0 {
				missingNames = slices.Delete(missingNames, index, index+1)
				sample.AddReport(reply.report)
			}
		case <-timeout:
			isWaiting = false
		}
	}
	report := sample.BuildReport(cmp.Or(int(request.MaxRows), wire.DefaultTrafficRows), request.OrderByBytes)
	report.DurationMs, report.MissingMembers = uint32(request.GetDuration().Milliseconds()), missingNames
	return &wire.Response{Result: &wire.Response_Traffic{Traffic: report}}
}

// sleep returns early when the replica stops.
func (s *server) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-s.loopEnded:
	}
}

func (s *server) sendTrafficExchange(peer string, exchange *peerwire.TrafficExchange) {
	s.inbox.Put(node.Func(func(*node.Node) {
		nodeEffects{s}.Send(peer, &peerwire.PeerMessage{Traffic: exchange})
	}))
}

// receiveTrafficExchange blocks for the duration of a requested sample.
func (s *server) receiveTrafficExchange(peer string, exchange *peerwire.TrafficExchange) {
	if exchange.CellId != callNode(s, (*node.Node).CellID) {
		return
	}
	if request := exchange.Request; request != nil {
		if wire.ValidateRequest(&wire.Request{Operation: &wire.Request_GetTraffic{GetTraffic: request}}) != nil {
			return // A restricted gateway must not occupy the recorder for longer than a client can.
		}
		sample, failure := s.traffic.TakeSample(func() { s.sleep(request.GetDuration()) })
		if failure == nil {
			// A row can be among the busiest of the cell without being so on any member.
			report := sample.BuildReport(2*wire.MaxTrafficRows, request.OrderByBytes)
			s.sendTrafficExchange(peer, &peerwire.TrafficExchange{Id: exchange.Id, CellId: exchange.CellId, Report: report})
		}
		return
	}
	replies, isAwaited := s.trafficReplies.Load(exchange.Id)
	if isAwaited && exchange.Report != nil {
		select {
		case replies.(chan memberTraffic) <- memberTraffic{peer, exchange.Report}:
		default:
		}
	}
}
