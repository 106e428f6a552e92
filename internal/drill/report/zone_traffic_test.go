package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func TestMeasuresTrafficBetweenZones(t *testing.T) {
	run, records := newFailoverRun()
	run.Zones, run.ZoneByMember = []string{"east", "west"}, map[string]string{"a": "east", "b": "east", "c": "west"}
	addSample := func(member string, processID, second int, sentBytesByPeer map[string]uint64) {
		run.Samples = append(run.Samples, history.ResourceSample{
			Replica:         member,
			ProcessID:       processID,
			Time:            getInstantAtMs(1000 * second),
			SentBytesByPeer: sentBytesByPeer,
		})
	}
	addSample("a", 1, 4, nil) // a failed request for the metrics
	addSample("a", 1, 2, map[string]uint64{"b": 1e6, "c": 2e6})
	addSample("a", 1, 10, map[string]uint64{"b": 10e6, "c": 20e6})
	addSample("c", 2, 5, map[string]uint64{"a": 3e6})
	addSample("c", 3, 10, map[string]uint64{"a": 2e6})
	r, _ := generateReport(t, run, records)
	require.Equal(
		t,
		[]ZoneLink{{"east", "east", 1e6}, {"east", "west", 2e6}, {"west", "east", 0.5e6}},
		r.ZoneTraffic.Links,
	)
	require.EqualValues(t, 3e6, r.Members[0].PeerBytesPerSecond)
	require.Contains(t, formatSummary(r), "the members sent 2.50 MB/s to other zones")
	run.Files = nil
	require.Contains(t, loadSections(t, run, records)["zones"], "east west 2 ")
}

func TestCountsOperationsThatLeaveTheirZone(t *testing.T) {
	var meter zoneMeter
	for _, memberZone := range []string{"east", "east", "east", "west", ""} {
		meter.add("east", memberZone)
	}
	require.EqualValues(t, 25, meter.summarize(&history.Run{}, nil).CrossZoneOperationPercent)
}
