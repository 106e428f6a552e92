package subscriber

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// changeInterval spaces the registrations while the directory or the latest registration is outdated.
const changeInterval = 250 * time.Millisecond

// registration is the latest one that the subscriber has sent. It gets no result: the directory shows its effect.
type registration struct {
	sentAt  time.Duration
	parent  string
	isReady bool
	// wasListed says that a directory has had this subscriber's address under its name.
	wasListed bool
}

func (c *Core) describeRegistration() *logwire.Registration {
	return &logwire.Registration{
		Name: c.options.Name, Zone: c.options.Zone, IsReady: c.hasCaughtUp && !c.load.isActive,
		PeerAddress: c.options.PeerAddress, ClientAddress: c.options.ClientAddress, HttpAddress: c.options.HTTPAddress,
		Parent: c.parent.Name, LagMs: c.getLagMs(), SupportedStateFormat: state.FormatVersion,
		IsMember: c.options.IsMember, IsRestricted: c.options.IsRestricted, IsStandby: c.options.IsStandby,
	}
}

// maybeRegister leaves the registration of an earlier start alone until this one is ready or needs a snapshot, so that
// a restart changes no directory. The readiness of a standby member is not part of the directory.
func (c *Core) maybeRegister() {
	last := &c.registration
	if c.now-last.sentAt < changeInterval || c.view.Primary == "" || c.view.StateFormat < wire.StateFormat6 ||
		!c.hasCaughtUp && !c.load.isActive && !c.options.IsStandby {
		return
	}
	if c.options.IsStandby && consensus.FindMember(c.getMembership(), c.options.Name) != nil {
		return // The status reports the mistake, which must not leave a registration that never expires.
	}
	listed, current := c.findListing(), c.describeRegistration()
	isListed := current.HasListingOf(listed)
	last.wasListed = last.wasListed || isListed
	if last.wasListed && listed != nil && listed.PeerAddress != c.options.PeerAddress {
		return // A gateway that started later has taken the name, and keeps it while it renews.
	}
	interval := registry.RenewalInterval
	if c.options.IsStandby {
		interval, current.AppliedTimeUnixUs = registry.StandbyRenewalInterval, c.applied.Position().TimeUnixUs
	}
	if c.now-last.sentAt < interval && last.parent == c.parent.Name && isListed && last.isReady == current.IsReady {
		return
	}
	last.sentAt, last.parent, last.isReady = c.now, c.parent.Name, current.IsReady
	c.sendRegistration(current)
}

func (c *Core) sendRegistration(registration *logwire.Registration) {
	batch := &logwire.CommandBatch{Registration: wire.AppendMessage(nil, registration)}
	c.effects.Send(c.parent.Name, &peerwire.PeerMessage{
		CellId: c.identity.Genesis.CellId, IsForParent: true,
		CommandBatch: wire.AppendMessage(nil, batch), CommandsDeferrable: !registration.SealsCell,
	})
}

// findListing returns the directory's registration under this subscriber's name, or nil.
func (c *Core) findListing() *logwire.Registration {
	for _, listed := range c.log.Directory().GetSubscribers() {
		if listed.Name == c.options.Name {
			return listed
		}
	}
	return nil
}

// addRegistrationCondition explains why clients do not find a gateway that is ready.
func (c *Core) addRegistrationCondition(status *wire.ReplicaStatus) {
	listed := c.findListing()
	var cause string
	switch {
	case !status.Ready:
		return
	case c.view.StateFormat < wire.StateFormat6:
		cause = "some members run an earlier release"
	case listed != nil && listed.PeerAddress != c.options.PeerAddress:
		cause = "the member at " + listed.PeerAddress + " has the same --name"
	case listed == nil && len(c.log.Directory().GetSubscribers()) >= registry.MaxSubscriberCount:
		cause = "the cell has the maximum number of gateways"
	default:
		return
	}
	if c.options.IsStandby {
		status.AddCondition(wire.ConditionSeverity_WARNING, "standby_unregistered",
			"the cell does not report the lag of this standby member: %s", cause)
		return
	}
	status.AddCondition(
		wire.ConditionSeverity_WARNING,
		"gateway_unregistered",
		"clients cannot discover this gateway: %s",
		cause,
	)
}
