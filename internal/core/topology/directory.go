package topology

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// BuildDirectory joins the directory of the Raft members, which can be nil, and the registered subscribers. Clients
// learn only of the subscribers that are ready.
func BuildDirectory(members *wire.MemberDirectory, listing *registry.Listing) *peerwire.TreeDirectory {
	// Both versions only rise, so their sum orders the directories of different voters well enough for a hint.
	clients := &wire.MemberDirectory{
		MembershipVersion: members.GetMembershipVersion() + listing.Version,
		Members:           slices.Clone(members.GetMembers()),
	}
	directory := &peerwire.TreeDirectory{}
	for _, s := range listing.Subscribers {
		member := members.FindMember(s.Name)
		if member == nil && s.IsMember || member != nil && !member.GatewayOnly {
			continue
		}
		if s.IsStandby {
			directory.Subscribers = append(directory.Subscribers, &logwire.Registration{
				Name: s.Name, Zone: s.Zone, IsStandby: true,
				PeerAddress: s.PeerAddress, ClientAddress: s.ClientAddress, HttpAddress: s.HttpAddress,
			})
			clients.StandbyAddresses = append(clients.StandbyAddresses, s.ClientAddress)
			clients.StandbyHttpAddresses = append(clients.StandbyHttpAddresses, s.HttpAddress)
			continue
		}
		// The registration supersedes the addresses that a gateway-only member has advertised as a learner.
		clients.Members = slices.DeleteFunc(clients.Members, func(m *wire.MemberAddresses) bool { return m == member })
		directory.Subscribers = append(directory.Subscribers, &logwire.Registration{
			Name: s.Name, Zone: s.Zone, IsReady: s.IsReady, IsMember: s.IsMember, IsRestricted: s.IsRestricted,
			PeerAddress: s.PeerAddress, ClientAddress: s.ClientAddress, HttpAddress: s.HttpAddress,
		})
		if s.IsReady {
			clients.Members = append(clients.Members, &wire.MemberAddresses{
				Name:          s.Name,
				Zone:          s.Zone,
				ClientAddress: s.ClientAddress,
				HttpAddress:   s.HttpAddress,
				GatewayOnly:   true,
				IsRestricted:  s.IsRestricted,
			})
		}
	}
	if members != nil { // A directory without the voters would make clients forget them.
		clients.SetChecksum()
		directory.Clients = clients
	}
	directory.Checksum = xxhash.Sum64(wire.AppendMessage(nil, directory))
	return directory
}

// ListMembers returns the voters of addressByVoter in order of name, and then the ready gateways of directory, which
// can be nil.
func ListMembers(addressByVoter map[string]string, directory *peerwire.TreeDirectory) (members []Member) {
	for _, name := range slices.Sorted(maps.Keys(addressByVoter)) {
		zone := directory.GetClients().FindMember(name).GetZone()
		members = append(members, Member{Name: name, Zone: zone, IsVoter: true})
	}
	for _, s := range directory.GetSubscribers() {
		if s.IsReady && addressByVoter[s.Name] == "" {
			members = append(members, Member{Name: s.Name, Zone: s.Zone})
		}
	}
	return members
}
