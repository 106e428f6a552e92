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
	// preferredChildCount is the mean number of children of a backup, and of a relay while the backups of its zone can
	// serve enough relays.
	preferredChildCount = 3
	// maxRelayChildCount is the mean number of children of a relay otherwise. Each further relay would take the log
	// from another zone.
	maxRelayChildCount = 7
	// minRelayCount gives the children of a relay a second parent in their zone.
	minRelayCount = 2
)

// Member is a voter or a gateway. Members without a zone label share the zone "".
type Member struct {
	Name, Zone string
	IsVoter    bool
}

// ListParents returns the candidates for the parent of the gateway self, the preferred first. members includes self
// once that is registered.
func ListParents(self Member, members []Member) []Member {
	relays := listRelays(self.Zone, members)
	if slices.Contains(relays, self.Name) {
		relays = nil
	}
	return listCandidates(self, members, func(name string) bool { return slices.Contains(relays, name) })
}

// ListSnapshotSources returns the members that the gateway self asks for a snapshot, the preferred first. The relays
// follow the other gateways of the zone, because a transfer would also delay their children.
func ListSnapshotSources(self Member, members []Member) []Member {
	relays := listRelays(self.Zone, members)
	isRelay := func(name string) bool { return slices.Contains(relays, name) }
	others := listCandidates(self, members, func(name string) bool { return !isRelay(name) })
	others = slices.DeleteFunc(others, func(member Member) bool { return member.IsVoter })
	return append(others, listCandidates(self, members, isRelay)...)
}

// listRelays returns the gateways of zone that take the log from a voter and pass it to the others.
func listRelays(zone string, members []Member) []string {
	var gateways []string
	voterCount := 0
	for _, member := range members {
		if member.Zone == zone && member.IsVoter {
			voterCount++
		} else if member.Zone == zone {
			gateways = append(gateways, member.Name)
		}
	}
	backupCapacity := preferredChildCount * (voterCount - 1) // Any of them can be the primary.
	if len(gateways) <= max(backupCapacity, minRelayCount) {
		return nil
	}
	countRelays := func(childCount int) int { return (len(gateways) + childCount) / (1 + childCount) }
	relayCount := max(
		minRelayCount, countRelays(maxRelayChildCount), min(countRelays(preferredChildCount), backupCapacity),
	)
	slices.SortFunc(gateways, newHashOrder(zone))
	return gateways[:relayCount]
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

// rankMember orders the candidates of a gateway, the preferred first. Within a region a gateway precedes all voters, so
// that the log enters a zone once or twice.
func rankMember(member Member, memberDistance distance.Distance) int {
	if !member.IsVoter && memberDistance <= distance.Near {
		return int(distance.InZone) - 1
	}
	return int(memberDistance)
}

// newHashOrder returns the rendezvous order of names for key, in which a new member displaces at most one other.
func newHashOrder(key string) func(a, b string) int {
	return func(a, b string) int {
		return cmp.Compare(xxhash.Sum64String(key+"/"+a), xxhash.Sum64String(key+"/"+b))
	}
}
