package subscriber

import (
	"math"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// successorSearchDelay is the time without a primary after which a subscriber contacts the standby members.
const successorSearchDelay = time.Second

// standby holds the times from which a standby member derives its lag, and the state of its promotion.
type standby struct {
	// heardPrimaryAt is when a contact last had a primary, or the start.
	heardPrimaryAt time.Duration
	// roundTrip is the latest to the parent.
	roundTrip time.Duration
	// The member has stored and verified what its parent had confirmed at currentAt. It is the start until then.
	currentAt time.Duration
	// stored has the registrations of the applied state. They replace the directory until a parent has sent one.
	stored *registry.Listing
	// voterNames are the contacts from which a frozen member learns whether its cell serves.
	voterNames []string
	// sealConfirmedUntil ends the effect of a voter's latest report of the same seal.
	sealConfirmedUntil time.Duration
	// statusByName holds the latest status of each other member of the promotion.
	statusByName map[string]*peerwire.ParentStatus
}

// IsStandby returns Options.IsStandby.
func (c *Core) IsStandby() bool { return c.options.IsStandby }

// SetStoredSubscribers takes the registrations of the applied state, in which a subscriber that restarts after the loss
// of the voters finds the standby members.
func (c *Core) SetStoredSubscribers(listing *registry.Listing) {
	if c.log.Directory() == nil && listing.StandbyCount > 0 && listing != c.standby.stored {
		c.standby.stored = listing
		c.updateCandidates()
	}
}

// visitStandbys passes the other standby members of the cell.
func (c *Core) visitStandbys(visit func(name, peerAddress string)) {
	visitRegistration := func(listed *logwire.Registration) {
		if listed.IsStandby && listed.Name != c.options.Name {
			visit(listed.Name, listed.PeerAddress)
		}
	}
	if directory := c.log.Directory(); directory != nil {
		for _, listed := range directory.Subscribers {
			visitRegistration(listed)
		}
	} else if c.standby.stored != nil {
		for _, listed := range c.standby.stored.Subscribers {
			visitRegistration(listed.Registration)
		}
	}
}

// getLagMs returns the lag of a gateway behind its parent, or that of a standby member with the distance included.
func (c *Core) getLagMs() uint32 {
	lag := c.lag.GetLag()
	if c.options.IsStandby {
		lag = c.now - c.standby.currentAt
	}
	return uint32(min(lag.Milliseconds(), math.MaxUint32))
}

func (c *Core) addStandbyStatus(status *wire.ReplicaStatus) {
	position, lastIndex := c.applied.Position(), c.log.Last().Index
	status.Role = wire.RoleStandby
	status.Standby = &wire.StandbyStatus{
		PeerAddress: c.options.PeerAddress, LagMs: uint64(c.getLagMs()),
		PrimarySilenceMs: uint64((c.now - c.standby.heardPrimaryAt).Milliseconds()),
		IsSealed:         position.SealedBy != "", AppliedTimeUnixUs: position.TimeUnixUs,
		SealedBy: position.SealedBy, IsSealConfirmed: c.now < c.standby.sealConfirmedUntil,
		IsSettled: c.IsFrozen() && !c.load.isActive && position.Index == lastIndex && c.log.StoredIndex() == lastIndex,
	}
	for _, member := range status.Members {
		listed := c.log.Directory().GetClients().FindMember(member.Name)
		member.ClientAddress, member.HttpAddress = listed.GetClientAddress(), listed.GetHttpAddress()
		member.Zone = listed.GetZone()
	}
}

// maybeBecomeVoter lets a promoted member that has lost its data rejoin with its unchanged --role standby.
func (c *Core) maybeBecomeVoter() {
	if !c.options.IsStandby || c.log.Last().Index != 0 || c.identity.Genesis.GetPromotion() == nil ||
		!c.isParentServing() {
		return
	}
	self := consensus.FindMember(c.getMembership(), c.options.Name)
	if self == nil || self.GatewayOnly || self.PeerAddress != c.options.PeerAddress {
		return
	}
	promotion := &wire.Promotion{}
	for _, member := range c.getMembership().Members {
		if !member.GatewayOnly {
			voter := &wire.PeerAddress{Name: member.Name, Address: member.PeerAddress}
			promotion.Members = append(promotion.Members, voter)
		}
	}
	c.options.Logger.Info("the cell lists this standby member as a voter")
	c.stop(&consensus.AdoptionError{Identity: &peerwire.Identity{Name: c.options.Name, Promotion: promotion}})
}
