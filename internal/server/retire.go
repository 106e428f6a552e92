package server

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/core/node"
)

const (
	// retireTimeout bounds the role transfer of a planned stop, and then the wait for clients to move their requests elsewhere.
	retireTimeout = 2 * time.Second
	// drainQuietPeriod is how long no request, lock wait or watch must be open for the drain to end.
	drainQuietPeriod = 50 * time.Millisecond
)

// retire sends clients elsewhere, hands over leadership and lets pending requests finish.
func (s *server) retire(ctx context.Context) {
	s.logger.Info("stopping")
	s.retiring.Store(true)
	s.inbox.Put(node.Func((*node.Node).Retire))
	s.waitUntil(ctx, retireTimeout, (*node.Node).IsRetired)
	quietSince := s.config.Environment.ReadClock()
	s.waitUntil(ctx, retireTimeout, func(n *node.Node) bool {
		if load := n.Gateway().GetLoad(); load.BytesInFlight+load.LockWaits+load.Watches > 0 {
			quietSince = n.Now()
		}
		return n.Now()-quietSince >= drainQuietPeriod
	})
}
