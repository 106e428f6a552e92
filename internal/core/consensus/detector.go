package consensus

import (
	"slices"
	"time"
)

// gapHalfLife is how fast the failure detector forgets a late heartbeat.
const gapHalfLife = 20 * time.Second

// detector decides whether a backup trusts the primary. It affects only liveness: a suspicion starts
// no election unless a majority shares it. Its times are on the awake clock.
type detector struct {
	// primary is nil on the primary itself, and while the backup suspects it or knows none.
	primary *peer
	// lastPrimary sent the latest heartbeat, at heardAt in heardTerm.
	lastPrimary *peer
	heardAt     time.Duration
	heardTerm   uint64
	// silentSince is the time of the latest heartbeat or append.
	silentSince time.Duration
	// peakGap is the longest recent time between two heartbeats of one primary.
	// commonGap is the least peakGap among the backups. It reveals stalls of the primary and of the
	// whole network, and ignores one overloaded backup, which could otherwise delay every failover.
	peakGap, commonGap time.Duration
	// roundTrip and primaryCommit are from the latest heartbeat. The primary measures roundTrip itself.
	roundTrip     time.Duration
	primaryCommit uint64
}

// SilenceTimeout returns the current time without a heartbeat or append after which the primary is
// suspected.
func (n *Node) SilenceTimeout() time.Duration {
	timing := n.options.Timing
	return max(timing.SilenceTimeout, min(n.detector.commonGap*3/2+n.detector.roundTrip, timing.MaxSilenceTimeout))
}

func (n *Node) trustPrimary(primary *peer) {
	d := &n.detector
	if gap := n.awake - d.heardAt; d.heardTerm == n.progress.term && gap < 4*n.SilenceTimeout() {
		// A longer gap was an outage of this backup's link, and says nothing about the next heartbeat.
		const lnTwo = 0.693
		d.peakGap = max(gap, d.peakGap-time.Duration(lnTwo*float64(d.peakGap)*float64(gap)/float64(gapHalfLife)))
	}
	if d.primary != primary {
		n.options.Logger.Info("following the primary", "primary", primary.name, "term", n.progress.term)
		n.endElection()
	}
	d.primary, d.lastPrimary, d.heardAt, d.heardTerm = primary, primary, n.awake, n.progress.term
	n.recordActivity(n.progress.term)
}

// recordActivity records a message from the primary of term. Appends count too, because under a bulk
// load they are what delays the heartbeats.
func (n *Node) recordActivity(term uint64) {
	if n.detector.primary != nil && term == n.progress.term {
		n.detector.silentSince, n.election.times.LastHeartbeat = n.awake, n.now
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
	if n.detector.primary != nil && n.awake-n.detector.silentSince >= n.SilenceTimeout() {
		n.suspectPrimary("silence")
	}
}

// ReportPeerDown is a hint that the process of the replica called name has ended.
func (n *Node) ReportPeerDown(name string) {
	if primary := n.detector.primary; primary != nil && primary.name == name {
		// The hint can overtake the last heartbeats, which travel on another connection.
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
		"silence", n.awake-n.detector.silentSince)
	n.detector.primary = nil
	n.election.times.Suspected = n.now
}

func (n *Node) hasPrimary() bool { return n.leadership != nil || n.detector.primary != nil }

// Primary returns the name of the replica that is believed to be serving as primary, or "".
func (n *Node) Primary() string {
	switch {
	case n.detector.primary != nil:
		return n.detector.primary.name
	case n.leadership != nil && n.awake-n.leadership.confirmedAt < n.SilenceTimeout():
		return n.options.Name
	default:
		return ""
	}
}
