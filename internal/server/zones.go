package server

import "github.com/rookline/lockcell/internal/protocol/wire"

// minZonedVoterCount is the size of the smallest cell that can survive the loss of a zone.
const minZonedVoterCount = 3

// addZoneCondition warns if the voters outside one zone are no majority. It needs the zones of status.Members.
func addZoneCondition(status *wire.ReplicaStatus) {
	var zones []string
	countByZone := map[string]int{}
	for _, member := range status.Members {
		if member.Voter {
			zones = append(zones, member.Zone)
			countByZone[member.Zone]++
		}
	}
	for _, zone := range zones {
		if count := countByZone[zone]; zone != "" && len(zones) >= minZonedVoterCount && 2*count >= len(zones) {
			status.AddCellCondition(wire.ConditionSeverity_WARNING, "zone_holds_majority",
				"zone %q has %d of the %d voters, so the cell stops if that zone fails; keep at most %d in each zone",
				zone, count, len(zones), (len(zones)-1)/2)
			return
		}
	}
}
