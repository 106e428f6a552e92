package replica

import (
	"time"

	"github.com/rookline/lockcell/internal/router"
)

const (
	// A backup's gateway relays requests once a commit has stayed unapplied for maxApplyLag, and
	// until one is applied within recoveredApplyLag.
	maxApplyLag       = 400 * time.Millisecond
	recoveredApplyLag = 50 * time.Millisecond
	// viewClockStep limits how often the lease clock alone changes the view.
	viewClockStep = time.Second
)

// lagMonitor times how long the cell's commits take to be applied here, one sample at a time.
type lagMonitor struct {
	sampleIndex       uint64
	sampledAt         time.Duration
	isCurrent         bool
	primaryLeaseClock time.Duration
}

func (c *Core) measureLag() {
	lag := &c.lag
	if !c.IsCaughtUp() {
		return
	}
	waited := c.now - lag.sampledAt
	if c.position.Index >= lag.sampleIndex {
		lag.isCurrent = lag.isCurrent || lag.sampleIndex != 0 && waited <= recoveredApplyLag+c.options.Timing.HeartbeatInterval
		lag.sampleIndex, lag.sampledAt = c.CellCommitIndex(), c.now
	} else if waited > maxApplyLag {
		lag.isCurrent = false
	}
}

func (c *Core) getLeaseClock() time.Duration {
	return max(c.position.LeaseClock, c.lag.primaryLeaseClock)
}

func (c *Core) updateView() {
	c.measureLag()
	view := router.View{
		Primary: c.Primary(), Term: c.Term(), Lagging: !c.lag.isCurrent && c.primary == nil,
		LeaseClock: c.getLeaseClock().Truncate(viewClockStep),
	}
	if c.StopReason() != nil {
		view = router.View{Lagging: true}
	}
	if view != c.view {
		c.view = view
		c.effects.SetView(view)
	}
}
