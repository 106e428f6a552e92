package node

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
)

// A backup with more active clients than another refers the excess to it. See journal/client-balance.md.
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

// flushReferrals compares the lower of this voter's last two counts with the higher of another's, so that a short
// stall moves no client.
func (n *Node) flushReferrals() {
	s, core := &n.referrals, n.Core()
	if core == nil {
		return
	}
	if n.shedder.GetFraction() > 0 || (n.view.Lagging && s.previousClientCount > 0) {
		s.slowUntil = n.now + slownessRetention
	}
	if n.now < s.periodEndsAt {
		return
	}
	clientCount, isBackup := n.gateway.CountActiveClients(), n.view.Primary != "" && n.view.Primary != n.name
	acceptsClients := n.now >= s.slowUntil && !n.view.Lagging && !n.isRetiring
	core.SetClientLoad(max(clientCount, s.previousClientCount), acceptsClients)
	var referrals []placement.Referral
	if isBackup && n.now >= s.nextReferralAt && n.replica.ownConnectionCount >= minPacedConnectionCount &&
		!defect.IsEnabled(defect.OmitReferrals) {
		referrals = core.ComputeReferrals(min(clientCount, s.previousClientCount))
	}
	if len(referrals) > 0 {
		s.nextReferralAt = n.now + referralInterval
	}
	n.gateway.BeginReferralPeriod(referrals)
	s.periodEndsAt, s.previousClientCount = n.now+referralPeriod, clientCount
}
