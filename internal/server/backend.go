package server

import (
	"cmp"
	"time"

	"github.com/rookline/lockcell/internal/base/version"
	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/frontend"
	"github.com/rookline/lockcell/internal/server/latency"
)

func (s *server) startFrontend() {
	config := s.config.Gateway
	config.Logger, config.Observe, config.Users, config.Audit = s.logger, s.metrics.observeRequest, s.users, s.audit
	config.Poller, config.Scheduler, config.WriteBackup = s.mesh.GetPoller(), s.scheduler, s.writeBackup
	config.ObserveQueueDelay = func(delay time.Duration) { s.metrics.latency.RecordStage(latency.StageQueue, delay) }
	config.Traffic, config.Entries = &s.traffic, &s.entries
	config.ReportBacklog = func() { s.inbox.Put(node.Func((*node.Node).ReportConnectionBacklog)) }
	config.Zone = s.config.Zone
	s.service = frontend.NewService(config)
}

func (s nodeEffects) ExecuteLocally(call *router.Call) {
	if call.Request.GetGetStatus() != nil {
		s.answerStatus(call)
		return
	}
	var response *wire.Response
	s.service.RunTask(func() {
		switch operation := call.Request.Operation.(type) {
		case *wire.Request_InitializeCell:
			response = s.initializeCell(operation.InitializeCell)
		case *wire.Request_GetTraffic:
			response = s.getCellTraffic(operation.GetTraffic)
		case *wire.Request_ConfirmDisk:
			response = s.confirmDisk(operation.ConfirmDisk)
		case *wire.Request_Promote:
			response = s.promote(operation.Promote)
		}
	}, func() { call.Done(response) })
}

func newStatusResponse(status *wire.ReplicaStatus) *wire.Response {
	return &wire.Response{Revision: status.Revision, Result: &wire.Response_Status{Status: status}}
}

func (s *server) getStatus() *wire.ReplicaStatus {
	current := s.engine.Load()
	status, ok := callReplica(current, func() *wire.ReplicaStatus { return current.replica.Member.Status() })
	if !ok {
		problem, _ := s.engineProblem.Load().(string)
		status = &wire.ReplicaStatus{Name: s.config.Name, Role: wire.RoleRecovering, CellId: callNode(s, (*node.Node).CellID), Problem: problem}
		if s.isReplaced.Load() {
			status.Role = wire.RoleReplaced
		}
	} else {
		status.Promotion = getPromotion(replica.ReadIdentity(current.directory))
	}
	if status.Role == wire.RoleUninitialized && status.Promotion.GetIndex() != 0 {
		status.Problem = wire.UnformedPromotionText
	}
	if s.retiring.Load() {
		status.Ready, status.Problem = false, "the replica is stopping"
	}
	s.addConditions(status)
	status.Moves = append(status.Moves, callNode(s, (*node.Node).ListClientMoves)...)
	status.ConnectionCount = uint32(s.service.Statistics().Connections)
	status.Version, status.IsSubscriber = version.String(), s.actsAsGateway()
	return status
}

func (s *server) confirmDisk(request *wire.ConfirmDisk) *wire.Response {
	if failure, _ := callCore(s.engine.Load(), func(core *replica.Core) *wire.Error { return core.ConfirmDisk(request) }); failure != nil {
		return &wire.Response{Error: failure}
	}
	return newStatusResponse(s.getStatus()) // Without an engine there is no disk to confirm, and the status says why.
}

// initializeCell forms a cell and waits until this replica is ready in it.
func (s *server) initializeCell(request *wire.InitializeCell) *wire.Response {
	if s.actsAsGateway() || s.getStatus().Role == wire.RoleStandby {
		return wire.NewErrorResponse(wire.Code_FAILED_PRECONDITION,
			"%q is no voter, so it cannot form a cell; pass the voters in --endpoints", s.config.Name)
	}
	proposal := &peerwire.Genesis{Floor: request.GetFloor(), FirstLogIndex: request.GetFloor()}
	proposal.TimeUnixUs = uint64(max(time.Now().UnixMicro(), 1))
	proposal.Floor = cmp.Or(proposal.Floor, proposal.TimeUnixUs)
	if request.GetIsSealConfirmed() {
		proposal.Promotion = &wire.Promotion{IsPlanned: true}
	}
	var response *wire.Response
	wasUninitialized, wasProposed := false, false
	for deadline := time.Now().Add(router.CallTimeout); ; time.Sleep(pollInterval) {
		status := s.getStatus()
		response = wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%s", status.Problem)
		switch {
		case status.Role == wire.RoleUninitialized:
			wasUninitialized = true
			if failure, _ := callCore(s.engine.Load(), func(core *replica.Core) *wire.Error { return core.Initialize(proposal) }); failure != nil {
				response.Error = failure
			} else {
				wasProposed = true
			}
		case status.CellId != 0 && !wasUninitialized:
			response = wire.NewErrorResponse(wire.Code_FAILED_PRECONDITION, "replica %q already belongs to cell %016x", status.Name, status.CellId)
		case status.Ready:
			response = newStatusResponse(status)
		}
		if response.GetError().GetCode() != wire.Code_UNAVAILABLE || s.retiring.Load() || time.Now().After(deadline) {
			break
		}
	}
	if wasProposed && response.Error != nil {
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "the cell may have been formed, but this replica is not ready: %s", response.Error.Message)
	}
	return response
}
