package report

import (
	"io"
	"math"
	"slices"

	"github.com/rookline/lockcell/internal/drill/history"
)

// ZoneTraffic describes what crossed the borders of the zones during a phase.
type ZoneTraffic struct {
	// CrossZoneBytesPerSecond is the sum of the Links between different zones.
	CrossZoneBytesPerSecond float64 `json:"cross_zone_bytes_per_second"`
	// CrossZoneOperationPercent is the share of the operations whose client had selected a member in another zone.
	CrossZoneOperationPercent float64    `json:"cross_zone_operation_percent"`
	Links                     []ZoneLink `json:"links"`
}

// ZoneLink is what the members of one zone sent to those of a zone.
type ZoneLink struct {
	From           string  `json:"from"`
	To             string  `json:"to"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// zoneMeter counts the operations for which the zones of both the worker and the member are known.
type zoneMeter struct{ operationCount, crossZoneCount int64 }

func (z *zoneMeter) add(workerZone, memberZone string) {
	if workerZone == "" || memberZone == "" {
		return
	}
	z.operationCount++
	if workerZone != memberZone {
		z.crossZoneCount++
	}
}

func (z *zoneMeter) merge(other zoneMeter) {
	z.operationCount += other.operationCount
	z.crossZoneCount += other.crossZoneCount
}

// measurePeerRates returns the bytes per second of spans that one member sent to each other one. samples are that
// member's, in order.
func measurePeerRates(run *history.Run, samples []history.ResourceSample, spans spanList) map[string]float64 {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample history.ResourceSample) bool {
		return len(sample.SentBytesByPeer) == 0
	})
	if len(samples) == 0 {
		return nil
	}
	rateByPeer := map[string]float64{}
	visitSampleIntervals(run, samples, spans, func(previous, sample *history.ResourceSample, share float64) {
		for peer, sentBytes := range sample.SentBytesByPeer {
			increase := max(float64(sentBytes)-float64(previous.SentBytesByPeer[peer]), 0)
			rateByPeer[peer] += increase * share / spans.sumDurations().Seconds()
		}
	})
	return rateByPeer
}

func (z *zoneMeter) summarize(run *history.Run, members []MemberUsage) ZoneTraffic {
	traffic := ZoneTraffic{
		CrossZoneOperationPercent: computeRatio(100*float64(z.crossZoneCount), float64(z.operationCount)),
		Links:                     []ZoneLink{},
	}
	rateByZones := map[[2]string]float64{}
	for _, member := range members {
		for peer, rate := range member.rateByPeer {
			rateByZones[[2]string{run.ZoneByMember[member.Name], run.ZoneByMember[peer]}] += rate
		}
	}
	for _, from := range run.Zones {
		for _, to := range run.Zones {
			rate, isMeasured := rateByZones[[2]string{from, to}]
			if isMeasured {
				traffic.Links = append(traffic.Links, ZoneLink{from, to, math.Round(rate)})
			}
			if from != to {
				traffic.CrossZoneBytesPerSecond += math.Round(rate)
			}
		}
	}
	return traffic
}

func (t *ZoneTraffic) writeLine(output io.Writer) {
	writeFigure(output, len(t.Links) > 0, "zones",
		"the members sent %s MB/s to other zones; %.0f%% of the operations used a member in another zone",
		formatNumber(t.CrossZoneBytesPerSecond/1e6), t.CrossZoneOperationPercent)
}
