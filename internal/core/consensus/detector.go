package consensus

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// gapHalfLife is how fast the failure detector forgets a late heartbeat.
	gapHalfLife = 20 * time.Second
	// retransmissionRoundTrips is the part of a gap that lost packets explain: a full link also drops retransmissions.
	retransmissionRoundTrips = 2
	// The detection of silent primaries may take one part in stableTimePerTimeout of the cell's time, and each at most
	// maxStableTimeoutFactor times Timing.SilenceTimeout.
	stableTimePerTimeout   = 100
	maxStableTimeoutFactor = 3
)

// detector decides whether a backup trusts the primary. It affects only liveness: a suspicion starts
// no election unless a majority shares it.
type detector struct {
	// primary is nil on the primary itself, and while the backup suspects it or knows none.
	primary *peer
	// lastPrimary sent the latest heartbeat, at heardAt in heardTerm. The idle delay that it announced counts as part of it.
	lastPrimary *peer
	heardAt     awakeTime
	heardTerm   uint64
	// silentSince is the time of the latest heartbeat or append.
	silentSince awakeTime
	// peakGap is the longest recent time between two heartbeats of one primary.
	// commonGap is the least getExpectedGap among the backups. It reveals stalls of the primary and of the
	// whole network, and ignores one overloaded backup, which could otherwise delay every failover.
	peakGap, commonGap time.Duration
	// peakStall is like peakGap, without the part of each gap that the round trip before it explains.
	peakStall time.Duration
	// stableTime is how long primaries have held a majority since one was replaced for its silence. Successors inherit it.
	stableTime time.Duration
	// roundTrip and primaryCommit are from the latest heartbeat. The primary measures roundTrip itself.
	roundTrip     time.Duration
	primaryCommit uint64
	// probe is nil unless a broadcast waits for the echoes of a majority.
	probe *roundTripProbe
}

// roundTripProbe is a status broadcast without a primary, whose sequences follow sequence.
type roundTripProbe struct {
	sequence uint64
	sentAt   time.Duration
}

// maybeStartRoundTripProbe must precede each status broadcast.
func (n *Node) maybeStartRoundTripProbe() {
	if n.hasPrimary() {
		n.detector.probe = nil
	} else if n.detector.probe == nil {
		n.detector.probe = &roundTripProbe{n.exchange.sequence, n.now}
	}
}

// maybeFinishRoundTripProbe shortens the election timeout if the queues that raised the last primary's round trip have drained.
// An echo waits for its sender's next status, so a sample is an upper bound. The ranks then start again: with the shorter
// timeout, several campaigns could be overdue at once. Only a sample below half of roundTrip is worth that.
func (n *Node) maybeFinishRoundTripProbe() {
	d, e := &n.detector, &n.election
	if d.probe == nil || n.hasPrimary() || !n.configuration.isVoter(n.identity.RaftId) || n.configuration.voters.getSurplus(func(raftID uint64) bool {
		status := n.getCurrentStatus(n.directory.findPeer(raftID))
		return raftID == n.identity.RaftId || status != nil && n.IsSentAfter(status, d.probe.sequence)
	}) < 0 {
		return
	}
	sample := max(n.now-d.probe.sentAt, statusInterval)
	if d.probe = nil; 2*sample < d.roundTrip {
		notBefore := e.notBefore
		d.roundTrip = sample
		n.deferCampaign()
		e.notBefore, e.majoritySince = min(e.notBefore, notBefore), 0
	}
}

// SilenceTimeout returns the current time without a heartbeat or append after which the primary is
// suspected. No timeout can tell a stall from a failure. Where primaries rarely fall silent, a stall is the more
// likely cause, so the timeout is longer.
func (n *Node) SilenceTimeout() time.Duration {
	timing, d := n.options.Timing, &n.detector
	stableTimeout := min(d.stableTime/stableTimePerTimeout, maxStableTimeoutFactor*timing.SilenceTimeout)
	return max(timing.SilenceTimeout, min(max(d.commonGap*3/2+d.roundTrip, stableTimeout), timing.MaxSilenceTimeout))
}

func (n *Node) trustPrimary(primary *peer, heartbeat *peerwire.Heartbeat) {
	d, idleDelay := &n.detector, time.Duration(heartbeat.IdleDelayNs)
	previousRoundTrip := d.roundTrip
	d.roundTrip, d.commonGap = time.Duration(heartbeat.RoundTripNs), time.Duration(heartbeat.CommonGapNs)
	d.stableTime, d.primaryCommit = time.Duration(heartbeat.StableTimeNs), heartbeat.Commit
	if gap := n.awake.sub(d.heardAt); d.heardTerm == n.progress.term && gap < 4*n.SilenceTimeout() {
		// A longer gap was an outage of this backup's link, and says nothing about the next heartbeat.
		elapsed := max(gap, 0) + idleDelay
		d.peakGap = max(gap, decayGap(d.peakGap, elapsed))
		d.peakStall = max(gap-retransmissionRoundTrips*previousRoundTrip, decayGap(d.peakStall, elapsed))
	}
	if d.primary != primary {
		n.options.Logger.Info("following the primary", "primary", primary.name, "term", n.progress.term)
		n.endElection()
	}
	d.primary, d.lastPrimary, d.heardAt, d.heardTerm = primary, primary, n.awake.add(idleDelay), n.progress.term
	d.silentSince, n.election.times.LastHeartbeat = d.heardAt, n.now
	if n.IsCaughtUp() { // Heartbeats replace the ticks until one is late.
		n.nextTick = n.now + idleDelay + 2*n.options.Timing.HeartbeatInterval
		n.expireNonMembers()
	}
}

// decayGap returns what remains of gap after elapsed, which is short compared with gapHalfLife.
func decayGap(gap, elapsed time.Duration) time.Duration {
	const lnTwo = 0.693
	return gap - time.Duration(lnTwo*float64(gap)*float64(elapsed)/float64(gapHalfLife))
}

// getExpectedGap returns the longest recent gap that could recur at the current round trip. A stall can recur at any time,
// but the gaps of a full link end with its queue. See journal/bug-known-1-takeover-behind-a-packet-limit.md.
func (d *detector) getExpectedGap() time.Duration {
	return min(d.peakGap, d.peakStall+retransmissionRoundTrips*d.roundTrip)
}

// recordAppend counts an append of term as a sign of life, because under a bulk load appends delay the heartbeats.
// Other messages do not count: a replica that has stepped down sends them too.
func (n *Node) recordAppend(term uint64) {
	if d := &n.detector; d.primary != nil && term == n.progress.term {
		d.silentSince, n.election.times.LastHeartbeat = max(d.silentSince, n.awake), n.now
	}
}

// ReportPartialAppend reports that an append from the replica called name is arriving. On a slow link, that can
// take longer than the silence timeout.
func (n *Node) ReportPartialAppend(name string) {
	if primary := n.detector.primary; primary != nil && primary.name == name {
		n.recordAppend(n.progress.term)
	}
}

func (n *Node) updateCommonGap() {
	var gaps []time.Duration
	for raftID, follower := range n.leadership.followers {
		if n.isReachable(raftID) && !n.configuration.isGatewayOnly(raftID) {
			gaps = append(gaps, follower.peakGap)
		}
	}
	if len(gaps) > 0 {
		n.detector.commonGap = slices.Min(gaps)
	}
}

func (n *Node) checkSilence() {
	if n.detector.primary != nil && n.awake.sub(n.detector.silentSince) >= n.SilenceTimeout() {
		n.detector.stableTime = 0 // The next heartbeat restores it, unless the primary is replaced.
		n.suspectPrimary("silence")
	}
}

// ReportPeerDown is a hint that the process of the replica called name has ended.
func (n *Node) ReportPeerDown(name string) {
	if primary := n.detector.primary; primary != nil && primary.name == name {
		// A refused dial can overtake the last heartbeats.
		primary.downUntil = n.now + 2*n.options.Timing.HeartbeatInterval
		n.election.hasCrashHint = true
		n.suspectPrimary("connection closed")
	}
}

func (n *Node) suspectPrimary(cause string) {
	if n.detector.primary == nil {
		return
	}
	n.options.Logger.Info("lost the primary", "primary", n.detector.primary.name, "cause", cause,
		"silence", n.awake.sub(n.detector.silentSince))
	n.detector.primary = nil
	n.election.times.Suspected = n.now
}

func (n *Node) hasPrimary() bool { return n.leadership != nil || n.detector.primary != nil }

// Primary returns the name of the replica that is believed to be serving as primary, or "".
func (n *Node) Primary() string {
	switch {
	case n.detector.primary != nil:
		return n.detector.primary.name
	case n.leadership != nil && n.awake.sub(n.leadership.confirmedAt) < n.SilenceTimeout()+n.options.Timing.getIdleDelay(statusInterval):
		return n.options.Name
	default:
		return ""
	}
}
