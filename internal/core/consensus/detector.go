package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// following holds what a backup knows about the primary.
type following struct {
	// primary is nil on the primary itself, and while the backup suspects it or knows none.
	primary *peer
	// lastPrimary sent the latest heartbeat, with primaryCommit.
	lastPrimary   *peer
	primaryCommit uint64
	// formerPrimaryName is that of the primary before lastPrimary.
	formerPrimaryName      string
	formerPrimaryIdleUntil time.Duration
	// ping is nil unless a broadcast waits for the echoes of a majority.
	ping *ping
}

// ping is a status broadcast without a primary, whose sequences follow sequence.
type ping struct {
	sequence uint64
	sentAt   time.Duration
}

// maybeStartPing must precede each status broadcast.
func (n *Node) maybeStartPing() {
	if n.hasPrimary() {
		n.following.ping = nil
	} else if n.following.ping == nil {
		n.following.ping = &ping{n.exchange.sequence, n.now}
	}
}

// maybeFinishPing shortens the election timeout if the queues that raised the last primary's round trip have drained.
// An echo waits for its sender's next status, so a sample is an upper bound. The ranks then start again: with the
// shorter timeout, several campaigns could be overdue at once. Only a sample below half of roundTrip is worth that.
func (n *Node) maybeFinishPing() {
	sent, e := n.following.ping, &n.election
	if sent == nil || n.hasPrimary() || !n.configuration.IsVoter(n.identity.RaftId) {
		return
	}
	if !n.configuration.Voters.HasQuorum(func(raftID uint64) bool {
		status := n.directory.GetCurrentStatus(n.directory.FindPeer(raftID))
		return raftID == n.identity.RaftId || status != nil && n.IsSentAfter(status, sent.sequence)
	}) {
		return
	}
	n.following.ping = nil
	if sample := max(n.now-sent.sentAt, timing.StatusInterval); 2*sample < n.detector.RoundTrip() {
		notBefore := e.notBefore
		n.detector.SetRoundTrip(sample)
		n.deferCampaign()
		e.notBefore, e.majoritySince = min(e.notBefore, notBefore), 0
	}
}

// SilenceTimeout returns the current time without a heartbeat or append after which the primary is suspected.
func (n *Node) SilenceTimeout() time.Duration { return n.detector.GetSilenceTimeout() }

// getBacklogDelay returns by how much a new primary's heartbeats may be late. Its first commit answers all requests
// that its own clients have sent during the outage, and those replies can fill its link. Another election would need
// the same links, and end with a larger backlog. See journal/bugs/backlog-deposes-a-new-primary.md.
func (n *Node) getBacklogDelay() time.Duration {
	if n.election.connectionCount < electorate.MinLoadConnectionCount {
		return 0
	}
	times := n.leadership.times
	outage, remaining := times.Elected-times.LastHeartbeat, times.Elected+backlogDuration-n.now
	return max(min(2*outage, remaining/2), 0)
}

func (n *Node) trustPrimary(primary *peer, heartbeat *peerwire.Heartbeat) {
	n.detector.RecordHeartbeat(heartbeat, n.progress.term, n.awake)
	f := &n.following
	if f.primary != primary {
		n.options.Logger.Info("following the primary", "primary", primary.Name, "term", n.progress.term)
		n.endElection()
	}
	if f.lastPrimary != nil && f.lastPrimary != primary {
		f.formerPrimaryName, f.formerPrimaryIdleUntil = f.lastPrimary.Name, n.now+formerPrimaryIdleTime
	}
	f.primary, f.lastPrimary, f.primaryCommit = primary, primary, heartbeat.Commit
	n.election.times.LastHeartbeat = n.now
	if n.IsCaughtUp() { // Heartbeats replace the ticks until one is late.
		n.nextTick = n.now + time.Duration(heartbeat.IdleDelayNs) + 2*n.options.Timing.HeartbeatInterval
		n.directory.ExpireNonMembers()
	}
}

// recordAppend counts an append of term as a sign of life, because under a bulk load appends delay the heartbeats.
// Other messages do not count: a replica that has stepped down sends them too.
func (n *Node) recordAppend(term uint64) {
	if n.following.primary != nil && term == n.progress.term {
		n.detector.RecordAppend(n.awake)
		n.election.times.LastHeartbeat = n.now
	}
}

// ReportPartialAppend reports that an append from the replica called name is arriving. On a slow link, that can
// take longer than the silence timeout.
func (n *Node) ReportPartialAppend(name string) {
	if primary := n.following.primary; primary != nil && primary.Name == name {
		n.recordAppend(n.progress.term)
	}
}

func (n *Node) updateCommonGap() {
	var gaps []time.Duration
	for raftID, follower := range n.leadership.followers {
		if n.isReachable(raftID) && !n.configuration.IsGatewayOnly(raftID) {
			gaps = append(gaps, follower.peakGap)
		}
	}
	if len(gaps) > 0 {
		n.detector.SetCommonGap(slices.Min(gaps))
	}
}

func (n *Node) checkSilence() {
	if n.following.primary != nil && n.detector.GetSilence(n.awake) >= n.SilenceTimeout() {
		n.detector.RecordTimeout()
		n.suspectPrimary("silence")
	}
}

// ReportPeerDown is a hint that the process of the replica called name has ended.
func (n *Node) ReportPeerDown(name string) {
	if l := n.leadership; l != nil {
		delete(l.subscribers.reportByName, name)
	}
	if primary := n.following.primary; primary != nil && primary.Name == name {
		// A refused dial can overtake the last heartbeats.
		primary.State.downUntil = n.now + 2*n.options.Timing.HeartbeatInterval
		n.election.hasCrashHint = true
		n.suspectPrimary("connection closed")
	}
}

func (n *Node) suspectPrimary(cause string) {
	if n.following.primary == nil {
		return
	}
	n.options.Logger.Info("lost the primary", "primary", n.following.primary.Name, "cause", cause,
		"silence", n.detector.GetSilence(n.awake))
	n.election.reason = cmp.Or(n.election.reason,
		fmt.Sprintf("was elected the primary after it had lost %s (%s)", n.following.primary.Name, cause))
	n.following.primary = nil
	n.election.times.Suspected = n.now
}

func (n *Node) hasPrimary() bool { return n.leadership != nil || n.following.primary != nil }

// Primary returns the name of the replica that is believed to be serving as primary, or "".
func (n *Node) Primary() string {
	switch {
	case n.following.primary != nil:
		return n.following.primary.Name
	case n.leadership != nil && n.awake.Sub(n.leadership.confirmedAt) <
		n.SilenceTimeout()+n.options.Timing.GetIdleDelay(timing.StatusInterval)+n.getBacklogDelay():
		return n.options.Name
	default:
		return ""
	}
}
