package replica

import (
	"time"

	"github.com/rookline/lockcell/internal/core/router"
)

// creditHalvingLag is the apply lag, beyond that of one heartbeat exchange, for which the credit is halved.
const creditHalvingLag = 40 * time.Millisecond

// creditGranter slows the gateways to the rate at which a majority applies entries. Commits need only the log, so
// backups could otherwise fall behind without bound while their gateways relay everything to the primary.
//
// It times one commit at a time, until heartbeat replies show that a majority has applied it.
type creditGranter struct {
	sampleIndex uint64
	sampledAt   time.Duration
	// lag is that of the previous sample, or the age of the current one if that is greater.
	lag time.Duration
}

func (g *creditGranter) recordProgress(now time.Duration, commitIndex, majorityIndex uint64) {
	if majorityIndex < g.sampleIndex {
		g.lag = max(g.lag, now-g.sampledAt)
		return
	}
	if g.lag = now - g.sampledAt; majorityIndex >= commitIndex {
		g.lag = 0
	}
	g.sampleIndex, g.sampledAt = commitIndex, now
}

// getCreditBytes returns router.View.CreditBytes.
func (c *Core) getCreditBytes() int {
	if c.primary == nil {
		return c.primaryCreditBytes
	}
	halvingCount := int(max(c.primary.credit.lag-c.ReportDelay(), 0) / creditHalvingLag)
	return router.MaxCreditBytes >> halvingCount
}

// updateCredit disregards a voter that is catching up after a start, whose backlog the gateways have not caused.
func (c *Core) updateCredit() {
	c.primary.credit.recordProgress(c.now, c.CommitIndex(), c.GetMajorityValue(func(raftID uint64, isSelf bool) uint64 {
		if !isSelf && c.IsCatchingUp(raftID) {
			return c.CommitIndex()
		}
		return c.getAppliedIndex(raftID, isSelf)
	}))
}
