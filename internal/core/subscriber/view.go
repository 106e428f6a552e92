package subscriber

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxTimelyLag is below the lag at which a gateway sends its clients away.
const maxTimelyLag = 300 * time.Millisecond

// isLate reports whether the log is too fast for this subscriber's link or applier. An applier that is seconds behind
// has another problem, and its clients have left.
func (c *Core) isLate() bool {
	return c.hasCaughtUp && !c.load.isActive && c.lag.GetLag() > maxTimelyLag &&
		(!c.isStale() || c.parents.GetTransferTime(c.now) > maxTimelyLag)
}

func (c *Core) measureLag() {
	if c.parent.Name == "" || c.load.isActive || c.IsFrozen() {
		return
	}
	heartbeatInterval := logstream.GetHeartbeatInterval(c.options.Timing)
	index := c.applied.ConfirmedIndex()
	if c.options.IsStandby {
		index = min(index, c.log.StoredIndex())
	}
	c.lag.Measure(c.now, index, c.parent.Status.Confirmed.GetIndex(), heartbeatInterval)
	c.hasCaughtUp = c.hasCaughtUp || !c.lag.IsLagging()
	if c.hasCaughtUp {
		c.standby.currentAt = c.standby.heardPrimaryAt - c.standby.roundTrip/2 - c.lag.GetLag()
	}
}

func (c *Core) isStale() bool {
	return !c.hasCaughtUp || c.load.isActive || c.lag.IsStale() || c.isExcluded() || c.stopReason != nil
}

func (c *Core) updateView() {
	view := router.View{IsSubscriber: true, Stale: c.isStale(), StateFormat: c.applied.Position().Format}
	view.Lagging = view.Stale || c.lag.IsLagging()
	isSilent := c.parent.IsSilent && !defect.IsEnabled(defect.KeepStatusOfSilentParent) || c.IsFrozen()
	if status := c.parent.Status; status != nil && !isSilent && !c.isExcluded() && c.stopReason == nil {
		view.Primary, view.Term, view.CreditBytes = status.Primary, status.Term, int(status.CreditBytes)
		view.LeaseClock, view.StateFormat = time.Duration(status.LeaseClockNs), status.StateFormat
		view.Parent, view.RouteEpoch = c.parent.Name, status.RouteEpoch
	}
	if view != c.view {
		c.view = view
		c.effects.SetView(view)
	}
}

// HasVoterAsParent reports whether the subscriber may have children. The two levels exclude a lasting cycle.
func (c *Core) HasVoterAsParent() bool {
	return c.parent.Name != "" && !c.parent.Status.IsSubscriber && !c.options.IsStandby
}

// IsCaughtUp reports whether the state is a current one of the cell.
func (c *Core) IsCaughtUp() bool { return !c.isStale() }

// Parent returns the name of the member that supplies the log, or "".
func (c *Core) Parent() string { return c.parent.Name }

// Status returns the subscriber's status.
func (c *Core) Status() *wire.ReplicaStatus {
	position := c.applied.Position()
	status := &wire.ReplicaStatus{
		Name: c.options.Name, Role: wire.RoleGatewayOnly, CellId: c.identity.Genesis.GetCellId(),
		Primary: c.view.Primary, Term: c.view.Term, CommitIndex: c.log.Last().Index,
		AppliedIndex: position.Index, Revision: position.Revision, StateChecksum: position.Checksum,
	}
	for _, member := range c.getMembership().GetMembers() {
		status.Members = append(status.Members, &wire.MemberStatus{
			Name: member.Name, PeerAddress: member.PeerAddress, GatewayOnly: member.GatewayOnly,
			Voter: member.VoterId != 0 && member.LearnerId == 0,
		})
	}
	switch {
	case c.options.IsStandby:
		c.addStandbyStatus(status)
	case status.CellId == 0:
		status.Role = wire.RoleUninitialized
	case c.load.isActive:
		status.Role = wire.RoleRecovering
	}
	status.Problem = c.describeProblem()
	status.Ready = status.Problem == ""
	c.addRegistrationCondition(status)
	return status
}

// describeProblem returns why the subscriber is not ready, or "".
func (c *Core) describeProblem() string {
	switch namesake := consensus.FindMember(c.getMembership(), c.options.Name); {
	case c.isExcluded():
		return c.own.exclusion
	case namesake != nil && !namesake.IsSubscriber:
		return "a member of the cell has this --name: choose another, or run `lockcell member remove`"
	case c.IsFrozen():
		return "its promotion is unfinished: repeat `lockcell promote`, or wait until it reaches a primary again"
	case c.identity.Genesis == nil:
		return c.describeMissingParent("no voter of a cell has answered")
	case c.parent.Name == "" || c.parent.IsSilent:
		return c.describeMissingParent("no primary: no voter or relay that is current answers")
	case c.load.isActive:
		return "the member is loading a snapshot"
	case c.view.Primary == "":
		return "the parent " + c.parent.Name + " has no primary"
	case c.view.Lagging:
		return "the member's state lags behind that of its parent " + c.parent.Name
	default:
		return ""
	}
}
