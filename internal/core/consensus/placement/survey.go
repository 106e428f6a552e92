// Package placement estimates how fast each voter would serve the cell as the primary, and decides when that justifies
// a transfer. It computes only on the probes and times that it is given, and affects only liveness.
// See journal/decisions/primary-placement.md.
package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/topology/distance"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// lifetimeIntervals is the number of probe intervals for which a peer's probe counts.
	lifetimeIntervals = 15
	// baseConnectionCount is added to each voter's connections, so that a few clients do not move the primary.
	baseConnectionCount = 2
	// slowdownRatio separates a machine that loses half of its cores from those that lose a fifth.
	slowdownRatio = 1.6
	// transferSlowdownRatio is that of half of the cores beside a machine with hardly any steal.
	transferSlowdownRatio = 1.9
	minStealDelay         = 5 * time.Millisecond
	// minLossRatio is the least packet loss that starts a transfer.
	minLossRatio = 0.025
	// The padding starts at about the initial window of TCP, and doubles.
	firstPaddingBytes = 16 << 10
	maxPaddingCount   = 4
)

// Estimate is the latency of a write with one voter as the primary: from the members with the clients to that voter,
// and from there to a quorum. The zero value is unknown.
type Estimate struct {
	// Latency includes the disks, and the stalls and retransmissions that recur. PathLatency is only the propagation.
	Latency, PathLatency time.Duration
	// CPUSlowdown is the factor by which steal lengthens the voter's work, or 0. Steal in short slices hardly delays a
	// probe, but leaves a primary too little CPU for the backlog of a failover.
	CPUSlowdown float32
	// DeliveryRatio is the fraction of the voter's packets that arrive, or 0. Most probes survive a loss of a few
	// percent, but more than 1% of the requests then wait for a retransmission.
	DeliveryRatio float32
}

// IsMuchFasterThan requires half of the latency and a difference of 10 ms, or much less steal at a similar latency.
func (e Estimate) IsMuchFasterThan(other Estimate) bool {
	return e.Latency > 0 && (distance.IsMuchSlower(other.Latency, e.Latency) ||
		e.hasMoreCPUThan(other) && !distance.IsMuchSlower(e.Latency, other.Latency))
}

// JustifiesTransferFrom is IsMuchFasterThan for a running primary, and also counts lost packets. Where all machines
// have steal, that of each varies within seconds, so the primary's must have raised its latency by half and by
// minStealDelay, or have reached transferSlowdownRatio.
func (e Estimate) JustifiesTransferFrom(primary Estimate) bool {
	return e.losesFewerPacketsThan(primary) || e.IsMuchFasterThan(primary) &&
		(primary.Latency >= e.Latency+max(e.Latency/2, minStealDelay) ||
			transferSlowdownRatio*e.CPUSlowdown <= primary.CPUSlowdown)
}

func (e Estimate) losesFewerPacketsThan(other Estimate) bool {
	loss, otherLoss := 1-e.DeliveryRatio, 1-other.DeliveryRatio
	return e.Latency > 0 && other.DeliveryRatio > 0 && otherLoss >= minLossRatio && 4*loss <= otherLoss &&
		!other.IsMuchFasterThan(e)
}

func (e Estimate) hasMoreCPUThan(other Estimate) bool {
	return e.CPUSlowdown > 0 && slowdownRatio*e.CPUSlowdown <= other.CPUSlowdown
}

// IsNearerThan requires two thirds of the propagation and a difference of 10 ms, most of which remains in the latency.
// That separates the region of the clients from the next one, whose latency is just under twice as long.
func (e Estimate) IsNearerThan(other Estimate) bool {
	halfPath, gain := e.PathLatency/2, other.PathLatency-e.PathLatency
	return e.Latency > 0 && distance.IsMuchSlower(other.PathLatency-halfPath, halfPath) &&
		other.Latency-e.Latency > gain/2 && !other.IsMuchFasterThan(e)
}

// Link holds the measurements of the path to one other voter. The zero value has none.
type Link struct {
	roundTrip distance.RoundTrip
	// latest is the peer's latest probe, received at heardAt.
	latest  *peerwire.LinkProbe
	heardAt time.Duration
	// unechoedSentAt is the peer's time in the first probe since the last reply, or 0. That probe has waited longest
	// for a stall to end.
	unechoedSentAt     int64
	unechoedReceivedAt time.Duration
	// paddingCount is the number of results of TakePadding on the current connection.
	paddingCount int
}

// RecordReconnect reports that the link has a new connection.
func (l *Link) RecordReconnect() { l.paddingCount = 0 }

// TakePadding returns the padding of the next probe, or nil. A new primary receives and replicates the commands of the
// whole outage at once, for which TCP's slow start needs several round trips. The first probes on a distant link
// therefore open the congestion window, each by about as much as one round trip carries.
func (l *Link) TakePadding() []byte {
	if l.paddingCount == maxPaddingCount || !distance.IsMuchSlower(l.roundTrip.GetMinimum(), 0) {
		return nil
	}
	l.paddingCount++
	return make([]byte, firstPaddingBytes<<(l.paddingCount-1))
}

// RecordProbe takes a probe that has arrived at now, on a voter that has started at startedAt.
// It ignores an echo that the peer has held for long, because the drift of the two clocks adds to the sample.
func (l *Link) RecordProbe(probe *peerwire.LinkProbe, startedAt, now, probeInterval time.Duration) {
	sentAt, echoDelay := time.Duration(probe.EchoSentAtNs), time.Duration(probe.EchoDelayNs)
	if sentAt > startedAt && sentAt <= now && echoDelay <= 2*probeInterval {
		l.roundTrip.AddSample(now - sentAt - echoDelay)
	}
	if l.unechoedSentAt == 0 {
		l.unechoedSentAt, l.unechoedReceivedAt = probe.SentAtNs, now
	}
	l.latest, l.heardAt = probe, now
}

// GetEstimate returns the peer's estimate for itself.
func (l *Link) GetEstimate() Estimate {
	return Estimate{
		Latency: time.Duration(l.latest.GetLatencyNs()), PathLatency: time.Duration(l.latest.GetPathLatencyNs()),
		CPUSlowdown: l.latest.GetCpuSlowdown(), DeliveryRatio: l.latest.GetDeliveryRatio(),
	}
}

// IsCurrent reports whether the link is measured, and the peer still sends its probes at about probeInterval.
func (l *Link) IsCurrent(now, probeInterval time.Duration) bool {
	return l.roundTrip.GetMinimum() > 0 && now-l.heardAt <= lifetimeIntervals*probeInterval
}

// Peer is another voter.
type Peer struct {
	Name string
	Link *Link
	// IsCurrent is the result of Link.IsCurrent.
	IsCurrent bool
}

// Distances holds the distance from a voter to each other one. It is never modified.
type Distances struct{ byName map[string]distance.Distance }

// GetDistance returns distance.InZone for the voter itself, and for all if d is nil.
func (d *Distances) GetDistance(name string) distance.Distance {
	if d == nil {
		return distance.InZone
	}
	return d.byName[name]
}

// Survey holds what one voter derives from its links. The fields after AcceptsClients are the results of Update.
type Survey struct {
	Zone string
	// CPUSlowdown and DeliveryRatio are as in Estimate.
	CPUSlowdown, DeliveryRatio float32
	// ActiveClientCount and AcceptsClients are as in peerwire.LinkProbe.
	ActiveClientCount uint32
	AcceptsClients    bool

	Estimate Estimate
	// FasterVoterCount is the number of voters that would be much faster primaries.
	FasterVoterCount uint32
	// Distances counts a slow voter as a distant one. The pointer changes only with the content.
	Distances *Distances

	writeLatency, stalledTime, largeWriteTime distance.RoundTrip
	// meanLatency smooths Estimate.Latency.
	meanLatency     time.Duration
	connectionCount uint32
}

// Sample describes this voter during one probe interval.
type Sample struct {
	// WriteLatency is that of one log write, or 0. StalledTime is the time in which the process did not run.
	WriteLatency, StalledTime time.Duration
	// LargeWriteTime is the time in which the voter, as the primary, had a large write in flight.
	LargeWriteTime  time.Duration
	ConnectionCount uint32
}

// HasSlowerMachineThan reports whether this voter's disk, stalls or steal alone make it much slower than other.
func (s *Survey) HasSlowerMachineThan(other Estimate) bool {
	return distance.IsMuchSlower(max(s.writeLatency.GetHigh(), s.stalledTime.GetHigh()), other.Latency) ||
		other.hasMoreCPUThan(s.Estimate)
}

// GetLargeWriteTime returns a high Sample.LargeWriteTime of the intervals that the estimate covers.
func (s *Survey) GetLargeWriteTime() time.Duration { return s.largeWriteTime.GetHigh() }

// Update is called once in each probe interval, with all other voters.
func (s *Survey) Update(peers []Peer, sample Sample) {
	s.writeLatency.AddSample(sample.WriteLatency)
	s.stalledTime.AddSample(sample.StalledTime)
	s.largeWriteTime.AddSample(sample.LargeWriteTime)
	s.connectionCount = sample.ConnectionCount
	current := slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return !peer.IsCurrent })
	s.Estimate, s.FasterVoterCount = s.computeEstimate(current, (len(peers)+1)/2), 0
	s.Estimate.CPUSlowdown, s.Estimate.DeliveryRatio = s.CPUSlowdown, s.DeliveryRatio
	s.meanLatency = timing.SmoothEstimate(s.meanLatency, s.Estimate.Latency)
	for _, peer := range current {
		if s.GetAdjustedEstimate(peer.Link).IsMuchFasterThan(s.Estimate) {
			s.FasterVoterCount++
		}
	}
	s.updateDistances(peers, current)
}

// GetAdjustedEstimate returns the estimate of the peer of link, without the gain of up to half of the propagation if
// that peer has more clients. The region next to that of the clients has twice the propagation, so any jitter would
// otherwise make a voter "much faster" whose next failure disconnects them.
func (s *Survey) GetAdjustedEstimate(link *Link) Estimate {
	estimate := link.GetEstimate()
	if link.latest.GetConnectionCount() > s.connectionCount {
		estimate.Latency += min(max(s.Estimate.PathLatency-estimate.PathLatency, 0), estimate.PathLatency)
	}
	return estimate
}

// computeEstimate takes the number of peers that are a quorum together with this voter.
func (s *Survey) computeEstimate(peers []Peer, requiredCount int) Estimate {
	if requiredCount == 0 || len(peers) < requiredCount {
		return Estimate{}
	}
	var acknowledgements, paths, jitters []time.Duration
	pathSum, totalWeight := 0.0, float64(s.connectionCount)+baseConnectionCount
	for _, peer := range peers {
		report, high, path := peer.Link.latest, peer.Link.roundTrip.GetHigh(), peer.Link.roundTrip.GetMinimum()
		acknowledgements = append(acknowledgements, high+time.Duration(report.WriteLatencyNs))
		paths, jitters = append(paths, path), append(jitters, high-path)
		weight := float64(report.ConnectionCount) + baseConnectionCount
		pathSum, totalWeight = pathSum+weight*float64(path), totalWeight+weight
	}
	getQuorumValue := func(values []time.Duration) time.Duration {
		slices.Sort(values)
		return values[requiredCount-1]
	}
	// The clients' path counts only the jitter that this voter has on most links. That of a slow backup is the same
	// for every primary, and would only add noise.
	clientPath, commitLatency := time.Duration(pathSum/totalWeight), getQuorumValue(acknowledgements)
	return Estimate{
		Latency:     max(commitLatency, s.writeLatency.GetHigh()) + clientPath + getQuorumValue(jitters),
		PathLatency: getQuorumValue(paths) + clientPath,
	}
}

func (s *Survey) updateDistances(peers, current []Peer) {
	var least time.Duration
	for _, peer := range current {
		if high := peer.Link.roundTrip.GetHigh(); least == 0 || high < least {
			least = high
		}
	}
	byName := map[string]distance.Distance{}
	for _, peer := range peers {
		byName[peer.Name] = distance.Estimate(s.Zone, peer.Link.latest.GetZone(), peer.Link.roundTrip.GetHigh(), least)
	}
	if s.Distances == nil || !maps.Equal(byName, s.Distances.byName) {
		s.Distances = &Distances{byName}
	}
}

// GetSteadyLatency returns the higher of Estimate.Latency and its mean, or 0 if that is unknown. Among equally slow
// voters, one is usually fast for a moment.
func (s *Survey) GetSteadyLatency() time.Duration {
	if s.Estimate.Latency == 0 {
		return 0
	}
	return max(s.Estimate.Latency, s.meanLatency)
}

// NewProbe returns the next probe for the peer of link.
func (s *Survey) NewProbe(link *Link, now time.Duration) *peerwire.LinkProbe {
	probe := &peerwire.LinkProbe{
		SentAtNs: int64(now), Zone: s.Zone, CpuSlowdown: s.CPUSlowdown, ConnectionCount: s.connectionCount,
		WriteLatencyNs: int64(s.writeLatency.GetHigh()), ActiveClientCount: s.ActiveClientCount,
		AcceptsClients: s.AcceptsClients, LatencyNs: int64(s.GetSteadyLatency()),
		PathLatencyNs: int64(s.Estimate.PathLatency), DeliveryRatio: s.DeliveryRatio,
	}
	if link.unechoedSentAt != 0 {
		probe.EchoSentAtNs, probe.EchoDelayNs = link.unechoedSentAt, int64(now-link.unechoedReceivedAt)
		link.unechoedSentAt = 0
	}
	return probe
}
