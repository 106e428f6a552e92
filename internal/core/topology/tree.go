// Package topology arranges the members of a cell in a tree, and chooses a subscriber's parent. It computes only on
// the members and the statuses that it is given, and sends nothing.
//
// The tree has at most two levels below the voters. Each subscriber derives its candidates from the same list of
// members, so no member assigns children, and two subscribers with different lists only choose worse parents.
package topology

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/rookline/lockcell/internal/core/topology/distance"
)

const (
	// maxVoterChildCount is the mean number of gateways that a backup serves. A relay would add 10 ms to their requests.
	maxVoterChildCount = 8
	// maxRelayChildCount is the mean number of children of a relay.
	maxRelayChildCount = 7
	// minRelayCount gives the children of a relay a second parent in their zone.
	minRelayCount = 2
)

// Member is a voter or a gateway. Members without a zone label share the zone "".
type Member struct {
	Name, Zone string
	IsVoter    bool
	// isFallback marks a relay among the candidates of a gateway for which the voters of its zone have capacity.
	isFallback bool
}

// ListParents returns the candidates for the parent of the gateway self, the preferred first. members includes self
// once that is registered.
func ListParents(self Member, members []Member) []Member {
	relays, direct := planZone(self.Zone, members)
	if slices.Contains(relays, self.Name) {
		relays = nil
	}
	members = slices.Clone(members)
	for index := range members {
		members[index].isFallback = !members[index].IsVoter && slices.Contains(direct, self.Name)
	}
	return listCandidates(self, members, func(name string) bool { return slices.Contains(relays, name) })
}

// ListSnapshotSources returns the members that the gateway self asks for a snapshot, the preferred first. The relays
// follow the other gateways of the zone, because a transfer would also delay their children.
func ListSnapshotSources(self Member, members []Member) []Member {
	relays, _ := planZone(self.Zone, members)
	isRelay := func(name string) bool { return slices.Contains(relays, name) }
	others := listCandidates(self, members, func(name string) bool { return !isRelay(name) })
	others = slices.DeleteFunc(others, func(member Member) bool { return member.IsVoter })
	return append(others, listCandidates(self, members, isRelay)...)
}

// planZone returns the gateways of zone that pass the log to the others, and those that prefer a voter of zone to such a
// relay. A zone with one voter needs relays in any case, because that voter can fail or be the primary.
func planZone(zone string, members []Member) (relays, direct []string) {
	var gateways []string
	voterCount := 0
	for _, member := range members {
		if member.Zone == zone && member.IsVoter {
			voterCount++
		} else if member.Zone == zone {
			gateways = append(gateways, member.Name)
		}
	}
	backupCount := voterCount - 1 // Any of them can be the primary.
	if len(gateways) <= max(maxVoterChildCount*backupCount, minRelayCount) {
		return nil, gateways
	}
	slices.SortFunc(gateways, newHashOrder(zone))
	directCount := min(maxVoterChildCount*max(backupCount, min(voterCount, 1)), len(gateways))
	relayCount := max(minRelayCount, (len(gateways)+maxRelayChildCount)/(1+maxRelayChildCount))
	return gateways[:relayCount], gateways[:directCount]
}

func listCandidates(self Member, members []Member, isEligibleGateway func(name string) bool) []Member {
	candidates := slices.DeleteFunc(slices.Clone(members), func(member Member) bool {
		return member.Name == self.Name ||
			!member.IsVoter && (member.Zone != self.Zone || !isEligibleGateway(member.Name))
	})
	compareNames := newHashOrder(self.Name)
	slices.SortFunc(candidates, func(a, b Member) int {
		return cmp.Or(
			rankMember(a, distance.Estimate(self.Zone, a.Zone, 0, 0))-
				rankMember(b, distance.Estimate(self.Zone, b.Zone, 0, 0)),
			compareNames(a.Name, b.Name),
		)
	})
	return candidates
}

// rankMember orders the candidates of a gateway, the preferred first. Within a region a relay precedes the voters of
// other zones, so that the log enters a zone once or twice.
func rankMember(member Member, memberDistance distance.Distance) int {
	switch {
	case member.isFallback:
		return 2*int(memberDistance) + 1
	case !member.IsVoter && memberDistance <= distance.Near:
		return 2*int(distance.InZone) - 1
	default:
		return 2 * int(memberDistance)
	}
}

// newHashOrder returns the rendezvous order of names for key, in which a new member displaces at most one other.
func newHashOrder(key string) func(a, b string) int {
	return func(a, b string) int {
		return cmp.Compare(xxhash.Sum64String(key+"/"+a), xxhash.Sum64String(key+"/"+b))
	}
}
