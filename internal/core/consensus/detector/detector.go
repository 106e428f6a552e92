// Package detector estimates when the primary has failed. It touches only its own estimates, which affect only
// liveness: a suspicion starts no election unless a majority shares it.
package detector

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// gapHalfLife is how fast the failure detector forgets a late heartbeat.
	gapHalfLife = 20 * time.Second
	// retransmissionRoundTrips is the part of a gap that lost packets explain: a full link also drops retransmissions.
	retransmissionRoundTrips = 2
	// The detection of silent primaries may take one part in stableTimePerTimeout of the cell's time, and each at most
	// maxStableTimeoutFactor times timing.Settings.SilenceTimeout.
	stableTimePerTimeout   = 100
	maxStableTimeoutFactor = 3
)

// Detector measures the silence of the primary, and adapts the silence timeout. The primary measures the inputs of that
// timeout, and its heartbeats pass them to the backups.
type Detector struct {
	minTimeout, maxTimeout time.Duration
	// The latest heartbeat arrived at heardAt in heardTerm. The idle delay that it announced counts as part of it.
	heardAt   timing.AwakeTime
	heardTerm uint64
	// backlogDelay is that of the latest heartbeat. It explains a gap, which therefore raises no later timeout.
	backlogDelay time.Duration
	// silentSince is the time of the latest append, or of the latest heartbeat with its delays.
	silentSince timing.AwakeTime
	// peakGap is the longest recent time between two heartbeats of one primary.
	// commonGap is the least GetExpectedGap among the backups. It reveals stalls of the primary and of the
	// whole network, and ignores one overloaded backup, which could otherwise delay every failover.
	peakGap, commonGap time.Duration
	// peakStall is like peakGap, without the part of each gap that the round trip before it explains.
	peakStall time.Duration
	// stableTime is how long primaries have held a majority since one was replaced for its silence. Successors
	// inherit it.
	stableTime time.Duration
	// roundTrip is the time in which a majority answers the primary.
	roundTrip time.Duration
}

// New returns the detector of a replica that has just started.
func New(settings timing.Settings) Detector {
	return Detector{
		minTimeout: settings.SilenceTimeout,
		maxTimeout: settings.MaxSilenceTimeout,
		stableTime: stableTimePerTimeout * maxStableTimeoutFactor * settings.SilenceTimeout,
	}
}

// GetSilenceTimeout returns the current time without a heartbeat or append after which the primary is
// suspected. No timeout can tell a stall from a failure. Where primaries rarely fall silent, a stall is the more
// likely cause, so the timeout is longer.
func (d *Detector) GetSilenceTimeout() time.Duration {
	stableTimeout := min(d.stableTime/stableTimePerTimeout, maxStableTimeoutFactor*d.minTimeout)
	return max(d.minTimeout, min(max(d.commonGap*3/2+d.roundTrip, stableTimeout), d.maxTimeout))
}

// GetSilence returns the time since the primary's last sign of life. It is negative during an announced delay.
func (d *Detector) GetSilence(now timing.AwakeTime) time.Duration { return now.Sub(d.silentSince) }

// RoundTrip returns the time in which a majority answers the primary.
func (d *Detector) RoundTrip() time.Duration { return d.roundTrip }

// SetRoundTrip replaces the last primary's measurement.
func (d *Detector) SetRoundTrip(roundTrip time.Duration) { d.roundTrip = roundTrip }

// HeardTerm returns the term of the latest heartbeat.
func (d *Detector) HeardTerm() uint64 { return d.heardTerm }

// RecordHeartbeat processes a heartbeat from the primary of term.
func (d *Detector) RecordHeartbeat(heartbeat *peerwire.Heartbeat, term uint64, now timing.AwakeTime) {
	idleDelay, previousRoundTrip := time.Duration(heartbeat.IdleDelayNs), d.roundTrip
	d.roundTrip, d.commonGap = time.Duration(heartbeat.RoundTripNs), time.Duration(heartbeat.CommonGapNs)
	d.stableTime = time.Duration(heartbeat.StableTimeNs)
	if gap := now.Sub(d.heardAt); d.heardTerm == term && gap < 4*d.GetSilenceTimeout() {
		// A longer gap was an outage of this backup's link, and says nothing about the next heartbeat.
		elapsed := max(gap, 0) + idleDelay
		gap -= d.backlogDelay
		d.peakGap = max(gap, decayGap(d.peakGap, elapsed))
		d.peakStall = max(gap-retransmissionRoundTrips*previousRoundTrip, decayGap(d.peakStall, elapsed))
	}
	d.heardAt, d.heardTerm, d.backlogDelay = now.Add(idleDelay), term, time.Duration(heartbeat.BacklogDelayNs)
	d.silentSince = d.heardAt.Add(d.backlogDelay)
}

// decayGap returns what remains of gap after elapsed, which is short compared with gapHalfLife.
func decayGap(gap, elapsed time.Duration) time.Duration {
	const lnTwo = 0.693
	return gap - time.Duration(lnTwo*float64(gap)*float64(elapsed)/float64(gapHalfLife))
}

// RecordAppend counts an append of the primary as a sign of life.
func (d *Detector) RecordAppend(now timing.AwakeTime) { d.silentSince = max(d.silentSince, now) }

// RecordTimeout ends the stable time. The next heartbeat restores it, unless the primary is replaced.
func (d *Detector) RecordTimeout() { d.stableTime = 0 }

// GetExpectedGap returns the longest recent gap that could recur at the current round trip. A stall can recur at any
// time, but the gaps of a full link end with its queue. See journal/bugs/known-1-takeover-behind-a-packet-limit.md.
func (d *Detector) GetExpectedGap() time.Duration {
	return min(d.peakGap, d.peakStall+retransmissionRoundTrips*d.roundTrip)
}

// SetCommonGap is called on the primary with the least GetExpectedGap that its backups report.
func (d *Detector) SetCommonGap(gap time.Duration) { d.commonGap = gap }

// RecordQuorum is called on the primary when a majority has answered a heartbeat after roundTrip. elapsed is the time
// since the previous call.
func (d *Detector) RecordQuorum(elapsed, roundTrip time.Duration) {
	d.stableTime += elapsed
	d.roundTrip = timing.SmoothEstimate(d.roundTrip, min(roundTrip, d.GetSilenceTimeout()))
}

// AddMeasurements sets the fields of the primary's heartbeat from which RecordHeartbeat derives the timeout.
func (d *Detector) AddMeasurements(heartbeat *peerwire.Heartbeat) {
	heartbeat.RoundTripNs, heartbeat.CommonGapNs = int64(d.roundTrip), int64(d.commonGap)
	heartbeat.StableTimeNs = int64(d.stableTime)
}
