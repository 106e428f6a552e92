package node

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
)

// A backup with more active clients than another refers the excess to it. See journal/decisions/client-balance.md.
const (
	referralPeriod = time.Second
	// referralInterval lets the referred clients dial, and both voters count them, before the next referrals.
	referralInterval = 4 * referralPeriod
	// slownessRetention is how long a voter accepts no referrals after it has shed clients or lagged.
	slownessRetention = 10 * time.Second
)

type referralSchedule struct {
	periodEndsAt, nextReferralAt, slowUntil time.Duration
	// previousClientCount is that of the period before the current one.
	previousClientCount uint32
}

func (n *Node) flushReferrals() {
	s, moves := &n.referrals, &n.clientMoves
	if fraction := n.shedder.GetFraction(); fraction > 0 {
		moves.recordShedding(fraction, n.now)
		s.slowUntil = n.now + slownessRetention
	}
	if n.view.Lagging && s.previousClientCount > 0 {
		moves.laggedAt, s.slowUntil = n.now, n.now+slownessRetention
	}
	if n.isStandby || moves.awaitsPromotion {
		moves.laggedAt, moves.awaitsPromotion = 0, n.isStandby || n.view.Lagging
	}
	if n.now >= s.periodEndsAt {
		clientCount := n.gateway.CountActiveClients()
		n.gateway.BeginReferralPeriod(n.computeReferrals(clientCount))
		s.periodEndsAt, s.previousClientCount = n.now+referralPeriod, clientCount
	}
}

// computeReferrals compares the lower of this voter's last two counts with the higher of another's, so that a short
// stall moves no client.
func (n *Node) computeReferrals(clientCount uint32) []placement.Referral {
	s, core := &n.referrals, n.Core()
	if core == nil {
		return nil
	}
	core.SetClientLoad(max(clientCount, s.previousClientCount), n.now >= s.slowUntil && !n.view.Lagging && !n.isRetiring)
	if n.view.Primary == "" || n.view.Primary == n.name || n.now < s.nextReferralAt ||
		n.replica.ownConnectionCount < minPacedConnectionCount || defect.IsEnabled(defect.OmitReferrals) {
		return nil
	}
	referrals := core.ComputeReferrals(min(clientCount, s.previousClientCount))
	if len(referrals) > 0 {
		s.nextReferralAt, n.clientMoves.referredAt, n.clientMoves.referredFraction = n.now+referralInterval, n.now, 0
	}
	for _, referral := range referrals {
		n.clientMoves.referredFraction += referral.Fraction
	}
	return referrals
}
