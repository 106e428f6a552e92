package subscriber

import (
	"slices"
	"time"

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
	sentAt time.Duration
	parent string
}

func (c *Core) describeRegistration() *logwire.Registration {
	return &logwire.Registration{
		Name: c.options.Name, Zone: c.options.Zone, IsReady: c.hasCaughtUp && !c.load.isActive,
		PeerAddress: c.options.PeerAddress, ClientAddress: c.options.ClientAddress, HttpAddress: c.options.HTTPAddress,
		Parent: c.parent.Name, LagMs: uint32(c.lag.GetLag().Milliseconds()), SupportedStateFormat: state.FormatVersion,
		IsMember: c.options.IsMember,
	}
}

// maybeRegister leaves the registration of an earlier start alone until this one is ready or needs a snapshot, so that
// a restart changes no directory.
func (c *Core) maybeRegister() {
	last := &c.registration
	if c.now-last.sentAt < changeInterval || c.view.Primary == "" || c.view.StateFormat < wire.StateFormat6 ||
		!c.hasCaughtUp && !c.load.isActive {
		return
	}
	if c.now-last.sentAt < registry.RenewalInterval && last.parent == c.parent.Name && c.isListed() {
		return
	}
	*last = registration{c.now, c.parent.Name}
	batch := &logwire.CommandBatch{Registration: wire.AppendMessage(nil, c.describeRegistration())}
	c.effects.Send(c.parent.Name, &peerwire.PeerMessage{
		CellId: c.identity.Genesis.CellId, IsForParent: true,
		CommandBatch: wire.AppendMessage(nil, batch), CommandsDeferrable: true,
	})
}

func (c *Core) isListed() bool {
	return slices.ContainsFunc(c.log.Directory().GetSubscribers(), c.describeRegistration().HasListingOf)
}

// addRegistrationCondition explains why clients do not find a gateway that is ready.
func (c *Core) addRegistrationCondition(status *wire.ReplicaStatus) {
	subscribers := c.log.Directory().GetSubscribers()
	index := slices.IndexFunc(
		subscribers,
		func(listed *logwire.Registration) bool { return listed.Name == c.options.Name },
	)
	var cause string
	switch {
	case !status.Ready:
		return
	case c.view.StateFormat < wire.StateFormat6:
		cause = "some members run an earlier release"
	case index >= 0 && subscribers[index].PeerAddress != c.options.PeerAddress:
		cause = "the gateway at " + subscribers[index].PeerAddress + " has the same --name"
	case index < 0 && len(subscribers) == registry.MaxSubscriberCount:
		cause = "the cell has the maximum number of gateways"
	default:
		return
	}
	status.AddCondition(
		wire.ConditionSeverity_WARNING,
		"gateway_unregistered",
		"clients cannot discover this gateway: %s",
		cause,
	)
}
