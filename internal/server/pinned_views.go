package server

import (
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

const viewExpiryInterval = time.Second

// runViewExpiry releases the views that mirrors have abandoned, until the engine stops.
func (e *engine) runViewExpiry() {
	for clock.Sleep(e.ctx, viewExpiryInterval) == nil {
		e.server.machine.Load().ExpirePinnedViews(viewExpiryInterval)
	}
}
