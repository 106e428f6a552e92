package primary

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
	g.lag = now - g.sampledAt
	if majorityIndex >= commitIndex {
		g.lag = 0
	}
	g.sampleIndex, g.sampledAt = commitIndex, now
}

// GetCreditBytes returns router.View.CreditBytes: a share of the budget, or less while a majority applies slowly.
func (p *Proposer) GetCreditBytes() int {
	if p.term == nil {
		return p.primaryCreditBytes
	}
	halvingCount := int(max(p.term.credit.lag-p.node.ReportDelay(), 0) / creditHalvingLag)
	return min(p.term.admission.getShareBytes(), router.MaxCreditBytes>>halvingCount)
}

// updateCredit disregards a voter that is catching up after a start, whose backlog the gateways have not caused.
func (p *Proposer) updateCredit() {
	p.term.credit.recordProgress(
		p.now,
		p.node.CommitIndex(),
		p.node.GetMajorityValue(func(raftID uint64, isSelf bool) uint64 {
			if !isSelf && p.node.IsCatchingUp(raftID) {
				return p.node.CommitIndex()
			}
			return p.getAppliedIndex(raftID, isSelf)
		}),
	)
}
