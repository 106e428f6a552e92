package subscriber

import (
	"bytes"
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
	// directory holds the zones of the voters, and the gateways.
	directory []topology.Member
	// all holds the voters and the gateways.
	all []topology.Member
}

// SetDirectory reports the gateways of the cell, and the zones of its voters. Only the choice of a parent and of the
// source of a snapshot depends on it.
func (c *Core) SetDirectory(directory []topology.Member) {
	c.members.directory = directory
	c.updateCandidates()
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
	for _, member := range c.members.configuration.GetMembership().GetMembers() {
		if !member.GatewayOnly {
			addressByName[member.Name] = member.PeerAddress
		}
	}
	var all []topology.Member
	for _, name := range slices.Sorted(maps.Keys(addressByName)) {
		all = append(all, topology.Member{Name: name, PeerAddress: addressByName[name], IsVoter: true})
	}
	for _, listed := range c.members.directory {
		index := slices.IndexFunc(all, func(member topology.Member) bool { return member.Name == listed.Name })
		if index >= 0 {
			all[index].Zone = listed.Zone
		} else if !listed.IsVoter {
			all, addressByName[listed.Name] = append(all, listed), listed.PeerAddress
		}
	}
	c.members.all = all
	c.parents.SetCandidates(topology.ListParents(c.describeSelf(), all))
	delete(addressByName, c.options.Name)
	c.effects.SetPeers(addressByName)
}

func (c *Core) describeSelf() topology.Member {
	return topology.Member{Name: c.options.Name, Zone: c.options.Zone}
}
