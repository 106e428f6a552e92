package server

import (
	"context"
	"net"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
	"github.com/rookline/lockcell/internal/core/router"
)

const (
	// retireTimeout bounds the role transfer of a planned stop, and then the wait for clients to move their requests elsewhere.
	retireTimeout = 2 * time.Second
	// drainQuietPeriod is how long no request, lock wait or watch must be open for the drain to end.
	drainQuietPeriod = 50 * time.Millisecond
)

// retire sends clients elsewhere, hands over leadership and lets pending requests finish.
func (s *server) retire(ctx context.Context, httpListener net.Listener) {
	s.logger.Info("stopping")
	s.retiring.Store(true)
	s.inbox.Put(node.Func((*node.Node).Retire))
	s.waitUntil(ctx, retireTimeout, (*node.Node).IsRetired)
	s.waitUntilQuiet(ctx, retireTimeout, func(n *node.Node) bool {
		load := n.Gateway().GetLoad()
		return load.BytesInFlight+load.LockWaits+load.Watches > 0
	})
	// HTTP clients and their load balancers stay until this point. The listener is first, so that none reconnects.
	_ = httpListener.Close()
	s.service.StartHTTPDrain()
	s.waitUntilQuiet(ctx, router.CallTimeout, func(*node.Node) bool { return s.service.HasHTTPRequests() })
}

// waitUntilQuiet returns once isBusy has been false for drainQuietPeriod, or after timeout.
func (s *server) waitUntilQuiet(ctx context.Context, timeout time.Duration, isBusy func(*node.Node) bool) {
	quietSince := s.config.Environment.ReadClock()
	s.waitUntil(ctx, timeout, func(n *node.Node) bool {
		if isBusy(n) {
			quietSince = n.Now()
		}
		return n.Now()-quietSince >= drainQuietPeriod
	})
}
