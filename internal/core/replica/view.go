package replica

import (
	"github.com/rookline/lockcell/internal/core/router"
)

func (c *Core) updateView() {
	view := router.View{
		Primary: c.Primary(), Term: c.Term(), Lagging: c.IsLagging() && c.primary == nil,
		LeaseClock: c.proposer.GetLeaseClock(), CreditBytes: c.proposer.GetCreditBytes(), Membership: c.Membership(),
		StateFormat: c.proposer.GetStateFormat(), Distances: c.Distances(),
	}
	view.Stale = view.Lagging && c.IsStale()
	if c.avoidsOwnState() && c.primary == nil {
		view.Lagging, view.Stale = true, true
	}
	if c.StopReason() != nil {
		view = router.View{Lagging: true, Stale: true}
	}
	if view != c.view {
		c.view = view
		c.effects.SetView(view)
	}
}
