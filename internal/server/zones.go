package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/frontend"
)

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

// collectTrafficMetrics needs the zones of status.Members.
func (s *server) collectTrafficMetrics(sink metricSink, status *wire.ReplicaStatus) {
	zoneByName := map[string]string{}
	for _, member := range status.Members {
		zoneByName[member.Name] = member.Zone
	}
	for member, sentBytes := range s.mesh.ListSentBytes() {
		path := frontend.GetZonePath(s.config.Zone, zoneByName[member])
		sink.add(prometheus.CounterValue, "peer_sent_bytes_total", "Bytes sent to the member, snapshots included.",
			float64(sentBytes), prometheus.Labels{"member": member, "path": path.String()})
	}
	for path, sizeBytes := range s.service.SumClientBytes() {
		sink.add(prometheus.CounterValue, "client_bytes_total", "Bytes of the framed protocol's requests and responses.",
			float64(sizeBytes), prometheus.Labels{"path": frontend.ZonePath(path).String()})
	}
}
