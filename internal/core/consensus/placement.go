package consensus

import (
	"cmp"
	"fmt"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

const (
	// transferDelayTimeouts is the least delay of a transfer in silence timeouts. A cell that is configured to tolerate
	// long stalls thus tolerates a slow primary for longer too.
	transferDelayTimeouts = 30
	// After idleProbeFactor probe intervals without a request, the interval grows by that factor.
	idleProbeFactor = 8
	// slownessRetention is how long a voter counts as slow after a transfer to a much faster one. A machine that is
	// short of CPU can seem fast as an idle backup.
	slownessRetention = time.Minute
	// stablePrimaryTime precedes a transfer to a voter that is nearer but not much faster. That voter has the clients,
	// which repeated failures of the primary would disconnect each time.
	stablePrimaryTime = 5 * time.Second
)

// location holds this voter's measurements of its own speed and of its distances.
type location struct {
	survey placement.Survey
	// activeAt is the time of the latest heartbeat that has announced no idle delay.
	activeAt, startedAt time.Duration
	// The next probes leave in the first round that is probeDelay after probedAt, so that they need no wake-up.
	probedAt, probeDelay time.Duration
	// writeLatency is that of the latest log write, or 0 if none has completed since the last probes.
	writeLatency time.Duration
	// stalledTime is the difference between the clock and the awake time at the last probes.
	stalledTime time.Duration
	// Since the last probes, the primary has had no waiting write at some time, and large ones in flight for
	// largeWriteTime.
	hasDrained, hasLargeWrite  bool
	largeWriteTime, reportedAt time.Duration
	// slowUntil is slownessRetention after the latest transfer to a much faster voter.
	slowUntil time.Duration
	// floodEndsAt is a second after the latest ReportConnectionFlood.
	floodEndsAt time.Duration
}

// ReportWriteBacklog reports whether writes wait for the primary's budget, and whether a large one is in flight.
func (n *Node) ReportWriteBacklog(hasWaitingWrite, hasLargeWrite bool) {
	l := &n.location
	if l.hasLargeWrite {
		l.largeWriteTime += n.now - l.reportedAt
	}
	l.hasDrained, l.hasLargeWrite, l.reportedAt = l.hasDrained || !hasWaitingWrite, hasLargeWrite, n.now
}

// ReportConnectionFlood reports that connections wait to be accepted. They slow the primary, but must cause no transfer:
// after one they would slow the lease clock too.
func (n *Node) ReportConnectionFlood() { n.location.floodEndsAt = n.now + time.Second }

func (l *location) recordHeartbeat(idleDelay, now time.Duration) {
	if idleDelay == 0 {
		l.activeAt = now
	}
}

// SetCPUSlowdown sets placement.Estimate.CPUSlowdown.
func (n *Node) SetCPUSlowdown(slowdown float32) { n.location.survey.CPUSlowdown = slowdown }

// SetDeliveryRatio sets placement.Estimate.DeliveryRatio.
func (n *Node) SetDeliveryRatio(ratio float32) { n.location.survey.DeliveryRatio = ratio }

// WasSlowPrimary reports whether this voter has recently transferred its role to a much faster one.
func (n *Node) WasSlowPrimary() bool { return n.now < n.location.slowUntil }

// ReportReconnect reports that the replica called name has a new connection.
func (n *Node) ReportReconnect(name string) {
	if voter := n.directory.GetPeer(name); voter != nil {
		voter.State.link.RecordReconnect()
	}
}

// Distances returns the distances to the other voters, or nil.
func (n *Node) Distances() *placement.Distances { return n.location.survey.Distances }

func (n *Node) getProbeInterval() time.Duration { return 2 * n.directory.GetStatusInterval() }

func (n *Node) listOtherVoters() (peers []placement.Peer) {
	for _, member := range n.configuration.Membership.GetMembers() {
		if voter := n.directory.GetPeer(member.Name); voter != nil && member.VoterId != 0 {
			link := &voter.State.link
			isCurrent := link.IsCurrent(n.now, n.getProbeInterval())
			peers = append(peers, placement.Peer{Name: voter.Name, Link: link, IsCurrent: isCurrent})
		}
	}
	return peers
}

// maybeSendProbes does nothing without a primary, so that the rank of a candidate is constant during an election.
func (n *Node) maybeSendProbes() {
	l, interval := &n.location, n.getProbeInterval()
	dueAt := l.probedAt + l.probeDelay
	if n.now-l.activeAt > idleProbeFactor*interval {
		dueAt += (idleProbeFactor - 1) * interval
	}
	if n.now < dueAt || !n.isSettled() || !n.configuration.IsVoter(n.identity.RaftId) {
		return
	}
	// The jitter keeps the probes out of phase with periodic stalls, such as those of a CPU quota.
	l.probedAt, l.probeDelay = n.now, interval/2+time.Duration(n.options.Random.Int64N(int64(interval)))
	peers := n.listOtherVoters()
	if n.IsWriting() {
		l.writeLatency = max(l.writeLatency, n.awake.Sub(n.progress.writeProgressAt))
	}
	stalledTime := n.now - time.Duration(n.awake)
	l.survey.Update(peers, placement.Sample{
		WriteLatency: l.writeLatency, StalledTime: stalledTime - l.stalledTime,
		LargeWriteTime: l.largeWriteTime, ConnectionCount: n.election.connectionCount,
	})
	l.writeLatency, l.largeWriteTime, l.stalledTime = 0, 0, stalledTime
	if n.WasSlowPrimary() {
		l.survey.FasterVoterCount = max(l.survey.FasterVoterCount, 1)
	}
	for _, voter := range peers {
		probe := l.survey.NewProbe(voter.Link, n.now)
		if n.leadership == nil && voter.Name != n.Primary() { // It would delay the requests on the primary's links.
			probe.Padding = voter.Link.TakePadding()
		}
		n.send(n.directory.GetPeer(voter.Name), &peerwire.PeerMessage{LinkProbe: probe})
	}
	if n.leadership != nil {
		n.maybeTransferToBetterVoter()
	}
	l.hasDrained = false
}

func (n *Node) maybeTransferToBetterVoter() {
	l, hysteresis := n.leadership, &n.leadership.hysteresis
	if !l.hasCommitted || l.transferDeadline != 0 || l.changingConfiguration {
		return
	}
	successorID := n.chooseBetterVoter()
	if successorID == 0 || n.now < n.location.floodEndsAt {
		hysteresis.RecordQuietInterval(n.getProbeInterval())
		return
	}
	n.RecordActivity() // An idle cell's samples can be seconds old, so all voters take new ones.
	successor, cause := n.directory.FindPeer(successorID), "another voter is much faster"
	isSaturated := n.mayFillOwnLinks() && !n.location.survey.HasSlowerMachineThan(successor.State.link.GetEstimate())
	if l.followers[successorID].load.Priority > n.options.PrimaryPriority {
		cause, isSaturated = "another voter has a higher priority", false
	}
	minDelay := max(placement.MinTransferDelay, transferDelayTimeouts*n.options.Timing.SilenceTimeout)
	own := n.location.survey.Estimate
	own.Latency = n.location.survey.GetSteadyLatency()
	isDue := hysteresis.AddEvidence(n.getProbeInterval(), minDelay, own, isSaturated)
	// No entry is proposed until the successor has the whole log.
	if !isDue || n.hasBacklog(successorID) {
		return
	}
	n.options.Logger.Info("transferring the primary role", "cause", cause, "successor", successor.Name,
		"latency", n.location.survey.Estimate.Latency, "successor_latency", successor.State.link.GetEstimate().Latency,
		"cpu_slowdown", n.location.survey.CPUSlowdown, "delivery_ratio", n.location.survey.DeliveryRatio)
	if n.isMuchFaster(&successor.State.link) {
		n.location.slowUntil = n.now + slownessRetention
	}
	hysteresis.RecordTransfer()
	l.isPlacementTransfer = true
	n.StartTransfer(successorID, fmt.Sprintf("%s; the estimated latency was %s there and %s here", cause,
		n.location.survey.Estimate.Latency.Round(time.Millisecond),
		successor.State.link.GetEstimate().Latency.Round(time.Millisecond)))
}

// hasBacklog reports whether the backup raftID is too far behind to complete a transfer.
func (n *Node) hasBacklog(raftID uint64) bool {
	return !n.hasEntriesCommittedAt(raftID, n.now-transferTimeout-2*n.detector.RoundTrip())
}

// mayFillOwnLinks reports whether the primary replicates a backlog of writes, large writes or a catch-up.
func (n *Node) mayFillOwnLinks() bool {
	for raftID := range n.leadership.followers {
		if n.isReachable(raftID) && n.hasBacklog(raftID) {
			return true
		}
	}
	return !n.location.hasDrained || n.location.survey.GetLargeWriteTime() > n.getProbeInterval()/2
}

// chooseBetterVoter returns 0 if no voter is better than the primary. It prefers a nearer voter to one with fewer
// clients, because the backoff would delay a second transfer.
func (n *Node) chooseBetterVoter() uint64 {
	firstID := n.chooseEligibleSuccessor(func(raftID uint64, _ raftadapter.Progress) bool {
		return n.isBetterPrimary(raftID)
	})
	getEstimate := func(raftID uint64) placement.Estimate {
		return n.directory.FindPeer(raftID).State.link.GetEstimate()
	}
	followers := n.leadership.followers
	return cmp.Or(n.chooseEligibleSuccessor(func(raftID uint64, _ raftadapter.Progress) bool {
		return firstID != 0 && n.isBetterPrimary(raftID) && getEstimate(raftID).IsNearerThan(getEstimate(firstID)) &&
			followers[raftID].load.Priority == followers[firstID].load.Priority
	}), firstID)
}

// isBetterPrimary takes a healthy backup. The priority of a lagging primary does not count.
func (n *Node) isBetterPrimary(raftID uint64) bool {
	backup, load := n.directory.FindPeer(raftID), n.leadership.followers[raftID].load
	switch priority := n.options.PrimaryPriority; {
	case backup == nil || load.IsLagging || load.StateFaultCount > 0:
		return false
	case load.Priority > priority:
		return true
	case load.Priority < priority && !n.IsLagging():
		return false
	}
	link, own := &backup.State.link, n.location.survey.Estimate
	isStable := n.now-n.leadership.times.Elected > stablePrimaryTime
	return link.IsCurrent(n.now, n.getProbeInterval()) &&
		(n.isMuchFaster(link) || isStable && link.GetEstimate().IsNearerThan(own))
}

// isMuchFaster reports whether the speed of the peer of link justifies a transfer before stablePrimaryTime.
func (n *Node) isMuchFaster(link *placement.Link) bool {
	survey := &n.location.survey
	return survey.GetAdjustedEstimate(link).JustifiesTransferFrom(survey.Estimate)
}
