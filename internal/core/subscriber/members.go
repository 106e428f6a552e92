package subscriber

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/topology"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// members is what a subscriber knows about the other members.
type members struct {
	// configuration is the decoded one of the log, or nil.
	configuration *peerwire.Configuration
	// all holds the voters and the gateways.
	all []topology.Member
}

// receiveDirectory takes the directory of the parent. Only the choice of a parent and of a snapshot's source depends on
// it.
func (c *Core) receiveDirectory(directory *peerwire.TreeDirectory) {
	if directory.Checksum != c.log.Directory().GetChecksum() {
		c.log.SetDirectory(directory)
		c.updateCandidates()
		c.stream.nextSubscriptionAt = 0 // The parent repeats the directory until it has the new checksum.
	}
}

// receiveConfiguration takes the configuration of a parent that has confirmed confirmedIndex. It ignores an older
// membership, such as that of a removed voter, which could hide all current voters.
func (c *Core) receiveConfiguration(configuration *peerwire.StreamConfiguration, confirmedIndex uint64) {
	known, _ := c.log.Configuration()
	if known != nil && bytes.Equal(configuration.Encoded, known.Encoded) {
		return
	}
	decoded := &peerwire.Configuration{}
	if err := decoded.UnmarshalVT(configuration.Encoded); err != nil {
		c.stop(
			fmt.Errorf("%w: decode the configuration of entry %d: %w", consensus.ErrDataLoss, configuration.Index, err),
		)
		return
	}
	isOlder := decoded.Membership.GetVersion() < c.members.configuration.GetMembership().GetVersion()
	if isOlder && (!c.isParentServing() || confirmedIndex < known.Index) {
		return // Otherwise a cold start has lost the known one.
	}
	c.members.configuration = decoded
	c.log.SetConfiguration(configuration)
	c.updateCandidates()
}

// updateCandidates keeps the configured voters among the candidates, because all of the known ones may have been
// replaced while this subscriber was away.
func (c *Core) updateCandidates() {
	addressByName := maps.Clone(c.options.Voters)
	if c.getMembership() == nil { // The configured voters can be those of the replaced cell.
		maps.Copy(addressByName, c.identity.Genesis.GetPromotion().MapAddresses())
	}
	for _, listed := range c.log.Directory().GetSubscribers() {
		delete(addressByName, listed.Name) // An operator can list gateways among the peers.
	}
	membership := c.getMembership()
	if c.own.reported.GetVersion() > membership.GetVersion() {
		membership = c.own.reported
	}
	for _, member := range membership.GetMembers() {
		if member.GatewayOnly {
			delete(addressByName, member.Name)
		} else {
			addressByName[member.Name] = member.PeerAddress
		}
	}
	c.standby.voterNames = slices.DeleteFunc(slices.Sorted(maps.Keys(addressByName)), func(name string) bool {
		return c.identity.Promotion.MapAddresses()[name] != ""
	})
	usable := &peerwire.TreeDirectory{Clients: c.log.Directory().GetClients()}
	for _, listed := range c.log.Directory().GetSubscribers() {
		if c.options.IsRestricted || !listed.IsRestricted {
			usable.Subscribers = append(usable.Subscribers, listed)
		}
	}
	c.members.all = topology.ListMembers(addressByName, usable)
	c.parents.SetCandidates(topology.ListParents(c.describeSelf(), c.members.all))
	for _, listed := range usable.Subscribers {
		addressByName[listed.Name] = cmp.Or(addressByName[listed.Name], listed.PeerAddress)
	}
	c.visitStandbys(func(name, peerAddress string) { addressByName[name] = cmp.Or(addressByName[name], peerAddress) })
	if c.IsFrozen() {
		maps.Copy(addressByName, c.identity.Promotion.MapAddresses())
	}
	delete(addressByName, c.options.Name)
	c.effects.SetPeers(addressByName)
}

func (c *Core) describeSelf() topology.Member {
	return topology.Member{Name: c.options.Name, Zone: c.options.Zone}
}
