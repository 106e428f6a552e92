package subscriber

import (
	"fmt"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/lag"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// A gateway-only member is a subscriber because the membership says so, and not because of its --role. It therefore
// serves only while the membership lists it at an address that reaches it.

// ownMember is the state of a gateway-only member.
type ownMember struct {
	// hasPassedConversion is set once a serving parent has confirmed an entry after Identity.membership. From then on
	// the parents' membership decides, even if a cold start has lost that one.
	hasPassedConversion bool
	// probedAddress is the one to which a primary has sent the latest probe that has arrived.
	probedAddress string
	// reported is the newest membership in a status of a voter. It only names the candidates for the parent.
	reported *peerwire.Membership
	// exclusion says why the member must not serve, or is empty.
	exclusion string
}

// getMembership returns the newest known membership, or nil.
func (c *Core) getMembership() *peerwire.Membership {
	streamed, converting := c.members.configuration.GetMembership(), c.identity.Membership
	if !c.own.hasPassedConversion && streamed.GetVersion() < converting.GetVersion() {
		return converting
	}
	return streamed
}

// followMembership takes the state that the parent has confirmed, or nil, after the parent's configuration.
func (c *Core) followMembership(confirmed *peerwire.ConfirmedState) {
	if !c.options.IsMember {
		return
	}
	converting := c.identity.Membership
	isLater := confirmed.GetIndex() >= converting.LogIndex || confirmed.GetTerm() > converting.LogTerm
	c.own.hasPassedConversion = c.own.hasPassedConversion || isLater && c.isParentServing()
	c.own.exclusion = ""
	switch self := consensus.FindMember(c.getMembership(), c.options.Name); {
	case self == nil:
		c.own.exclusion = consensus.RemovedText
	case !self.IsSubscriber && c.isParentServing():
		// A subscriber's log is no Raft log: it lacks the configuration changes.
		c.stop(fmt.Errorf("%w: membership version %d makes this subscriber a voter or a learner",
			consensus.ErrDataLoss, c.getMembership().Version))
	case self.PeerAddress != c.options.PeerAddress && self.PeerAddress != c.own.probedAddress &&
		self.PeerAddress != consensus.FindMember(converting, self.Name).PeerAddress:
		c.own.exclusion = "the member was replaced by the process at " + self.PeerAddress + ": stop this one"
	}
}

func (c *Core) isExcluded() bool { return c.own.exclusion != "" }

// receiveReportedMembership lets a member find the cell although all voters that it knows have been replaced.
func (c *Core) receiveReportedMembership(membership *peerwire.Membership) {
	if membership.Version > max(c.own.reported.GetVersion(), c.getMembership().GetVersion()) {
		c.own.reported = membership
		c.updateCandidates()
	}
}

func (c *Core) answerProbe(primary string, probe *peerwire.MemberProbe) {
	c.own.probedAddress = probe.PeerAddress
	lagEntries := probe.CommitIndex - min(c.log.Last().Index, probe.CommitIndex)
	report := &peerwire.MemberReport{
		IsReady: c.describeProblem() == "", LagEntries: lagEntries, MembershipVersion: c.getMembership().GetVersion(),
	}
	c.effects.Send(primary, &peerwire.PeerMessage{CellId: c.identity.Genesis.GetCellId(), MemberReport: report})
}

// AssumeCaughtUp reports that the state has just been that of a learner, so that no request is refused meanwhile.
func (c *Core) AssumeCaughtUp() {
	c.hasCaughtUp, c.lag = c.applied.Position().Index > 0, lag.NewMonitor(c.now)
}
