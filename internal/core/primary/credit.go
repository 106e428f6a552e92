package primary

import (
	"time"

	"github.com/rookline/lockcell/internal/core/router"
)

const (
	// creditHalvingLag is the apply lag, beyond that of one heartbeat exchange, for which the credit is halved.
	creditHalvingLag = 40 * time.Millisecond
	// toleratedParentLag of the voters costs no credit while most clients use gateways, which choose fast parents.
	toleratedParentLag = 500 * time.Millisecond
)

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

// GetCreditBytes returns router.View.CreditBytes: a share of the budget, or less while a majority applies slowly
// or most clients are on late gateways.
func (p *Proposer) GetCreditBytes() int {
	if p.term == nil {
		return p.primaryCreditBytes
	}
	lag := p.term.credit.lag - p.node.ReportDelay()
	if p.term.loads.areMostClientsOnGateways() {
		lag -= toleratedParentLag
	}
	if lateSince := p.term.loads.lateSince; lateSince != 0 {
		lag = max(lag, p.now-lateSince)
	}
	halvingCount := int(max(lag, 0) / creditHalvingLag)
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
