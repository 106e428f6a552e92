package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// MemberUsage describes what one replica or gateway-only member used during a phase.
type MemberUsage struct {
	Name          string `json:"name"`
	IsGatewayOnly bool   `json:"gateway_only"`
	// PrimaryPercent is the part of the phase in which it was the primary.
	PrimaryPercent float64 `json:"primary_percent"`
	// CPUCores is a mean over the whole phase. The packet rates are means over the time in which it ran.
	CPUCores                 float64 `json:"cpu_cores"`
	ReceivedPacketsPerSecond float64 `json:"received_packets_per_second"`
	SentPacketsPerSecond     float64 `json:"sent_packets_per_second"`
	PeakResidentBytes        float64 `json:"peak_resident_bytes"`
	PeakDescriptors          uint64  `json:"peak_descriptors"`
	// LatencyMs is that of the operations whose client had selected this member.
	LatencyMs Quantiles `json:"latency_ms"`
	// PeerBytesPerSecond is what it sent to all other members, as a mean over the whole phase.
	PeerBytesPerSecond float64 `json:"peer_bytes_per_second"`

	rateByPeer map[string]float64
}

func summarizeMembers(run *history.Run, spans spanList, latencyByMember histogramTable) []MemberUsage {
	samplesByName := map[string][]history.ResourceSample{}
	for _, sample := range sortSamples(run) {
		samplesByName[sample.Replica] = append(samplesByName[sample.Replica], sample)
	}
	members, duration := []MemberUsage{}, spans.sumDurations()
	for _, name := range run.ListMembers() {
		samples := samplesByName[name]
		latency, hasClients := latencyByMember[name]
		if len(samples) == 0 && !hasClients {
			continue
		}
		usage := MemberUsage{
			Name: name, IsGatewayOnly: slices.Contains(run.Gateways, name),
			PrimaryPercent: math.Round(computeRate(100*measurePrimaryTime(run, name, spans).Seconds(), duration)),
			CPUCores:       computeRate(measureCPUSeconds(run, samples, spans), duration),
		}
		if hasClients {
			usage.LatencyMs = latency.computeQuantiles()
		}
		usage.setPacketRates(samples, spans)
		usage.rateByPeer = measurePeerRates(run, samples, spans)
		for _, rate := range usage.rateByPeer {
			usage.PeerBytesPerSecond += math.Round(rate)
		}
		for _, sample := range samples {
			if spans.contains(sample.Time) {
				usage.PeakResidentBytes = max(usage.PeakResidentBytes, float64(sample.ResidentBytes))
				usage.PeakDescriptors = max(usage.PeakDescriptors, sample.Descriptors)
			}
		}
		members = append(members, usage)
	}
	return members
}

// listPrimarySpans returns the terms of replica, each until its successor served.
func listPrimarySpans(run *history.Run, replica string) (terms spanList) {
	for index, change := range run.Primaries {
		end := run.End
		if index+1 < len(run.Primaries) {
			end = getServingTime(&run.Primaries[index+1])
		}
		if change.Replica == replica {
			terms = append(terms, span{getServingTime(&change), end})
		}
	}
	return terms
}

func measurePrimaryTime(run *history.Run, replica string, spans spanList) (total time.Duration) {
	for _, term := range listPrimarySpans(run, replica) {
		total += spans.measureOverlap(term)
	}
	return total
}

// setPacketRates assumes a constant rate between two readings of one process.
func (u *MemberUsage) setPacketRates(samples []history.ResourceSample, spans spanList) {
	var receivedCount, sentCount float64
	var measuredTime time.Duration
	var previous history.ResourceSample
	for _, sample := range samples {
		if sample.SentPackets == 0 {
			continue
		}
		overlap := spans.measureOverlap(span{previous.Time, sample.Time})
		if sample.ProcessID == previous.ProcessID && overlap > 0 {
			share := float64(overlap) / float64(sample.Time-previous.Time)
			receivedCount += share * float64(sample.ReceivedPackets-previous.ReceivedPackets)
			sentCount += share * float64(sample.SentPackets-previous.SentPackets)
			measuredTime += overlap
		}
		previous = sample
	}
	u.ReceivedPacketsPerSecond = math.Round(computeRate(receivedCount, measuredTime))
	u.SentPacketsPerSecond = math.Round(computeRate(sentCount, measuredTime))
}

// formatMeasurement is formatNumber for a figure that is 0 only if it was not measured.
func formatMeasurement(value float64) string {
	if value == 0 {
		return "-"
	}
	return formatNumber(value)
}

func (r *Report) writeMemberTable(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table,
		"member\tprimary\tCPU cores\tpackets in/s\tpackets out/s\tpeak MB\tpeak descriptors\tclients' p50\tp99"+
			"\tMB/s to members")
	for _, member := range r.Members {
		fmt.Fprintf(table, "%s\t%.0f%%\t%.2f\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			member.Name, member.PrimaryPercent, member.CPUCores,
			formatMeasurement(member.ReceivedPacketsPerSecond), formatMeasurement(member.SentPacketsPerSecond),
			formatMeasurement(member.PeakResidentBytes/1e6), formatMeasurement(float64(member.PeakDescriptors)),
			formatMeasurement(member.LatencyMs.P50), formatMeasurement(member.LatencyMs.P99),
			formatMeasurement(member.PeerBytesPerSecond/1e6))
	}
	fmt.Fprintln(table)
	_ = table.Flush() // like the other writes of the summary, it has nowhere to report a failure
}
