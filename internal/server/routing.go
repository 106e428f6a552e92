package server

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// routerEvent has exactly one field set.
type routerEvent struct {
	call *router.Call
	view *router.View
	run  func(*router.Router)
}

// gatewayState is the comparable form of wire.GatewayStatus.
type gatewayState struct {
	cellID                                        uint64
	serving, isPrimary, relaying, stale, draining bool
}

func (s *server) postToRouter(run func(*router.Router)) { s.routerInbox.put(routerEvent{run: run}) }

func (s *server) runRouter(ctx context.Context) {
	r := router.New(s.config.Name, s.gatewayNonce, routerEffects{s})
	ticker := time.NewTicker(router.TickInterval)
	defer ticker.Stop()
	var view router.View
	var notice outageNotice
	var published gatewayState
	s.publishStatus(published)
	for {
		select {
		case <-s.routerInbox.ready:
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := s.config.Environment.ReadClock()
		notice.advance(view.Primary != "", now)
		r.Advance(now)
		for _, event := range s.routerInbox.takeAll() {
			switch {
			case event.call != nil:
				r.Submit(event.call)
			case event.view != nil:
				view = *event.view
				r.SetView(view)
			default:
				event.run(r)
			}
		}
		r.Flush()
		serving := view.Primary != "" || now < notice.dueAt
		if current := (gatewayState{s.cellID.Load(), serving, view.Primary == s.config.Name, view.Lagging, view.Stale, s.retiring.Load()}); current != published {
			published = current
			s.publishStatus(current)
		}
	}
}

func (s *server) publishStatus(current gatewayState) {
	s.service.SetStatus(&wire.GatewayStatus{
		Name: s.config.Name, CellId: current.cellID, Serving: current.serving, IsPrimary: current.isPrimary,
		Relaying: current.relaying, Stale: current.stale, Draining: current.draining,
	})
}

// routerEffects implements router.Effects.
type routerEffects struct{ server *server }

func (e routerEffects) Send(peer string, message *wire.PeerMessage) {
	message.CellId = e.server.cellID.Load()
	e.server.sendToPeer(peer, message)
}

func (e routerEffects) ExecuteReads(calls []*router.Call, minIndex uint64) {
	e.server.executeReads(calls, minIndex)
}

func (e routerEffects) Administer(request *wire.Administer, done func(*wire.Response)) {
	// If the engine stops first, the originating router resends the request.
	e.server.postToCore(func(core *replica.Core) {
		core.Administer(request, func(response *wire.Response) { e.server.respondWithConditions(response, done) })
	})
}
