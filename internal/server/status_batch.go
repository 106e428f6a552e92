package server

import (
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// answerStatus computes one status at a time, for all calls that precede it, because any principal may ask for it and it
// visits every shard group. It runs on the node's loop.
func (s *server) answerStatus(call *router.Call) {
	if s.statusCalls = append(s.statusCalls, call); len(s.statusCalls) == 1 {
		s.startStatusBatch()
	}
}

func (s *server) startStatusBatch() {
	calls := s.statusCalls
	var status *wire.ReplicaStatus
	s.service.RunTask(func() { status = s.getStatus() }, func() {
		for _, call := range calls {
			call.Done(newStatusResponse(status))
		}
		if s.statusCalls = append([]*router.Call(nil), s.statusCalls[len(calls):]...); len(s.statusCalls) > 0 {
			s.startStatusBatch()
		}
	})
}
